"""A renewed certificate must load, and must not put other files in force that no SIGHUP has asked for."""

import secrets
import time

from rig.case import case, expect, need, until
from rig.fleet import PUBLIC, Fleet, Node
from rig.process import HOMING, Probe, run

EXPIRY = "homing_certificate_expiry_timestamp_seconds"


def renew(backend: Node) -> None:
    home = backend.folder
    issuer = "-CA", home / "ca.pem", "-CAkey", home / "ca.key", "-days", "90"
    files = "-key", home / "server.key", "-out", home / "server.pem"
    leaf = "-addext=basicConstraints=CA:FALSE", "-addext=subjectAltName=DNS:localhost"
    run("openssl", "req", "-x509", "-subj", "/CN=localhost", *issuer, *files, *leaf)


@case()
def renewal_loads_an_unsignalled_token_key(control: bool) -> None:
    """Another `token.key` is on the disk, with no SIGHUP. The control renews no certificate."""
    fleet = Fleet().start(1, 1, PUBLIC, HOMING)
    [backend] = fleet.backends
    ann = Probe("bare-courier", PUBLIC, fleet.ca, fleet.token())
    ann.do("ping")
    before = backend.metric(EXPIRY)
    (backend.folder / "token.key").write_text(secrets.token_hex(32) + "\n")
    if not control:
        renew(backend)
    is_renewed = until(lambda: backend.metric(EXPIRY) != before, 20, 0.2)
    need(is_renewed or control, "the certificate is not loaded")
    time.sleep(2)
    expect(ann.does("ping", 20), "the renewal logged Ann out, with no SIGHUP")


@case()
def renewal_is_lost_to_another_files_fault(control: bool) -> None:
    """For 12 s of a renewal, `token.key` has mode 644. In the control it keeps 600."""
    fleet = Fleet().start(1, 1, PUBLIC, HOMING)
    [backend] = fleet.backends
    before, key = backend.metric(EXPIRY), backend.folder / "token.key"
    key.chmod(0o600 if control else 0o644)
    renew(backend)
    time.sleep(12)
    key.chmod(0o600)
    expect(
        until(lambda: backend.metric(EXPIRY) != before, 20, 0.2),
        "every file has been good for 20 s, and the old chain is still served",
    )
