"""Runs a script in a sandbox, and prints the ends of the logs and then its error if it fails. `rig/run` starts this."""

import os
import runpy
import sys
import tempfile
import traceback
from pathlib import Path

from rig import sandbox

script, *arguments = sys.argv[1:]
if os.getpid() == 1:
    sandbox.enter()
    sys.argv = sys.argv[1:]
    sys.path.append(str(Path(script).parent))
    error = Path("rig-error").absolute()
    try:
        runpy.run_path(script, run_name="__main__")
    except Exception:
        error.write_text(traceback.format_exc())
        raise
    sandbox.leave()
with tempfile.TemporaryDirectory(prefix="homing-rig-") as folder:
    if not sandbox.run(["-m", "rig", Path(script).absolute(), *arguments], folder):
        why = "".join(it.read_text() for it in Path(folder).glob("rig-error"))
        sys.exit(f"{sandbox.ends_of_logs(folder)}{why}FAILED: {script}")
