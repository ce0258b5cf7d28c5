"""Records each story in a sandbox, and judges its record."""

import argparse
import os
import subprocess
import sys
import tempfile
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from audit import release
from rig import sandbox
from rig.process import HOMING, ROOT, Word, sh

# The longest come first, for a machine on which some must wait their turn.
USUAL = """brownouts depot faults faults+direct+ipv6 detours stores overload stalls crowd+direct partitions
    recoveries recoveries+direct deaths amnesia upgrade rolling races keys uploads trials"""
IN_FULL = f"waits {USUAL} deaths+ipv6 uploads+direct+ipv6"


def build_bindings() -> None:
    target = Path(os.environ.get("CARGO_TARGET_DIR", ROOT / "target")).absolute()
    built = target / "bindings/debug"
    sh(f"""cargo build -q --locked -p homing-mobile --features bindgen --target-dir {built.parent}
        install -D -t {built}/python {built}/libhoming_mobile.so
        {built}/homing-bindgen generate {built}/libhoming_mobile.so \\
            --language python --no-format --out-dir {built}/python""")
    os.environ["PYTHONPATH"] = str(built / "python")


def audit(story: str, folder: Path, is_full: bool, is_untimed: bool) -> bool:
    folder.mkdir(parents=True)
    programs: list[Word] = [HOMING, HOMING.with_name("audit-phone")]
    programs += [release.HOMING, release.AUDIT_PHONE]
    recorder = ["-m", "audit.record", "full" if is_full else "short", story, *programs]
    # Judging a record must not take the cores of the stories that still keep time.
    checker = [sys.executable, "-B", "-m", "audit.check", str(folder)]
    checker = [*checker, "--untimed"] if is_untimed else ["nice", "-n", "19", *checker]
    with (folder / "report").open("a+") as report:
        passed = sandbox.run(recorder, folder, 3600, report)
        passed = passed and not subprocess.call(checker, stdout=report, stderr=report)
        report.seek(0)
        print(f"\n== {story}\n{report.read()}", end="", flush=True)
    return passed


def main() -> int:
    parser = argparse.ArgumentParser(prog="audit/run", description=__doc__)
    add = parser.add_argument
    add("stories", nargs="*", help=f"each may add +direct or +ipv6 [default: {USUAL}]")
    add("--full", action="store_true", help="more phones and faults")
    add("--untimed", action="store_true", help="only checks that need no speed")
    add("--records", type=Path, help="a new folder, which any user can reach")
    cores = len(os.sched_getaffinity(0))
    add("--jobs", type=int, default=(cores + 2) // 3, help="each needs three cores")
    args = parser.parse_args()
    stories = args.stories or (IN_FULL if args.full else USUAL).split()
    names = {it.partition("+")[0] for it in stories}
    if "depot" in names:
        build_bindings()
    if names & {"upgrade", "rolling", "races"}:
        release.build()
    root = (args.records or Path(tempfile.mkdtemp(prefix="homing-audit-"))).absolute()
    root.mkdir(parents=True, exist_ok=True)
    root.chmod(0o755)
    with ThreadPoolExecutor(args.jobs) as pool:
        passed = pool.map(
            lambda it: audit(it, root / it, args.full, args.untimed), stories
        )
        failed = [story for story, did in zip(stories, passed) if not did]
    print(f"\nStories: {len(stories)}, failed: {' '.join(failed) or 'none'}.")
    print(f"The records are in {root}.")
    return int(bool(failed))


if __name__ == "__main__":
    sys.exit(main())
