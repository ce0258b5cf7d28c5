"""A gateway's sessions need a certificate, and end with the driver whom it names."""

import asyncio
import contextlib
import json
import socket
import time
from pathlib import Path

import nats
from nats.aio.client import Client

from rig import gateway
from rig.case import case, expect, need, until
from rig.fleet import PUBLIC, Fleet, drain, setting
from rig.nats import Nats
from rig.postgres import Ledger
from rig.process import HOMING, Process, run


def connect_as(fleet: Fleet, port: int, subject: str, *extensions: str) -> int:
    """Starts `homing connect` at this port, with a certificate that lasts a year."""
    certificate, key = Path(f"{port}.pem").absolute(), Path(f"{port}.key").absolute()
    issuer = "-CA", fleet.ca, "-CAkey", fleet.home / "ca.key", "-days", "365"
    new = "-newkey", "ed25519", "-noenc", "-keyout", key, "-out", certificate
    added = (f"-addext={it}" for it in ("basicConstraints=CA:FALSE", *extensions))
    run("openssl", "req", "-x509", "-subj", f"/CN={subject}", *new, *issuer, *added)
    files = "--ca", fleet.ca, "--cert", certificate, "--key", key
    place = "--name", "localhost", "--listen", f"127.0.0.1:{port}"
    process = Process("connect", HOMING, "connect", PUBLIC, *place, *files)
    need(process.line(60), "homing connect did not start")
    return port


def dial(port: int) -> socket.socket:
    link = socket.socket()
    link.settimeout(30)
    # A refusal's reset can come before `connect` returns, and such a link never echoes.
    with contextlib.suppress(ConnectionResetError):
        link.connect(("127.0.0.1", port))
    return link


def echoes(link: socket.socket) -> bool:
    try:
        link.sendall(b"x")
        return link.recv(1) == b"x"
    except ConnectionError:
        return False


async def revoke(dispatcher: Client, until_s: str) -> None:
    body, headers = until_s.encode(), {"Homing-Sequence": str(time.time_ns() // 1000)}
    for _ in range(60):
        answer = await dispatcher.request(
            "homing.revoke.ann", body, 30, headers=headers
        )
        if json.loads(answer.data)["result"] == "revoked":
            return
        await asyncio.sleep(0.5)
    need(False, "the revocation is not confirmed")


@case()
def missing_certificate_is_retried(control: bool) -> None:
    """`homing connect` has no certificate, on a fleet that serves the courier too. In the control it has one."""
    service = f'forward.to="{gateway.serve(gateway.Echo)}"'
    fleet = Fleet().start(1, 1, PUBLIC, HOMING, [service, 'courier.photos="photos"'])
    gateway.connect(fleet.home, PUBLIC, anonymous=not control)
    began = time.monotonic()
    need(echoes(dial(8000)) == control, "the certificate makes no difference")
    expect(time.monotonic() < began + 5, "a refusal is retried until the timeout")


@case()
def revoked_driver_keeps_a_tunnel(control: bool) -> None:
    """Ann is revoked for good, and then for an hour, while tunnels are open. In the control they are all Bob's."""
    Nats().start()
    service = f'forward.to="{gateway.serve(gateway.Echo)}"'
    settings = service, 'dispatch.nats="nats://127.0.0.1:4222"'
    fleet = Fleet().start(1, 2, PUBLIC, HOMING, settings)
    name = "bob" if control else "ann"
    anns = [
        connect_as(fleet, 8001, name),
        connect_as(fleet, 8002, "van-7", f"subjectAltName=DNS:{name}"),
    ]
    bobs = dial(connect_as(fleet, 8003, "bob"))

    async def story() -> None:
        dispatcher = await nats.connect("nats://127.0.0.1:4222")
        for until_s in "", str(int(time.time()) + 3600):
            is_admitted = until(lambda: all(echoes(dial(it)) for it in anns), 60)
            expect(is_admitted, "a driver who is not revoked has no tunnel")
            links = [dial(port) for port in anns]
            need(all(map(echoes, [*links, bobs])), "there is no echo")
            await revoke(dispatcher, until_s)
            for link in links:
                expect(echoes(link) == control, "a tunnel stays open after `revoked`")
            for port in anns:
                expect(echoes(dial(port)) == control, "a revoked driver opens a tunnel")
            expect(echoes(bobs), "another driver's tunnel is closed")
            await revoke(dispatcher, "0")

    asyncio.run(story())


def connect_to_service(fleet: Fleet, port: int, driver: str) -> int:
    token = Path(f"{port}.token").absolute()
    token.write_text(fleet.token(driver))
    login = "--ca", fleet.ca, "--service", "echo", "--token-file", token
    place = "--name", "localhost", "--listen", f"127.0.0.1:{port}"
    process = Process("connect", HOMING, "connect", PUBLIC, *place, *login)
    need(process.line(60), "homing connect did not start")
    return port


@case()
def revoked_driver_keeps_a_named_service(control: bool) -> None:
    """Ann is revoked while streams are open, and then every backend is replaced. In the control they are Cy's."""
    server = Nats().start()
    service = f'services.echo="tcp://{gateway.serve(gateway.Echo)}"'
    settings = service, f'dispatch.nats="{server.url}"'
    fleet = Fleet().start(1, 2, PUBLIC, HOMING, settings)
    ann = connect_to_service(fleet, 8001, "cy" if control else "ann")
    bob = connect_to_service(fleet, 8002, "bob")
    anns, bobs = dial(ann), dial(bob)
    need(echoes(anns) and echoes(bobs), "there is no echo")

    async def revoke_ann() -> None:
        await revoke(await nats.connect(server.url), "")

    asyncio.run(revoke_ann())
    expect(echoes(anns) == control, "a stream stays open after `revoked`")
    expect(echoes(dial(ann)) == control, "a revoked driver opens a stream")
    expect(echoes(bobs), "another driver's stream is closed")
    for backend in fleet.backends:
        backend.kill()
        backend.start()
    expect(not echoes(bobs), "a stream outlives its backend")
    expect(until(lambda: echoes(dial(bob)), 60), "no stream opens on the next session")
    expect(control or not echoes(dial(ann)), "a restart lets a revoked driver in")


@case()
def unread_ledger_opens_a_revoked_tunnel(control: bool) -> None:
    """Ann is revoked, and a gateway with no `[dispatch]` table starts while the ledger is down. In the control it is up."""
    server, ledger = Nats().start(), Ledger()
    service = f'forward.to="{gateway.serve(gateway.Echo)}"'
    table = f'dispatch.nats="{server.url}"'
    fleet = Fleet(ledger=ledger).start(1, 1, PUBLIC, HOMING, [table])

    async def revoke_ann() -> None:
        await revoke(await nats.connect(server.url), "")

    asyncio.run(revoke_ann())
    drain(*fleet.backends)
    if not control:
        ledger.primary.kill()
    fleet.backend(*setting(service, 'courier.photos="photos"'), program=HOMING).start()
    ann, bob = connect_as(fleet, 8001, "ann"), connect_as(fleet, 8002, "bob")
    with contextlib.suppress(TimeoutError):
        link = dial(ann)
        link.settimeout(10)
        expect(not echoes(link), "a revoked driver opens a tunnel")
    if not control:
        ledger.primary.start()
    expect(until(lambda: echoes(dial(bob)), 60), "another driver has no tunnel")
    expect(not echoes(dial(ann)), "a revoked driver opens a tunnel")
