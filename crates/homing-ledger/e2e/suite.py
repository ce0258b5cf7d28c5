"""Runs this crate's tests that need PostgreSQL.

cargo test -p homing-ledger --no-run --message-format json >/tmp/built.json
rig/run crates/homing-ledger/e2e/suite.py /tmp/built.json
"""

import json
import os
import subprocess
import sys
from pathlib import Path

from rig.case import need
from rig.postgres import Ledger

programs = [
    built["executable"]
    for built in map(json.loads, Path(sys.argv[1]).read_text().splitlines())
    if built.get("executable")
    and built["target"]["kind"] == ["test"]
    and Path(built["manifest_path"]).parent.name == "homing-ledger"
]
need(programs, "no test was built")
server = Ledger().primary
os.environ["LEDGER_TEST_SERVER"] = f"postgres://homing@{server.host}:{server.port}"
for program in programs:
    subprocess.run([program, "--ignored", "--test-threads=4"], check=True)
