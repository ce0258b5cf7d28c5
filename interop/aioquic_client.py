"""A stock aioquic client for one interop case, against an echo service behind `homing/tcp`.

Usage: aioquic_client.py CASE IP:PORT CA_FILE SIZE
"""

import asyncio
import random
import sys
from collections.abc import AsyncIterator, Awaitable, Callable
from contextlib import asynccontextmanager, suppress

from aioquic.asyncio.client import connect
from aioquic.asyncio.protocol import QuicConnectionProtocol
from aioquic.quic.configuration import QuicConfiguration
from aioquic.quic.events import ConnectionTerminated, HandshakeCompleted, QuicEvent
from aioquic.tls import Epoch, SessionTicket


class Session(QuicConnectionProtocol):
    resumed = False
    close_reason: str | None = None

    def quic_event_received(self, event: QuicEvent) -> None:
        if isinstance(event, HandshakeCompleted):
            self.resumed = event.session_resumed
        elif isinstance(event, ConnectionTerminated):
            self.close_reason = event.reason_phrase
        super().quic_event_received(event)

    def key_phase(self) -> int:
        return self._quic._cryptos[Epoch.ONE_RTT].recv.key_phase

    async def keep_pinging(self) -> None:
        with suppress(ConnectionError):
            while self.close_reason is None:
                await asyncio.sleep(1)
                await self.ping()

    async def update_keys(self) -> None:
        self.request_key_update()

    async def move(self) -> None:
        """Takes a new socket and a new connection ID, and gives up the old socket."""
        old = self._transport
        assert old is not None
        await self._loop.create_datagram_endpoint(lambda: self, ("127.0.0.1", 0))
        old.close()
        self.change_connection_id()

    async def echo(
        self, size: int, midway: Callable[[], Awaitable[None]] | None = None
    ) -> None:
        sent = random.randbytes(size)
        reader, writer = await self.create_stream()
        writer.write(sent)
        writer.write_eof()
        received = await reader.readexactly(size // 2)
        if midway:
            await midway()
        received += await reader.read()
        assert received == sent, "the bytes came back changed"


class Client:
    def __init__(self, server: str, ca_file: str, size: int) -> None:
        self.host, port = server.split(":")
        self.port = int(port)
        self.size = size
        self.config = QuicConfiguration(
            alpn_protocols=["homing/tcp"], server_name="localhost", cafile=ca_file
        )

    def keep_ticket(self, ticket: SessionTicket) -> None:
        self.config.session_ticket = ticket

    @asynccontextmanager
    async def session(self) -> AsyncIterator[Session]:
        async with connect(
            self.host,
            self.port,
            configuration=self.config,
            create_protocol=Session,
            session_ticket_handler=self.keep_ticket,
        ) as session:
            assert isinstance(session, Session)
            yield session


async def echo(client: Client) -> None:
    async with client.session() as session:
        await session.echo(client.size)


async def resumption(client: Client) -> None:
    await echo(client)
    for _ in range(6):
        async with client.session() as session:
            await session.echo(client.size)
            assert session.resumed, "the backend made a full handshake"


async def key_update(client: Client) -> None:
    async with client.session() as session:
        for phase in (1, 0, 1):
            await session.echo(client.size, session.update_keys)
            await session.ping()
            assert session.key_phase() == phase
            # RFC 9001 §6.5: wait three probe timeouts between updates.
            await asyncio.sleep(0.3)


async def migration(client: Client) -> None:
    async with client.session() as session:
        for _ in range(12):
            await session.echo(client.size, session.move)


async def reset(client: Client) -> None:
    async with client.session() as session:
        await session.echo(client.size)
        print("ready for the backend to die", flush=True)
        # A reset can only answer a packet. A client that awaits an echo has none to send if its
        # request was acknowledged just before the death, so this one also pings.
        pings = asyncio.create_task(session.keep_pinging())
        with suppress(ConnectionError):
            while session.close_reason is None:
                await session.echo(client.size)
                await asyncio.sleep(0.05)
        pings.cancel()
        await session.wait_closed()
        assert session.close_reason == "Stateless reset", session.close_reason


CASES = {
    "echo": echo,
    "resumption": resumption,
    "key-update": key_update,
    "migration": migration,
    "reset": reset,
}

if __name__ == "__main__":
    case, server, ca_file, size = sys.argv[1:]
    asyncio.run(CASES[case](Client(server, ca_file, int(size))))
