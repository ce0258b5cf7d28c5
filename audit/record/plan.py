"""Who takes part in a run, and at which addresses of the audit's own network namespace."""

import json
from dataclasses import dataclass
from pathlib import Path

from rig.photos import name_of

PUBLIC = ("127.0.0.2", 443)
ECHO_SERVICE = ("127.0.0.3", 7000)
WEB_SERVICE = ("127.0.0.3", 8000)
LIVE_NETWORK = "127.10."
DEAD_NETWORK = "127.11."
DRAIN_SECONDS = 4
ROTATE_SECONDS = 10
ROTATIONS = 20
KEYS_KEPT = 6
IDLE_TIMEOUT = 180
DEATH_HOLDS_KEYS = 200
MEMORY_MIB = 32
FULL_LINK_MBIT = 16
NATS = [f"nats://127.0.0.5:{port}" for port in (4222, 4223, 4224)]


@dataclass(frozen=True)
class Phone:
    own: bool  # Homing's client, or else aioquic
    # or photos, web, hoard, impostor, lapsing, driver, library, uploader, greedy or stranger
    app: str = "echo"
    # migrate, lose, hop (often), bolt (in its handshake), standby, dead (16 dead paths) or exhaust (40)
    moves: str = ""
    rebinds: bool = False  # its NAT changes its address unannounced
    forgotten: bool = False  # or forgets it, whenever the phone is quiet
    round_trip: float = 0.0  # or else each network draws its own
    loss: float = 0.0
    unruly: bool = False  # its packets are bunched, reordered, doubled and garbled
    straggles: bool = False  # some of its packets arrive long after their successors
    attacked: bool = False  # its packets are raced, replayed and altered
    dark: bool = False  # it loses coverage for a while
    deaf: bool = (
        False  # it retires IDs often, and hears nothing while the secret changes
    )
    heavy: bool = False  # it moves with its congestion window full
    lazy: bool = False  # it reads late, so a close finds unread bytes
    listens: bool = False  # it writes once, and then only acknowledges a slow echo
    loses_close: bool = False  # its network is gone when it closes its first session
    rushes: bool = False  # it dials only while the file `rush` exists
    bulk: int = 0  # the most bytes in one photo or message, if that is not the usual
    released: bool = False  # it runs the last release of Homing's client
    lifetime: float = 1e6  # seconds after which it opens another session
    interval: float = 0.1  # seconds between messages, for Homing's client
    driver: str = ""  # the name under which the login service signs its tokens
    dispatched: bool = False  # dispatch pushes updates to it
    via: bool = False  # by way of the backend that last answered for it
    revoked: bool = False  # dispatch voids its tokens for a while
    copies: int = 0  # it is this many clients, which work while the file `cue` exists
    cue: str = ""
    number: int = 0


def photo_key(driver: str, delivery: str) -> str:
    return f"v1/photos/{name_of(driver, delivery)}"


def load(folder: Path = Path()) -> dict[int, Phone]:
    entries = json.loads((folder / "phones.json").read_text())
    return {entry["number"]: Phone(**entry) for entry in entries}
