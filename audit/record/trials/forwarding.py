"""TCP forwarding and `homing connect`."""

import asyncio
import random
import signal
import socket
import struct
from collections.abc import AsyncIterator
from contextlib import asynccontextmanager

from cryptography.hazmat.primitives.serialization import Encoding

from ..stock_link import Link
from .bench import (
    PUBLIC,
    Bench,
    Connection,
    Trial,
    certificate,
    ending,
    issue,
    reply,
    running,
)

ALPN = "homing/tcp"
LOCAL = ("127.0.0.5", 9000)
UNIQUE_ID, CERTIFICATE = 0x05, 0xE0


async def accept(bench: Bench) -> tuple[Connection, dict[int, bytes]]:
    """The next connection, and the fields that follow the addresses in its PROXY header."""
    reader, writer = await bench.tcp.waiting.get()
    family, length = struct.unpack("!13xBH", await reader.readexactly(16))
    rest, fields = (
        (await reader.readexactly(length))[12 if family >> 4 == 1 else 36 :],
        {},
    )
    while rest:
        kind, length = struct.unpack_from("!BH", rest)
        fields[kind], rest = rest[3 : 3 + length], rest[3 + length :]
    return (reader, writer), fields


async def opened(bench: Bench) -> tuple[Link, Connection]:
    link = await bench.dial(ALPN)
    link.write(0, b"x")
    connection, _ = await accept(bench)
    await connection[0].readexactly(1)
    return link, connection


async def echo(bench: Bench) -> None:
    (reader, writer), _ = await accept(bench)
    while data := await reader.read(65536):
        writer.write(data)
    writer.close()


async def echoes(bench: Bench, link: Link) -> bool:
    service = asyncio.create_task(echo(bench))
    stream = link.quic.get_next_available_stream_id()
    link.write(stream, b"hello", finish=True)
    answer = await reply(link, stream)
    service.cancel()
    return answer == "hello"


async def proxy_header(bench: Bench) -> str:
    (await bench.dial(ALPN)).write(0, b"x")
    _, fields = await accept(bench)
    der = certificate("fleet/client.pem").public_bytes(Encoding.DER)
    return (
        f"identifier={bool(fields[UNIQUE_ID])} certificate={fields[CERTIFICATE] == der}"
    )


async def client_half_closes(bench: Bench) -> str:
    link, (reader, writer) = await opened(bench)
    link.write(0, b"", finish=True)
    end = await ending(reader)
    writer.write(b"late")
    writer.close()
    return f"{end}, then {await reply(link, 0)}"


async def service_half_closes(bench: Bench) -> str:
    link, (reader, writer) = await opened(bench)
    writer.write_eof()
    await link.read_all(0)
    link.write(0, b"late", finish=True)
    return f"FIN, then {(await reader.read()).decode()}"


async def client_resets(bench: Bench) -> str:
    link, (reader, _) = await opened(bench)
    link.quic.reset_stream(0, 0)
    link.flush()
    return await ending(reader)


async def session_closes(bench: Bench) -> str:
    link, (reader, _) = await opened(bench)
    link.quic.close()
    link.flush()
    return await ending(reader)


async def service_resets(bench: Bench) -> str:
    link, (_, writer) = await opened(bench)
    at_once = struct.pack("ii", 1, 0)
    writer.get_extra_info("socket").setsockopt(
        socket.SOL_SOCKET, socket.SO_LINGER, at_once
    )
    writer.transport.abort()
    return await reply(link, 0)


async def service_is_down(bench: Bench) -> str:
    bench.tcp.server.close()
    link = await bench.dial(ALPN)
    link.write(0, b"x")
    answer = await reply(link, 0)
    await bench.tcp.listen()
    return answer


async def no_certificate(bench: Bench) -> str:
    return f"served={await echoes(bench, await bench.dial(ALPN, certified=False))}"


async def certificate_expires(bench: Bench) -> str:
    proof = dict(
        zip(("certificate", "private_key"), issue("fleet/client.pem", 3), strict=True)
    )
    first = await bench.dial(ALPN, True, **proof)
    before = await echoes(bench, first)
    ticket = first.tickets[0] if first.tickets else await bench.ticket()
    await asyncio.sleep(4.2)
    links = {
        "open": first,
        "new": await bench.dial(ALPN, True, **proof),
        "resumed": await bench.dial(ALPN, True, session_ticket=ticket, **proof),
    }
    return f"before={before} " + " ".join(
        [f"{name}={await echoes(bench, link)}" for name, link in links.items()]
    )


@asynccontextmanager
async def connected(bench: Bench, address: str = PUBLIC) -> AsyncIterator[None]:
    options = "--name localhost --ca fleet/ca.pem --cert fleet/client.pem --key fleet/client.key"
    async with running(
        bench, "connect", address, "--listen={}:{}".format(*LOCAL), *options.split()
    ):
        await asyncio.sleep(0.5)
        yield


async def round_trip(bench: Bench, size: int) -> bool:
    service = asyncio.create_task(echo(bench))
    reader, writer = await asyncio.open_connection(*LOCAL)
    writer.write(data := random.randbytes(size))
    writer.write_eof()
    whole = await reader.read() == data
    # It may be serving another caller's connection, so it must not be cancelled.
    await service
    writer.close()
    return whole


async def service_speaks_first(bench: Bench) -> str:
    async with connected(bench):
        reader, _writer = await asyncio.open_connection(*LOCAL)
        (_, service), _ = await accept(bench)
        service.write(b"hello")
        return (await reader.readexactly(5)).decode()


async def more_connections_than_streams(bench: Bench) -> str:
    async with connected(bench):
        results = await asyncio.gather(*(round_trip(bench, 20_000) for _ in range(150)))
        return f"{sum(results)} of 150"


async def stalled_readers_hold_up_no_other(bench: Bench) -> str:
    async with connected(bench):
        stalled = []
        for _ in range(20):
            stalled.append(await asyncio.open_connection(*LOCAL))
            (_, service), _ = await accept(bench)
            for writer in (service, stalled[-1][1]):
                writer.write(bytes(1_500_000))
        await asyncio.sleep(1)
        return f"whole={await round_trip(bench, 2_000_000)}"


async def backend_is_killed(bench: Bench) -> str:
    async with connected(bench):
        reader, writer = await asyncio.open_connection(*LOCAL)
        (service, _), _ = await accept(bench)
        bench.signal_backends(signal.SIGKILL)
        await asyncio.sleep(0.1)
        writer.write(b"x")
        ends = f"client got {await ending(reader)}, service got {await ending(service)}"
        await bench.restart_backends()
        return f"{ends}, next whole={await round_trip(bench, 1000)}"


TRIALS: list[Trial] = [
    proxy_header,
    client_half_closes,
    service_half_closes,
    client_resets,
    session_closes,
    service_resets,
    service_is_down,
    no_certificate,
    certificate_expires,
    service_speaks_first,
    more_connections_than_streams,
    stalled_readers_hold_up_no_other,
    backend_is_killed,
]
