"""A long link between two sets of loopback addresses, in place of netem."""

import fcntl
import os
import queue
import struct
import time
from collections.abc import Sequence

from rig.process import sh
from rig.slow_link import background

TUNSETIFF, TUN_WITHOUT_HEADERS = 0x400454CA, 0x1001


class LongLink:
    """Each packet between the two sides passes a TUN device, and takes half of `round_trip`, which may change."""

    def __init__(
        self, one: Sequence[str], other: Sequence[str], round_trip: float
    ) -> None:
        self.round_trip, self.carried = round_trip, 0
        self.device = os.open("/dev/net/tun", os.O_RDWR)
        name = struct.pack("16sH", b"long", TUN_WITHOUT_HEADERS)
        fcntl.ioctl(self.device, TUNSETIFF, name)
        rules = [
            f"ip rule add pref 80 iif lo from {source} to {sink} lookup 80"
            for near in one
            for far in other
            for source, sink in ((near, far), (far, near))
        ]
        sh(f"""cd /proc/sys/net/ipv4/conf; echo 0 | tee all/rp_filter long/rp_filter
            echo 1 | tee long/route_localnet long/accept_local
            ip link set long mtu 65000 txqueuelen 10000 up; ip route add default dev long table 80
            ip rule add pref 100 lookup local; ip rule del pref 0; {"; ".join(rules)}""")
        self.flying: queue.SimpleQueue[tuple[float, bytes]] = queue.SimpleQueue()
        background(self.read)
        background(self.land)

    def read(self) -> None:
        while packet := os.read(self.device, 65536):
            self.flying.put((time.monotonic() + self.round_trip / 2, packet))

    def land(self) -> None:
        while True:
            due, packet = self.flying.get()
            time.sleep(max(0, due - time.monotonic()))
            os.write(self.device, packet)
            self.carried += 1
