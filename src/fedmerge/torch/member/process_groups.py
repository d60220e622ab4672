"""Creates the gloo groups over which a member's ranks communicate, whatever the training's backend is.

gloo listens on the address of the host name, which is a loopback address on Debian and Ubuntu. NCCL finds
its interface by itself, so a job that works on several machines need not have set gloo's.
"""

import fcntl
import ipaddress
import json
import os
import socket
from collections.abc import Iterator
from contextlib import ExitStack, suppress
from datetime import timedelta
from itertools import count
from pathlib import Path
from typing import Any
from weakref import WeakKeyDictionary

from torch import distributed

from fedmerge.errors import InvalidInputError

_INTERFACE_VARIABLE = "GLOO_SOCKET_IFNAME"
# Rank 0 can wait for days for a version. NCCL's watchdog would end the other ranks after minutes.
_TIMEOUT = timedelta(days=365)
_SIOCGIFADDR = 0x8915  # Linux's request for the IPv4 address of an interface.
_IFREQ_BYTES, _IFREQ_ADDRESS = 40, slice(20, 24)
_EXCHANGE_NUMBERS: WeakKeyDictionary[Any, Iterator[int]] = WeakKeyDictionary()


def create_process_group() -> Any:
    with ExitStack() as stack:
        if (interface := _select_interface()) is not None:
            os.environ[_INTERFACE_VARIABLE] = interface
            stack.callback(os.environ.pop, _INTERFACE_VARIABLE)
        return distributed.new_group(backend="gloo", timeout=_TIMEOUT)


def _select_interface() -> str | None:
    """Return the interface that leads to the other machines, or None if gloo's own choice works."""
    store = distributed.distributed_c10d._get_default_store()
    own_address = _find_local_address(_get_store_host(store))
    peers = _exchange_values(store, [_identify_network(), own_address])
    if len({network for network, _ in peers}) == 1:
        return None
    interface, is_reachable = None, bool(os.environ.get(_INTERFACE_VARIABLE)) or _has_external_host_name()
    if not is_reachable:  # The store's own machine reaches the store through the loopback interface.
        routes = (_find_local_address(address) for _, address in peers)
        interface = _find_interface(own_address or next(filter(None, routes), None))
    if not all(results := _exchange_values(store, is_reachable or interface is not None)):
        raise InvalidInputError(
            "missing_network_interface",
            f"The ranks are on several machines, but the host name of rank {results.index(False)} has only a "
            f"loopback address. Set {_INTERFACE_VARIABLE} to the interface that connects the machines.",
        )
    return interface


def _exchange_values(store: Any, value: Any) -> list[Any]:
    """The store needs no group, and works while the ranks wait for longer than NCCL allows."""
    prefix = f"fedmerge/{next(_EXCHANGE_NUMBERS.setdefault(distributed.group.WORLD, count()))}"
    keys = [f"{prefix}/{rank}" for rank in range(distributed.get_world_size())]
    store.set(keys[distributed.get_rank()], json.dumps(value))
    store.wait(keys, _TIMEOUT)
    return [json.loads(store.get(key)) for key in keys]


def _identify_network() -> str:
    """Return an id of the processes that share a loopback interface."""
    with suppress(OSError):
        return Path("/proc/sys/kernel/random/boot_id").read_text() + str(Path("/proc/self/ns/net").readlink())
    return socket.gethostname()


def _get_store_host(store: Any) -> str | None:
    while hasattr(store, "underlying_store"):
        store = store.underlying_store
    return getattr(store, "host", None)


def _has_external_host_name() -> bool:
    with suppress(OSError):
        return not ipaddress.ip_address(socket.getaddrinfo(socket.gethostname(), None)[0][4][0]).is_loopback
    return False


def _find_local_address(host: str | None) -> str | None:
    """Return the source address of the route to ``host``, unless it is a loopback address."""
    with suppress(OSError), socket.socket(socket.AF_INET, socket.SOCK_DGRAM) as connection:
        connection.connect((host or "localhost", 1))  # It sends no packet.
        address: str = connection.getsockname()[0]
        return None if ipaddress.ip_address(address).is_loopback else address
    return None


def _find_interface(address: str | None) -> str | None:
    with socket.socket(socket.AF_INET, socket.SOCK_DGRAM) as connection:
        for _, name in socket.if_nameindex():
            with suppress(OSError):
                response = fcntl.ioctl(connection, _SIOCGIFADDR, name.encode().ljust(_IFREQ_BYTES, b"\0"))
                if socket.inet_ntoa(response[_IFREQ_ADDRESS]) == address:
                    return name
    return None
