"""A door shows the certificate that phones are shown."""

import socket
import ssl
import time

from cryptography import x509

from faults.kit.chains import Certificate, install
from faults.kit.dispatch import add_backend
from faults.kit.fleets import reload
from rig import config
from rig.case import case, expect, need, until
from rig.fleet import PUBLIC, Fleet, wait_ready
from rig.nats import Nats

# A door reads its files at most once a second.
REREAD_SECONDS = 1.5


class Site:
    def __init__(self) -> None:
        Nats().start()
        self.fleet, root = Fleet(), Certificate("root", is_ca=True)
        self.issuer = Certificate("intermediate", root, is_ca=True)
        self.first = Certificate("localhost", self.issuer)
        self.fleet.ca.write_bytes(root.pem)
        install(self.fleet.home, self.first, self.issuer)
        self.fleet.balancer(listen=PUBLIC).start()
        self.backend = add_backend(self.fleet, "dispatch.door.client_ca=dispatcher.pem")
        wait_ready(self.backend.start())
        need(self.shown() == self.first.serial, "the door lacks the first certificate")

    def shown(self) -> int | str:
        """The serial number that a dispatcher is shown, or why it cannot connect."""
        home, tls = self.fleet.home, ssl.create_default_context(cafile=self.fleet.ca)
        tls.load_cert_chain(home / "dispatcher.pem", home / "dispatcher.key")
        link = socket.create_connection((self.backend.ip, 5000), 30)
        try:
            with tls.wrap_socket(link, server_hostname="localhost") as door:
                leaf = door.getpeercert(True) or b""
                return x509.load_der_x509_certificate(leaf).serial_number
        except ssl.SSLError as error:
            return str(error)


@case()
def door_shows_a_refused_certificate(control: bool) -> None:
    """A renewal lacks its intermediate, so the backend keeps the old certificate. In the control it is whole."""
    site = Site()
    log, renewal = site.backend.process.log, Certificate("localhost", site.issuer)
    since = len(log())
    install(site.backend.folder, renewal, *[site.issuer] * control)
    need(until(lambda: "certificate" in log()[since:], 30), "the renewal goes unseen")
    time.sleep(REREAD_SECONDS)
    shown, due = site.shown(), renewal if control else site.first
    expect(shown == due.serial, f"the door shows another certificate: {shown}")


@case()
def door_ignores_a_reloaded_certificate(control: bool) -> None:
    """A reload names a renewal in new files. In the control it is in the old ones."""
    site = Site()
    backend, renewal = site.backend, Certificate("localhost", site.issuer)
    folder = backend.folder if control else backend.folder / "renewed"
    folder.mkdir(exist_ok=True)
    install(folder, renewal, site.issuer)
    (folder / "server.key").chmod(0o600)
    config.put(backend.config, "backend.certificate", folder / "server.pem")
    config.put(backend.config, "backend.key", folder / "server.key")
    need(reload(backend), "the reload is refused")
    time.sleep(REREAD_SECONDS)
    expect(site.shown() == renewal.serial, "the door still shows the old certificate")
