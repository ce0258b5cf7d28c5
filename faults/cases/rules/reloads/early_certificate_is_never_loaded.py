"""A renewal must be loaded though the node's clock is some seconds behind its issuer's."""

import time

from faults.kit.chains import Site, install
from rig.case import case, expect, need, say
from rig.process import HOMING, run


@case()
def early_certificate_is_never_loaded(control: bool) -> None:
    """By the node's clock, the new certificate starts 12 s after it is installed. The control's has started."""
    site = Site()
    backend, renewed = site.backend, site.issue(starts_in=-1 if control else 12)
    install(backend.folder, renewed, site.intermediate)
    time.sleep(36)
    say(run(HOMING, "check", "--config", backend.config).stdout)
    shown = site.shown()
    say(backend.process.log())
    need(shown in (site.first.serial, renewed.serial), f"no session: {shown}")
    expect(
        shown == renewed.serial,
        "the new chain has been valid for 24 s and `homing check` passes, but the old one is served",
    )
