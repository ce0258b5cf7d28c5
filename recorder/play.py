"""Plays one scenario, as the first process of its sandbox: play JOB RECORD OPTION..."""

import argparse
import random
import sys
from dataclasses import replace
from pathlib import Path

from recorder.scenarios import SCENARIOS
from recorder.site import Site
from rig import sandbox


def options() -> argparse.ArgumentParser:
    parser = argparse.ArgumentParser(prog="recorder/run")
    add = parser.add_argument
    add(
        "scenarios",
        nargs="*",
        default=["calm", "single", "chaos"],
        help="NAME[:STORE[:SEED]], where STORE is folder, minio or garage.\n"
        "A seed fixes the choice of faults, and not their timing.",
    )
    add("--records", type=Path, help="the folder for them")
    add("--jobs", type=int, default=1, help="runs at once")
    add("--seconds", type=float, default=150, help="of random faults")
    add("--only", default="", help="words of the names of the faults to draw")
    add("--scale", type=float, default=1, help="times the usual number of phones")
    add("--sent-pings", action="store_true", help="keep pings in no stream")
    add("--packs", action="store_true", help="keep pings in packs, of two parts")
    add("--doors", action="store_true", help="push through doors and to a topic too")
    return parser


def main() -> None:
    sandbox.enter()
    sandbox.go_first()
    job, record, *rest = sys.argv[1:]
    args = options().parse_args(rest)
    name, store, seed = [*job.split(":"), "", ""][:3]
    random.seed(seed or None)
    usual = SCENARIOS[name].plan
    plan = replace(
        usual,
        store=store or usual.store,
        seconds=args.seconds,
        only=args.only or usual.only,
        scale=args.scale * usual.scale,
        has_doors=usual.has_doors or args.doors and not usual.starts_released,
        saves_pings=usual.saves_pings and not args.sent_pings,
        packs=args.packs,
    )
    site = Site(name, plan, Path(record))
    SCENARIOS[name].play(site)
    site.finish()
    sandbox.leave()


if __name__ == "__main__":
    main()
