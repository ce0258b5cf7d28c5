"""curl downloads through `homing connect` while its laptop loses one interface and gains another."""

import random
import shlex
import subprocess
import sys
import tempfile
import time
from pathlib import Path

from rig import Handler, check, shell, start_fleet, start_service, wait_until

# Far more than the buffers on the way hold, so most of it must cross the second interface.
FILE = random.Random(2).randbytes(64_000_000)
PUBLIC_IP = "192.0.2.1"
LOCAL = "127.0.0.1:8000"
SUBNETS = {"wifi": "10.1.0", "cell": "10.2.0"}


class Service(Handler):
    requests = 0

    def do_GET(self) -> None:
        Service.requests += 1
        self.reply(FILE)


class Laptop:
    """A network namespace, with an interface on each network. Both start down."""

    def __init__(self) -> None:
        pid = subprocess.Popen(["unshare", "--net", "sleep", "infinity"]).pid
        ours = Path("/proc/self/ns/net").readlink()
        wait_until(
            lambda: Path(f"/proc/{pid}/ns/net").readlink() != ours, "the namespace"
        )
        self.enter = f"nsenter --target {pid} --net"
        shell(f"{self.enter} ip link set lo up")
        for name, subnet in SUBNETS.items():
            shell(f"""
                ip link add to-{name} type veth peer name {name} netns {pid}
                ip address add {subnet}.1/24 dev to-{name}
                ip link set to-{name} up
                {self.enter} ip address add {subnet}.2/24 dev {name}
            """)

    def join(self, name: str, metric: int = 0) -> None:
        shell(f"""
            {self.enter} ip link set {name} up
            {self.enter} ip route add default via {SUBNETS[name]}.1 metric {metric}
        """)

    def leave(self, name: str) -> None:
        shell(f"{self.enter} ip link set {name} down")

    def start(self, command: str) -> subprocess.Popen[bytes]:
        return subprocess.Popen(
            shlex.split(f"{self.enter} {command}"), stdout=subprocess.PIPE
        )


def main(homing: str, directory: Path) -> None:
    shell(f"ip link set lo up; ip address add {PUBLIC_IP}/32 dev lo")
    service = start_service(Service)
    start_fleet(homing, directory, "--listen", f"{PUBLIC_IP}:443", "--forward", service)
    laptop = Laptop()
    laptop.join("wifi")
    connect = laptop.start(
        f"'{homing}' connect {PUBLIC_IP}:443 --name localhost --listen {LOCAL}"
        f" --ca {directory}/ca.pem --cert {directory}/client.pem --key {directory}/client.key"
    )
    assert connect.stdout
    connect.stdout.readline()

    curl = laptop.start(f"curl --silent --show-error --noproxy '*' http://{LOCAL}/")
    assert curl.stdout
    received = curl.stdout.read(5_000_000)
    laptop.leave("wifi")
    time.sleep(2)
    laptop.join("cell")
    joined = time.monotonic()
    received += curl.stdout.read()
    took = time.monotonic() - joined

    check(curl.wait() == 0, "curl failed")
    check(received == FILE, "curl got other bytes")
    check(Service.requests == 1, f"the service saw {Service.requests} requests")
    by_cell = int(shell("awk '/to-cell:/ { print $10 }' /proc/net/dev"))
    check(
        by_cell > len(FILE) // 2, f"only {by_cell} bytes crossed the second interface"
    )
    print(
        f"roaming: 64 MB are right, and {by_cell // 10**6} MB of them crossed the second"
        f" interface within {took:.2f} s of its coming up"
    )


if __name__ == "__main__":
    with tempfile.TemporaryDirectory(ignore_cleanup_errors=True) as scratch:
        main(sys.argv[1], Path(scratch))
