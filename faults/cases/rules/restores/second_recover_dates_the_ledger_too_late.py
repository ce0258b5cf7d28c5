"""A ledger is restored, `recover` is run twice, and the operator repeats the revocations since the time that it prints."""

from faults.kit.restores import has_lost_its_revocation, lose_a_revocation
from faults.kit.tools import Site
from rig.case import case, expect, given


@case()
def second_recover_dates_the_ledger_too_late(control: bool) -> None:
    """`recover` runs again, as step 4 asks. In the control it runs once."""
    site = Site(dispatch=True, on_minio=True)
    revoked_at = lose_a_revocation(site, given(site.fleet.ledger))
    recovered = site.photos("recover")
    if not control:
        recovered = site.photos("recover")
    expect(
        not has_lost_its_revocation(site, recovered.stdout, revoked_at),
        "recover gives a time after the lost revocation, so that is not repeated, and the revoked driver gets a receipt",
    )
