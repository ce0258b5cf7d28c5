"""A dispatcher, drivers' apps and backends for the finds in dispatch."""

import asyncio
import base64
import json
import threading
import time
from collections.abc import Coroutine
from pathlib import Path
from typing import Any, TypeVar

import nats
from nats.aio.msg import Msg

from rig.case import need, say, until
from rig.fleet import PUBLIC, Fleet, Node, setting, wait_ready
from rig.nats import Nats
from rig.postgres import Ledger
from rig.process import HOMING, Probe

T = TypeVar("T")
Json = dict[str, Any]


class Dispatcher:
    """It has a thread of its own, since NATS drops a client that leaves its pings unanswered."""

    def __init__(self, *urls: str) -> None:
        self.loop = asyncio.new_event_loop()
        threading.Thread(target=self.loop.run_forever, daemon=True).start()
        self.client = self.call(
            nats.connect([*urls], max_reconnect_attempts=-1, reconnect_time_wait=0.2)
        )

    def call(self, work: Coroutine[None, None, T]) -> T:
        return asyncio.run_coroutine_threadsafe(work, self.loop).result()

    def ask(
        self, subject: str, body: str = "", seconds: float = 12, **headers: object
    ) -> Json:
        """One request. `Sequence=7` gives the header `Homing-Sequence: 7`."""
        named = {f"Homing-{name}": str(value) for name, value in headers.items()}
        request = self.client.request(
            f"homing.{subject}", body.encode(), seconds, headers=named or None
        )
        try:
            answer = dict(json.loads(self.call(request).data))
        except nats.errors.Error:
            answer = {"result": "no answer"}
        say(subject, repr(body[:40]), str(headers)[:80], "gets", str(answer)[:200])
        return answer

    def settle(self, subject: str, body: str = "", **headers: object) -> str:
        """Retries as the manual says, and gives the result."""
        end = time.monotonic() + 40
        while True:
            result = str(self.ask(subject, body, 12, **headers)["result"])
            if result not in ("unknown", "backed-up", "no answer"):
                return result
            need(time.monotonic() < end, f"{subject} stays {result}")
            time.sleep(0.5)

    def follow(self, subject: str) -> list[Msg]:
        """A list that grows with what a plain subscriber hears."""
        heard: list[Msg] = []

        async def hear(message: Msg) -> None:
            heard.append(message)

        self.call(self.client.subscribe(f"homing.{subject}", cb=hear))
        self.call(self.client.flush())
        return heard


class App(Probe):
    """A driver's app with a session. Runs with the same `phone` share a folder."""

    def __init__(
        self, fleet: Fleet, driver: str = "ann", phone: str = "", kind: str = "courier"
    ) -> None:
        self.home = Path(f"phone-{phone or driver}").absolute()
        self.home.mkdir(exist_ok=True)
        self.seen: list[str] = []
        enter = ["env", "-C", str(self.home)]
        super().__init__(kind, PUBLIC, fleet.ca, fleet.token(driver), enter=enter)

    def read(self) -> None:
        assert self.child.stdout
        for line in self.child.stdout:
            if line.startswith("got "):
                self.seen.append(line[4:].strip())
            else:
                self.lines.put(line.strip())


def add_backend(fleet: Fleet, *settings: str) -> Node:
    """Backend N reaches NATS at 127.0.2.N. It is not started yet."""
    way = f'dispatch.nats="nats://127.0.2.{len(fleet.backends) + 1}:4222"'
    return fleet.backend(*setting(way, *settings), program=HOMING)


def start(
    backends: int = 1,
    *settings: str,
    server: Nats | None = None,
    ledger: Ledger | None = None,
    login: str = "",
) -> tuple[Fleet, Dispatcher]:
    server = server or Nats().start()
    fleet = Fleet(ledger=ledger)
    fleet.balancer(listen=PUBLIC).start()
    for _ in range(backends):
        add_backend(fleet, *settings).start()
    wait_ready(*fleet.nodes)
    dispatcher = Dispatcher(server.url.replace("//", f"//{login}"))
    need(
        dispatcher.settle("update.nobody", Sequence=1) == "offline", "there is no roll"
    )
    return fleet, dispatcher


def wait_online(dispatcher: Dispatcher, driver: str = "ann") -> None:
    def is_online() -> bool:
        time.sleep(0.2)
        return bool(dispatcher.ask(f"presence.{driver}")["result"] == "online")

    need(until(is_online, 30), f"{driver} does not arrive")


def stored(server: Nats, stream: str = "E") -> list[bytes]:
    """The bodies that a stream holds, in its order."""
    last = server.api(f"STREAM.INFO.{stream}")["state"]["last_seq"]
    messages = (server.api(f"STREAM.MSG.GET.{stream}", seq=n + 1) for n in range(last))
    return [base64.b64decode(it["message"].get("data", "")) for it in messages]
