from rig.case import case, expect
from rig.fleet import Fleet, setting
from rig.nats import RECENT, Nats


@case()
def tls_first_nats_is_unreachable(control: bool) -> None:
    """The server has `handshake_first`, which needs NATS 2.10.4 or later. The control's has plain TLS."""
    fleet = Fleet()
    files = f'cert_file: "{fleet.home}/server.pem", key_file: "{fleet.home}/server.key"'
    Nats(
        more=f"tls {{ {files}, handshake_first: {str(not control).lower()} }}",
        program=RECENT,
    ).start()
    done = fleet.homing(
        "check",
        *setting('dispatch.nats="tls://localhost:4222"', 'dispatch.ca="ca.pem"'),
        check=False,
    )
    expect(not done.returncode, done.stderr.strip())
