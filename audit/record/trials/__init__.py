"""Single requests to a `homing up` fleet, each noted with what came of it."""

import asyncio

from ..notes import note
from . import courier, forwarding, layouts, operator, web
from .bench import Bench

PATIENCE = 15


async def record(binary: str) -> None:
    bench = Bench(binary)
    await bench.start()
    for module in (web, forwarding, courier, layouts, operator):
        for trial in module.TRIALS:
            try:
                async with asyncio.timeout(PATIENCE):
                    outcome = await trial(bench)
            except Exception as error:  # noqa: BLE001 - the checker judges it
                outcome = repr(error)
            note("tried", trial=trial.__name__, outcome=outcome)
            bench.hang_up()
    await bench.stop()
