"""Sessions of a stock aioquic client, each of which keeps asking its server for its own address.

A server of the protocol `echo` is told the answer.

roamers.py IP:PORT ALPN CA COUNT. Each line of input is a command, and is answered in JSON once
every session has had two answers since at its newest address, or has ended:

- `ask` changes nothing.
- `rebind` gives each a new port, as a NAT does.
- `readdress` gives each a new address too.
- `migrate` does that, and takes a new connection ID. It still listens at its old address.
- `leap` is a migration whose old address is gone.

A number after the command is how many seconds to wait, in place of a minute.
"""

import asyncio
import contextlib
import ipaddress
import itertools
import json
import os
import sys
from typing import Any

from aioquic.asyncio.protocol import QuicConnectionProtocol
from aioquic.h3.connection import H3Connection
from aioquic.h3.events import DataReceived
from aioquic.quic.configuration import QuicConfiguration
from aioquic.quic.connection import QuicConnection
from aioquic.quic.events import ConnectionTerminated, QuicEvent, StreamDataReceived

SERVER, ALPN, CA, COUNT = sys.argv[1:]
HOST, _, PORT = SERVER.replace("[", "").replace("]", "").rpartition(":")
FIRST = ipaddress.ip_address("fd64::" if ":" in HOST else "100.64.0.0")
ADDRESSES = (str(FIRST + it) for it in itertools.count(1 + (os.getpid() % 256 << 14)))
REQUEST = [(b":method", b"GET"), (b":scheme", b"https")]
REQUEST += [(b":authority", b"localhost"), (b":path", b"/")]
GAP = 0.5


class Ear(asyncio.DatagramProtocol):
    """One of a session's sockets."""

    def __init__(self, session: "Session") -> None:
        self.session = session

    def datagram_received(self, data: bytes, addr: Any) -> None:
        self.session.heard_by = self
        self.session.datagram_received(data, addr)


class Session(QuicConnectionProtocol):
    def __init__(self) -> None:
        settings = QuicConfiguration(
            alpn_protocols=[ALPN], server_name="localhost", cafile=CA, idle_timeout=300
        )
        super().__init__(QuicConnection(configuration=settings))
        self.http = H3Connection(self._quic) if ALPN == "h3" else None
        self.address = next(ADDRESSES)
        self.addresses = {self.address}
        self.answers: asyncio.Queue[tuple[str, Ear | None]] = asyncio.Queue()
        self.sockets: list[asyncio.DatagramTransport] = []
        self.heard_by: Ear | None = None
        self.is_asking, self.body, self.end = asyncio.Lock(), b"", ""
        self.wrong: list[str] = []

    def quic_event_received(self, event: QuicEvent) -> None:
        if isinstance(event, ConnectionTerminated):
            self.end = event.reason_phrase or f"error {event.error_code}"
            self.answers.put_nowait(("", None))
        for it in self.http.handle_event(event) if self.http else [event]:
            if isinstance(it, DataReceived | StreamDataReceived):
                self.body += it.data
                if self.body.endswith(b"\n"):
                    self.answers.put_nowait((self.body.decode().strip(), self.heard_by))
                    self.body = b""

    async def bind(self, keeps_old: bool = False) -> None:
        socket, self.ear = await self._loop.create_datagram_endpoint(
            lambda: Ear(self), (self.address, 0)
        )
        while len(self.sockets) > keeps_old:
            self.sockets.pop(0).close()
        self.sockets.append(socket)
        self.connection_made(socket)

    async def ask(self) -> bool:
        """False if the answer came to an old address."""
        async with self.is_asking:
            if self.end:
                return True
            stream = self._quic.get_next_available_stream_id()
            if self.http:
                self.http.send_headers(stream, REQUEST, end_stream=True)
            else:
                data = f"{self.address}\n".encode() * (ALPN == "echo")
                self._quic.send_stream_data(stream, data, end_stream=True)
            self.transmit()
            answer = asyncio.create_task(self.answers.get())
            # The server learns of a new address only from a packet.
            while (await asyncio.wait([answer], timeout=GAP))[1]:
                self._quic.send_ping(0)
                if ALPN == "whoami":
                    # s2n-quic resets no packet that is as short as a ping.
                    self._quic.send_stream_data(2, bytes(40))
                self.transmit()
            seen, ear = answer.result()
            if seen and seen not in self.addresses:
                self.wrong.append(seen)
            return ear is self.ear

    async def keep_asking(self) -> None:
        while not self.end:
            await self.ask()
            await asyncio.sleep(GAP)

    async def obey(self, command: str) -> None:
        if command == "dial":
            await self.bind()
            self.connect((HOST, int(PORT), 0, 0) if ":" in HOST else (HOST, int(PORT)))
            with contextlib.suppress(ConnectionError):
                await self.wait_connected()
            self.task = asyncio.create_task(self.keep_asking())
        takes_id = command in ("migrate", "leap")
        # Envoy ends a session that retires ten IDs in about a second.
        await asyncio.sleep(GAP * takes_id)
        while takes_id and not (self._quic._peer_cid_available or self.end):
            await asyncio.sleep(0.01)
        if takes_id or command == "readdress":
            self.address = next(ADDRESSES)
            self.addresses.add(self.address)
        if takes_id or command in ("rebind", "readdress"):
            await self.bind(keeps_old=command == "migrate")
        if takes_id:
            self.change_connection_id()
        for _ in range(2):
            while not await self.ask():
                await asyncio.sleep(0.05)


async def obey(sessions: list[Session], command: str, seconds: str = "60") -> Any:
    tasks = [asyncio.create_task(it.obey(command)) for it in sessions]
    done, late = await asyncio.wait(tasks, timeout=float(seconds))
    for task in done:
        task.result()
    ends = [it.end for it in sessions if it.end]
    return {
        "live": sum(task in done and not it.end for task, it in zip(tasks, sessions)),
        "silent": len(late),
        "ends": {why: ends.count(why) for why in ends},
        "wrong": [seen for it in sessions for seen in it.wrong],
        "labels": sorted({it._quic._peer_cid.cid[0] >> 5 for it in sessions}),
    }


async def main() -> None:
    sessions = [Session() for _ in range(int(COUNT))]
    while line := await asyncio.to_thread(sys.stdin.readline):
        print(json.dumps(await obey(sessions, *line.split())), flush=True)


if __name__ == "__main__":
    asyncio.run(main())
