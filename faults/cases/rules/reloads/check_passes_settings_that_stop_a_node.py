"""The runbook's order: change a setting, run `homing check`, and restart the node."""

from pathlib import Path

from faults.kit.tools import Site
from rig.case import case, expect, need, until
from rig.process import sh


@case()
def check_passes_settings_that_stop_a_node(control: bool) -> None:
    """The address is not on this machine, and each path is of the wrong kind. In the control they are right."""
    site, file, folder = Site(), Path("file").absolute(), Path("folder").absolute()
    site.stop()
    file.touch(0o600)
    folder.mkdir()
    if control:
        sh("ip address add 203.0.113.7/32 dev lo")
        file, folder = folder, file
    passed = []
    for key, value in (
        ("backend.direct_return", '["203.0.113.7:443"]'),
        ("log.qlog", file),
        ("log.tls_keys", folder),
        ("node.state", file),
    ):
        option, backend = f"--set={key}={value}", site.backend
        checked = site.fleet.homing("check", "--role=backend", option, check=False)
        need(not (control and checked.returncode), f"check refuses {key}")
        backend.launch(option)
        has_ended = until(lambda: not backend.process.is_running(), 2)  # noqa: B023
        if has_ended and checked.returncode == 0:
            passed.append(key)
        backend.kill()
    expect(
        not passed,
        f"check calls these good, and the backend then cannot start: {passed}",
    )
