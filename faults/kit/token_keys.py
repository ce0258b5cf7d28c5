"""Changes the token keys of one backend, or of the ledger."""

import signal

from rig.case import need, until
from rig.fleet import Fleet, Node


def load_keys(backend: Node, keys: str) -> None:
    before = backend.process.log().count("reloaded")
    (backend.folder / "token.key").write_text(keys)
    backend.signal(signal.SIGHUP)
    has_reloaded = lambda: backend.process.log().count("reloaded") > before
    need(until(has_reloaded, 20), f"{backend.name} does not reload")


def record_keys(fleet: Fleet, keys: str) -> None:
    """The operator's own file gets these keys, and the ledger lists them."""
    (fleet.home / "token.key").write_text(keys)
    fleet.homing("keys", "record-token-keys")


def stays_out(backend: Node, seconds: float) -> bool:
    """Whether it says in that time that it lacks a valid key."""
    return bool(
        until(lambda: "lacks a key that the ledger" in backend.process.log(), seconds)
    )
