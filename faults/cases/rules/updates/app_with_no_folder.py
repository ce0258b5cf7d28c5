import asyncio

from faults.cases.dispatch import settle, start
from rig.case import case, expect, need
from rig.fleet import PUBLIC
from rig.process import Probe


@case()
def each_run_of_an_app_with_no_folder_shows_an_update_once(control: bool) -> None:
    """Such an app reads an update and is killed. Each run is sent it twice, and then another. In the control the second run's is new."""

    async def story() -> None:
        fleet, dispatcher = await start()
        for sequence in 1, 1 + 2 * control:
            app = Probe("bare-courier", PUBLIC, fleet.ca, fleet.token())
            app.do("ping")
            app.tell("update")
            need(await settle(dispatcher, sequence) == "read", "the update is unread")
            need(app.line(20), "the update is not shown")
            app.tell("update")
            expect(await settle(dispatcher, sequence) == "read", "its retry is unread")
            expect(not app.line(2), "one run shows an update twice")
            need(await settle(dispatcher, sequence + 1) == "read", "the next is unread")
            need(app.line(20), "the next is not shown")
            app.kill()

    asyncio.run(story())
