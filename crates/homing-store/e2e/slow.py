#!/usr/bin/env python3
"""Slows a fleet's store, makes it come and go, and then cuts one backend off from it, while phones upload.

Passes if no session ends for the trouble that all backends share, and the one that is cut off hands its phones over.
Needs `cargo build -p homing-cli -p homing-store --bins --examples`.
"""

import argparse
import asyncio
import contextlib
import os
import signal
import subprocess
import sys
import tempfile
import time
import urllib.request
from pathlib import Path

from fleet import Fleet
from services import Minio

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


def metric(argv: list[str], name: str) -> float:
    url = f"http://{argv[argv.index('--admin') + 1]}/metrics"
    direct = urllib.request.build_opener(urllib.request.ProxyHandler({}))
    with contextlib.suppress(OSError), direct.open(url) as answer:
        samples = (line.split() for line in answer.read().decode().splitlines())
        return sum(float(it[-1]) for it in samples if it[0] == name)
    return float("nan")


async def run(fleet: Fleet, way: Way, seconds: float) -> bool:
    argvs: list[list[str]] = [node["argv"] for node in fleet.backends]

    async def becomes(name: str, value: float, backends: list[list[str]]) -> None:
        async with asyncio.timeout(60):
            while sum(metric(argv, name) for argv in backends) != value:
                await asyncio.sleep(0.2)

    def total(name: str) -> float:
        return sum(metric(argv, f"homing_{name}") for argv in argvs)

    with contextlib.ExitStack() as processes:

        def start(argv: list[str]) -> None:
            log = processes.enter_context((fleet.folder / "log").open("ab"))
            process = subprocess.Popen(argv, stdout=subprocess.DEVNULL, stderr=log)
            processes.enter_context(process)
            processes.callback(process.kill)

        for number, node in enumerate(fleet.backends):
            os.kill(node["pid"], signal.SIGKILL)
            await asyncio.sleep(0.5)
            endpoint = f"http://127.0.0.1:{await way.entrance(number)}"
            start([*node["argv"], f"--set=courier.s3.endpoint={endpoint}"])
        await becomes("homing_photo_store_ready", BACKENDS, argvs)
        start([*fleet.phones(), "--seconds=3600"])
        await becomes("homing_sessions", DRIVERS, argvs)

        moved = 0.0
        for trouble in way.slow, way.flap, way.lose_requests:
            names = "sessions_started_total", 'photos_total{outcome="stored"}'
            before = [total(name) for name in names]
            await trouble(seconds)
            sessions, photos = (total(it) - was for it, was in zip(names, before))
            figures = f"{sessions:.0f} sessions replaced, {photos:.0f} photos stored"
            print(f"{trouble.__name__}: {figures}", flush=True)
            moved += sessions

        busiest = max(argvs, key=lambda argv: metric(argv, "homing_sessions"))
        way.cut_off, began = {argvs.index(busiest)}, time.monotonic()
        await becomes("homing_sessions", 0, [busiest])
        print(f"alone: its phones had left after {time.monotonic() - began:.0f} s")
        return moved == 0


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("homing", type=Path)
    parser.add_argument("--seconds", type=int, default=40, help="of each trouble")
    args = parser.parse_args()
    with tempfile.TemporaryDirectory() as folder, Minio(Path(folder, "minio")) as minio:
        minio.create()
        options = [f"--backends={BACKENDS}", "--threads=1", *minio.options()]
        place = Path(folder, "fleet")
        with Fleet(args.homing.resolve(), place, options, DRIVERS) as fleet:
            if not asyncio.run(run(fleet, Way(minio.ports[0]), args.seconds)):
                print((place / "log").read_text())
                sys.exit("Phones were sent away for trouble that all backends shared.")


if __name__ == "__main__":
    main()
