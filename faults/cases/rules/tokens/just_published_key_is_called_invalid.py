"""A JWT that was signed after its key was published must not be called invalid."""

from faults.kit.issuer import Issuer, Key, refusal, trust
from rig.case import case, expect, need
from rig.fleet import PUBLIC, Fleet
from rig.process import HOMING


def start() -> tuple[Issuer, Fleet]:
    issuer, fleet = Issuer(Key("old")), Fleet()
    trust(fleet.config, issuer.url)
    return issuer, fleet.start(1, 1, PUBLIC, HOMING)


def expect_accepted(issuer: Issuer, fleet: Fleet, key: Key) -> None:
    issuer.publish(key)
    why = refusal(fleet, key.sign(sub="bob"), 30)
    expect(not why, f"a JWT under a published key is refused: {why}")


@case(tries=2)
def just_published_key_is_called_invalid(control: bool) -> None:
    """Ann's token names the key early, and it is published just after a fetch. In the control none comes early."""
    (issuer, fleet), new = start(), Key("new")
    if not control:
        need("not valid" in refusal(fleet, new.sign(), 30), "no key is found absent")
    expect_accepted(issuer, fleet, new)


@case()
def key_that_reuses_a_kid_is_called_invalid(control: bool) -> None:
    """The new key has its forerunner's `kid`. In the control it has its own."""
    expect_accepted(*start(), Key("new" if control else "old"))


@case()
def refused_jwt_stays_refused_once_its_key_is_published(control: bool) -> None:
    """The same token comes before its key is published, and just after. In the control it comes only after."""
    (issuer, fleet), new = start(), Key("new")
    token = new.sign()
    need(control or "not valid" in refusal(fleet, token, 30), "it is not refused")
    issuer.publish(new)
    why = refusal(fleet, token, 30)
    expect(not why, f"a JWT under a published key is refused: {why}")
