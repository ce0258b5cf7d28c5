"""A JWT key whose withdrawal was undone during a move is trusted after it."""

from faults.kit.issuer import Issuer, Key, refusal, trust
from faults.kit.tools import Site
from rig.case import case, expect, need, until


@case()
def move_brings_back_an_undone_withdrawal(control: bool) -> None:
    """The mistake is undone between the first import and the final one, or in the control before both."""
    issuer, site = Issuer(key := Key("sound"), Key("other")), Site()
    site.stop()
    trust(site.fleet.config, issuer.url)
    site.start()
    need(not refusal(site.fleet, key.sign()), "the key is refused from the start")
    site.fleet.homing("keys", "withdraw-jwt-key", "sound")
    need(until(lambda: refusal(site.fleet, key.sign()), 60), "it is not withdrawn")

    def undo() -> None:
        site.fleet.homing("keys", "withdraw-jwt-key", "--undo", "sound")
        need(until(lambda: not refusal(site.fleet, key.sign()), 60), "it stays out")

    bucket = site.new_bucket()
    site.photos("create", *bucket)
    if control:
        undo()
    site.photos("import", site.folder, *bucket)
    if not control:
        undo()
    site.stop()
    site.photos("import", "--final", site.folder, *bucket)
    site.name_the_bucket()
    site.start()
    why = refusal(site.fleet, key.sign())
    expect(not why, f"after the move, a trusted key's JWT gets: {why}")
