"""A JWT key is withdrawn while the ledger's second part is away. The lists of keys are in the first."""

from faults.kit.issuer import Issuer, Key, refusal, trust
from faults.kit.split import driver_in, split
from rig.case import case, expect, until
from rig.fleet import PUBLIC, Fleet
from rig.postgres import Ledger
from rig.process import HOMING


@case()
def absent_part_stops_a_keys_withdrawal(control: bool) -> None:
    """In the control the second part runs."""
    fleet, leaked = Fleet(ledger=Ledger()), Key("leaked")
    trust(fleet.config, Issuer(leaked, Key("sound")).url)
    second = split(fleet.start(1, 1, PUBLIC, HOMING))
    if not control:
        second.stop()
    done = fleet.homing("keys", "withdraw-jwt-key", "leaked", check=False)
    expect(not done.returncode, f"the key cannot be withdrawn: {done.stderr.strip()}")
    token = leaked.sign(sub=driver_in(1))
    expect(until(lambda: "not valid" in refusal(fleet, token), 30), "its JWT is valid")
