"""The processes that take part in a story and write the record."""

import asyncio
import json
import subprocess
import sys
from contextlib import suppress
from pathlib import Path

from rig.process import Process

from .notes import note

WIND_DOWN_SECONDS = 20


class Recorder:
    """A process that prints events until its standard input closes."""

    def __init__(self, name: str, *argv: str, **environment: str) -> None:
        self.name = name
        words = ["env", *(f"{name}={value}" for name, value in environment.items())]
        words += argv or (sys.executable, "-m", f"audit.record.{name}")
        files = {"log": Path("logs", name), "output": Path(f"{name}.jsonl")}
        self.program = Process(name, *words, **files)
        self.process = self.program.child

    def order(self, **order: object) -> None:
        self.program.tell(json.dumps(order))

    async def stop(self) -> None:
        assert self.process.stdin
        self.process.stdin.close()
        with suppress(subprocess.TimeoutExpired):
            await asyncio.to_thread(self.process.wait, WIND_DOWN_SECONDS)
        note("recorder_ended", name=self.name, code=self.process.poll())
        self.process.kill()
