import asyncio

from faults.cases.dispatch import start
from faults.kit.app import TOKEN, App, push
from rig.case import case, expect, need
from rig.fleet import wait_ready


@case()
def unread_kept_updates_lose_their_order(control: bool) -> None:
    """Five kept updates wait unconfirmed while the app's session ends 24 times. In the control it ends 10 times."""

    async def story() -> None:
        fleet, dispatcher = await start()
        TOKEN.write_text(fleet.token())
        sent = [f"route-{n}" for n in range(1, 6)]
        for n, text in enumerate(sent, 1):
            for _ in range(20):
                if (
                    answer := await push(
                        dispatcher, n, text.encode().ljust(50_000), Keep="3600"
                    )
                ) == "kept":
                    break
                await asyncio.sleep(0.5)
            need(answer == "kept", f"{text} was answered {answer}")
        app = App(fleet)
        app.do("open ann phone")
        need(app.do("peek") == sent[0], "the first update did not come")
        for _ in range(10 if control else 24):
            await asyncio.sleep(0.5)
            fleet.backends[0].kill()
            wait_ready(fleet.backends[0].start())
            app.do("wake")
            app.do("ping-confirmed here", 60)
        shown = []
        for _ in range(2):
            while (answer := app.ask("peek", 5)) != "timeout":
                shown.append(answer[3:])
                app.do("confirm")
            app.kill()
            app = App(fleet)
            app.do("open ann phone")
            app.do("ping-confirmed here")
        expect(
            shown == sent,
            f"five updates were answered `kept`, and this run and the next showed {shown}",
        )

    asyncio.run(story())
