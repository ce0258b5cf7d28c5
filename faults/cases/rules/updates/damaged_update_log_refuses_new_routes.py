import asyncio
import time
from pathlib import Path

from faults.cases.dispatch import start
from faults.kit.app import TOKEN, App, push
from rig.case import case, expect, need


@case()
def damaged_update_log_refuses_new_routes(control: bool) -> None:
    """One bit of the phone's memory of updates flips between two runs. In the control none does."""

    async def story() -> None:
        fleet, dispatcher = await start()
        TOKEN.write_text(fleet.token())

        async def keep(sequence: int, body: bytes) -> None:
            for _ in range(20):
                if (
                    await push(dispatcher, sequence, body, Keep="3600", Key="route")
                    == "kept"
                ):
                    return
                await asyncio.sleep(0.5)
            need(False, "the update was not kept")

        first = time.time_ns() // 1000
        await keep(first, b"monday")
        app = App(fleet)
        app.do("open ann phone")
        need(app.do("peek") == "monday", "the first route did not come")
        for command in ("confirm", "ping-confirmed here", "close"):
            app.do(command)
        log = Path("phone/v1/updates")
        data = bytearray(log.read_bytes())
        need(
            (at := data.find(first.to_bytes(8, "big"))) >= 0,
            "the log does not have the sequence",
        )
        data[at + 1] ^= 0 if control else 0x10
        log.write_bytes(data)
        await keep(time.time_ns() // 1000, b"tuesday")
        shown = []
        for folder in ("phone", "new-phone"):
            if app.ask(f"open ann {folder}") == "ok":
                app.do("ping-confirmed here")
                shown.append(app.ask("peek", 5))
                app.do("close")
        expect(
            "ok tuesday" in shown,
            f"the next route was answered `kept`, and neither this phone nor a new one shows it: {shown}",
        )

    asyncio.run(story())
