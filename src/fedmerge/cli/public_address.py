"""The ``fedmerge cluster`` commands and options for one address in front of all nodes."""

from pathlib import Path
from typing import TYPE_CHECKING, Annotated, Literal

import typer

from fedmerge.cli.connect import create_operator_client
from fedmerge.cli.nodes import DirectoryOption
from fedmerge.cli.options import ConfigOption, JsonOption, split_names
from fedmerge.cli.output import print_json, print_result
from fedmerge.errors import InvalidInputError, NotFoundError

if TYPE_CHECKING:
    from fedmerge.protocol.public_address import PublicAddress

commands = typer.Typer()

PublicUrlOption = Annotated[
    str | None, typer.Option(metavar="URL", help="One address for members, at a proxy in front of all nodes.")
]
PublicCaOption = Annotated[
    str | None,
    typer.Option(metavar="FILE|system", help="The CA of the proxy's certificate, if it terminates TLS."),
]
ProxyAddressesOption = Annotated[
    list[str] | None,
    typer.Option(metavar="IP[/BITS],...", help="The proxies that may state a client's address to a node."),
]


def parse_public_address(
    url: str | None, public_ca: str | None, proxy_addresses: list[str] | None
) -> "PublicAddress | None":
    from fedmerge.cluster.certificates import read_certificates
    from fedmerge.formats.credentials import SYSTEM_CA
    from fedmerge.protocol.public_address import PublicAddress

    if url is None:
        if public_ca is not None or proxy_addresses:
            raise InvalidInputError(
                "invalid_arguments", "--public-ca and --proxy-addresses need a public URL."
            )
        return None
    fields = {
        "url": url.strip().rstrip("/"),
        "tls_ca": public_ca if public_ca in (None, SYSTEM_CA) else read_certificates(Path(public_ca or "")),
        "proxy_addresses": split_names(proxy_addresses),
    }
    source = f"The public address {url!r}, which must have the form https://HOST[:PORT],"
    return PublicAddress.parse_document(fields, "invalid_public_address", source)


@commands.command("set-public-url")
def set_public_url(
    url: Annotated[str, typer.Argument(metavar="URL", help="https://HOST[:PORT], or `none`.")],
    cluster_directory: DirectoryOption,
    public_ca: PublicCaOption = None,
    proxy_addresses: ProxyAddressesOption = None,
    as_json: JsonOption = False,
) -> None:
    """Write the public address into every node.toml and node.pem. A node uses them on restart."""
    from fedmerge.cluster.provisioning import ClusterDirectory

    address = parse_public_address(None if url == "none" else url, public_ca, proxy_addresses)
    paths = ClusterDirectory(cluster_directory).set_public_address(address)
    print_result({"files": [{"path": str(path)} for path in paths]}, as_json)


@commands.command("proxy-config")
def print_proxy_config(
    program: Annotated[Literal["haproxy", "nginx"], typer.Argument(help="The proxy.")],
    config_path: ConfigOption,
    certificate_path: Annotated[
        str | None,
        typer.Option(
            "--certificate", metavar="PATH", help="Terminate TLS with this PEM file of a chain and its key."
        ),
    ] = None,
    ca_path: Annotated[
        str, typer.Option("--cluster-ca", metavar="PATH", help="The proxy's copy of a bundle's ca.crt.")
    ] = "/etc/ssl/fedmerge-ca.crt",
    bind_address: Annotated[str, typer.Option(metavar="IP", help="Address to listen on.")] = "0.0.0.0",
    port: Annotated[
        int | None, typer.Option(min=1, max=65535, help="Port to listen on. Default: the public URL's.")
    ] = None,
    as_json: JsonOption = False,
) -> None:
    """Print the configuration of a proxy at the public address, for the current nodes."""
    from fedmerge.cluster.proxy_config import ProxyConfig

    status = create_operator_client(config_path).get_cluster_status()
    if (address := status.public_address) is None:
        message = "The cluster has no public address. Run `fedmerge cluster set-public-url` first."
        raise NotFoundError("no_public_address", message)
    if certificate_path is not None and address.tls_ca is None:
        typer.echo(
            "Members' files trust only the cluster's CA. Name that of --certificate with "
            "`fedmerge cluster set-public-url --public-ca`.",
            err=True,
        )
    urls = {node.name: node.url for node in status.nodes if node.state not in ("lost", "removed")}
    config = ProxyConfig(address, urls, bind_address, port or address.port, ca_path, certificate_path)
    text = config.render_haproxy() if program == "haproxy" else config.render_nginx()
    if program == "nginx":
        for name in (name for name, addresses in config.node_addresses.items() if not addresses):
            typer.echo(
                f"Node {name} is omitted, because the host of {urls[name]} does not resolve.", err=True
            )
    if as_json:
        print_json({"config": text})
    else:
        print(text, end="", flush=True)
