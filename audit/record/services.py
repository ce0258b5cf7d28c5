"""The services behind the gateways: a TCP echo and an HTTP echo, which record what reaches them."""

import asyncio
import hashlib
import http.client
import io
import os
import struct
import sys
from contextlib import suppress
from ipaddress import ip_address

from . import plan
from .layout import text
from .notes import note, note_lateness, until_input_closes

PHONES = plan.load()
TRICKLE = 0.04


async def proxied_peer(reader: asyncio.StreamReader) -> str:
    """Reads a PROXY protocol v2 header."""
    family, length = struct.unpack("!13xBH", await reader.readexactly(16))
    layout = "!4s4xH" if family >> 4 == 1 else "!16s16xH"
    host, port = struct.unpack_from(layout, await reader.readexactly(length))
    return text((str(ip_address(host)), port))


async def read_while_trickling(
    reader: asyncio.StreamReader, writer: asyncio.StreamWriter, owed: bytearray
) -> bytes:
    """The next bytes to arrive. Meanwhile, those owed go back one at a time."""
    while owed:
        with suppress(TimeoutError):
            async with asyncio.timeout(TRICKLE):
                return await reader.read(65536)
        writer.write(bytes([owed.pop(0)]))
    return await reader.read(65536)


async def echo(reader: asyncio.StreamReader, writer: asyncio.StreamWriter) -> None:
    stream, owed = "", bytearray()
    try:
        peer = await proxied_peer(reader)
        data = await reader.readexactly(16)
        if data.startswith(b"hoard"):
            await asyncio.sleep(3600)
        stream = data.decode(errors="replace")
        note("accepted", stream=stream, peer=peer)
        listens = PHONES[int(stream[4:8])].listens
        while data:
            note("served", stream=stream, data=data.hex())
            if listens:
                owed += data
            else:
                writer.write(data)
            data = await read_while_trickling(reader, writer, owed)
        note("service_eof", stream=stream)
        writer.write(owed)
    except (OSError, asyncio.IncompleteReadError):
        note("service_broke", stream=stream)
    writer.close()


async def web(reader: asyncio.StreamReader, writer: asyncio.StreamWriter) -> None:
    try:
        while True:
            _, path, _ = (await reader.readuntil(b"\r\n")).decode().split()
            head = await reader.readuntil(b"\r\n\r\n")
            headers = http.client.parse_headers(io.BytesIO(head))
            body = await reader.readexactly(int(headers["content-length"]))
            digest = hashlib.sha256(body).hexdigest()
            note("web_served", path=path, digest=digest, headers=headers.items())
            writer.write(b"HTTP/1.1 200 OK\r\ncontent-length: %d\r\n\r\n" % len(body))
            writer.write(body)
    except (OSError, asyncio.IncompleteReadError):
        writer.close()


async def main() -> None:
    async with (
        await asyncio.start_server(echo, *plan.ECHO_SERVICE),
        await asyncio.start_server(web, *plan.WEB_SERVICE),
    ):
        lateness = asyncio.create_task(note_lateness("services"))
        await until_input_closes()
        lateness.cancel()
        # Unwinding would cancel the open connections, and asyncio logs each as an error.
        sys.stdout.flush()
        os._exit(0)


if __name__ == "__main__":
    asyncio.run(main())
