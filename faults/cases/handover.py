"""An update is `read` only if the app has seen it."""

import asyncio
import json

from faults.cases.dispatch import start
from faults.rig.case import case, expect, need, until
from faults.rig.fleet import PUBLIC
from faults.rig.process import Probe, Process


@case(tries=5)
def read_while_the_app_stalls(control: bool) -> None:
    """The thread that calls `recv` stalls for 3 s after each write or wake-up. In the control it does not."""

    async def story() -> None:
        fleet, dispatcher = await start()
        app = Probe("courier", PUBLIC, fleet.ca, fleet.token())
        app.do("ping")
        app.tell("update")
        if not control:
            # Without `-f` the library's own threads run on.
            stall = "-e", "inject=write,futex:delay_exit=3000000"
            tracer = Process("strace", "strace", *stall, "-p", app.child.pid)
            need(until(lambda: "attached" in tracer.log(), 30), "there is no stall")
        for _ in range(60):
            answer = await dispatcher.request(
                "homing.update.ann", b"route", 30, headers={"Homing-Sequence": "1"}
            )
            if (result := json.loads(answer.data)["result"]) != "unknown":
                break
            await asyncio.sleep(0.1)
        need(result == "read", f"the update is {result}")
        is_seen = app.line(10 if control else 0.5)
        expect(is_seen, "an update is read while the app has not seen it")

    asyncio.run(story())
