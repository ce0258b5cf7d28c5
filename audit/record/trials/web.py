"""The HTTP/3 gateway."""

import asyncio
import base64
import http.client
import io
import random
import signal
import time
from contextlib import suppress
from pathlib import Path

from aioquic.h3.exceptions import InvalidConnectionStateError as GoneAway
from cryptography.hazmat.primitives.serialization import Encoding

from .. import plan
from ..shell import run
from ..stock_link import Link
from .bench import Bench, Connection, Trial, certificate, ending, reply

H3_REQUEST_CANCELLED = 0x10C


def ask(
    link: Link, *extra: tuple[bytes, bytes], body: bytes = b"", end: bool = True
) -> int:
    assert link.http
    stream = link.quic.get_next_available_stream_id()
    head = {
        b":method": b"POST",
        b":scheme": b"https",
        b":authority": b"localhost",
        b":path": b"/",
    }
    link.http.send_headers(stream, [*head.items(), *extra])
    link.http.send_data(stream, body, end)
    link.flush()
    return stream


async def request(bench: Bench) -> tuple[http.client.HTTPMessage, Connection]:
    reader, writer = await bench.web.waiting.get()
    _, _, head = (await reader.readuntil(b"\r\n\r\n")).partition(b"\r\n")
    return http.client.parse_headers(io.BytesIO(head)), (reader, writer)


def respond(connection: Connection, body: bytes, length: int | None = None) -> None:
    head = b"HTTP/1.1 200 OK\r\nconnection: close\r\ncontent-length: %d\r\n\r\n"
    connection[1].write(head % (length or len(body)) + body)
    # The gateway resets a connection once it has the whole answer.
    with suppress(OSError):
        connection[1].write_eof()


async def headers_for_the_service(bench: Bench) -> str:
    ask(await bench.dial("h3"), (b"cookie", b"a=1"), (b"cookie", b"b=2"))
    headers, _ = await request(bench)
    der = certificate("fleet/client.pem").public_bytes(Encoding.DER)
    proved = headers["client-cert"] == f":{base64.b64encode(der).decode()}:"
    names = "host", "x-forwarded-for", "x-forwarded-proto", "cookie"
    return " ".join(str(headers[name]) for name in names) + f" certificate={proved}"


async def session_header_through_a_move(bench: Bench) -> str:
    link, seen = await bench.dial("h3"), set()
    for _ in range(2):
        stream = ask(link)
        headers, connection = await request(bench)
        seen.add(headers["homing-session"])
        respond(connection, b"x")
        await reply(link, stream)
        link.move()
    code, _ = await bench.homing("id", "decode", *seen)
    return f"{len(seen)} identifier, id decode exits with {code}"


async def service_hangs_up(bench: Bench) -> str:
    stream = ask(link := await bench.dial("h3"))
    _, (_, writer) = await request(bench)
    writer.close()
    return (await reply(link, stream))[:3]


async def service_refuses(bench: Bench) -> str:
    bench.web.server.close()
    stream = ask(link := await bench.dial("h3"))
    status = (await reply(link, stream))[:3]
    await bench.web.listen()
    return status


async def service_stalls(bench: Bench) -> str:
    stream, since = ask(link := await bench.dial("h3")), time.time()
    _, (reader, _) = await request(bench)
    status, took = (await reply(link, stream))[:3], time.time() - since
    return f"{status} after {took:.1f} s, service got {await ending(reader)}"


async def response_is_cut_off(bench: Bench) -> str:
    stream = ask(link := await bench.dial("h3"))
    _, connection = await request(bench)
    respond(connection, b"half", length=8)
    return await reply(link, stream)


async def remainder(reader: asyncio.StreamReader) -> bytes:
    """What comes before a FIN or a reset."""
    got = b""
    try:
        while more := await reader.read(4096):
            got += more
    except ConnectionResetError:
        # A reader raises at once, whatever it had been given before.
        got += vars(reader)["_buffer"]
    return got


async def body_is_short(bench: Bench) -> str:
    link = await bench.dial("h3")
    stream = ask(link, (b"content-length", b"8"), body=b"half", end=False)
    _, (reader, _) = await request(bench)
    got = await reader.readexactly(4)
    link.write(stream, b"", finish=True)
    got += await remainder(reader)
    return f"{(await reply(link, stream))[:3]}, service got {got!r}"


async def client_cancels(bench: Bench) -> str:
    stream = ask(link := await bench.dial("h3"), body=b"half", end=False)
    _, (reader, _) = await request(bench)
    await reader.readuntil(b"half")
    link.quic.reset_stream(stream, H3_REQUEST_CANCELLED)
    link.flush()
    last_chunk = (await remainder(reader)).endswith(b"0\r\n\r\n")
    return f"closed, last chunk={last_chunk}"


async def headers_are_too_long(bench: Bench) -> str:
    link = await bench.dial("h3")
    # HEADERS, whose length takes four bytes. aioquic will not encode one this long.
    field = b"\x21a\x7e" + b"v" * 126
    block = b"\0\0\xd1\xd7\xc1\x50\x09localhost" + field * 600
    link.write(0, b"\x01" + (len(block) | 2 << 30).to_bytes(4) + block, finish=True)
    return (
        f"{(await reply(link, 0))[:4].strip()}, service got {bench.web.waiting.qsize()}"
    )


async def connect_method(bench: Bench) -> str:
    link = await bench.dial("h3")
    assert link.http
    link.http.send_headers(
        0, [(b":method", b"CONNECT"), (b":authority", b"localhost:443")]
    )
    link.flush()
    return f"{(await reply(link, 0))[:3]}, service got {bench.web.waiting.qsize()}"


async def ngtcp2_downloads_through_a_move(bench: Bench) -> str:
    body = random.randbytes(2_000_000)

    async def serve() -> None:
        _, (_, writer) = await request(bench)
        writer.write(b"HTTP/1.1 200 OK\r\ncontent-length: %d\r\n\r\n" % len(body))
        for offset in range(0, len(body), 100_000):
            writer.write(body[offset : offset + 100_000])
            await asyncio.sleep(0.05)

    options = (
        "-q --download=. --exit-on-all-streams-close --change-local-addr=300ms -r 0.02"
    )
    client = run(
        "gtlsclient",
        *options.split(),
        *map(str, plan.PUBLIC),
        "https://localhost/download",
    )
    await asyncio.gather(client, serve())
    return f"whole={Path('download').read_bytes() == body}"


async def request_outlasts_a_drain(bench: Bench) -> str:
    stream = ask(link := await bench.dial("h3"))
    _, connection = await request(bench)
    bench.signal_backends(signal.SIGTERM)
    await asyncio.sleep(0.5)
    # aioquic has read the GOAWAY if it will not ask again.
    try:
        later = await reply(link, ask(link))
    except GoneAway:
        later = "GOAWAY"
    respond(connection, b" whole")
    answer = await reply(link, stream)
    bench.hang_up()
    await asyncio.sleep(plan.DRAIN_SECONDS)
    await bench.restart_backends()
    return f"{answer}, then {later}"


TRIALS: list[Trial] = [
    headers_for_the_service,
    session_header_through_a_move,
    service_hangs_up,
    service_refuses,
    service_stalls,
    response_is_cut_off,
    body_is_short,
    client_cancels,
    headers_are_too_long,
    connect_method,
    ngtcp2_downloads_through_a_move,
    request_outlasts_a_drain,
]
