"""A fleet on one machine only forwards TCP. It serves, or is refused with a remedy that works."""

import shutil

from rig import config
from rig.case import case, expect, until
from rig.fleet import Fleet
from rig.process import HOMING


@case()
def gateway_on_loopback_serves_nobody(control: bool) -> None:
    """Its settings' folder is read-only, as the unit's `ProtectSystem=strict` makes it. In the control it is not."""
    fleet = Fleet()
    config.put(fleet.config, "forward.to", "127.0.0.1:7007")
    fleet.balancer().start()
    backend = fleet.backend(program=HOMING)
    (backend.folder / "photos").unlink()
    shutil.move(fleet.home / "photos", backend.folder)
    backend.argv += ["--state", "state"]
    mode, home = "rw" if control else "ro", backend.folder
    script = f'mount --bind -o {mode} {home} {home}; exec "$@"'
    backend.argv[:0] = ["unshare", "--mount", "sh", "-ec", script, "sh"]
    backend.launch()
    until(lambda: backend.is_up() or not backend.process.is_running(), 30)
    if not backend.process.is_running():
        remedy = "set forward.revocable = false"
        expect(remedy in backend.process.log(), "the refusal names no remedy")
        expect(not control, "a backend that can write its ledger is refused")
        config.put(backend.config, "forward.revocable", False)
        backend.start()
    is_ready = backend.is_up() and until(backend.is_ready, 30)
    lines = [it for it in backend.process.log().splitlines() if '"INFO"' not in it]
    expect(is_ready, f"the backend never serves: {lines[:1]}")
