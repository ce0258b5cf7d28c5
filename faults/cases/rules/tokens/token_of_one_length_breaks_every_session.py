"""A backend announces a driver at the hello, and sends it updates with no ID until the next message has come."""

import base64
import json
import re
import time
from pathlib import Path

from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey

from faults.cases.events import Subscription, start_fleet
from rig.case import case, expect, need, say
from rig.nats import Nats
from rig.process import Probe
from rig.slow_link import SlowLink

KEY, KBIT = Ed25519PrivateKey.generate(), 128


def encode(data: bytes) -> str:
    return base64.urlsafe_b64encode(data).rstrip(b"=").decode()


def jwt(driver: str, length: int) -> str:
    """A valid token of at least this length, and at most one byte more."""
    claims = {
        "iss": "login",
        "aud": "homing",
        "sub": driver,
        "exp": int(time.time()) + 3600,
    }
    for padding in range(length):
        parts = {"alg": "EdDSA", "kid": "1"}, claims | {"scope": "x" * padding}
        signed = ".".join(encode(json.dumps(it).encode()) for it in parts)
        if len(signed) + 87 >= length:
            break
    return f"{signed}.{encode(KEY.sign(signed.encode()))}"


@case()
def token_of_one_length_breaks_every_session(control: bool) -> None:
    key = {
        "kty": "OKP",
        "crv": "Ed25519",
        "kid": "1",
        "x": encode(KEY.public_key().public_bytes_raw()),
    }
    (keys := Path("jwks.json").absolute()).write_text(json.dumps({"keys": [key]}))
    dispatcher = Subscription(Nats().start(), "none")
    fleet = start_fleet(
        f"courier.jwt.jwks={keys}",
        "courier.jwt.issuer=login",
        "courier.jwt.audience=homing",
    )

    # The origin takes 19 bytes, so one of these lengths ends the first packet between it and the hello.
    apps = {}
    for n, length in enumerate(
        range(500, 800, 12) if control else range(950, 1250, 12)
    ):
        headers = {"Homing-Sequence": "1", "Homing-Keep": "3600"}
        asked = dispatcher.client.request(
            f"homing.update.d{n}", b"route", 10, headers=headers
        )
        need(b'"kept"' in dispatcher.call(asked).data, "an update was not kept")
        SlowLink(("127.0.0.1", 20_000 + n), ("127.0.0.1", 4433), KBIT)
        apps[length] = Probe(
            "bare-courier", f"127.0.0.1:{20_000 + n}", fleet.ca, jwt(f"d{n}", length)
        )
        apps[length].tell("update")
        time.sleep(0.2)
    end = time.monotonic() + 40
    unserved = [
        it
        for it, app in apps.items()
        if not app.line(max(0.01, end - time.monotonic()))
    ]
    closes = {
        it: len(found)
        for it, app in apps.items()
        if (found := re.findall("Closed.*code: 1", app.log()))
    }
    for length in closes:
        say(length, apps[length].log()[-400:])
    expect(
        not unserved and not closes,
        f"by their tokens' lengths, these phones lost so many sessions: {closes}. After 40 s, {unserved} still lack their kept update",
    )
