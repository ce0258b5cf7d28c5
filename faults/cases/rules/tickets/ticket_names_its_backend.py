"""A client shows its ticket in the clear, so one worker's tickets of one day must have nothing in common."""

import asyncio
import ssl

from aioquic.asyncio.client import connect
from aioquic.quic.configuration import QuicConfiguration
from aioquic.tls import SessionTicket

from rig.case import case, expect, say
from rig.fleet import PUBLIC, Fleet
from rig.process import HOMING

ALPN, TICKETS = "homing/courier", 40


async def get_ticket() -> bytes:
    host, port = PUBLIC.rsplit(":", 1)
    tickets: asyncio.Queue[SessionTicket] = asyncio.Queue()
    settings = QuicConfiguration(alpn_protocols=[ALPN], verify_mode=ssl.CERT_NONE)
    async with connect(
        host,
        int(port),
        configuration=settings,
        session_ticket_handler=tickets.put_nowait,
    ):
        return (await asyncio.wait_for(tickets.get(), 30)).ticket


async def get_tickets() -> list[bytes]:
    return await asyncio.gather(*(get_ticket() for _ in range(TICKETS)))


@case()
def ticket_names_its_backend(control: bool) -> None:
    """The control looks only at their last bytes, which are an AEAD's tag."""
    Fleet().start(1, 1, PUBLIC, HOMING)
    tickets = [it[-16:] if control else it for it in asyncio.run(get_tickets())]
    for it in tickets:
        say(it[:24].hex(" ", 4))
    # Random bytes take about 37 values in 40 draws.
    alike = [at for at, it in enumerate(zip(*tickets)) if len(set(it)) < TICKETS // 2]
    expect(not alike, f"one backend's tickets are alike in the bytes {alike}")
