"""Namespaces that no packet leaves and no process outlives, and a working folder."""

import os
import subprocess
import sys
import threading
import traceback
from collections.abc import Sequence
from pathlib import Path
from typing import IO, NoReturn

from rig import network
from rig.process import HOMING, ROOT, Word

DIES_WITH_ITS_PARENT = ["setpriv", "--pdeathsig", "KILL"]
NAMESPACES = ["unshare", "--net", "--ipc", "--pid", "--mount-proc", "--kill-child"]


def run(
    python_words: Sequence[Word],
    folder: str | Path,
    seconds: float | None = None,
    output: IO[str] | None = None,
) -> bool:
    """Runs Python as the first process of a sandbox, and says whether it ended well and in time."""
    path = os.pathsep.join([str(ROOT), *filter(None, [os.environ.get("PYTHONPATH")])])
    python = [sys.executable, *map(str, python_words)]
    try:
        return not subprocess.run(
            [*DIES_WITH_ITS_PARENT, *NAMESPACES, *python],
            cwd=folder,
            env=os.environ
            | {
                "HOMING": str(HOMING),
                "PYTHONPATH": path,
                "XDG_CACHE_HOME": os.path.abspath(folder) + "/cache",
            },
            stdin=subprocess.DEVNULL,
            stdout=output,
            stderr=output,
            timeout=seconds,
            check=False,
        ).returncode
    except subprocess.TimeoutExpired:
        print(f"the sandbox was ended after {seconds} s", file=output, flush=True)
        return False


def enter() -> None:
    """The first process calls this first. An error in any of its threads then ends it."""

    def give_up(failure: threading.ExceptHookArgs) -> None:
        traceback.print_exception(failure.exc_value)
        leave(1)

    assert os.getpid() == 1, "this must run in a sandbox"
    threading.excepthook = give_up
    network.prepare()


def go_first() -> None:
    """From now on, what this sandbox starts gets a core before other programs do."""
    os.nice(-20)
    begin_session()


def begin_session() -> None:
    """Where the kernel shares the cores between sessions, a process's own priority counts only within its session."""
    os.setsid()
    if (group := Path("/proc/self/autogroup")).exists():
        group.write_text(str(os.nice(0)))


def leave(status: int = 0) -> NoReturn:
    """The phones' threads are still at work, and would trip over an orderly exit."""
    sys.stdout.flush()
    os._exit(status)


def ends_of_logs(folder: str | Path) -> str:
    ends = ""
    for log in sorted(Path(folder).glob("*.log"))[-12:]:
        lines = log.read_text(errors="replace").splitlines(keepends=True)
        ends += f"-- {log.name}\n{''.join(lines[-12:])}"
    return ends
