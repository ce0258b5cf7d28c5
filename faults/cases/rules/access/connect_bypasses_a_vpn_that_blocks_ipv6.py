import time

from faults.kit.nat64 import CELL_DNS, NAME, PREFIX, PUBLIC_IP, World, echo, echoing
from rig.case import case, expect, need

VPN = """ip tuntap add vpn mode tun; ip address add 10.8.0.2/24 dev vpn; ip link set vpn up
    ip route add 0.0.0.0/1 dev vpn; ip route add 128.0.0.0/1 dev vpn
    ip -6 route add unreachable 2000::/3"""


@case()
def connect_bypasses_a_vpn_that_blocks_ipv6(control: bool) -> None:
    """On a NAT64 network, a VPN that leads nowhere takes all IPv4 and bars IPv6. In the control it was up before the session."""
    world = World(echoing())
    world.device.leave("wifi")
    world.use_nameservers(CELL_DNS)
    if control:
        world.device.sh(VPN)
    connection = world.connect(NAME)
    if not control:
        need(echo(connection, 10), "there is no session")
        time.sleep(1)
        world.device.sh(VPN)
    time.sleep(5)
    routes = world.device.sh(
        f"ip route get {PUBLIC_IP}; ip route get {PREFIX}{PUBLIC_IP} 2>&1 || true"
    )
    need("dev vpn" in routes and "dev cell" not in routes, routes)
    expect(
        echo(connection, 5) is None,
        "the system's only route to the fleet is the VPN's, and an echo still goes by cellular",
    )
