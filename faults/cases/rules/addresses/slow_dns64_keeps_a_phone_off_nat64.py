from faults.kit.nat64 import AAAA, CELL_DNS, NAME, PREFIX, World
from rig.case import case, expect, need


@case()
def slow_dns64_keeps_a_phone_off_nat64(control: bool) -> None:
    """The DNS64 answers AAAA 100 ms after A. In the control it is 20 ms."""
    world = World()
    world.cell_dns.delay[AAAA] = 0.02 if control else 0.1
    app = world.app(NAME)
    app.do("ping", "switch_to wifi", "ping")
    world.device.sh("ip -4 address flush dev wifi; ip link set wifi down")
    world.use_nameservers(CELL_DNS)
    need(
        PREFIX in world.device.sh(f"getent ahosts {NAME}"),
        "the system's resolver gives no NAT64 address",
    )
    app.do("switch_to cell")
    expect(
        app.does("ping", 30), "no ping gets through in 30 s on a sound NAT64 network"
    )
