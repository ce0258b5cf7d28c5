"""A JWT key that the command has withdrawn stays out after the store has moved."""

from faults.kit.issuer import Issuer, Key, refusal, trust
from faults.kit.tools import Site
from rig.case import case, expect, need, until
from rig.postgres import Ledger


@case()
def move_into_a_bucket_revives_a_withdrawn_jwt_key(control: bool) -> None:
    """The folder moves into a bucket by the manual's steps. In the control only its ledger moves, into PostgreSQL."""
    issuer, site = Issuer(leaked := Key("leaked"), sound := Key("sound")), Site()
    site.stop()
    trust(site.fleet.config, issuer.url)
    site.start()
    need(not refusal(site.fleet, leaked.sign()), "the key is refused from the start")
    site.fleet.homing("keys", "withdraw-jwt-key", "leaked")
    is_out = lambda: "not valid" in refusal(site.fleet, leaked.sign())
    need(until(is_out, 60), "the withdrawal has no effect")

    if control:
        site.put("courier.ledger", Ledger().url())
        site.photos("create")
        site.stop()
    else:
        bucket = site.new_bucket()
        site.photos("create", *bucket)
        site.photos("import", site.folder, *bucket)
        site.stop()
        site.photos("import", "--final", site.folder, *bucket)
        site.name_the_bucket()
    site.start()
    need(not refusal(site.fleet, sound.sign()), "the sound key is refused")
    expect(refusal(site.fleet, leaked.sign()), "a withdrawn key's JWT gets a receipt")
