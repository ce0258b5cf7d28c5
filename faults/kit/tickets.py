"""A stock client that keeps its TLS ticket."""

import asyncio
import ssl

from aioquic.asyncio.client import connect
from aioquic.quic.configuration import QuicConfiguration
from aioquic.tls import SessionTicket


async def handshake(
    server: tuple[str, int], offer: SessionTicket | None = None
) -> tuple[SessionTicket, bool]:
    """Gives the new ticket, and whether the session was resumed."""
    tickets: asyncio.Queue[SessionTicket] = asyncio.Queue()
    settings = QuicConfiguration(
        alpn_protocols=["echo"],
        server_name="localhost",
        verify_mode=ssl.CERT_NONE,
        session_ticket=offer,
    )
    async with connect(
        *server, configuration=settings, session_ticket_handler=tickets.put_nowait
    ) as client:
        ticket = await asyncio.wait_for(tickets.get(), 30)
        return ticket, client._quic.tls.session_resumed
