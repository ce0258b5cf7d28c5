"""Changes one backend's token keys."""

import signal

from rig.case import need, until
from rig.fleet import Node


def load_keys(backend: Node, keys: str) -> None:
    before = backend.process.log().count("reloaded")
    (backend.folder / "token.key").write_text(keys)
    backend.signal(signal.SIGHUP)
    has_reloaded = lambda: backend.process.log().count("reloaded") > before
    need(until(has_reloaded, 20), f"{backend.name} does not reload")


def stays_out(backend: Node, seconds: float) -> bool:
    """Whether it says in that time that it holds a withdrawn key."""
    return bool(until(lambda: "have withdrawn" in backend.process.log(), seconds))
