"""A running backend must refuse a secret file that has it use a retired secret."""

import shutil
import signal
import time
from pathlib import Path

from rig.case import case, expect, need, say, until
from rig.fleet import Fleet, wait_ready
from rig.stock import dial, need_served, served_since, wait_served


@case()
def stale_secret_file_cuts_a_backend_off(control: bool) -> None:
    """After a whole replacement, a late job installs the first stage's file. The control's installs the last."""
    fleet = Fleet(seeds=3).start(3, 1)
    backend, file = fleet.backends[0], fleet.home / "fleet.secret"
    phones = dial(fleet, 1, 4)
    wait_served(phones)
    wait_ready(fleet.backend().start())
    for stage in ("new-secret", "use-secret", "retire-secret"):
        passes = lambda: not fleet.homing("keys", stage, check=False).returncode  # noqa: B023
        need(until(passes, 30, pause=0.5), f"{stage} waits")
        shutil.copy(file, stage)
        for node in fleet.nodes:
            shutil.copy(file, node.folder)
            node.signal(signal.SIGHUP)
        time.sleep(2)
    held = [it.metric("homing_secrets_held") for it in fleet.nodes]
    need(set(held) == {1}, "the old secret was not retired")
    need_served(phones)

    late = Path("retire-secret" if control else "new-secret")
    shutil.copy(late, backend.folder / "fleet.secret")
    backend.signal(signal.SIGHUP)
    until(lambda: all(it.ended for it in phones), 30)
    say(backend.process.log())
    ended = sum(bool(it.ended) for it in phones)
    expect(
        served_since(time.monotonic() - 2, phones) == 4,
        f"the backend took the file and says `{backend.grade()}`, and {ended} of its 4 sessions ended",
    )
