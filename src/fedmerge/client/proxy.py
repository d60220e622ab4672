"""The proxy that ``HTTPS_PROXY`` and ``NO_PROXY`` select. TLS to a node passes through a CONNECT tunnel."""

import ipaddress
from contextlib import suppress
from urllib.parse import unquote
from urllib.request import getproxies_environment, proxy_bypass_environment  # type: ignore[attr-defined]

import urllib3
from urllib3.util import Url

from fedmerge.errors import InvalidInputError


def find_proxy(endpoint: Url) -> Url | None:
    """Return the proxy for ``endpoint``, or None for a direct connection."""
    proxies = getproxies_environment()
    if "https" not in proxies or _is_excluded(endpoint, proxies):
        return None
    proxy = _parse_proxy(proxies["https"].strip())
    # A proxy on another machine cannot reach a local cluster.
    return None if _is_loopback(endpoint) and not _is_loopback(proxy) else proxy


def create_proxy_headers(proxy: Url) -> dict[str, str]:
    if proxy.auth is None:
        return {}
    user, _, password = proxy.auth.partition(":")
    return urllib3.make_headers(proxy_basic_auth=f"{unquote(user, 'latin-1')}:{unquote(password, 'latin-1')}")


def _parse_proxy(text: str) -> Url:
    with suppress(ValueError):
        proxy = urllib3.util.parse_url(text if "://" in text else f"http://{text}")
        if (
            proxy.scheme in ("http", "https")
            and proxy.host
            and proxy.request_uri == "/"
            and not proxy.fragment
        ):
            return proxy
    # The value may hold a password, so the message omits it.
    raise InvalidInputError(
        "invalid_proxy",
        "HTTPS_PROXY is not of the form http[s]://[USER:PASSWORD@]HOST[:PORT], with percent-encoded "
        "credentials. Correct it, or list the cluster's hosts in NO_PROXY.",
    )


def _is_excluded(endpoint: Url, proxies: dict[str, str]) -> bool:
    """The standard library matches names and ports, but not IP networks."""
    return bool(proxy_bypass_environment(endpoint.netloc, proxies)) or any(
        _is_in_network(endpoint, entry.strip()) for entry in proxies.get("no", "").split(",")
    )


def _is_loopback(url: Url) -> bool:
    return url.host == "localhost" or _is_in_network(url, "127.0.0.0/8") or _is_in_network(url, "::1")


def _is_in_network(url: Url, network: str) -> bool:
    try:
        return ipaddress.ip_address(str(url.host).strip("[]")) in ipaddress.ip_network(network, strict=False)
    except ValueError:
        return False
