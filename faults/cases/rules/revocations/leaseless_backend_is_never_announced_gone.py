import json

from faults.kit.dispatch import App, add_backend, start
from rig.case import case, expect, need, until
from rig.postgres import Ledger


@case()
def leaseless_backend_is_never_announced_gone(control: bool) -> None:
    """A backend starts, serves a driver and dies, all while the ledger is down. In the control it starts just before."""
    lose_a_newcomer(control, replaces_witness=False)


@case()
def leaseless_backend_is_forgotten_with_its_witness(control: bool) -> None:
    """The same, but the only backend that heard it is replaced before the ledger returns."""
    lose_a_newcomer(control, replaces_witness=True)


@case()
def leaseless_backend_is_forgotten_with_its_fleet(control: bool) -> None:
    """The same, but that backend is killed before its replacement starts."""
    lose_a_newcomer(control, replaces_witness=True, overlaps=False)


def lose_a_newcomer(
    control: bool, replaces_witness: bool, overlaps: bool = True
) -> None:
    ledger = Ledger()
    fleet, dispatcher = start(ledger=ledger)
    arrivals, departures, ends = (
        dispatcher.follow(f"{kind}.*") for kind in ("arrived", "departed", "gone")
    )
    newcomer = add_backend(fleet)
    if control:
        newcomer.start()
        need(
            until(lambda: newcomer.metric("homing_dispatch_roll ") == 2, 30), "no lease"
        )
    ledger.primary.stop()
    if not control:
        newcomer.start()

    def served() -> list[dict[str, object]]:
        bodies = (json.loads(it.data) for it in arrivals)
        return [it for it in bodies if it["backend"] in newcomer.process.log()]

    for number in range(60):
        App(fleet, f"driver{number}").do("ping")
        if until(served, 0.5):
            break
    need(served(), "the new backend gets no driver")
    arrival = served()[0]
    newcomer.kill()
    if replaces_witness:
        successor = add_backend(fleet)
        if overlaps:
            successor.start()
            heard = "homing_dispatch_backends "
            need(until(lambda: successor.metric(heard) >= 2, 30), "they do not meet")
        fleet.backends[0].kill()
        if not overlaps:
            successor.start()
    ledger.primary.start()
    need(
        dispatcher.settle("update.nobody", Sequence=1) == "offline", "there is no roll"
    )

    def has_ended() -> bool:
        bodies = (json.loads(it.data) for it in ends + departures)
        return any(it["backend"] == arrival["backend"] for it in bodies)

    expect(until(has_ended, 40), f"neither `gone` nor `departed` follows {arrival}")
