"""Instrumented nodes in one network namespace each, with a delay between the zones.

It needs root, and Debian's ``vde-switch`` and ``vde-wirefilter``. The calling thread moves into a new network
namespace, from which it reaches every zone in half the zones' round trip.
"""

import ctypes
import subprocess
from pathlib import Path

from fedmerge.cluster.provisioning import NodeLocation
from tests.history.local_cluster import InstrumentedCluster
from tests.support.waiting import wait_until

_CLONE_NEWNET = 0x40000000
_PORT = 8440


class ZonedCluster(InstrumentedCluster):
    def __init__(self, data_directory, node_count, zones, round_trip_ms):
        super().__init__(data_directory, node_count, zones=zones)
        self._delay_ms = round_trip_ms / 4  # A round trip crosses two links in both directions.
        self._prefixes = {}
        self._connected_names = set()

    def _create_locations(self):
        addresses = (f"10.77.0.{index + 1}" for index in range(self._node_count))
        return [
            NodeLocation(f"node-{index + 1}", address, address, _PORT, self._zones[index % len(self._zones)])
            for index, address in enumerate(addresses)
        ]

    def connect_nodes(self):
        if ctypes.CDLL(None, use_errno=True).unshare(_CLONE_NEWNET):
            raise OSError(ctypes.get_errno(), "Creating a network namespace needs root")
        _run_ip([], "link set lo up", "link add name core up type bridge", "addr add 10.77.0.254/24 dev core")
        for zone in self._zones:
            self._connect_zone(zone)

    def kill(self, *names):
        """A destroyed machine closes no connection, so its address disappears first."""
        self._change_addresses("del", self._connected_names.intersection(names))
        self._connected_names.difference_update(names)
        super().kill(*names)

    def start(self, *names):
        self._add_addresses(names)
        super().start(*names)

    def _add_addresses(self, names):
        self._change_addresses("add", names)
        self._connected_names.update(names)

    def _change_addresses(self, verb, names):
        for config in (self.nodes[name].config for name in names):
            _run_ip(self._prefixes[config.name], f"addr {verb} {config.address}/24 dev uplink")

    def _connect_zone(self, zone):
        _run_ip(
            [],
            f"link add name zone-{zone} up type bridge",
            *(f"tuntap add dev {side}-{zone} mode tap" for side in ("inner", "outer")),
            f"link set inner-{zone} up master zone-{zone}",
            f"link set outer-{zone} up master core",
        )
        socket_directory = self.data_directory / f"vde-{zone}"
        self._start_process("vde_switch", "--hub", "--tap", f"inner-{zone}", "--sock", socket_directory)
        wait_until((socket_directory / "ctl").exists, "vde_switch")
        self._start_process(
            "wirefilter", "-v", f"{socket_directory}:tap://outer-{zone}", "-d", str(self._delay_ms)
        )
        for name in self.list_zone_nodes(zone):
            self._connect_node(name, zone)

    def _connect_node(self, name, zone):
        pid = self._start_process("unshare", "--net", "cat").pid
        wait_until(lambda: Path(f"/proc/{pid}/comm").read_text() == "cat\n", "the node's namespace")
        _run_ip(
            [],
            f"link add name {name} type veth peer name uplink netns {pid}",
            f"link set {name} up master zone-{zone}",
        )
        self.nodes[name].command[:0] = self._prefixes[name] = ["nsenter", "--net", "--target", str(pid)]
        _run_ip(self._prefixes[name], "link set lo up", "link set uplink up")
        self._add_addresses([name])

    def _start_process(self, *command):
        process = subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.DEVNULL)
        self._resources.enter_context(process)
        self._resources.callback(process.terminate)
        return process


def _run_ip(prefix, *commands):
    subprocess.run([*prefix, "ip", "-batch", "-"], input="\n".join(commands), text=True, check=True)
