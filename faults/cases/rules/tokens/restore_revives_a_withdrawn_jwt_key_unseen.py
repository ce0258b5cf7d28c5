"""After a restore, a withdrawn JWT key stays out, or `recover` says that its withdrawal must be repeated."""

from faults.kit.issuer import Issuer, Key, refusal, trust
from faults.kit.tools import Site
from rig.case import case, expect, need, until
from rig.postgres import Ledger


@case()
def restore_revives_a_withdrawn_jwt_key_unseen(control: bool) -> None:
    """The backup is from before the withdrawal, or in the control from after it."""
    issuer = Issuer(leaked := Key("leaked"), sound := Key("sound"))
    site = Site(ledger=(ledger := Ledger()))
    site.stop()
    trust(site.fleet.config, issuer.url)
    site.start()
    need(not refusal(site.fleet, leaked.sign()), "the key is refused from the start")
    backup = ledger.back_up()
    site.fleet.homing("keys", "withdraw-jwt-key", "leaked")
    is_out = lambda: "not valid" in refusal(site.fleet, leaked.sign())
    need(until(is_out, 60), "the withdrawal has no effect")
    site.stop()

    ledger.restore(ledger.back_up() if control else backup)
    done = site.photos("recover", check=False)
    is_told = "withdraw" in (done.stdout + done.stderr).lower()
    site.start()
    need(not refusal(site.fleet, sound.sign()), "the sound key is refused")
    expect(
        refusal(site.fleet, leaked.sign()) or is_told,
        "a withdrawn key's JWT gets a receipt, and `recover` gave no hint of that",
    )
