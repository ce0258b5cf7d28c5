"""A running node must refuse a chain that newly lacks its first certificate's issuer."""

import time

from faults.kit.chains import Site, install
from rig.case import case, expect, say


@case()
def renewal_without_its_intermediate_is_loaded(control: bool) -> None:
    """The leaf alone is installed over a leaf and its intermediate. The control installs both."""
    renew(Site(), control)


@case()
def lone_certificate_gives_way_to_one_without_its_intermediate(control: bool) -> None:
    """The same, over a leaf that the root has signed. `ca.pem` holds the intermediate, as some ACME clients leave it."""
    site = Site(has_chain=False)
    (site.backend.folder / "ca.pem").write_bytes(site.intermediate.pem)
    renew(site, control)


def renew(site: Site, control: bool) -> None:
    renewed = site.issue()
    install(site.backend.folder, renewed, *([site.intermediate] if control else []))
    time.sleep(13)
    shown = site.shown()
    say(site.backend.process.log())
    wanted = renewed if control else site.first
    expect(shown == wanted.serial, f"a new phone that trusts the root gets: {shown}")
