"""A backend that returns with its old disk after the token key was replaced must not make phones give up good tokens."""

import secrets
import shutil
import signal
import time

from faults.kit.token_keys import record_keys
from rig.case import case, expect, need, say, until
from rig.fleet import PUBLIC, Fleet
from rig.process import HOMING, Probe


@case()
def old_token_key_logs_drivers_out(control: bool) -> None:
    """One backend of two is down during the runbook's steps. In the control it gets the last file before it starts."""
    fleet = Fleet().start(1, 2, PUBLIC, HOMING)
    (running, away), file = fleet.backends, fleet.home / "token.key"
    withdrawn = [fleet.token(f"former{n}") for n in range(16)]
    away.kill()
    old, new = file.read_text().strip(), secrets.token_hex(32)
    for step, lines in enumerate([[old, new], [new, old], [new]], 1):
        record_keys(fleet, "\n".join(lines) + "\n")
        shutil.copy(file, running.folder)
        running.signal(signal.SIGHUP)
        has_reloaded = lambda: running.process.log().count("reloaded") == step  # noqa: B023
        need(until(has_reloaded, 20), "the backend does not reload")
    if control:
        shutil.copy(file, away.folder)
    until(away.start().is_ready, 15)
    time.sleep(1)

    def apps_with(tokens: list[str]) -> list[Probe]:
        return [Probe("bare-courier", PUBLIC, fleet.ca, it) for it in tokens]

    apps = apps_with([fleet.token(f"driver{n}") for n in range(16)])
    refused = sum(not it.does("ping", 20) for it in apps)
    admitted = sum(it.does("ping", 2) for it in apps_with(withdrawn))
    say(away.get("/ready"), fleet.homing("status"), fleet.homing("keys", "status"))
    away.kill()
    time.sleep(10)
    stopped = sum(not it.does("ping", 20) for it in apps)
    expect(
        not refused and not stopped and not admitted,
        f"{refused} of 16 good tokens were called invalid, {stopped} of those apps still sent nothing "
        f"10 s after that backend had gone, and {admitted} of 16 withdrawn tokens were admitted",
    )


@case()
def lone_backend_admits_a_withdrawn_token(control: bool) -> None:
    """The backend that withdrew the key is down when the other returns. In the control it runs."""
    fleet = Fleet().start(1, 2, PUBLIC, HOMING)
    running, away = fleet.backends
    away.kill()
    withdrawn = fleet.token()
    record_keys(fleet, new := secrets.token_hex(32))
    (running.folder / "token.key").write_text(new)
    running.signal(signal.SIGHUP)
    need(until(lambda: "reloaded" in running.process.log(), 20), "it does not reload")
    if not control:
        running.kill()
    until(away.start().is_ready, 15)
    app = Probe("bare-courier", PUBLIC, fleet.ca, withdrawn)
    expect(not app.does("ping", 30), "the withdrawn token is admitted")
