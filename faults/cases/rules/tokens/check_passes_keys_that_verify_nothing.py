"""A login service writes its P-256 key without a coordinate's leading zero, as some libraries do."""

import json
from pathlib import Path

from faults.kit.logins import Key, encode, refusal
from rig import config
from rig.case import case, expect, say, until
from rig.fleet import PUBLIC, Fleet
from rig.process import HOMING


@case()
def check_passes_keys_that_verify_nothing(control: bool) -> None:
    """In the control the same key has all 32 bytes."""
    while (x := (key := Key("ES256", "a")).key.public_key().public_numbers().x) >> 248:
        pass
    jwks, fleet = Path("jwks").absolute(), Fleet()
    listed = key.public | {"x": encode(x.to_bytes(32 if control else 31))}
    jwks.write_text(json.dumps({"keys": [listed]}))
    config.put(
        fleet.config,
        "courier.jwt",
        {"jwks": jwks, "issuer": "login", "audience": "homing"},
    )
    check = fleet.homing("check", check=False)
    fleet.balancer(listen=PUBLIC).start()
    backend = fleet.backend(program=HOMING).start()
    is_ready = until(backend.is_ready, 15)
    refused = refusal(fleet, key.token(), 15)
    say(check.stdout, check.stderr, refused)
    expect(
        not refused or (check.returncode and not is_ready and not control),
        f"`check` exits with {check.returncode}, ready is {is_ready}, and a good token gets: {refused}",
    )
