"""Runs the crate's tests that need a server. Its arguments are the test programs, which `e2e/run` builds."""

import os
import subprocess
import sys

from rig.postgres import Ledger

server = Ledger().primary
os.environ["LEDGER_TEST_SERVER"] = f"postgres://homing@{server.host}:{server.port}"
for program in sys.argv[1:]:
    subprocess.run([program, "--ignored", "--test-threads=8"], check=True)
