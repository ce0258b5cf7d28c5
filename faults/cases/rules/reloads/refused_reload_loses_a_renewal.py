"""A good chain must be loaded within 10 s, though a SIGHUP was refused meanwhile for another cause."""

import signal
import time

from faults.kit.chains import Site, install
from rig import config
from rig.case import case, expect, need, say, until


@case()
def refused_reload_loses_a_renewal(control: bool) -> None:
    """The settings have a slip in them for a moment. The control sends no signal meanwhile."""
    site = Site()
    backend, renewed = site.backend, site.issue()
    install(backend.folder, renewed, site.intermediate)
    config.put(backend.config, "backend.weight", "heavy")
    if not control:
        backend.signal(signal.SIGHUP)
        refused = until(lambda: "reload refused" in backend.process.log(), 5)
        need(refused, "the reload was not refused")
    config.put(backend.config, "backend.weight", None)
    time.sleep(25)
    shown = site.shown()
    say(backend.process.log())
    need(shown in (site.first.serial, renewed.serial), f"no session: {shown}")
    expect(shown == renewed.serial, "25 s after its renewal, the old chain is served")
