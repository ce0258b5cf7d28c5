"""One HTTP/3 session. Each line of input is a request in JSON, and each line of output is its response."""

import asyncio
import json
import sys
from collections.abc import Sequence
from typing import Any, cast

from aioquic.asyncio.client import connect
from aioquic.asyncio.protocol import QuicConnectionProtocol
from aioquic.h3.connection import H3Connection
from aioquic.h3.events import DataReceived, HeadersReceived
from aioquic.quic.configuration import QuicConfiguration
from aioquic.quic.events import ConnectionTerminated, QuicEvent, StreamReset


class Client(QuicConnectionProtocol):
    answer: dict[str, Any]
    body: bytearray

    def __init__(self, *args: Any, **options: Any) -> None:
        super().__init__(*args, **options)
        self.http, self.answer, self.ended = (
            H3Connection(self._quic),
            {},
            asyncio.Event(),
        )

    def quic_event_received(self, event: QuicEvent) -> None:
        if isinstance(event, (StreamReset, ConnectionTerminated)):
            self.answer["error"] = event.error_code
            self.ended.set()
        for it in self.http.handle_event(event):
            if isinstance(it, HeadersReceived):
                self.answer["headers"] += [
                    [x.decode("latin1") for x in h] for h in it.headers
                ]
            elif isinstance(it, DataReceived):
                self.body += it.data
            if isinstance(it, HeadersReceived | DataReceived) and it.stream_ended:
                self.ended.set()

    async def ask(
        self,
        method: str,
        path: str,
        headers: Sequence[tuple[str, str]] = (),
        body: str = "",
    ) -> dict[str, Any]:
        self.answer, self.ended = {"headers": []}, asyncio.Event()
        self.body = bytearray()
        head = [(":method", method), (":scheme", "https"), (":authority", "localhost")]
        head += [(":path", path), *headers]
        if body:
            head.append(("content-length", str(len(body))))
        stream = self._quic.get_next_available_stream_id()
        fields = [(k.encode("latin1"), v.encode("latin1")) for k, v in head]
        self.http.send_headers(stream, fields, not body)
        if body:
            self.http.send_data(stream, body.encode("latin1"), True)
        self.transmit()
        await asyncio.wait_for(self.ended.wait(), 30)
        status = dict(self.answer["headers"]).get(":status")
        return {**self.answer, "body": self.body.decode("latin1"), "status": status}


async def main(server: str, ca: str) -> None:
    settings = QuicConfiguration(alpn_protocols=["h3"], server_name="localhost")
    settings.load_verify_locations(ca)
    host, port = server.split(":")
    async with connect(
        host, int(port), configuration=settings, create_protocol=Client
    ) as client:
        print("ready", flush=True)
        while line := await asyncio.to_thread(sys.stdin.readline):
            print(
                json.dumps(await cast(Client, client).ask(**json.loads(line))),
                flush=True,
            )


asyncio.run(main(*sys.argv[1:]))
