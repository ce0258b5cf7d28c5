import time

from faults.kit.dispatch import App
from faults.kit.leaves import serve
from rig.case import case, expect
from rig.fleet import Fleet
from rig.nats import Nats
from rig.process import sh


@case()
def large_ping_on_a_slow_link_stops_all_events(control: bool) -> None:
    """The way to NATS carries 100 kbit/s, and Ann sends one ping of 65,000 bytes. In the control she sends 65 of 1,000."""
    fleet = serve(Fleet(), f'dispatch.nats="{Nats().start().url}"')
    ann, bob = App(fleet), App(fleet, "bob")
    sh("""tc qdisc add dev lo root handle 1: htb
        tc class add dev lo parent 1: classid 1:1 htb rate 100kbit quantum 1500
        tc filter add dev lo parent 1: protocol ip u32 match ip dport 4222 0xffff flowid 1:1""")
    bob.do("ping")
    ann.do("ping", *(["post 1000"] * 65 if control else ["post 65000"]))
    time.sleep(1)
    is_sent = bob.does("ping", 40)
    dials = fleet.backends[0].process.log().count("connected to NATS")
    expect(
        is_sent,
        f"Ann's ping takes the link 6 s, but Bob's is not sent in 40 s; the backend has dialled {dials} times",
    )
