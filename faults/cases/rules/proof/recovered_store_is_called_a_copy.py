"""A site loses its machines and its store's disk. The store comes back from a backup, and `recover` is run."""

from pathlib import Path

from faults.kit.tools import send
from rig.case import case, expect, need, say
from rig.fleet import PUBLIC, Fleet
from rig.postgres import Ledger
from rig.process import HOMING, sh


@case()
def recovered_store_is_called_a_copy(control: bool) -> None:
    """One photo came after the backup. In the control none did."""
    fleet = Fleet(ledger=Ledger(), folder=Path("store").absolute())
    [old] = fleet.start(1, 1, PUBLIC, HOMING).backends
    need(send(fleet.ca, fleet.token(), "first", b"porch") == "receipt", "no receipt")
    old.pause()
    sh("cp -a store backup")
    old.resume()
    if not control:
        need(send(fleet.ca, fleet.token(), "lost", b"shed") == "receipt", "no receipt")
    old.kill()
    sh("rm -r store; mv backup store")
    done = fleet.homing("photos", "recover", check=False)
    need(done.returncode in (0, 1), f"recover failed: {done.stderr}")
    new = fleet.backend(program=HOMING).start()
    outcome = send(fleet.ca, fleet.token(), "next", b"door", 25)
    if outcome != "receipt":
        # It is the remedy that the log gives.
        fleet.homing("photos", "create")
        outcome = send(fleet.ca, fleet.token(), "next", b"door", 25)
    say(new.process.log()[-600:])
    expect(
        outcome == "receipt",
        f"after `recover` and `create`, a photo gets {outcome}; the store is called a copy: {'is a copy' in new.process.log()}",
    )
