"""A backend in a second region is 180 ms from a sound ledger that has TLS, a password and a standby."""

import os
import time

from faults.kit.far import far
from rig import config
from rig.case import case, expect, say
from rig.fleet import PUBLIC, Fleet
from rig.postgres import Ledger
from rig.process import HOMING, Probe, sh

ROUND_TRIP = 0.18


@case()
def far_region_never_reaches_the_ledger(control: bool) -> None:
    """In the control it is 40 ms away."""
    ledger = Ledger(standby=True)
    fleet = Fleet(ledger=ledger)
    sh("""key="-newkey ec -pkeyopt ec_paramgen_curve:P-256 -nodes"; exec 2>/dev/null
        openssl req -x509 $key -subj /CN=root -keyout root.key -out root.pem
        openssl req -x509 $key -subj /CN=db -keyout server.key -out server.crt -CA root.pem \
            -CAkey root.key -addext subjectAltName=IP:127.0.0.1 -addext basicConstraints=CA:FALSE""")
    ledger.sql("CREATE ROLE far LOGIN PASSWORD 'secret' IN ROLE homing")
    for server in ledger.servers:
        sh(f"""install -o 65534 -m 600 server.key server.crt {server.data}
            sed -i '1i host all far all scram-sha-256' {server.data}/pg_hba.conf""")
        server.set("ssl", "on")
    hosts = ",".join(
        far(it.port, 0.04 if control else ROUND_TRIP) for it in ledger.servers
    )
    tls = f"sslmode=verify-full&sslrootcert={os.getcwd()}/root.pem"
    fleet.balancer(listen=PUBLIC).start()
    backend = fleet.backend(program=HOMING)
    url = f"postgres://far:secret@{hosts}/homing?{tls}"
    config.put(backend.config, "courier.ledger", url)
    backend.config.chmod(0o600)
    backend.start()
    began = time.monotonic()
    has_receipt = Probe("courier", PUBLIC, fleet.ca, fleet.token()).does("upload 1", 60)
    say(f"after {time.monotonic() - began:.1f} s, /ready is {backend.get('/ready')}")
    leases = ledger.sql("SELECT count(*) FROM leases")
    causes = [it for it in backend.process.log().splitlines() if "cannot be used" in it]
    expect(has_receipt, f"no receipt in 60 s, and {leases} leases: {causes[-1:]}")
