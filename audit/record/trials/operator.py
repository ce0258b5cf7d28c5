"""Tickets, files and limits."""

import asyncio
import re
import signal
import socket
import struct
from contextlib import suppress
from pathlib import Path

from cryptography.hazmat.primitives import serialization as pem

from .. import plan
from .bench import Bench, Trial, issue
from .forwarding import ALPN, echoes


async def tickets(bench: Bench) -> str:
    """Forwarding demands a certificate, which no ticket may stand in for."""
    said = []
    for alpn in "h3", "homing/courier":
        ticket = await bench.ticket(alpn)
        links = [
            await bench.dial(alpn, False, session_ticket=ticket) for _ in range(12)
        ]
        resumed = sum(link.resumed for link in links)
        borrowed = await bench.dial(ALPN, False, session_ticket=ticket)
        said.append(
            f"early data={bool(ticket.max_early_data_size)}, {resumed} of 12 resumed,"
            f" forwarded={await echoes(bench, borrowed)}"
        )
    certified = await bench.dial(ALPN)
    is_served = await echoes(bench, certified)
    return "; ".join([*said, f"served={is_served} tickets={len(certified.tickets)}"])


async def certificate_is_renewed(bench: Bench) -> str:
    before = await bench.dial(ALPN)
    renewed, key = issue("fleet/server.pem", 86_400)
    Path("fleet/server.pem").write_bytes(renewed.public_bytes(pem.Encoding.PEM))
    Path("fleet/server.key").write_bytes(
        key.private_bytes(pem.Encoding.PEM, pem.PrivateFormat.PKCS8, pem.NoEncryption())
    )
    bench.signal_backends(signal.SIGHUP)
    await asyncio.sleep(0.5)
    shown = (await bench.dial(ALPN)).quic.tls._peer_certificate
    return f"renewed={shown == renewed} old session={await echoes(bench, before)}"


async def with_secret(bench: Bench, contents: bytes | None, mode: int = 0o600) -> str:
    file = Path("other.secret").resolve()
    file.unlink(missing_ok=True)
    if contents is not None:
        file.write_bytes(contents)
        file.chmod(mode)
    code, output = await bench.homing("status", f"--set=fleet.secret={file}")
    return f"exit {code}: {output.strip()}"


async def secret_is_missing(bench: Bench) -> str:
    return await with_secret(bench, None)


async def secret_is_cut_short(bench: Bench) -> str:
    return await with_secret(bench, b"homing-secret 1\n" + b"a" * 63)


async def secret_is_open_to_all(bench: Bench) -> str:
    return await with_secret(bench, Path("fleet/fleet.secret").read_bytes(), 0o644)


async def secret_is_another_fleets(bench: Bench) -> str:
    return await with_secret(bench, b"homing-secret 1\n" + b"a" * 64)


async def secret_is_saved_on_windows(bench: Bench) -> str:
    text = Path("fleet/fleet.secret").read_text().upper() + "\n# ours\n"
    return await with_secret(bench, text.replace("\n", "\r\n").encode("utf-8-sig"))


async def tunnel_header_has_a_wrong_mac(bench: Bench) -> str:
    """Asks a balancer to send to a socket of ours, under a later epoch, as a worker would."""

    def mapped(host: str) -> bytes:
        return socket.inet_pton(socket.AF_INET6, f"::ffff:{host}")

    argv = bench.up.balancers[0].argv
    host, _, port = argv[argv.index("--tunnel") + 1].partition(":")
    before = await bench.homing("keys", "status", "--json")
    with socket.socket(type=socket.SOCK_DGRAM) as udp:
        udp.bind(("127.0.0.6", 6000))
        udp.setblocking(False)
        addresses = mapped("127.0.0.6"), mapped(plan.PUBLIC[0]), plan.PUBLIC[1]
        header = struct.pack("!BBIH16s16sH8x", 1, 1 << 2, 5, 6000, *addresses)
        udp.sendto(header + b"\x40" * 50, (host, int(port)))
        await asyncio.sleep(0.5)
        replies = 0
        with suppress(BlockingIOError):
            replies = len(udp.recv(2000))
    after = await bench.homing("keys", "status", "--json")
    epochs = [re.findall(r'"epoch": *(\d+)', output) for _, output in (before, after)]
    return f"{replies} bytes sent, epochs {sorted({*epochs[0], *epochs[1]})}"


async def sessions_are_limited(bench: Bench) -> str:
    bench.signal_backends(signal.SIGKILL)
    await bench.restart_backends("--set=backend.max_sessions=2")
    links = [await bench.dial(ALPN) for _ in range(6)]
    # By now the balancers know that every worker is full.
    await asyncio.sleep(1.5)
    links.append(await bench.dial(ALPN))
    admitted = [link for link in links if link.reason is None]
    working = sum([await echoes(bench, link) for link in admitted])
    return f"{len(admitted)} admitted, {working} working, the rest {sorted({str(link.reason) for link in links if link.reason})}"


TRIALS: list[Trial] = [
    tickets,
    certificate_is_renewed,
    secret_is_missing,
    secret_is_cut_short,
    secret_is_open_to_all,
    secret_is_another_fleets,
    secret_is_saved_on_windows,
    tunnel_header_has_a_wrong_mac,
    sessions_are_limited,
]
