"""The store and NATS grow slow or flap for every backend, and at last fail for one backend each."""

import asyncio
import json
import sys
from urllib.parse import urlsplit

from rig.case import need, until
from rig.network import listens

from .. import plan
from ..depot import NODES, Nats, Store, outage
from ..fleet import Fleet
from ..links import HOST
from ..node import Node
from ..notes import note
from ..plan import Phone
from ..recorder import Recorder
from .story import Stage, Story, rivals

BACKENDS = 4
FIRST_PORT = {"store": 9300, "nats": 9400}
# The manual gives no time in which a silent store is noticed, so the audit allows this.
CUT = 25


def cast(full: bool) -> list[Phone]:
    return [
        *(
            Phone(
                True,
                "driver",
                driver=f"driver-{n}",
                dispatched=True,
                via=n % 2 == 0,
                interval=0.5,
                round_trip=0.04,
            )
            for n in range(20)
        ),
        *rivals(2),
        *[Phone(False, "photos")] * 2,
        Phone(True, moves="migrate", attacked=True, interval=0.3),
    ]


def port_of(fleet: Fleet, node: Node, service: str) -> int:
    return FIRST_PORT[service] + fleet.backends.index(node)


class Brownouts:
    def start_bucket(self) -> list[str]:
        """Each backend reaches the store and NATS by links of its own."""
        self.store, _ = Store(), Nats()
        services: dict[int, object] = {}
        for number in range(BACKENDS):
            to_store, to_nats = (first + number for first in FIRST_PORT.values())
            url = urlsplit(plan.NATS[number % NODES])
            services[to_store] = (HOST, self.store.nodes[number % NODES].port)
            services[to_nats] = (url.hostname, url.port)
        program = (sys.executable, "-m", "audit.record.links")
        self.links = Recorder("links", *program, json.dumps(services))
        need(until(lambda: listens(HOST, to_nats), 60), "the links do not listen")
        return [f"http://{HOST}:{FIRST_PORT['store'] + n}" for n in range(BACKENDS)]

    async def prepare(self, fleet: Fleet) -> None:
        for node in fleet.backends:
            to_store, to_nats = (port_of(fleet, node, it) for it in FIRST_PORT)
            node.argv += [f"--set=courier.s3.endpoint=http://{HOST}:{to_store}"]
            node.argv += ["--nats", f"nats://{HOST}:{to_nats}"]

    async def spell(
        self, ports: list[int], state: str, seconds: float, longest: float = 0
    ) -> None:
        self.links.order(ports=ports, state=state, longest=longest)
        await asyncio.sleep(seconds)
        self.links.order(ports=ports, state="sound", longest=0)

    async def for_all(
        self, service: str, state: str, times: int, seconds: float, longest: float = 0
    ) -> None:
        """The service works for a second between one spell and the next."""
        ports = [FIRST_PORT[service] + number for number in range(BACKENDS)]
        async with outage(service, f"{state} for all, {times} x {seconds} s"):
            for _ in range(times):
                await self.spell(ports, state, seconds, longest)
                await asyncio.sleep(1)
        await asyncio.sleep(3)

    async def for_one(self, fleet: Fleet, node: Node, service: str, state: str) -> None:
        async with node.fault("impair", service=service):
            await self.spell([port_of(fleet, node, service)], state, CUT)

    async def play(self, stage: Stage) -> None:
        fleet, dispatcher = stage.fleet, Recorder("dispatcher")
        stage.tell_router(attack=True)
        await asyncio.sleep(6)
        for longest in (2, 6, 15) if stage.full else (6,):
            await self.for_all("store", "slow", 1, 25, longest)
            await self.for_all("store", "silent", 2, 7)
            await self.for_all("store", "broken", 4, 2)
            await self.for_all("nats", "broken", 2, 7)
        if stage.full:
            await self.for_all("nats", "silent", 2, 10)
            await self.for_all("nats", "slow", 1, 20, 3)
        await asyncio.sleep(6)
        # The second time, the store fails for all, and comes back for all but one.
        for state, shared in (("silent", 0), ("broken", 4))[: 1 + stage.full]:
            first, second, *rest = await fleet.by_sessions()
            others = [port_of(fleet, node, "store") for node in (second, *rest)]
            await asyncio.gather(
                self.for_one(fleet, first, "store", state),
                self.for_one(fleet, second, "nats", "broken"),
                self.spell(others if shared else [], state, shared),
            )
            await asyncio.sleep(12)
        note("winding_down")
        await dispatcher.stop()

    async def read_back(self, fleet: Fleet) -> None:
        await self.links.stop()
        self.store.read_back(fleet)


BROWNOUTS = Brownouts()
STORY = Story(
    cast,
    BROWNOUTS.play,
    balancers=2,
    backends=BACKENDS,
    traced=False,
    start_bucket=BROWNOUTS.start_bucket,
    prepare=BROWNOUTS.prepare,
    conclude=BROWNOUTS.read_back,
)
