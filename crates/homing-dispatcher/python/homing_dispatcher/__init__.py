"""A dispatcher's library. It pushes updates through backends' doors, and reads the fleet's events.

It finds the doors through NATS, remembers each driver's backend, numbers and batches updates, and
retries them unchanged. `docs/doors.md` is its manual.
"""

from .directory import NoDoor
from .dispatcher import Dispatcher, Outcome
from .events import Event, Position
from .packs import PackReader
from .settings import Settings
from .topics import Reached

__all__ = [
    "Dispatcher",
    "Event",
    "NoDoor",
    "Outcome",
    "PackReader",
    "Position",
    "Reached",
    "Settings",
]
