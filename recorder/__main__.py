"""Records each scenario in a sandbox, and checks the records. It exits with 1 on a violation, and 2 if a run broke.

A run needs 2.5 cores, or 4 with a bucket. With fewer, the rules on timing fail.
"""

import argparse
import shutil
import sys
import tempfile
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from audit import release
from recorder import check, play
from recorder.check import plants
from recorder.scenarios import SCENARIOS
from rig import sandbox


def record(job: str, folder: Path, args: argparse.Namespace) -> bool:
    shutil.rmtree(folder, ignore_errors=True)
    folder.mkdir(parents=True)
    began = time.monotonic()
    with tempfile.TemporaryDirectory(prefix="homing-recorder-") as work:
        player = ["-m", play.__name__, job, str(folder), *sys.argv[1:]]
        is_recorded = sandbox.run(player, work, args.seconds + 1200)
    took = time.monotonic() - began
    print(f"{job}: {'' if is_recorded else 'NOT '}recorded, {took:.0f} s", flush=True)
    return is_recorded


def main() -> int:
    parser = play.options()
    parser.description, parser.formatter_class = __doc__, argparse.RawTextHelpFormatter
    listed = (f"  {name:26}{it.play.__doc__}" for name, it in SCENARIOS.items())
    parser.epilog = "\n".join(["scenarios:", *listed])
    args = parser.parse_args()
    names = {it.split(":")[0] for it in args.scenarios}
    if unknown := names - set(SCENARIOS):
        parser.error(f"there is no scenario named {', '.join(unknown)}")
    if any(SCENARIOS[it].plan.starts_released for it in names):
        release.build()
    root = args.records or Path(tempfile.mkdtemp(prefix="homing-records-"))
    folders = [root.absolute() / it.replace(":", "-") for it in args.scenarios]
    with ThreadPoolExecutor(args.jobs) as pool:
        done = list(
            pool.map(lambda job, to: record(job, to, args), args.scenarios, folders)
        )
    print(f"The records are in {root}.", flush=True)
    whole = [folder for folder, is_done in zip(folders, done) if is_done]
    is_right = check.report(whole, every=False)
    for job, folder in zip(args.scenarios, folders):
        name = job.split(":")[0]
        if folder in whole and name in ("brief", "brief-doors", "planned"):
            is_right &= plants.are_caught(folder)
    return 2 if not all(done) else int(not is_right)


if __name__ == "__main__":
    sys.exit(main())
