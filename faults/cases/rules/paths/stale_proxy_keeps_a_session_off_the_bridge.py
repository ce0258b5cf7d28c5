import time

from faults.kit.laptop import Laptop, echoes
from rig import depot
from rig.case import case, expect, need
from rig.network import drop


@case()
def stale_proxy_keeps_a_session_off_the_bridge(control: bool) -> None:
    """UDP is blocked in mid-session, and `https_proxy` names a proxy that is out of reach. The control names none."""
    laptop = Laptop()
    drop("tcp dport 3128")
    connection = laptop.connect(*["https_proxy=10.1.0.1:3128"] * (not control))
    need(echoes(connection, 20), "there is no session by UDP")
    time.sleep(2)
    depot.block_udp("wifi")
    # The manual allows 5 s, or at worst 25, and then 2 s for the proxy.
    expect(
        echoes(connection, 60),
        "the bridge can be reached directly, and after 60 s the session is not on it",
    )
