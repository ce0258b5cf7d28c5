"""What a case is, and how it tells a bug from a fault of its own."""

import time
from collections.abc import Callable
from dataclasses import dataclass
from typing import TypeVar

STARTED = time.monotonic()
T = TypeVar("T")


class Broken(Exception):
    """The product broke a promise. Any other exception means that the case itself is broken."""


@dataclass(frozen=True)
class Case:
    play: Callable[[bool], None]
    tries: int
    alone: bool


CASES: dict[str, Case] = {}


def case(
    tries: int = 1, alone: bool = False
) -> Callable[[Callable[[bool], None]], None]:
    """Registers a function, which leaves its trigger out when it is given `True` for `control`.

    If the bug needs luck to show, the case must pass `tries` times, each from a fresh start.
    One whose bound leaves no room for other cases' use of the machine is played `alone`.
    """

    def register(play: Callable[[bool], None]) -> None:
        CASES[play.__name__.replace("_", "-")] = Case(play, tries, alone)

    return register


def expect(kept: object, otherwise: str) -> None:
    """Checks a promise of the product."""
    if not kept:
        raise Broken(otherwise)


def need(met: object, otherwise: str) -> None:
    """Checks something that the case relies on."""
    if not met:
        raise RuntimeError(otherwise)


def given(value: T | None, otherwise: str = "the case lacks a part") -> T:
    """A value that the case relies on."""
    if value is None:
        raise RuntimeError(otherwise)
    return value


def until(test: Callable[[], object], seconds: float, pause: float = 0.01) -> bool:
    end = time.monotonic() + seconds
    while not (met := bool(test())) and time.monotonic() < end:
        time.sleep(pause)
    return met


def expect_soon(test: Callable[[], object], what: str, seconds: float = 60) -> None:
    expect(until(test, seconds), f"gave up waiting for {what}")


def say(*what: object) -> None:
    print(f"[{time.monotonic() - STARTED:6.2f}]", *what, flush=True)
