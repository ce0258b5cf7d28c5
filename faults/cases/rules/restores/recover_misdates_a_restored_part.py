"""The first part of a split ledger is restored, and the operator repeats the revocations since the time that `recover` prints."""

from faults.kit.restores import has_lost_its_revocation, lose_a_revocation
from faults.kit.tools import Site
from rig.case import case, expect
from rig.postgres import Ledger


class Split:
    def __init__(self, *parts: Ledger) -> None:
        self.parts = parts

    def url(self, way: int = 0) -> str:
        return " ".join(it.url(way) for it in self.parts)


@case()
def recover_misdates_a_restored_part(control: bool) -> None:
    """The ledger has two parts. In the control it has one."""
    parts = [Ledger() for _ in range(1 if control else 2)]
    site = Site(dispatch=True, on_minio=True, ledger=Split(*parts))
    revoked_at = lose_a_revocation(site, parts[0])
    recovered = site.photos("recover")
    expect(
        not has_lost_its_revocation(site, recovered.stdout, revoked_at),
        "recover gives a time after the lost revocation, so that is not repeated, and the revoked driver gets a receipt",
    )
