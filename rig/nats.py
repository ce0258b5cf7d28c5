"""NATS: one server or a cluster, with or without JetStream."""

import asyncio
import json
import signal
from collections.abc import Sequence
from concurrent.futures import ThreadPoolExecutor
from fnmatch import fnmatch
from pathlib import Path
from typing import Any, Self

import nats

from rig import network
from rig.case import need, until
from rig.process import ROOT, Server, Word

PROGRAM = ROOT / ".tools/nats/bin/nats-server"
# The stream that backends use unless their settings name another.
EVENTS = "HOMING"
KINDS = "ping", "arrived", "departed", "photo", "gone", "quiet"


class Nats(Server):
    """Server N, with the settings of `deploy/nats.conf` and any `more`. It is not started yet.

    With `events`, a server or cluster that has JetStream starts with the stream `EVENTS`.
    """

    def __init__(
        self,
        number: int = 0,
        more: str = "",
        jetstream: bool = True,
        host: str = "127.0.0.1",
        enter: Sequence[str] = (),
        events: bool = True,
    ) -> None:
        name, self.host, self.jetstream = f"n{number}", host, jetstream
        self.port, self.route_port = (
            network.free_port(it + number) for it in (4222, 6222)
        )
        self.url, self.routes = f"nats://{host}:{self.port}", ""
        self.lacks_events, self.has_events = events and jetstream, False
        self.config = Path(f"nats-{name}.conf").absolute()
        server = "env", "GOMAXPROCS=2", PROGRAM, "-c", self.config
        super().__init__(name, *server, enter=enter)
        self.configure(more)

    def configure(self, more: str) -> None:
        self.more = more
        listen = "0.0.0.0" if network.is_private() else self.host
        store = f'jetstream {{ store_dir: "{self.config.with_suffix("")}" }}'
        lines = [
            (ROOT / "deploy/nats.conf").read_text(),
            f'server_name: {self.name}, listen: "{listen}:{self.port}"',
            f"server_tags: [{self.name}]",
            'lame_duck_duration: "30s", lame_duck_grace_period: "2s"',
            self.routes,
            store * self.jetstream,
            more,
        ]
        self.config.write_text("\n".join(lines) + "\n")

    def start(self, *more: Word) -> Self:
        super().start(*more)
        if self.lacks_events and not self.routes:
            self.add_events()
        return self

    def add_events(self, replicas: int = 1) -> None:
        """Creates `EVENTS`. In a cluster, a single replica is on this server."""
        place = {"tags": [self.name]} if self.routes and replicas == 1 else None
        self.api(
            f"STREAM.CREATE.{EVENTS}",
            name=EVENTS,
            subjects=[f"homing.{kind}.*" for kind in KINDS],
            num_replicas=replicas,
            placement=place,
            duplicate_window=600 * 10**9,
        )
        self.lacks_events, self.has_events = False, True

    def reload(self, more: str) -> None:
        before = self.process.log().count("Reloaded server")
        self.configure(more)
        self.signal(signal.SIGHUP)
        done = until(lambda: self.process.log().count("Reloaded server") > before, 30)
        need(done, "NATS does not reload")

    def is_up(self) -> bool:
        return "Server is ready" in self.process.log()

    def api(self, call: str, **body: object) -> dict[str, Any]:
        """Repeats a JetStream call, such as `STREAM.INFO.E`, until it succeeds."""

        async def ask() -> dict[str, Any]:
            client, answer = await nats.connect(self.url), {"error": "no answer"}
            for _ in range(120):
                try:
                    text = json.dumps(body).encode()
                    reply = await client.request(f"$JS.API.{call}", text, 2)
                    if "error" not in (answer := json.loads(reply.data)):
                        break
                except nats.errors.Error:
                    pass
                await asyncio.sleep(0.25)
            await client.close()
            need("error" not in answer, f"{call}: {answer}")
            return answer

        # A thread of its own lets a case call this from inside an event loop too.
        with ThreadPoolExecutor(1) as pool:
            return pool.submit(asyncio.run, ask()).result()

    def add_stream(
        self, name: str, *subjects: str, replicas: int = 1, **more: object
    ) -> None:
        """No two streams may share a subject, so it takes its own from `EVENTS`."""
        if self.has_events:
            config = self.api(f"STREAM.INFO.{EVENTS}")["config"]
            kept = config["subjects"]
            left = [it for it in kept if not any(fnmatch(it, own) for own in subjects)]
            self.api(f"STREAM.UPDATE.{EVENTS}", **config | {"subjects": left})
        shape = {"subjects": subjects, "num_replicas": replicas}
        self.api(f"STREAM.CREATE.{name}", name=name, **shape, **more)

    def leader(self, stream: str) -> int:
        """The number of the server that leads a stream in a cluster."""
        while True:
            cluster = self.api(f"STREAM.INFO.{stream}").get("cluster", {})
            if name := cluster.get("leader"):
                return int(name[1:])


def join(*servers: Nats, advertise: bool = False) -> list[Nats]:
    """Starts these servers as one cluster, which may tell its clients of them.

    `EVENTS` has three replicas if so many have JetStream, and is otherwise on the first that has.
    """
    routes = ", ".join(f'"nats://{it.host}:{it.route_port}"' for it in servers)
    for it in servers:
        own = f'name: c, listen: "{it.host}:{it.route_port}", no_advertise: {not advertise}'
        it.routes = f"cluster {{ {own}, routes: [{routes}] }}"
        it.routes += f'\nclient_advertise: "{it.host}:{it.port}"' * advertise
        it.configure(it.more)
        it.start()
    if keepers := [it for it in servers if it.lacks_events]:
        keepers[0].add_events(3 if len(keepers) >= 3 else 1)
        for it in servers:
            it.lacks_events, it.has_events = False, True
    return [*servers]


def cluster(size: int = 3, jetstream: bool = True) -> list[Nats]:
    return join(*(Nats(n, jetstream=jetstream) for n in range(size)))
