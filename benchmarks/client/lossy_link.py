"""Time of one upload and one download over a link with delay, packet loss and outages.

    sudo unshare --net python -m benchmarks.client.lossy_link --outage-seconds 30

It changes the routes of its network namespace, so that the packets of the nodes' public ports pass through
a TUN device. A process delays and drops them there, so both ends run the kernel's TCP, without netem.
"""

import argparse
import fcntl
import multiprocessing
import os
import random
import select
import socket
import struct
import subprocess
import tempfile
import time
from collections import deque
from pathlib import Path
from urllib.parse import urlsplit

from benchmarks.client.transfer import measure_phase
from fedmerge import Client, create_mlp_spec
from fedmerge.cluster.local import LocalCluster
from fedmerge.formats.tensor_file import write_model_file
from tests.support.federations import create_random_update, start_federation

DEVICE_NAME = "member-link"
TUNSETIFF, IFF_TUN, IFF_NO_PI = 0x400454CA, 0x0001, 0x1000
MAX_QUEUE_SECONDS = 0.15
FIRST_OUTAGE_SECONDS = 20


def run_ip(arguments):
    subprocess.run(["ip", *arguments.split()], check=True)


def route_through_device(ports, mtu=1500):
    """Return the descriptor of a new TUN device, which gets every packet from or to ``ports``."""
    descriptor = os.open("/dev/net/tun", os.O_RDWR | os.O_NONBLOCK)
    fcntl.ioctl(descriptor, TUNSETIFF, struct.pack("16sH", DEVICE_NAME.encode(), IFF_TUN | IFF_NO_PI))
    for name in ("route_localnet", "accept_local"):
        Path(f"/proc/sys/net/ipv4/conf/{DEVICE_NAME}/{name}").write_text("1")
    run_ip(f"link set {DEVICE_NAME} up txqueuelen 10000 mtu {mtu}")
    run_ip(f"route add 127.0.0.1 dev {DEVICE_NAME} src 127.0.0.1 table 100")
    run_ip("rule add priority 2 table local")
    run_ip("rule delete priority 0")
    for port in ports:
        for selector in ("sport", "dport"):
            run_ip(f"rule add priority 1 iif lo ipproto tcp {selector} {port} table 100")
    return descriptor


def relay_packets(descriptor, ports, options):
    """Each direction has its own rate limit and tail-drop queue."""
    generator, outage_time = random.Random(options.seed), time.monotonic() + FIRST_OUTAGE_SECONDS
    queues, idle_times = (deque(), deque()), [0.0, 0.0]
    while True:
        now = time.monotonic()
        for queue in queues:
            while queue and queue[0][0] <= now:
                os.write(descriptor, queue.popleft()[1])
        timeout = min((queue[0][0] - now for queue in queues if queue), default=None)
        if not select.select([descriptor], [], [], timeout)[0]:
            continue
        packet, now = os.read(descriptor, 2**16), time.monotonic()
        direction = int.from_bytes(packet[22:24]) in ports
        is_down = (now - outage_time) % (options.outage_seconds + options.up_seconds) < options.outage_seconds
        is_full = idle_times[direction] - now > MAX_QUEUE_SECONDS
        if not (is_down or is_full or generator.random() < options.loss_percent / 100):
            idle_times[direction] = max(idle_times[direction], now) + len(packet) * 8e-6 / options.megabits
            queues[direction].append((idle_times[direction] + options.round_trip_ms / 2000, packet))


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("--megabits", type=float, default=50)
    parser.add_argument("--round-trip-ms", type=float, default=150)
    parser.add_argument("--loss-percent", type=float, default=1, help="in each direction")
    parser.add_argument("--up-seconds", type=float, default=100, help="the time between two outages")
    parser.add_argument("--outage-seconds", type=float, default=0)
    parser.add_argument("--congestion-control", help="one in net.ipv4.tcp_allowed_congestion_control")
    parser.add_argument("--seed", type=int, default=0)
    options = parser.parse_args()
    if [name for _, name in socket.if_nameindex()] != ["lo"]:
        parser.error("run it in a new network namespace, with unshare --net")
    run_ip("link set lo up")
    if options.congestion_control:
        Path("/proc/sys/net/ipv4/tcp_congestion_control").write_text(options.congestion_control)
    spec = create_mlp_spec([2048] * 8)  # Each layer is a chunk of the maximum size.
    update = create_random_update(spec, importance="kronecker")
    with (
        tempfile.TemporaryDirectory() as directory,
        LocalCluster(Path(directory, "cluster"), 3, thread_count=1) as cluster,
    ):
        model_path = Path(directory, "initial")
        model_digest = write_model_file(model_path, update.tensors)
        federation = start_federation(
            cluster, Path(directory), spec=spec, importance="kronecker", initial_model=model_path
        )
        ports = [urlsplit(node.config.url).port for node in cluster.nodes.values()]
        arguments = (route_through_device(ports), ports, options)
        multiprocessing.get_context("fork").Process(target=relay_packets, args=arguments, daemon=True).start()
        client = Client(federation.config_paths["member-00"])
        with measure_phase("upload", sum(array.nbytes for array in update.arrays.values())):
            assert client.upload(update).digest == update.digest
        with measure_phase("download", model_path.stat().st_size):
            assert client.download_model(0).stem == model_digest


if __name__ == "__main__":
    main()
