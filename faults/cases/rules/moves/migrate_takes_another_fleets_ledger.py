"""`migrate` refuses a ledger that does not go with the store, as every other command does."""

from faults.cases.migrations import OLD, migrate, new, old_fleet
from faults.kit.issuer import refusal
from rig.case import case, expect, need, until
from rig.fleet import Fleet, drain, wait_ready
from rig.postgres import Ledger
from rig.process import HOMING


@case()
def migrate_takes_another_fleets_ledger(control: bool) -> None:
    """Staging's settings name production's ledger by mistake, but not in the control. Production is then upgraded."""
    fleet = old_fleet(ledger := Ledger())
    wait_ready(old := fleet.backend(program=OLD).start())
    staging = Fleet(name="staging", ledger=Ledger(), program=OLD)
    wrong = [] if control else [f"--set=courier.ledger={ledger.url()}"]
    mistake = new(staging, "photos", "migrate", *wrong)
    expect(
        control or "belongs to another ledger" in mistake.stderr and mistake.returncode,
        f"the wrong migration gives {mistake}",
    )

    migrate(fleet)
    backend = fleet.backend(program=HOMING).start()
    until(backend.is_ready, 60)
    need(not refusal(fleet, fleet.token()), "the fleet does not serve")
    drain(old)
    why = refusal(fleet, fleet.token())
    expect(not why, f"the fleet's own token then gets: {why}")
