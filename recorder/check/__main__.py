"""Checks records again. It exits with 1 on a violation, or on a planted fault that is missed."""

import argparse
import sys
from pathlib import Path

from recorder.check import plants, report

parser = argparse.ArgumentParser(prog="python -m recorder.check", description=__doc__)
parser.add_argument("records", nargs="+", type=Path)
parser.add_argument("--all", action="store_true", help="print every violation")
parser.add_argument(
    "--plants",
    action="store_true",
    help="plant faults, one at a time, in a record of the scenario `brief` or `planned`",
)
args = parser.parse_args()
if args.plants:
    sys.exit(not all(map(plants.are_caught, args.records)))
sys.exit(not report(args.records, args.all))
