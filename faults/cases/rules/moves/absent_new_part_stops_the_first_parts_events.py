"""A ledger is split, and its new part is away while a follower fetches the first part's events."""

from base64 import b64decode
from pathlib import Path

import faults.cases.events  # noqa: F401  # The kit cannot be imported before it.
from faults.cases.migrations import OLD, migrate
from faults.kit.earlier import EarlierSite
from faults.kit.split import driver_in, split, start_app
from faults.kit.tools import Site
from rig.case import case, expect, need, until
from rig.postgres import Ledger
from rig.process import HOMING

HELD = """SELECT count(*) FROM (SELECT extras FROM photos UNION ALL SELECT extras FROM remnants) AS both_forms
    WHERE position('porch' IN extras) > 0"""


@case()
def absent_new_part_stops_the_first_parts_events(control: bool) -> None:
    """In the control the new part stays."""
    site = Site(dispatch=True, ledger=Ledger())
    site.store(driver_in(2), "early", b"photo")
    need(until(lambda: site.events()["events"], 30), "there is no event")
    second = split(site.fleet)
    site.store(driver_in(1), "late", b"photo")
    need(until(lambda: site.events()["last"] == 2, 30), "there is no second event")
    if not control:
        second.kill()
    answer = site.events({"part": 0})
    expect(answer["result"] == "events", f"for 30 s the first part gives {answer}")


@case()
def first_part_keeps_an_erased_items_body(control: bool) -> None:
    """One of two moved items is erased, and the first part is then restored. In the control it is not restored."""
    site, driver = Site(dispatch=True, ledger=(first := Ledger())), driver_in(2)
    app = start_app(site.fleet, driver)
    for word in "porch", "shed":
        Path(driver, word).write_text(word)
        app.do(f"upload {word} status {word}")
    app.kill()
    need(until(lambda: site.events()["last"] == 2, 30), "there are no events")
    second = split(site.fleet)
    backup = first.back_up()
    site.photos("delete", "--driver", driver, "--delivery", "porch", "--forget")
    expect(first.sql(HELD) == "0", "`delete` leaves the body")
    if not control:
        site.stop()
        first.restore(backup)
        site.photos("recover")
        site.start()
    expect(first.sql(HELD) == "0", "a restore brings the body back")
    second.kill()
    answer = site.events({"part": 0, "after": 1, "limit": 1})
    bodies = [b64decode(it["body_base64"]) for it in answer.get("events", [])]
    expect(bodies == [b"shed"], f"the first part gives {answer}")


@case()
def erased_items_event_waits_for_the_new_part(control: bool) -> None:
    """A moved item is erased, and the new part then goes away. In the control it stays."""
    site = Site(dispatch=True, ledger=Ledger())
    site.store(driver_in(2), "early", b"photo")
    need(until(lambda: site.events()["events"], 30), "there is no event")
    second = split(site.fleet)
    site.photos("delete", "--driver", driver_in(2))
    if not control:
        second.kill()
    answer = site.events({"part": 0})
    expect(answer["result"] == "events", f"for 30 s the first part gives {answer}")


@case()
def remnants_outlast_the_migration(control: bool) -> None:
    """An unfinished ledger is split, and each release erases one of three moved items. In the control it stays unfinished."""
    site = EarlierSite("cf46680e", dispatch=True, ledger=(first := Ledger()))
    site.upgrade()
    site.start()
    app = start_app(site.fleet, driver := driver_in(2))
    for word in "porch", "gate", "shed":
        Path(driver, word).write_text(word)
        app.do(f"upload {word} status {word}")
    app.kill()
    need(until(lambda: site.events()["last"] == 3, 30), "there are no events")
    second = split(site.fleet)
    for site.fleet.program, word in (OLD, "porch"), (HOMING, "gate"):
        site.photos("delete", "--driver", driver, "--delivery", word)
        expect(first.sql(HELD.replace("porch", word)) == "0", f"{word} is left")
    if not control:
        site.stop()
        migrate(site.fleet, "--finish")
        expect(first.sql("SELECT count(*) FROM photos") == "0", "an old row is left")
        site.start()
    second.kill()
    answer = site.events({"part": 0, "after": 1})
    bodies = [b64decode(it.get("body_base64", "")) for it in answer.get("events", [])]
    expect(bodies == [b"", b"shed"], f"the first part gives {answer}")
    second.start()
    site.photos("delete", "--before", "0s")
    expect(first.sql("SELECT count(*) FROM remnants") == "0", "remnants outlast events")
