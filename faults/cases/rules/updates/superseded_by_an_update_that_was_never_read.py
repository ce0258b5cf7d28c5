import asyncio

from faults.cases.dispatch import start
from faults.kit.folder_app import TOKEN, App, push
from rig.case import case, expect, need


@case()
def superseded_by_an_update_that_was_never_read(control: bool) -> None:
    """The app is killed before it confirms update 2, and update 1 is then sent. The control confirms first."""

    async def story() -> None:
        fleet, dispatcher = await start()
        TOKEN.write_text(fleet.token())
        app = App(fleet)
        app.do("ping")
        app.tell("peek 10")
        if control:
            app.tell("confirm")
        first = await push(dispatcher, 2, b"two")
        need(
            app.line(5) == "two" and first == ("read" if control else "unknown"), first
        )
        app.kill()
        app = App(fleet)
        app.do("ping")
        app.tell("peek 30")
        app.tell("confirm")
        lower = await push(dispatcher, 1, b"one")
        higher = await push(dispatcher, 2, b"two")
        expect(
            lower != "superseded" or higher == "read",
            f"1 is {lower}, though no update was read and 2 is {higher}",
        )

    asyncio.run(story())
