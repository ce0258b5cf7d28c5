"""`homing sessions` and `homing status` must not pass over a balancer of the settings that answers them."""

from faults.kit.dispatch import App
from rig import config
from rig.case import case, expect, need, say, until
from rig.fleet import PUBLIC, Fleet, addresses, wait_ready
from rig.network import cut
from rig.process import HOMING


@case()
def sessions_misses_a_cut_off_zone(control: bool) -> None:
    """A balancer and Ann's backend are cut from the rest, whose balancers then restart in turn.

    The operator reaches every node. In the control none restarts.
    """
    fleet = Fleet(seeds=[f"127.0.0.{n}:4434" for n in (2, 3, 4)])
    config.put(fleet.config, "balancer.drain", "100ms")
    # The first address is the operator's.
    fleet.balancer()
    near = [fleet.balancer().start() for _ in range(2)]
    zone = [fleet.balancer(listen=PUBLIC), fleet.backend(program=HOMING)]
    wait_ready(*[it.start() for it in zone], *near)
    ann = App(fleet)
    ann.do("ping")
    backend = fleet.backend(program=HOMING).start()
    wait_ready(backend)
    cut(addresses([*near, backend]), addresses(zone))
    for balancer in [] if control else near:
        balancer.stop()
        balancer.start()
        is_whole = until(lambda: all(it.grade() == "ready" for it in near), 30)
        need(is_whole, "there is no quorum")
    need(until(lambda: zone[0].grade() == "degraded", 30), "the cut does not show")

    ann.do("ping")
    sessions = fleet.homing("sessions", "ann", check=False)
    status = fleet.homing("status", check=False)
    say(sessions, status)
    need(zone[1].metric("homing_sessions "), "Ann has left")
    expect(
        sessions.returncode or zone[1].ip in sessions.stdout,
        f"Ann is served, but the command exits with 0 and says `{sessions.stdout.strip()}`; "
        f"`status` exits with {status.returncode}",
    )
    expect(
        status.returncode or zone[0].ip in status.stdout,
        "`homing status` passes, and leaves out a balancer of the settings",
    )
