import asyncio

from faults.cases.dispatch import start
from faults.kit.folder_app import TOKEN, App, push
from rig.case import case, expect, need
from rig.process import sh


@case()
def full_disk_shows_a_read_update_again(control: bool) -> None:
    """The disk is full when the folder is first opened and an update is read. In the control it has room."""

    async def story() -> None:
        fleet, dispatcher = await start()
        TOKEN.write_text(fleet.token())
        sh("mkdir disk; mount -t tmpfs -o size=1m none disk")
        if not control:
            sh("head -c 1048576 /dev/zero > disk/films")
        app = App(fleet, "disk/ann")
        app.do("ping")
        app.tell("peek 8")
        app.tell("confirm")
        first = await push(dispatcher, 1, b"one")
        shown = [app.line(15)]
        app.kill()
        sh("rm -f disk/films")
        app = App(fleet, "disk/ann")
        app.do("ping")
        app.tell("peek 5")
        app.tell("confirm")
        await push(dispatcher, 1, b"one")
        shown.append(app.line(15))
        need("one" in shown and None not in shown, f"{shown}")
        expect(
            shown.count("one") == 1,
            f"the update was answered {first}, and its retry was shown again",
        )

    asyncio.run(story())
