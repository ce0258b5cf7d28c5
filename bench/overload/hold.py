"""Holds a process to a part of one core: as a slow processor would, or as a container's quota does.

A quota is no model of a slow processor. It lets the process run at full speed, and then stands it
still for the rest of each 100 ms.
"""

import os
import subprocess
import sys
import time
from collections.abc import Iterator
from contextlib import contextmanager, suppress
from pathlib import Path

SLICE_S = 0.002
PERIOD_US = 100_000
GROUPS = Path("/sys/fs/cgroup")


def threads(pid: int) -> list[Path]:
    return list(Path(f"/proc/{pid}/task").iterdir())


def cpu_seconds(pid: int) -> float:
    stats = ((thread / "schedstat").read_text() for thread in threads(pid))
    return sum(int(stat.split()[0]) for stat in stats) / 1e9


def pin(pid: int, cores: set[int]) -> None:
    """It also goes before the simulator's threads there."""
    for thread in threads(pid):
        os.sched_setaffinity(int(thread.name), cores)
        os.setpriority(os.PRIO_PROCESS, int(thread.name), -20)


@contextmanager
def slow(pid: int, share: float) -> Iterator[None]:
    """Takes the rest of its one core away, in short slices."""
    (core,) = os.sched_getaffinity(pid)
    command = [sys.executable, __file__, str(core), str(share)]
    with subprocess.Popen(command) as occupier:
        try:
            yield
        finally:
            occupier.kill()


@contextmanager
def quota(pid: int, share: float) -> Iterator[None]:
    is_version_1 = (GROUPS / "cpu").exists()
    parent = GROUPS / "cpu" if is_version_1 else GROUPS
    group = parent / f"homing-overload-{os.getpid()}-{pid}"
    group.mkdir()
    try:
        limit = "cpu.cfs_quota_us" if is_version_1 else "cpu.max"
        (group / limit).write_text(str(round(share * PERIOD_US)))
        (group / "cgroup.procs").write_text(str(pid))
        yield
    finally:
        with suppress(ProcessLookupError):
            (parent / "cgroup.procs").write_text(str(pid))
        with suppress(OSError):
            group.rmdir()


HOLDS = {"slow": slow, "quota": quota}


def occupy(core: int, share_left: float) -> None:
    parent = os.getppid()
    os.sched_setaffinity(0, [core])
    os.sched_setscheduler(0, os.SCHED_FIFO, os.sched_param(1))
    while os.getppid() == parent:
        until = time.monotonic() + SLICE_S * (1 - share_left)
        while time.monotonic() < until:
            pass
        time.sleep(SLICE_S * share_left)


if __name__ == "__main__":
    occupy(int(sys.argv[1]), float(sys.argv[2]))
