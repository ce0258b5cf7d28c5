"""What a story is made of."""

import time
from collections.abc import Awaitable, Callable, Iterator
from contextlib import contextmanager
from dataclasses import dataclass, field

from ..fleet import Fleet
from ..login import Login
from ..notes import note
from ..plan import Phone

# The 8 s that a backend is promised, and the 12 s that would get a backend declared dead.
SLOW = 8
LONG = 12
OLD_CONFIG = "old-fleet/homing.toml"
Orders = Callable[..., None]


@dataclass
class Stage:
    fleet: Fleet
    full: bool
    tell_router: Orders
    newest_binary: str
    login: Login


async def nothing(fleet: Fleet) -> None:
    pass


@dataclass
class Story:
    cast: Callable[[bool], list[Phone]]
    play: Callable[[Stage], Awaitable[None]]
    balancers: int
    backends: int
    replays: tuple[int, int] = (100, 100)  # a second, in a short run and in a full one
    overrides: list[str] = field(default_factory=list)
    threads: int = 2  # on the first node of each role; the others have one
    starts_released: bool = False
    traced: bool = True  # strace notes and delays the backends' syncs
    start_bucket: Callable[[], list[str]] = list  # gives its endpoints
    prepare: Callable[[Fleet], Awaitable[None]] = nothing  # before any node starts
    conclude: Callable[[Fleet], Awaitable[None]] = nothing  # after all are killed


def rivals(drivers: int) -> list[Phone]:
    """Three phones for each driver, which send different photos for the same deliveries."""
    return [
        Phone(True, "driver", driver=f"rival-{n}", interval=2, round_trip=0.02)
        for n in list(range(drivers)) * 3
    ]


@contextmanager
def darkness(tell_router: Orders) -> Iterator[None]:
    since = time.time()
    tell_router(dark=True)
    yield
    tell_router(dark=False)
    note("dark", since=since)
