"""Plays one case, as the first process of its namespaces, and writes the verdict to a file."""

import sys
from pathlib import Path

from faults.cases import CASES
from rig import sandbox
from rig.case import Broken


def main() -> None:
    name, *control = sys.argv[1:]
    sandbox.enter()
    try:
        CASES[name].play(bool(control))
        verdict = ""
    except Broken as broken:
        verdict = str(broken)
    Path("verdict").write_text(verdict)
    sandbox.leave()


if __name__ == "__main__":
    main()
