"""A backend that missed only the last step of replacing the token key stays out, until either remedy is applied."""

import secrets
import signal
import time

from rig.case import case, expect, need, until
from rig.fleet import PUBLIC, Fleet, wait_ready
from rig.process import HOMING, Probe


def play(control: bool, gives_the_key_back: bool) -> None:
    """The other backend drops the key by a restart. In the control it keeps it."""
    fleet = Fleet()
    file, new = fleet.home / "token.key", secrets.token_hex(32)
    both = f"{file.read_text()}\n{new}\n"
    file.write_text(both)
    witness, late = fleet.start(1, 2, PUBLIC, HOMING).backends
    late.kill()
    witness.kill()
    (witness.folder / "token.key").write_text(both if control else new)
    wait_ready(witness.start())
    late.start()
    is_out = until(lambda: "have withdrawn" in late.process.log(), 15)
    time.sleep(2)
    expect(bool(is_out) != control, f"it stays out: {is_out}")
    expect(late.is_ready() == control, f"it says {late.grade()}")
    app = Probe("bare-courier", PUBLIC, fleet.ca, fleet.token())
    expect(app.does("ping", 20) == control, "a token of the old key is misjudged")

    mended, keys = (witness, both) if gives_the_key_back else (late, new)
    (mended.folder / "token.key").write_text(keys)
    mended.signal(signal.SIGHUP)
    need(until(lambda: "reloaded" in mended.process.log(), 20), "it does not reload")
    expect(until(late.is_ready, 30), "the remedy does not bring it back")
    witness.kill()
    file.write_text(keys)
    app = Probe("bare-courier", PUBLIC, fleet.ca, fleet.token())
    expect(app.does("ping", 30), "it is ready, and serves nobody")


@case()
def stale_token_key_is_mended_by_the_fleets_file(control: bool) -> None:
    play(control, gives_the_key_back=False)


@case()
def stale_token_key_is_mended_by_giving_it_back(control: bool) -> None:
    play(control, gives_the_key_back=True)
