import asyncio
import time

import nats

from faults.kit.dispatch import Dispatcher, start
from rig.case import case, expect, need
from rig.nats import Nats, join
from rig.network import Device


@case()
def retries_keep_nats_overloaded(control: bool) -> None:
    """Updates fill half of a route. After a burst, each is retried every second until it is answered.

    In the control retries are at most a fifth as many as new updates, as the manual says.
    """
    far = Device("wan", "lan")
    near, _ = join(Nats(0, host="10.1.0.1"), Nats(1, "", False, "10.1.0.2", far.enter))
    far.sh("tc qdisc add dev wan root tbf rate 10mbit burst 64kb latency 50ms")
    start(server=near)
    dispatcher = Dispatcher("nats://10.2.0.2:4223")
    need(dispatcher.settle("update.ann", Sequence=1) == "offline", "there is no route")

    async def is_answered() -> bool:
        try:
            await dispatcher.client.request("homing.update.ann", bytes(12_500), 1)
        except nats.errors.NoRespondersError:
            await asyncio.sleep(1)
            return False
        except nats.errors.Error:
            return False
        return True

    async def story() -> list[bool]:
        end, turn = time.monotonic() + 30, asyncio.Lock()

        async def push() -> bool:
            is_prompt = is_done = await is_answered()
            while not is_done and time.monotonic() < end:
                if control:
                    async with turn:
                        await asyncio.sleep(0.1 * (time.monotonic() < end))
                is_done = time.monotonic() >= end or await is_answered()
            return is_prompt

        pushes = [asyncio.create_task(push()) for _ in range(400)]
        while time.monotonic() < end:
            pushes.append(asyncio.create_task(push()))
            await asyncio.sleep(0.02)
        return await asyncio.gather(*pushes)

    prompt = sum(dispatcher.call(story())[-200:])
    expect(
        prompt > 150, f"NATS stays overloaded: {prompt} of the last 200 are answered"
    )
