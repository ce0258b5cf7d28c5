"""The ledger has the self-signed certificate of PostgreSQL's manual, and `sslrootcert` names it."""

import os
import shutil
from pathlib import Path

from rig.case import case, expect, need, until
from rig.fleet import Fleet
from rig.postgres import Ledger, program
from rig.process import run, sh


@case()
def self_signed_ledger_gets_a_remedy_that_is_already_followed(control: bool) -> None:
    """In the control the certificate says that it is no CA."""
    ledger = Ledger()
    fleet, server = Fleet(ledger=ledger), ledger.primary
    more = "-addext basicConstraints=critical,CA:FALSE" * control
    sh(f"""openssl req -new -x509 -days 365 -nodes -out server.crt -keyout server.key \
        -subj /CN=localhost -addext subjectAltName=DNS:localhost {more} 2>/dev/null""")
    for name in "server.crt", "server.key":
        os.chown(shutil.copy(name, server.data), 65534, 65534)
    server.set("ssl", "on")
    root = Path("server.crt").absolute()
    url = f"postgres://homing@localhost:{server.port}/homing?sslmode=verify-full&sslrootcert={root}"
    psql = program("psql"), url, "-c", "SELECT 1"
    need(until(lambda: not run(*psql, check=False).returncode, 10), "psql refuses it")

    checked = fleet.homing(
        "check", f"--set=courier.ledger={url}&standby=none", check=False
    )
    expect(
        "give its CA as `sslrootcert`" not in checked.stderr,
        f"the remedy is what was done: {checked.stderr.strip().partition('handshake: ')[2]}",
    )
