"""A fleet whose certificate comes from an intermediate CA, and a stock client that says what it is shown."""

import socket
import time
from datetime import UTC, datetime, timedelta
from pathlib import Path

from aioquic.quic import events
from aioquic.quic.configuration import QuicConfiguration
from aioquic.quic.connection import QuicConnection
from cryptography import x509
from cryptography.hazmat.primitives import hashes, serialization
from cryptography.hazmat.primitives.asymmetric import ec

from rig.case import given, need
from rig.fleet import Fleet
from rig.stock import public

PEM = serialization.Encoding.PEM


class Certificate:
    def __init__(
        self,
        name: str,
        issuer: "Certificate | None" = None,
        is_ca: bool = False,
        starts_in: int = -3600,
    ) -> None:
        self.key = ec.generate_private_key(ec.SECP256R1())
        self.name = x509.Name([x509.NameAttribute(x509.NameOID.COMMON_NAME, name)])
        issuer, now = issuer or self, datetime.now(UTC)
        self.serial = x509.random_serial_number()
        draft = x509.CertificateBuilder(
            issuer.name, self.name, self.key.public_key(), self.serial
        )
        draft = draft.not_valid_before(now + timedelta(seconds=starts_in))
        draft = draft.not_valid_after(now + timedelta(days=900 if is_ca else 90))
        draft = draft.add_extension(x509.BasicConstraints(is_ca, None), True)
        own, issuers = self.key.public_key(), issuer.key.public_key()
        for key_id in (
            x509.SubjectKeyIdentifier.from_public_key(own),
            x509.AuthorityKeyIdentifier.from_issuer_public_key(issuers),
        ):
            draft = draft.add_extension(key_id, False)
        uses = x509.KeyUsage(
            True, False, False, False, False, is_ca, is_ca, False, False
        )
        draft = draft.add_extension(uses, True)
        if not is_ca:
            server = x509.ExtendedKeyUsage([x509.oid.ExtendedKeyUsageOID.SERVER_AUTH])
            draft = draft.add_extension(server, False)
            names = x509.SubjectAlternativeName([x509.DNSName(name)])
            draft = draft.add_extension(names, False)
        self.pem = draft.sign(issuer.key, hashes.SHA256()).public_bytes(PEM)


def install(folder: Path, *chain: Certificate) -> None:
    key = chain[0].key.private_bytes(
        PEM, serialization.PrivateFormat.PKCS8, serialization.NoEncryption()
    )
    (folder / "server.key").write_bytes(key)
    (folder / "server.pem").write_bytes(b"".join(it.pem for it in chain))


class Site:
    """Phones trust only the root."""

    def __init__(self, has_chain: bool = True) -> None:
        self.fleet = Fleet()
        root = Certificate("root", is_ca=True)
        self.intermediate = Certificate("intermediate", root, is_ca=True)
        self.first = self.issue() if has_chain else Certificate("localhost", root)
        self.fleet.ca.write_bytes(root.pem)
        install(self.fleet.home, self.first, *[self.intermediate] * has_chain)
        self.backend = self.fleet.start(1, 1).backends[0]
        need(self.shown() == self.first.serial, "the first chain is not served")

    def issue(self, starts_in: int = -3600) -> Certificate:
        return Certificate("localhost", self.intermediate, starts_in=starts_in)

    def shown(self) -> int | str:
        """The serial number that a new session is shown, or why it did not open."""
        config = QuicConfiguration(alpn_protocols=["echo"], server_name="localhost")
        config.load_verify_locations(str(self.fleet.ca))
        quic = QuicConnection(configuration=config)
        quic.connect(public(1), now=time.monotonic())
        end = time.monotonic() + 10
        with socket.socket(socket.AF_INET, socket.SOCK_DGRAM) as link:
            link.settimeout(0.1)
            while (now := time.monotonic()) < end:
                for data, to in quic.datagrams_to_send(now):
                    link.sendto(data, to)
                try:
                    quic.receive_datagram(link.recv(2000), public(1), now=now)
                except TimeoutError:
                    if (timer := quic.get_timer()) is not None and timer <= now:
                        quic.handle_timer(now)
                while event := quic.next_event():
                    if isinstance(event, events.HandshakeCompleted):
                        return given(quic.tls._peer_certificate).serial_number
                    if isinstance(event, events.ConnectionTerminated):
                        return event.reason_phrase
        return "no answer"
