"""The cores that each part of a depot uses."""

import os
from collections import Counter
from contextlib import suppress
from pathlib import Path

from rig.usage import threads_us

# By the start of a program's command line, and then by its thread.
PARTS = {
    "homing balancer": {"": "balancers"},
    "homing backend": {
        "worker": "backends: workers",
        "dispatch": "backends: dispatch",
        "": "backends: store and ledger",
    },
    "nats-server": {"": "NATS"},
    "postgres": {"": "PostgreSQL"},
    "minio": {"": "MinIO, with the checks' reads and deletes"},
    "nginx": {"": "nginx, before MinIO"},
    "dispatch-bench share": {
        "phones": "load: phones",
        "dispatcher": "load: dispatchers",
        "": "load: checks of photos",
    },
    "dispatch-bench": {"": "load: judge"},
}
REST = "other programs"
STOLEN, IDLE = "withheld by the host", "idle"
ALL = [*(part for parts in PARTS.values() for part in parts.values()), REST]
FLEET = [it for it in ALL if "load" not in it and it != REST]


def parts_of(pid: str) -> dict[str, str]:
    with suppress(OSError):
        words = Path(f"/proc/{pid}/cmdline").read_text(errors="replace").split("\0")
        # PostgreSQL keeps rewriting its first word.
        line = " ".join([Path(f"/proc/{pid}/comm").read_text().strip(), *words[1:2]])
        return next(
            (it for key, it in PARTS.items() if line.startswith(key)), {"": REST}
        )
    return {"": REST}


class Meter:
    """It loses what a program has used since the last reading when that is killed."""

    def __init__(self, speaks_for_kernel: bool) -> None:
        self.cpus = [f"cpu{it}" for it in os.sched_getaffinity(0) if speaks_for_kernel]
        self.before = Counter[tuple[str, ...]]()
        # A program that is dying has no command line.
        self.known: dict[str, dict[str, str]] = {}
        self.read()

    def read(self) -> dict[str, float]:
        """CPU seconds since the last reading."""
        now = Counter[tuple[str, ...]]()
        for pid in filter(str.isdigit, os.listdir("/proc")):
            parts = self.known.get(pid) or parts_of(pid)
            if parts[""] != REST:
                self.known[pid] = parts
            for thread, used in threads_us(int(pid)).items():
                now[parts.get(thread.removeprefix("homing-"), parts[""]), pid] += used
        for name, *ticks in map(str.split, Path("/proc/stat").read_text().splitlines()):
            if name in self.cpus:
                now[IDLE,] += (int(ticks[3]) + int(ticks[4])) * 10_000
                now[STOLEN,] += int(ticks[7]) * 10_000
        parts_us = Counter[str]()
        for (part, *_), used in (now - self.before).items():
            parts_us[part] += used
        self.before = now
        return {part: used / 1e6 for part, used in parts_us.items()}
