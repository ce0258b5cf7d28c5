"""A login service's keys and tokens."""

import base64
import json
import time
from collections.abc import Mapping
from typing import Any

from cryptography.hazmat.primitives import hashes
from cryptography.hazmat.primitives.asymmetric import ec, ed25519, padding, rsa, utils

from rig import config
from rig.fleet import PUBLIC, Fleet
from rig.process import HOMING, UPLOAD, run


def encode(data: bytes) -> str:
    return base64.urlsafe_b64encode(data).rstrip(b"=").decode()


class Key:
    def __init__(self, alg: str, kid: str, bits: int = 2048) -> None:
        self.alg, self.kid = alg, kid
        self.key: Any
        if alg[0] in "RP":
            self.key = rsa.generate_private_key(65537, bits)
            n = self.key.public_key().public_numbers().n.to_bytes(bits // 8)
            self.public = {"kty": "RSA", "n": encode(n), "e": "AQAB"}
        elif alg == "ES256":
            self.key = ec.generate_private_key(ec.SECP256R1())
            point = self.key.public_key().public_numbers()
            x, y = (encode(it.to_bytes(32)) for it in (point.x, point.y))
            self.public = {"kty": "EC", "crv": "P-256", "x": x, "y": y}
        else:
            self.key = ed25519.Ed25519PrivateKey.generate()
            x = encode(self.key.public_key().public_bytes_raw())
            self.public = {"kty": "OKP", "crv": "Ed25519", "x": x}
        self.public |= {"kid": kid, "alg": alg, "use": "sig"}

    def token(self, header: Mapping[str, Any] = {}, **more: Any) -> str:
        claims = {
            "iss": "login",
            "aud": "homing",
            "sub": "ann",
            "exp": int(time.time()) + 600,
        }
        parts = {"alg": self.alg, "kid": self.kid} | dict(header), claims | more
        text = ".".join(encode(json.dumps(it).encode()) for it in parts).encode()
        if self.alg == "ES256":
            pair = utils.decode_dss_signature(
                self.key.sign(text, ec.ECDSA(hashes.SHA256()))
            )
            signature = b"".join(it.to_bytes(32) for it in pair)
        elif self.alg == "RS256":
            signature = self.key.sign(text, padding.PKCS1v15(), hashes.SHA256())
        elif self.alg == "PS256":
            pss = padding.PSS(padding.MGF1(hashes.SHA256()), 32)
            signature = self.key.sign(text, pss, hashes.SHA256())
        else:
            signature = self.key.sign(text)
        return f"{text.decode()}.{encode(signature)}"


def trusting(jwks: str) -> Fleet:
    fleet = Fleet()
    config.put(
        fleet.config,
        "courier.jwt",
        {"jwks": jwks, "issuer": "login", "audience": "homing"},
    )
    return fleet.start(1, 1, PUBLIC, HOMING)


def refusal(fleet: Fleet, token: str, seconds: int = 10) -> str:
    """Why a photo got no receipt under this token, or nothing if it got one."""
    words = PUBLIC, "localhost", fleet.ca, token, "1", fleet.ca
    done = run("timeout", seconds, UPLOAD, *words, check=False)
    return (done.stderr.strip() or "no answer") if done.returncode else ""
