"""The processes that take part in a story and write the record."""

import asyncio
import json
import os
import subprocess
import sys
from contextlib import suppress

from .notes import note

WIND_DOWN_SECONDS = 20


class Recorder:
    """A process that prints events until its standard input closes."""

    def __init__(self, name: str, *argv: str, **environment: str) -> None:
        self.name = name
        with open(f"{name}.jsonl", "a") as events, open(f"logs/{name}", "a") as log:
            self.process = subprocess.Popen(
                argv or (sys.executable, "-m", f"audit.record.{name}"),
                stdin=subprocess.PIPE,
                stdout=events,
                stderr=log,
                env=os.environ | environment,
                bufsize=0,
            )

    def order(self, **order: object) -> None:
        assert self.process.stdin
        self.process.stdin.write(json.dumps(order).encode() + b"\n")

    async def stop(self) -> None:
        assert self.process.stdin
        self.process.stdin.close()
        with suppress(subprocess.TimeoutExpired):
            await asyncio.to_thread(self.process.wait, WIND_DOWN_SECONDS)
        note("recorder_ended", name=self.name, code=self.process.poll())
        self.process.kill()
