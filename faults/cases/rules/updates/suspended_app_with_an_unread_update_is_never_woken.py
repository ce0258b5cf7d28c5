import asyncio
import json

import nats

from rig import config
from rig.case import case, expect, need
from rig.fleet import PUBLIC, Fleet
from rig.nats import Nats
from rig.process import HOMING, Probe


@case()
def suspended_app_with_an_unread_update_is_never_woken(control: bool) -> None:
    """An app is suspended just after an update has reached it, and before it reads that. In the control it reads it first."""
    broker, fleet = Nats().start(), Fleet()
    config.put(fleet.config, "dispatch.nats", [broker.url])
    fleet.start(1, 1, PUBLIC, HOMING)
    app = Probe("bare-courier", PUBLIC, fleet.ca, fleet.token())
    app.do("ping", *["listen"] * control)

    async def dispatch() -> None:
        link = await nats.connect(broker.url)
        quiet = await link.subscribe("homing.quiet.ann")

        async def push(sequence: int) -> str:
            answer = await link.request(
                "homing.update.ann",
                b"route",
                12,
                headers={"Homing-Sequence": str(sequence)},
            )
            return str(json.loads(answer.data)["result"])

        await asyncio.sleep(1)
        first = asyncio.create_task(push(1))
        await asyncio.sleep(0.5)
        app.pause()
        results = [await first]
        need(
            results == ["read" if control else "unknown"],
            f"the first answer is {results}",
        )
        await asyncio.sleep(12)
        for sequence in 2, 3, 4:
            results += (await asyncio.gather(push(sequence), asyncio.sleep(6)))[:1]
        expect(
            quiet.pending_msgs == 1,
            f"in a silence of 35 s, updates got {results}, and {quiet.pending_msgs} `homing.quiet` came",
        )

    asyncio.run(dispatch())
