"""Makes each connection to a local port a GET on one HTTP/3 session, and passes back the body."""

import asyncio
import sys
from pathlib import Path

from aioquic.asyncio.client import connect
from aioquic.asyncio.protocol import QuicConnectionProtocol
from aioquic.h3.connection import H3Connection
from aioquic.h3.events import DataReceived
from aioquic.quic.configuration import QuicConfiguration
from aioquic.quic.events import QuicEvent


async def main(server: str, port: str, ca: str, certificate: str, key: str) -> None:
    readers: dict[int, asyncio.StreamWriter] = {}

    class Client(QuicConnectionProtocol):
        def quic_event_received(self, event: QuicEvent) -> None:
            for it in http.handle_event(event):
                if (
                    isinstance(it, DataReceived)
                    and not readers[it.stream_id].is_closing()
                ):
                    readers[it.stream_id].write(it.data)

    def get(_: asyncio.StreamReader, writer: asyncio.StreamWriter) -> None:
        stream = client._quic.get_next_available_stream_id()
        readers[stream] = writer
        head = {
            b":method": b"GET",
            b":scheme": b"https",
            b":authority": b"localhost",
            b":path": b"/",
        }
        http.send_headers(stream, [*head.items()], True)
        client.transmit()

    settings = QuicConfiguration(alpn_protocols=["h3"], server_name="localhost")
    settings.load_verify_locations(ca)
    settings.load_cert_chain(Path(certificate), Path(key))
    host, number = server.split(":")
    async with connect(
        host,
        int(number),
        configuration=settings,
        create_protocol=Client,
        wait_connected=False,
    ) as client:
        http = H3Connection(client._quic)
        client.transmit()
        listener = await asyncio.start_server(get, "127.0.0.1", int(port))
        print("ready", flush=True)
        await listener.serve_forever()


asyncio.run(main(*sys.argv[1:]))
