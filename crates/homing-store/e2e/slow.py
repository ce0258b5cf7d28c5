"""Slows a fleet's store, makes it come and go, and then cuts one backend off from it, while phones upload.

Passes if no session ends for the trouble that all backends share, and the one that is cut off hands its phones over.
Run it with `rig/run`, after `cargo build --workspace --bins --examples`.
"""

import argparse
import asyncio
import contextlib
import time

from rig import load
from rig.bucket import Minio
from rig.case import expect
from rig.fleet import PUBLIC, Fleet, Node, setting
from rig.process import HOMING, Process

BACKENDS, DRIVERS = 4, 96


class Way:
    """What lies between the backends and the store. Each backend enters it at a port of its own."""

    def __init__(self, store_port: int) -> None:
        self.store_port = store_port
        self.bytes_a_second = float("inf")
        self.cut_off: set[int] = set()
        # Connections made before this time are never answered again.
        self.lost_before = [0.0] * BACKENDS
        self.turn = asyncio.Lock()

    async def entrance(self, backend: int) -> int:
        async def carry(
            source: asyncio.StreamReader, sink: asyncio.StreamWriter, made: float
        ) -> None:
            with contextlib.closing(sink), contextlib.suppress(ConnectionError):
                while piece := await source.read(16384):
                    while backend in self.cut_off:
                        await asyncio.sleep(0.1)
                    async with self.turn:
                        await asyncio.sleep(len(piece) / self.bytes_a_second)
                    if made > self.lost_before[backend]:
                        sink.write(piece)
                        await sink.drain()

        async def serve(up: asyncio.StreamReader, back: asyncio.StreamWriter) -> None:
            with contextlib.suppress(asyncio.CancelledError):
                down, on = await asyncio.open_connection("127.0.0.1", self.store_port)
                now = time.monotonic()
                await asyncio.gather(carry(up, on, now), carry(down, back, now))

        server = await asyncio.start_server(serve, "127.0.0.1", 0)
        return int(server.sockets[0].getsockname()[1])

    async def slow(self, seconds: float) -> None:
        self.bytes_a_second = 400_000
        await asyncio.sleep(seconds)
        self.bytes_a_second = float("inf")

    async def flap(self, seconds: float) -> None:
        """Each backend has its outages at other times, as behind a store that is short of its quorum."""
        for turn in range(round(seconds / 8)):
            self.cut_off = {turn % BACKENDS}
            await asyncio.sleep(8)
        self.cut_off = set()

    async def lose_requests(self, seconds: float) -> None:
        """The store loses power, and comes back knowing nothing of one backend's connections."""
        self.cut_off = set(range(BACKENDS))
        await asyncio.sleep(10)
        self.cut_off, self.lost_before[2] = set(), time.monotonic()
        await asyncio.sleep(seconds - 10)


def start_fleet(endpoints: list[str]) -> Fleet:
    fleet = Fleet(2, endpoints=endpoints)
    for _ in range(2):
        fleet.balancer(*setting("balancer.shared=true"), listen=PUBLIC).start()
    for endpoint in endpoints:
        own = setting(f"courier.s3.endpoint={endpoint}")
        fleet.backend(*own, program=HOMING).start()
    return fleet


async def run(way: Way, seconds: float) -> None:
    endpoints = [f"http://127.0.0.1:{await way.entrance(n)}" for n in range(BACKENDS)]
    fleet = await asyncio.to_thread(start_fleet, endpoints)
    backends = fleet.backends

    def total(name: str, among: list[Node] = backends) -> float:
        return sum(it.metric(f"homing_{name} ") for it in among)

    async def becomes(name: str, value: float, among: list[Node]) -> None:
        async with asyncio.timeout(60):
            while total(name, among) != value:
                await asyncio.sleep(0.2)

    await becomes("photo_store_ready", BACKENDS, backends)
    logins = await asyncio.to_thread(load.logins, fleet, PUBLIC, DRIVERS)
    Process("phones", load.LOAD, "phones", *logins, "--seconds=3600")
    await becomes("sessions", DRIVERS, backends)

    moved = 0.0
    for trouble in way.slow, way.flap, way.lose_requests:
        names = "sessions_started_total", 'photos_total{outcome="stored"}'
        before = [total(name) for name in names]
        await trouble(seconds)
        sessions, photos = (total(it) - was for it, was in zip(names, before))
        figures = f"{sessions:.0f} sessions replaced, {photos:.0f} photos stored"
        print(f"{trouble.__name__}: {figures}", flush=True)
        moved += sessions

    busiest = max(backends, key=lambda it: total("sessions", [it]))
    way.cut_off, began = {backends.index(busiest)}, time.monotonic()
    await becomes("sessions", 0, [busiest])
    print(f"alone: its phones had left after {time.monotonic() - began:.0f} s")
    expect(moved == 0, "phones were sent away for trouble that all backends shared")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--seconds", type=int, default=40, help="of each trouble")
    seconds = parser.parse_args().seconds
    asyncio.run(run(Way(Minio().start().port), seconds))


if __name__ == "__main__":
    main()
