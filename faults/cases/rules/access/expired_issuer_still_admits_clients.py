"""A client's sessions outlive its issuer, if that is the one in `forward.client_ca`."""

import time
from pathlib import Path

from faults.kit.clocks import Clock
from faults.kit.gateways import connect, dial, echoes, python_with
from rig import gateway
from rig.case import case, expect, need
from rig.fleet import PUBLIC, Fleet, setting, wait_ready
from rig.postgres import Ledger
from rig.process import HOMING, run

LIFE_S = 20

# A root of a year, an issuer under it that expires at the given time, and a client of a year under that.
ISSUE = """
import datetime, os, sys, time
from cryptography import x509
from cryptography.hazmat.primitives import hashes, serialization as form
from cryptography.hazmat.primitives.asymmetric import ec

os.umask(0o077)
def issue(name, end, parent, is_ca):
    key = ec.generate_private_key(ec.SECP256R1())
    subject = x509.Name([x509.NameAttribute(x509.NameOID.COMMON_NAME, name)])
    issuer, signer = parent or (subject, key)
    dates = [datetime.datetime.utcfromtimestamp(int(it)) for it in (time.time() - 3600, end)]
    draft = x509.CertificateBuilder(issuer, subject, key.public_key(), x509.random_serial_number(), *dates)
    signed = draft.add_extension(x509.BasicConstraints(is_ca, None), True).sign(signer, hashes.SHA256())
    open(name + ".pem", "wb").write(signed.public_bytes(form.Encoding.PEM))
    open(name + ".key", "wb").write(key.private_bytes(form.Encoding.PEM, form.PrivateFormat.PKCS8, form.NoEncryption()))
    return subject, key

year = time.time() + 365 * 86400
issue("van", year, issue("issuer", int(sys.argv[1]), issue("root", year, None, True), True), False)
"""


@case()
def expired_issuer_still_admits_clients(control: bool) -> None:
    """`forward.client_ca` is the clients' issuer, which expires. In the control it is the root above that issuer."""
    python = python_with("cryptography")
    end = int(time.time()) + LIFE_S
    run(python, "-c", ISSUE, end)
    root, issuer, van, key, chain = (
        Path(it).absolute()
        for it in ("root.pem", "issuer.pem", "van.pem", "van.key", "chain.pem")
    )
    chain.write_text(van.read_text() + issuer.read_text())
    settings = (
        f'forward.to="{gateway.serve(gateway.Echo)}"',
        f'forward.client_ca="{root if control else issuer}"',
    )
    fleet = Fleet().start(1, 1, PUBLIC, HOMING, settings)
    # As is usual, a client shows its chain up to the certificate that the server trusts, and not that one.
    files = "--cert", chain if control else van, "--key", key
    connect(fleet, 8000, *files)
    link = dial(8000)
    need(echoes(link) and time.time() < end, "there is no tunnel before the expiry")
    time.sleep(end + 5 - time.time())
    connect(fleet, 8001, *files)
    kept = [name for name, it in (("old", link), ("new", dial(8001))) if echoes(it)]
    expect(not kept, f"5 s after the issuer expired, these sessions are served: {kept}")


@case()
def slow_clock_admits_an_expired_certificate(control: bool) -> None:
    """The issuer expired a minute ago, and one clock of three is half an hour behind. In the control it is right."""
    run(python_with("cryptography"), "-c", ISSUE, int(time.time()) - 60)
    root, van, key, chain = (
        Path(it).absolute() for it in ("root.pem", "van.pem", "van.key", "chain.pem")
    )
    chain.write_text(van.read_text() + Path("issuer.pem").read_text())
    settings = (
        f'forward.to="{gateway.serve(gateway.Echo)}"',
        f'forward.client_ca="{root}"',
    )
    fleet = Fleet(ledger=Ledger())
    fleet.balancer(listen=PUBLIC)
    Clock(fleet.backend(*setting(*settings), program=HOMING), 0 if control else -1800)
    fleet.backend(*setting(*settings, "backend.weight=0"), program=HOMING)
    wait_ready(*(it.start() for it in fleet.nodes))
    time.sleep(3)
    connect(fleet, 8000, "--cert", chain, "--key", key)
    expect(not echoes(dial(8000)), "an expired certificate opens a tunnel")
