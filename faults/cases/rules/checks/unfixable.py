"""Bugs that have no fix, as they were found. The cases that bear their names check the parts that were fixed."""

import asyncio
import signal
import time

from faults.cases.dispatch import settle, start
from faults.cases.folders import PHOTO, PHOTOS
from rig.case import case, expect, need
from rig.fleet import PUBLIC, Fleet
from rig.network import drop
from rig.process import HOMING, Probe
from rig.stock import dial, wait_served


def outcome_of_an_old_photo(driver: str, photo: bytes) -> str:
    fleet = Fleet().start(1, 1, PUBLIC, HOMING)
    PHOTOS.mkdir(parents=True)
    (PHOTOS / f"0-{b'parcel'.hex()}").write_bytes(photo)
    outcome = Probe("courier", PUBLIC, fleet.ca, fleet.token(driver)).ask("receipt", 50)
    need(outcome.startswith(("ok", "error")), outcome)
    return outcome


@case()
def old_photo_is_damaged_before_the_upgrade(control: bool) -> None:
    """A file that release 0.2 queued loses half its length. In the control it stays whole."""
    outcome = outcome_of_an_old_photo("ann", PHOTO if control else PHOTO[:2500])
    expect(outcome.startswith("ok") == control, "a damaged photo gets a receipt")


@case()
def old_folder_is_first_opened_by_another_driver(control: bool) -> None:
    """Ann queued a photo with release 0.2 before any session, and Bob opens her folder. In the control she does."""
    outcome = outcome_of_an_old_photo("ann" if control else "bob", PHOTO)
    expect(outcome.startswith("ok") == control, "Ann's photo is stored as Bob's")


@case()
def app_with_no_folder_shows_an_update_again(control: bool) -> None:
    """An app with no folder reads an update and is killed, and the update is retried. In the control a new one is sent."""

    async def story() -> None:
        fleet, dispatcher = await start()
        shown = []
        for sequence in 1, 1 + control:
            app = Probe("bare-courier", PUBLIC, fleet.ca, fleet.token())
            app.do("ping")
            app.tell("update")
            need(await settle(dispatcher, sequence) == "read", "the update is unread")
            shown.append(app.line(20))
            app.kill()
        need(shown[0], "the update is not shown")
        expect(bool(shown[1]) == control, "an update is shown twice")

    asyncio.run(story())


@case(tries=3)
def rejecting_firewall_ends_a_paused_backends_sessions(control: bool) -> None:
    """A backend is paused for 3 s while its firewall rejects the balancers. In the control it drops them."""
    fleet = Fleet(seeds=2).start(2, 1)
    owner, phones = fleet.backends[0], dial(fleet, 1, 4)
    wait_served(phones)
    owner.signal(signal.SIGSTOP)
    verdict = "drop" if control else "reject"
    mend = drop(f"ip daddr {owner.ip} meta l4proto udp", verdict)
    time.sleep(3)
    mend()
    owner.signal(signal.SIGCONT)
    time.sleep(3)
    expect(not any(it.ended for it in phones), "a cut of 3 s ends sessions")
