"""A fleet on one machine that only forwards TCP is upgraded. It serves, or is refused with a remedy that works."""

import shutil

from rig import config
from rig.case import case, expect, need, until
from rig.fleet import Fleet, wait_ready
from rig.process import HOMING, release


@case()
def upgraded_gateway_on_loopback_serves_nobody(control: bool) -> None:
    """Its settings' folder is read-only, as the unit's `ProtectSystem=strict` makes it. In the control it is not."""
    fleet = Fleet(program=release("a895c637"))
    config.put(fleet.config, "forward.to", "127.0.0.1:7007")
    balancer, backend = fleet.balancer().start(), fleet.backend(program=fleet.program)
    (backend.folder / "photos").unlink()
    shutil.move(fleet.home / "photos", backend.folder)
    backend.argv += ["--state", "state"]
    mode, home = "rw" if control else "ro", backend.folder
    script = f'mount --bind -o {mode} {home} {home}; exec "$@"'
    backend.argv[:0] = ["unshare", "--mount", "sh", "-ec", script, "sh"]
    wait_ready(backend.start(), balancer)
    need(backend.stop() == 0, "the old backend does not drain")
    backend.argv[backend.argv.index(fleet.program)] = HOMING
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
    expect(is_ready, f"the upgraded backend never serves: {lines[:1]}")
