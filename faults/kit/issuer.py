"""A login service, which publishes its keys in a file and at a loopback URL."""

import base64
import json
import time
from collections.abc import Callable
from pathlib import Path

from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey

from rig import config, gateway
from rig.case import say
from rig.fleet import PUBLIC, Fleet
from rig.process import UPLOAD, run


def encode(data: bytes) -> str:
    return base64.urlsafe_b64encode(data).rstrip(b"=").decode()


class Key:
    def __init__(self, kid: str) -> None:
        self.kid, self.key = kid, Ed25519PrivateKey.generate()
        x = encode(self.key.public_key().public_bytes_raw())
        self.public = {"kty": "OKP", "crv": "Ed25519", "kid": kid, "x": x}

    def sign(self, header: dict[str, object] | None = None, **more: object) -> str:
        claims = {
            "iss": "login",
            "aud": "homing",
            "sub": "ann",
            "exp": int(time.time()) + 3600,
        }
        parts = {"alg": "EdDSA", "kid": self.kid} | (header or {}), claims | more
        text = ".".join(encode(json.dumps(it).encode()) for it in parts)
        return f"{text}.{encode(self.key.sign(text.encode()))}"


class Issuer:
    def __init__(self, *keys: Key) -> None:
        self.file, self.is_down, self.fetches = Path("jwks.json").absolute(), False, 0
        self.on_fetch: Callable[[], object] = lambda: None
        self.publish(*keys)
        issuer = self

        class Site(gateway.Web):
            def do_GET(self) -> None:
                issuer.on_fetch()
                if issuer.is_down:
                    self.send_error(503)
                else:
                    self.reply(issuer.file.read_bytes())
                issuer.fetches += 1

        self.url = f"http://{gateway.serve(Site)}/jwks.json"

    def publish(self, *keys: Key) -> None:
        draft = self.file.with_suffix(".new")
        draft.write_text(json.dumps({"keys": [it.public for it in keys]}))
        draft.rename(self.file)


def trust(settings: Path, jwks: object, **more: str) -> None:
    config.put(
        settings,
        "courier.jwt",
        {"jwks": jwks, "issuer": "login", "audience": "homing"} | more,
    )


def refusal(fleet: Fleet, token: str, seconds: float = 15) -> str:
    """Why a new session under this token gets no receipt, or nothing if it gets one."""
    words = PUBLIC, "localhost", fleet.ca, token, time.time_ns(), fleet.ca
    done = run("timeout", str(seconds), UPLOAD, *words, check=False)
    why = (done.stderr.strip() or "no answer") if done.returncode else ""
    say(why or "a receipt")
    return why
