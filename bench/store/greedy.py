"""A driver's time to each receipt while another floods the backend with one-byte photos, and every fsync takes 50 ms.

Run it with `rig/run`.
"""

import argparse
import os
import subprocess
import tempfile
from pathlib import Path

from rig.load import logins
from rig.up import Up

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
            fleet = Up(*shape, name=f"fleet{number}", program=homing)
            print(homing, flush=True)
            phones = logins(fleet, fleet.public, 2)
            subprocess.run([args.load, "greedy", *phones], check=True)
            fleet.stop()


if __name__ == "__main__":
    main()
