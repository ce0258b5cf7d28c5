"""NATS with leaf nodes, TLS and an operator's JWTs."""

import base64
import binascii
import json
import os
import time
from pathlib import Path

from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey

from rig.case import need, until
from rig.fleet import PUBLIC, Fleet, setting, wait_ready
from rig.nats import Nats
from rig.process import HOMING


def jetstream(domain: str) -> str:
    return f'jetstream {{ store_dir: "{Path(domain).absolute()}", domain: {domain} }}\n'


def hub_and_leaf(leaf_has_jetstream: bool) -> tuple[Nats, Nats]:
    """The hub's JetStream has the events and the domain `hub`, and the leaf's has `edge`."""
    listen = 'leafnodes { listen: "127.0.0.1:7422" }'
    hub = Nats(1, jetstream("hub") + listen, jetstream=False).start()
    hub.add_events()
    remote = 'leafnodes { remotes: [{ url: "nats://127.0.0.1:7422" }] }'
    leaf = Nats(0, jetstream("edge") * leaf_has_jetstream + remote, False).start()
    need(
        until(lambda: "Leafnode connection created" in hub.process.log(), 20),
        "the leaf does not join",
    )
    time.sleep(0.5)
    return hub, leaf


def serve(fleet: Fleet, *settings: str) -> Fleet:
    fleet.balancer(listen=PUBLIC).start()
    fleet.backend(*setting(*settings), program=HOMING).start()
    wait_ready(*fleet.nodes)
    return fleet


def encode(data: bytes) -> str:
    return base64.urlsafe_b64encode(data).rstrip(b"=").decode()


class NKey:
    """`kind` is O, A or U, for an operator, an account or a user."""

    def __init__(self, kind: str) -> None:
        def text(data: bytes) -> str:
            data += binascii.crc_hqx(data, 0).to_bytes(2, "little")
            return base64.b32encode(data).rstrip(b"=").decode()

        secret, prefix = os.urandom(32), (ord(kind) - ord("A")) << 3
        self.key = Ed25519PrivateKey.from_private_bytes(secret)
        self.public = text(bytes([prefix]) + self.key.public_key().public_bytes_raw())
        self.seed = text(bytes([18 << 3 | prefix >> 5, (prefix & 31) << 3]) + secret)

    def issue(self, to: "NKey", seconds: int, **claims: object) -> str:
        now = int(time.time())
        body = {
            "jti": os.urandom(8).hex(),
            "iat": now,
            "exp": now + seconds,
            "name": "it",
        }
        body |= {"iss": self.public, "sub": to.public, "nats": claims | {"version": 2}}
        parts = {"typ": "JWT", "alg": "ed25519-nkey"}, body
        text = ".".join(encode(json.dumps(it).encode()) for it in parts)
        return f"{text}.{encode(self.key.sign(text.encode()))}"


class Operator:
    """It has one account. `settings` are for its servers."""

    def __init__(self) -> None:
        own, self.account, system = NKey("O"), NKey("A"), NKey("A")
        limits = dict.fromkeys(["subs", "data", "payload", "conn", "leaf"], -1)
        limits |= {"disk_storage": -1, "streams": -1}
        systems = own.issue(system, 9999, type="account")
        account = own.issue(self.account, 9999, type="account", limits=limits)
        self.settings = f"""operator: "{own.issue(own, 9999, type="operator")}"
            system_account: {system.public}, resolver: MEMORY
            resolver_preload: {{ {self.account.public}: "{account}", {system.public}: "{systems}" }}"""

    def write_credentials(self, file: Path, seconds: int, **claims: object) -> None:
        user = NKey("U")
        jwt = self.account.issue(
            user, seconds, type="user", subs=-1, data=-1, payload=-1, **claims
        )
        file.write_text(
            f"-----BEGIN NATS USER JWT-----\n{jwt}\n------END NATS USER JWT------\n\n"
            f"-----BEGIN USER NKEY SEED-----\n{user.seed}\n------END USER NKEY SEED------\n"
        )
        file.chmod(0o600)
