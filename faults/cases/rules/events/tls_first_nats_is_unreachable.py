from rig.case import case, expect
from rig.fleet import Fleet, setting
from rig.nats import Nats


@case()
def tls_first_nats_is_unreachable(control: bool) -> None:
    """The server has `handshake_first`. The control's has plain TLS."""
    fleet = Fleet()
    files = f'cert_file: "{fleet.home}/server.pem", key_file: "{fleet.home}/server.key"'
    Nats(
        more=f"tls {{ {files}, handshake_first: {str(not control).lower()} }}",
        events=False,
    ).start()
    table = setting('dispatch.nats="tls://localhost:4222"', 'dispatch.ca="ca.pem"')
    for command in ["streams", "create"], ["check"]:
        done = fleet.homing(*command, *table, check=False)
        expect(not done.returncode, done.stderr.strip())
