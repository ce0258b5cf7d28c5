"""A login service that signs JWTs, and keeps its keys in a file."""

import base64
import json
import time
from pathlib import Path
from typing import Any

from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey

ISSUER = "https://login.test/"


def encode(data: bytes) -> str:
    return base64.urlsafe_b64encode(data).rstrip(b"=").decode()


class Login:
    def __init__(self) -> None:
        self.file = Path("jwks.json").absolute()
        self.keys: dict[str, Any] = {}
        self.settings = [
            f'courier.jwt.jwks="{self.file}"',
            f'courier.jwt.issuer="{ISSUER}"',
            'courier.jwt.audience="homing"',
        ]
        self.add_key("first")

    def add_key(self, kid: str) -> None:
        """Publishes a new key beside the others, and signs with it from now on."""
        self.kid, self.keys[kid] = kid, Ed25519PrivateKey.generate()
        listed = [
            {
                "kty": "OKP",
                "crv": "Ed25519",
                "kid": name,
                "x": encode(key.public_key().public_bytes_raw()),
            }
            for name, key in self.keys.items()
        ]
        self.file.write_text(json.dumps({"keys": listed}))

    def sign(self, seconds: int = 3600, **claims: object) -> str:
        claims |= {"iss": ISSUER, "aud": "homing", "exp": int(time.time()) + seconds}
        text = ".".join(
            encode(json.dumps(it).encode())
            for it in ({"alg": "EdDSA", "kid": self.kid}, claims)
        )
        return f"{text}.{encode(self.keys[self.kid].sign(text.encode()))}"
