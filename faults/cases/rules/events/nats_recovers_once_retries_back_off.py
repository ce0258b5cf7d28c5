import asyncio
import time

import nats

from faults.kit.dispatch import App, Dispatcher, start, stored
from rig.case import case, expect, need
from rig.nats import Nats, join
from rig.network import Device


@case()
def nats_recovers_once_retries_back_off(control: bool) -> None:
    """Updates fill half of a route. After a burst, each is retried until it is answered, and Ann pings throughout.

    Retries are at most a fifth as many as new updates, as the manual says. The control has no burst.
    """
    far = Device("wan", "lan")
    near, _ = join(Nats(0, host="10.1.0.1"), Nats(1, "", True, "10.1.0.2", far.enter))
    near.add_stream("E", "homing.ping.*", placement={"tags": [near.name]})
    far.sh("tc qdisc add dev wan root tbf rate 10mbit burst 64kb latency 50ms")
    fleet, _ = start(1, "dispatch.streams.ping=E", server=near)
    dispatcher = Dispatcher("nats://10.2.0.2:4223")
    need(dispatcher.settle("update.ann", Sequence=1) == "offline", "there is no route")
    app = App(fleet)

    async def is_answered() -> bool:
        try:
            await dispatcher.client.request("homing.update.ann", bytes(12_500), 1)
        except nats.errors.NoRespondersError:
            await asyncio.sleep(1)
            return False
        except nats.errors.Error:
            return False
        return True

    sizes: list[int] = []

    async def story() -> list[bool]:
        end, turn = time.monotonic() + 30, asyncio.Lock()

        async def push() -> bool:
            is_prompt = is_done = await is_answered()
            while not is_done and time.monotonic() < end:
                async with turn:
                    await asyncio.sleep(0.1 * (time.monotonic() < end))
                is_done = time.monotonic() >= end or await is_answered()
            return is_prompt

        pushes = [asyncio.create_task(push()) for _ in range(0 if control else 400)]
        while time.monotonic() < end:
            pushes.append(asyncio.create_task(push()))
            if len(pushes) % 50 == 0:
                sizes.append(len(sizes) + 1)
                app.tell(f"saved {sizes[-1]}")
            await asyncio.sleep(0.02)
        return await asyncio.gather(*pushes)

    prompt = sum(dispatcher.call(story())[-200:])
    expect(
        prompt > 150, f"NATS stays overloaded: {prompt} of the last 200 are answered"
    )
    for _ in sizes:
        expect((app.line(30) or "").startswith("ok"), "a ping is never saved")
    kept = [len(it) for it in stored(near)]
    expect(kept == sizes, f"the stream has the pings {kept}")
