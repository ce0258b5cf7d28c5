"""`migrate` refuses a ledger that does not go with the store, as every other command does."""

from faults.cases.migrations import OLD, migrate, new, old_fleet
from faults.kit.issuer import refusal
from rig.case import case, expect, need, until
from rig.fleet import Fleet, drain, wait_ready
from rig.postgres import Ledger
from rig.process import HOMING


def mistake_and_upgrade(staging: Fleet, cause: str | None) -> None:
    """If a `cause` of refusal is given, staging's settings name production's ledger. Production is then upgraded."""
    fleet = old_fleet(ledger := Ledger())
    wait_ready(old := fleet.backend(program=OLD).start())
    if cause:
        wrong = f"--set=courier.ledger={ledger.url()}"
        done = new(staging, "photos", "migrate", wrong)
        expect(done.returncode and cause in done.stderr, f"the mistake gives {done}")

    migrate(fleet)
    until(fleet.backend(program=HOMING).start().is_ready, 60)
    need(not refusal(fleet, fleet.token()), "the fleet does not serve")
    drain(old)
    why = refusal(fleet, fleet.token())
    expect(not why, f"the fleet's own token then gets: {why}")


@case()
def migrate_takes_another_fleets_ledger(control: bool) -> None:
    """The control leaves out the mistake."""
    staging = Fleet(name="staging", ledger=Ledger(), program=OLD)
    mistake_and_upgrade(staging, None if control else "belongs to another ledger")


@case()
def migrate_without_its_store_takes_another_ledger(control: bool) -> None:
    """The mistake is made where staging's folder is not mounted. The control leaves it out."""
    staging = Fleet(name="staging", ledger=Ledger(), program=OLD)
    (staging.home / "photos").rename("elsewhere")
    mistake_and_upgrade(staging, None if control else "there is no store here")
