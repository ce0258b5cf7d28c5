"""Plays one case, as the first process of its namespaces, and writes the verdict to a file."""

import os
import sys
import threading
import traceback
from pathlib import Path

from faults.cases import CASES
from rig import network
from rig.case import Broken


def give_up(failure: threading.ExceptHookArgs) -> None:
    traceback.print_exception(failure.exc_value)
    os._exit(1)


def main() -> None:
    folder, name, *control = sys.argv[1:]
    os.chdir(folder)
    threading.excepthook = give_up
    network.prepare()
    try:
        CASES[name].play(bool(control))
        verdict = ""
    except Broken as broken:
        verdict = str(broken)
    Path("verdict").write_text(verdict)
    # The phones' threads are still at work, and would trip over an orderly exit.
    os._exit(0)


if __name__ == "__main__":
    main()
