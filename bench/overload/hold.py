"""Holds a process to a part of one core, by taking the rest of that core away in short slices.

A control group's quota is no model of a slow processor. The kernel enforces it at its ticks, so a
tenth of a core comes as 4 ms of running and up to 45 ms of standing still.
"""

import multiprocessing
import os
import time
from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path

SLICE_S = 0.002


def threads(pid: int) -> list[Path]:
    return list(Path(f"/proc/{pid}/task").iterdir())


def cpu_seconds(pid: int) -> float:
    stats = ((thread / "schedstat").read_text() for thread in threads(pid))
    return sum(int(stat.split()[0]) for stat in stats) / 1e9


def occupy(core: int, share_left: float, parent: int) -> None:
    os.sched_setaffinity(0, [core])
    os.sched_setscheduler(0, os.SCHED_FIFO, os.sched_param(1))
    while os.getppid() == parent:
        until = time.monotonic() + SLICE_S * (1 - share_left)
        while time.monotonic() < until:
            pass
        time.sleep(SLICE_S * share_left)


@contextmanager
def held(pid: int, core: int, share: float) -> Iterator[None]:
    for thread in threads(pid):
        os.sched_setaffinity(int(thread.name), [core])
    if share >= 1:
        yield
        return
    occupier = multiprocessing.Process(target=occupy, args=(core, share, os.getpid()))
    occupier.start()
    try:
        yield
    finally:
        occupier.kill()
        occupier.join()
