"""An app on Python's bindings, with Android's build of the library or the wheel's, uploads a photo and reads an update, on Wi-Fi and again after a move."""

import asyncio
import random
import sys

from job import push
from stage import DRIVER, Stage

from rig.case import expect

stage = Stage(sys.argv[1:])
phone = stage.phone
stage.log_in()
phone.ask("rival", "the folder is locked")


def work(delivery: str) -> None:
    photo = random.Random(delivery).randbytes(300_000)
    phone.ask(f"photo {delivery} {stage.file(photo)}", f"receipt {delivery}")
    expect(
        stage.fleet.homing("photos", "read", DRIVER, delivery) == photo,
        "the store has another photo",
    )
    asyncio.run(asyncio.wait_for(push([delivery]), 60))
    phone.expect(f"update {delivery}")


def keeps_its_session(number: int) -> bool:
    sessions, doubts = len(phone.said("connected")), stage.doubts()
    stage.wifi_is_lost()
    work(f"after-{number}")
    if len(phone.said("connected")) == sessions:
        return True
    expect(stage.doubts() > doubts, "the move ended the session")
    stage.wifi_returns()
    return False


work("before")
# A phone also takes a new session if its backend stands still for a moment.
expect(any(map(keeps_its_session, range(3))), "no move has kept the session")
assert phone.process.stdin
phone.process.stdin.close()
phone.expect("the folder is free")
print("The app did the courier's job")
