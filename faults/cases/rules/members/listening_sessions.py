"""A client only listens to its service, and the balancer that carries it can do so no longer."""

from faults.kit.listener import Feed, Listener
from faults.kit.pools import A, B, PlainFleet
from rig import gateway
from rig.case import case, expect
from rig.fleet import Node, setting, wait_ready
from rig.network import cut
from rig.process import sh

THIRD = "192.0.2.9"


@case()
def balancer_crash_ends_a_new_pools_listening_session(control: bool) -> None:
    """The machines get the public address after the balancers have started. In the control they get it before."""
    service = gateway.serve(Feed)
    fleet = PlainFleet("tcp", service, balancers=3)
    if control:
        sh(f"ip address add {THIRD}/32 dev lo")
    balancers = [fleet.balancer(n) for n in (1, 2, 3)]
    sh(f"ip address replace {THIRD}/32 dev lo")
    wait_ready(fleet.backend(1, service, f"{THIRD}:4433"), *balancers)
    client = Listener(fleet.home, f"{THIRD}:4433")
    forwarded = 'homing_forwarded_packets_total{to="phone"}'
    max(balancers, key=lambda it: it.metric(forwarded)).kill()
    expect(client.hears_news(20), "the client hears nothing after a balancer's crash")


@case()
def third_site_relays_nothing_to_a_listening_phone(control: bool) -> None:
    """It came by the east's address while only the west had a backend, and the link between those is lost.

    In the control the third site's balancer has the east's address too.
    """
    fleet = PlainFleet("tcp", gateway.serve(Feed), balancers=3)

    def balancer(n: int, region: str, public: str) -> Node:
        own = setting(f"node.region={region}", "balancer.shared=true")
        return fleet.node("balancer", f"10.9.1.{n}:4434", "--listen", public, *own)

    def backend(n: int, region: str) -> Node:
        return fleet.node(
            "backend", f"10.9.2.{n}:5000", *setting(f"node.region={region}")
        )

    wait_ready(balancer(1, "east", A), balancer(2, "west", B), backend(2, "west"))
    client = Listener(fleet.home, A)
    third = balancer(3, "third", A if control else f"{THIRD}:4433")
    wait_ready(third, backend(1, "east"))
    cut(["10.9.1.1", "10.9.2.1"], ["10.9.1.2", "10.9.2.2"])
    expect(client.hears_news(20), "the client hears nothing through the third site")
