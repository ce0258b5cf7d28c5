"""A restored ledger has a receipt, and the store a later write of its bytes."""

import os
import time
from datetime import UTC, datetime

from faults.cases.rules.restores.resent_photos import ERASE, PHOTO, forget_and_send
from faults.kit.earlier import EarlierSite
from faults.kit.tools import Site
from rig.case import case, expect, given, need, until
from rig.fleet import PUBLIC
from rig.postgres import Ledger
from rig.process import Probe, release, sh
from rig.service import Service


def die_in_a_repeat(site: Site, service: Service) -> None:
    def kill(method: str, key: str) -> None:
        if method == "PUT" and key.count("v2/photos/ann/"):
            site.backend.kill()

    service.hold = kill
    app = Probe("items", PUBLIC, site.fleet.ca, site.fleet.token())
    app.do("queue parcel door item0 image/jpeg")
    need(until(lambda: not site.backend.process.is_running(), 30), "nothing is written")
    app.kill()
    service.hold = lambda *_: None


@case()
def recover_strips_an_events_headers(control: bool) -> None:
    """A backend died in a repeat, and nothing was deleted. In the control there was no repeat."""
    service, site = Service(), Site(dispatch=True, on_service=True)
    site.store_item("parcel", "door", PHOTO, "image/jpeg")
    backup = given(site.fleet.ledger).back_up()
    if control:
        site.stop()
    else:
        time.sleep(0.2)
        die_in_a_repeat(site, service)
    given(site.fleet.ledger).restore(backup)
    site.photos("recover")
    site.start()
    headers = [it.get("headers") for it in site.events()["events"]]
    expect(
        {"content-type": "image/jpeg"} in headers,
        f"no event has the item's headers: {headers}",
    )


@case()
def recover_clears_the_last_announced_key(control: bool) -> None:
    """A photo was forgotten and sent again, and the store's backup kept both writes. In the control it did not."""
    service, site = Service(), Site(dispatch=True, on_service=True)
    site.store("ann", "parcel", PHOTO)
    backup = given(site.fleet.ledger).back_up()
    copied = {key: it for key, it in dict(service.objects).items() if "/ann/" in key}
    forget_and_send(site, PHOTO)
    site.start()
    before = site.events()
    site.stop()
    if not control:
        service.objects.update(copied)
    given(site.fleet.ledger).restore(backup)
    site.photos("recover")
    site.start()
    last = (before["events"] + site.events(before["next"])["events"])[-1]
    expect(last["key"] in service.objects, "the item's last event names a deleted key")


@case()
def second_recover_loses_a_resent_photo(control: bool) -> None:
    """Two photos were forgotten and sent again. One's new write is copied in after the first `recover`, and in the control before."""
    service, site = Service(), Site(on_service=True)
    photos = {"early": PHOTO, "late": os.urandom(50_000)}
    for delivery, photo in photos.items():
        site.store("ann", delivery, photo)
    backup = given(site.fleet.ledger).back_up()
    copied = {key: it for key, it in dict(service.objects).items() if "/ann/" in key}
    erase = "delete", "--driver", "ann", "--forget"
    ran_at = datetime.now(UTC).isoformat()
    site.photos(*erase)
    for delivery, photo in photos.items():
        time.sleep(2)
        site.store("ann", delivery, photo)
    site.stop()
    late = [it for it in service.objects if "v2/photos/ann/early" in it and not control]
    left = {it: service.objects.pop(it) for it in late}
    service.objects.update(copied)
    given(site.fleet.ledger).restore(backup)
    site.photos("recover")
    service.objects.update(left)
    site.photos("recover")
    site.photos(*erase, "--before", ran_at)
    site.photos("recover")
    lost = [it for it, photo in photos.items() if site.read("ann", it) != photo]
    expect(not lost, f"photos that got receipts after the deletion are gone: {lost}")


@case()
def resent_photo_makes_a_second_recover_late(control: bool) -> None:
    """A photo was forgotten and sent again. In the control it was not."""
    Service()
    site = Site(on_service=True)
    site.store("ann", "parcel", PHOTO)
    backup = given(site.fleet.ledger).back_up()
    if control:
        site.stop()
    else:
        forget_and_send(site, PHOTO)
    given(site.fleet.ledger).restore(backup)
    first, second = (site.photos("recover").stdout.splitlines()[1] for _ in range(2))
    need("last receipt" in first, "no time is printed")
    expect(first == second, f"the second recover says: {second}")


@case()
def recover_strips_headers_for_the_last_release(control: bool) -> None:
    """A backend died in a repeat, and one of the last release gives the event. In the control there was no repeat."""
    service, ledger = Service(), Ledger()
    site = EarlierSite("cf46680e", dispatch=True, on_service=True, ledger=ledger)
    site.upgrade()
    site.start()
    site.store_item("parcel", "door", PHOTO, "image/jpeg")
    if control:
        site.stop()
    else:
        time.sleep(0.2)
        die_in_a_repeat(site, service)
    site.photos("recover")
    site.backend.argv[0] = release("cf46680e")
    site.start()
    headers = [it.get("headers") for it in site.events()["events"]]
    expect(headers == [{"content-type": "image/jpeg"}], f"the events have {headers}")


@case()
def import_skips_a_resent_photo(control: bool) -> None:
    """A folder and its ledger go back, and step 4 imports the damaged folder. In the control only the ledger does."""
    site = Site(ledger=Ledger())
    photos = {"parcel": PHOTO, "other": os.urandom(50_000)}
    for delivery in photos:
        site.store("ann", delivery, PHOTO)
    site.stop()
    backup = given(site.fleet.ledger).back_up()
    sh(f"cp -a {site.folder} saved")
    site.start()
    erase, ran_at = (*ERASE[:3], "--forget"), datetime.now(UTC).isoformat()
    site.photos(*erase)
    time.sleep(0.2)
    for delivery, photo in photos.items():
        site.store("ann", delivery, photo)
    site.stop()
    given(site.fleet.ledger).restore(backup)
    sh(f"cp -a {site.folder} damaged")
    if not control:
        sh(f"rm -r {site.folder}; cp -a saved {site.folder}")
    site.photos("recover")
    site.photos("import", "damaged", check=False)
    site.photos(*erase, "--before", ran_at)
    site.photos("recover")
    lost = [it for it, photo in photos.items() if site.read("ann", it) != photo]
    expect(not lost, f"photos that got receipts after the deletion are gone: {lost}")
