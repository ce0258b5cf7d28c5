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
for delivery in "before", "after":
    if delivery == "after":
        stage.wifi_is_lost()
    photo = random.Random(delivery).randbytes(300_000)
    phone.ask(f"photo {delivery} {stage.file(photo)}", f"receipt {delivery}")
    expect(
        stage.fleet.homing("photos", "read", DRIVER, delivery) == photo,
        "the store has another photo",
    )
    asyncio.run(asyncio.wait_for(push([delivery]), 60))
    phone.expect(f"update {delivery}")
expect(len(phone.said("connected")) == 1, "the move ended the session")
assert phone.process.stdin
phone.process.stdin.close()
phone.expect("the folder is free")
print("The app did the courier's job")
