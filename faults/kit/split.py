"""A fleet whose ledger is split in two as in docs/ledger.md, with its backends stopped meanwhile."""

import hashlib
import json
from pathlib import Path
from typing import Any

from faults.cases.events import Subscription
from rig import config
from rig.case import need, until
from rig.fleet import PUBLIC, Fleet, wait_ready
from rig.postgres import Postgres, program
from rig.process import ROOT, Probe, run


def driver_in(part: int) -> str:
    """A driver whose receipts are in this part of two. Parts count from 1."""
    names = (f"driver{n}" for n in range(100))
    return next(
        it for it in names if hashlib.sha256(it.encode()).digest()[1] % 2 == part - 1
    )


def start_app(fleet: Fleet, driver: str) -> Probe:
    """It works in a folder that has the driver's name."""
    Path(driver).mkdir(exist_ok=True)
    return Probe(
        "items", PUBLIC, fleet.ca, fleet.token(driver), enter=["env", "-C", driver]
    )


def narrow(first: Postgres, second: Postgres) -> str:
    """Makes two parts of a ledger and its copy, and gives the setting that names them."""
    urls = [f"postgres://homing@127.0.0.1:{it.port}/homing" for it in (first, second)]
    for part, url in enumerate(urls, 1):
        words = "-v", "ON_ERROR_STOP=1", "-v", f"part={part}", "-v", "parts=2"
        run(program("psql"), url, *words, "-f", ROOT / "deploy/split-ledger.sql")
    return " ".join(f"{it}?standby=none" for it in urls)


def split(fleet: Fleet) -> Postgres:
    """Gives the server of the second part."""
    assert fleet.ledger
    first, second = fleet.ledger.primary, Postgres()
    for backend in fleet.backends:
        backend.stop()
    second.follow(first)
    second.promote()
    urls = narrow(first, second)
    for settings in fleet.config, *(it.config for it in fleet.backends):
        config.put(settings, "courier.ledger", urls)
    for backend in fleet.backends:
        wait_ready(backend.start())
        need(
            until(lambda: backend.metric("homing_photo_store_ready"), 30),  # noqa: B023
            "the store is not ready",
        )
    return second


def fetch(events: Subscription, part: int = 0) -> list[dict[str, Any]]:
    """What `homing.photos` has of one part. Here parts count from 0."""
    request = events.client.request(
        "homing.photos", json.dumps({"part": part}).encode(), 10
    )
    answer = json.loads(events.call(request).data)
    need(answer["result"] == "events", f"the answer is {answer}")
    return list(answer["events"])
