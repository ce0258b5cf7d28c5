#!/usr/bin/env python3
"""A driver's time to each receipt while another floods the backend with one-byte photos, and every fsync takes 50 ms."""

import argparse
import os
import subprocess
import sys
import tempfile
from pathlib import Path

ROOT = Path(__file__).resolve().parents[2]
sys.path.insert(0, str(ROOT / "crates/homing-store/e2e"))
from fleet import Fleet  # type: ignore[import-not-found]

SLOW_FSYNC = "#include <unistd.h>\nint fsync(int file) { usleep(50000); return 0; }"


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("load", help="a build of homing-store's example")
    parser.add_argument("homing", type=Path, nargs="+", help="the binaries to compare")
    args = parser.parse_args()
    with tempfile.TemporaryDirectory() as scratch:
        os.environ["LD_PRELOAD"] = library = f"{scratch}/slow.so"
        build = ["cc", "-shared", "-fPIC", "-xc", "-", "-o", library]
        env = os.environ | {"LD_PRELOAD": ""}
        subprocess.run(build, input=SLOW_FSYNC, text=True, env=env, check=True)
        for number, homing in enumerate(args.homing):
            shape = ["--backends=1", "--balancers=1"]
            with Fleet(homing, Path(scratch) / str(number), shape, 2) as fleet:
                print(homing, flush=True)
                subprocess.run([args.load, "greedy", *fleet.phones()[2:]], check=True)


if __name__ == "__main__":
    main()
