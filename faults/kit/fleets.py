"""A dispatcher, and tunnels under a driver's certificate."""

import asyncio
import json
import socket
import threading
import time
from collections.abc import Coroutine
from pathlib import Path
from signal import SIGHUP
from typing import Any, TypeVar

import nats
from nats.aio.msg import Msg

from rig import gateway
from rig.case import need, say, until
from rig.fleet import PUBLIC, Fleet, Node
from rig.process import HOMING, Process, run

T = TypeVar("T")
NATS = "nats://127.0.0.1:4222"


class Dispatcher:
    def __init__(self) -> None:
        self.loop = asyncio.new_event_loop()
        threading.Thread(target=self.loop.run_forever, daemon=True).start()
        self.client = self.call(nats.connect(NATS))

    def call(self, work: Coroutine[None, None, T]) -> T:
        return asyncio.run_coroutine_threadsafe(work, self.loop).result()

    def settle(
        self, subject: str, body: str = "", seconds: float = 40, **more: str
    ) -> dict[str, Any]:
        """Retries under one sequence, as the manual says. `Keep="60"` gives the header `Homing-Keep: 60`."""
        named = {"Sequence": str(time.time_ns() // 1000)} | more
        headers = {f"Homing-{name}": value for name, value in named.items()}
        end, answer = time.monotonic() + seconds, {"result": "unknown"}
        while answer["result"] in ("unknown", "backed-up") and time.monotonic() < end:
            try:
                request = self.client.request(
                    f"homing.{subject}", body.encode(), 12, headers=headers
                )
                answer = json.loads(self.call(request).data)
            except nats.errors.Error:
                pass
            time.sleep(0.2)
        say(subject, body, "gets", answer)
        return answer

    def revoke(self, driver: str) -> dict[str, Any]:
        answer = self.settle(f"revoke.{driver}")
        need(answer["result"] == "revoked", f"the revocation gets {answer}")
        return answer

    def follow(self, subject: str) -> list[bytes]:
        """A list that grows with what a subscriber hears."""
        heard: list[bytes] = []

        async def hear(message: Msg) -> None:
            heard.append(message.data)

        self.call(self.client.subscribe(f"homing.{subject}", cb=hear))
        self.call(self.client.flush())
        return heard


def reload(node: Node) -> bool:
    """Sends SIGHUP, and says whether the node took its new settings."""
    before = len(node.process.log())
    node.signal(SIGHUP)
    need(
        until(lambda: "reload" in node.process.log()[before:], 20),
        "the node ignores SIGHUP",
    )
    time.sleep(0.5)
    return "reloaded" in node.process.log()[before:]


def open_tunnel(fleet: Fleet, port: int, driver: str) -> None:
    """Runs `homing connect` with a certificate that names the driver."""
    certificate, key = (Path(f"{port}.{it}").absolute() for it in ("pem", "key"))
    issuer = (
        "-CA",
        fleet.ca,
        "-CAkey",
        fleet.home / "ca.key",
        "-addext=basicConstraints=CA:FALSE",
    )
    new = "-newkey", "ed25519", "-noenc", "-keyout", key, "-out", certificate
    run("openssl", "req", "-x509", "-subj", f"/CN={driver}", *new, *issuer)
    place = "--name", "localhost", "--listen", f"127.0.0.1:{port}", "--ca", fleet.ca
    connect = Process(
        "connect",
        HOMING,
        "connect",
        PUBLIC,
        *place,
        "--cert",
        certificate,
        "--key",
        key,
    )
    need(connect.line(60), "homing connect did not start")


def echo_service() -> str:
    """Starts the service `api`, and gives the setting that names it."""
    return f'services.api="tcp://{gateway.serve(gateway.Echo)}"'


def open_service(fleet: Fleet, port: int) -> None:
    """Runs `homing connect` to that service, with a token of Ann's."""
    token = Path(f"{port}.token").absolute()
    token.write_text(fleet.token())
    place = "--name", "localhost", "--listen", f"127.0.0.1:{port}", "--ca", fleet.ca
    proof = "--service", "api", "--token-file", token
    connect = Process("connect", HOMING, "connect", PUBLIC, *place, *proof)
    need(connect.line(60), "homing connect did not start")


def echoes(port: int) -> bool:
    """Whether a new connection reaches the service."""
    try:
        with socket.create_connection(("127.0.0.1", port), 12) as link:
            link.sendall(b"x")
            return link.recv(1) == b"x"
    except OSError:
        return False
