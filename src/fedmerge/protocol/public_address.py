"""The one address, served by a reverse proxy, at which members reach all nodes."""

from urllib.parse import urlsplit

from pydantic import IPvAnyNetwork

from fedmerge.formats.schema import Schema
from fedmerge.protocol.node_messages import NodeUrl


class PublicAddress(Schema):
    """``tls_ca`` is as in ``Credentials``. Only ``proxy_addresses`` may state a client's address."""

    url: NodeUrl
    tls_ca: str | None = None
    proxy_addresses: tuple[IPvAnyNetwork, ...] = ()

    @property
    def host(self) -> str:
        return urlsplit(self.url).hostname or ""

    @property
    def port(self) -> int:
        return urlsplit(self.url).port or 443
