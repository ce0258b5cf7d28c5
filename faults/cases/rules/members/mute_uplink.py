"""A balancer cannot know that its replies are lost beyond its machine. Our client must get round it."""

from faults.kit.peers import Peer
from rig.case import case, expect, need
from rig.fleet import PUBLIC, Fleet, setting, wait_ready
from rig.network import drop
from rig.process import as_group, sh

PHONES = 16


@case()
def our_client_gets_round_a_mute_uplink(control: bool) -> None:
    """Two balancers share an address, and one's replies are lost, for old sessions and new. In the control none is."""
    fleet = Fleet(seeds=2)
    shared = setting("balancer.shared=true")
    victim, other = (fleet.balancer(*shared, listen=PUBLIC) for _ in range(2))
    victim.argv[:0] = as_group(7)
    wait_ready(victim.start(), other.start(), fleet.backend().start())
    apps = [Peer("client", PUBLIC, fleet.ca) for _ in range(PHONES)]
    old, new = apps[: PHONES // 2], apps[PHONES // 2 :]
    for app in old:
        app.do("rebind", "session", "open_bi", "write one", "read")
    # They are dropped on arrival, so that the kernel refuses no send.
    drop("meta skgid 7 udp sport 4433", "meta mark set 7", hook="output")
    drop("meta mark 7 counter", "accept" if control else "drop")
    for app in new:
        app.do("rebind")
        answer = app.ask("within 15000 session")
        expect(answer.startswith("ok"), f"a new phone gets no session: {answer}")
        app.do("open_bi")
    for app in apps:
        app.do("write two")
    for app in apps:
        echo = app.ask("within 15000 read")
        expect(echo == "ok two", f"a phone gets no echo: {echo}")
    need("counter packets 0 " not in sh("nft list ruleset"), "no phone met it")
