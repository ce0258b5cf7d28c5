"""A client shows its ticket in the clear, so one worker's tickets of one day must have nothing in common."""

import asyncio

from faults.kit.tickets import handshake
from rig.case import case, expect, say
from rig.fleet import Fleet
from rig.stock import public

TICKETS = 40


async def get_tickets() -> list[bytes]:
    outcomes = await asyncio.gather(*(handshake(public(1)) for _ in range(TICKETS)))
    return [it.ticket for it, _ in outcomes]


@case()
def ticket_names_its_backend(control: bool) -> None:
    """The control looks only at their last bytes, which are an AEAD's tag."""
    Fleet().start(1, 1)
    tickets = [it[-16:] if control else it for it in asyncio.run(get_tickets())]
    for it in tickets:
        say(it[:24].hex(" ", 4))
    # Random bytes take about 37 values in 40 draws.
    alike = [at for at, it in enumerate(zip(*tickets)) if len(set(it)) < TICKETS // 2]
    expect(not alike, f"one backend's tickets are alike in the bytes {alike}")
