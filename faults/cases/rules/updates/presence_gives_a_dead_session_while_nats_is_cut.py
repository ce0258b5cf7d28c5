import asyncio
import json
import time

import nats

from rig import config
from rig.case import case, expect, need, say
from rig.fleet import PUBLIC, Fleet, setting, wait_ready
from rig.nats import Nats
from rig.network import cut_tcp
from rig.process import HOMING, Probe


@case()
def presence_gives_a_dead_session_while_nats_is_cut(control: bool) -> None:
    """An app restarts and reaches another backend. That one loses NATS 27 s later, except in the control."""
    broker, fleet = Nats().start(), Fleet()
    config.put(fleet.config, "dispatch.nats", [broker.url])
    # The weight only decides where the second run lands.
    fleet.start(1, 1, PUBLIC, HOMING, ["backend.weight=0"])
    app = Probe("bare-courier", PUBLIC, fleet.ca, fleet.token())
    app.do("ping")
    app.kill()
    second = fleet.backend(
        *setting(f'dispatch.nats=["nats://127.0.0.2:{broker.port}"]'), program=HOMING
    )
    wait_ready(second.start())
    time.sleep(2)
    app = Probe("bare-courier", PUBLIC, fleet.ca, fleet.token())
    app.do("ping")
    need(
        "a session began" in second.process.log(),
        "the app is not on the second backend",
    )
    time.sleep(25)
    app.do("ping")

    async def ask() -> list[tuple[str, int]]:
        link = await nats.connect(broker.url)

        async def after(seconds: int) -> tuple[str, int]:
            await asyncio.sleep(seconds)
            try:
                answer = json.loads(
                    (await link.request("homing.presence.ann", b"", 6)).data
                )
            except nats.errors.TimeoutError:
                return "no answer", 0
            return answer["result"], answer.get("heard_ms_ago", 0)

        return await asyncio.gather(*map(after, range(9)))

    if not control:
        cut_tcp([broker.port], "127.0.0.2")
    answers = asyncio.run(ask())
    say(answers)
    worst = max(ms for _, ms in answers)
    expect(
        worst <= 25_000,
        f"presence said that a living, connected app was last heard {worst} ms ago",
    )
