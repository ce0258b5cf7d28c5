"""Runs a script in a sandbox, and prints the ends of the logs if it fails. `rig/run` starts this."""

import os
import runpy
import sys
import tempfile
from pathlib import Path

from rig import sandbox

script, *arguments = sys.argv[1:]
if os.getpid() == 1:
    sandbox.enter()
    sys.argv = sys.argv[1:]
    sys.path.append(str(Path(script).parent))
    runpy.run_path(script, run_name="__main__")
    sandbox.leave()
with tempfile.TemporaryDirectory(prefix="homing-rig-") as folder:
    if not sandbox.run(["-m", "rig", Path(script).absolute(), *arguments], folder):
        sys.exit(f"{sandbox.ends_of_logs(folder)}FAILED: {script}")
