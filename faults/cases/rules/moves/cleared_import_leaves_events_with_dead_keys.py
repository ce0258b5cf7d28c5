"""A move's first import is killed, and the operator clears what it left before running it again."""

import json
import os

from faults.kit.tools import Site
from rig.case import case, expect, need, until
from rig.process import HOMING, Process


def begin(control: bool) -> tuple[Site, str]:
    """Gives a delivery that the killed import left. In the control `verify` has no `--clear-unclaimed`."""
    site = Site(dispatch=True)
    for n in range(40):
        site.store("ann", f"parcel{n}", os.urandom(500_000))
    there = site.new_bucket()
    site.photos("create", *there)
    words = "photos", "import", site.folder, "--config", site.fleet.config
    first = Process("import", HOMING, *words, *there)
    written = site.minio.folder / "photos/v2/photos/ann"
    need(until(lambda: any(written.glob("*/xl.meta")), 30, 0.001), "nothing is written")
    first.kill()
    clear = [] if control else ["--clear-unclaimed"]
    left = site.photos("verify", *clear, *there).stdout.splitlines()
    need(left, "the import had ended")
    site.photos("import", site.folder, *there)
    return site, json.loads(left[0])["delivery"]


def finish(site: Site) -> None:
    site.stop()
    site.name_the_bucket()
    site.photos("import", "--final", site.folder)


@case()
def cleared_import_keeps_a_forgotten_photo(control: bool) -> None:
    site, delivery = begin(control)
    site.photos("delete", "--driver", "ann", "--delivery", delivery, "--forget")
    finish(site)
    expect(site.read("ann", delivery) is None, "a forgotten photo is served")


@case()
def cleared_import_leaves_events_with_dead_keys(control: bool) -> None:
    site, _ = begin(control)
    finish(site)
    site.start()
    keys = {it["key"] for it in site.listed()}
    events = site.events()["events"]
    dead = [it for it in events if it["key"] not in keys]
    expect(not dead, f"{len(dead)} of {len(events)} events have keys that lead nowhere")
