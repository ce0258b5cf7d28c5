"""An app's stock clients lose no request while backends restart in turn, and it drops its streams when one hangs.

`RESTARTS=50` makes it the full trial.
"""

import sys
import time
from pathlib import Path
from typing import ClassVar

from stage import DRIVER, HOSTS, PUBLIC_IP, Program

from faults.kit import deploys
from rig.case import Broken, expect, expect_soon, until
from rig.fleet import Fleet
from rig.network import Device, resolve
from rig.process import sh

# The fleet's verdict on a silent backend would end the stream after 12 s.
BEFORE_THE_VERDICT_S = 8


class Work(deploys.Work):
    phone: ClassVar[Program]

    def do_GET(self) -> None:
        """An app hears of a replaced session only if that is still open when it looks, so this keeps it open."""
        since = len(self.phone.lines)
        until(lambda: self.phone.said("replaced", since), 3)
        self.reply(b"")


def start_app(fleet: Fleet, app: list[str]) -> Program:
    Path("token").write_text(fleet.token(DRIVER))
    launch = *Device("wifi").enter, "env", f"SSL_CERT_FILE={fleet.ca}"
    phone = Program("phone", *launch, *app, "fleet.test:443", "phone", "token", DRIVER)
    Work.phone = phone
    phone.tell("up wifi", "work")
    return phone


def roll(fleet: Fleet, phone: Program, clients: list[str]) -> None:
    """A backend that stands still for a moment loses the session, which a restart then misses."""
    for _ in range(5):
        since = len(phone.lines)
        deploys.roll(fleet, clients, lambda: phone.said("failed"), deploys.RESTARTS)
        if "replaced stalled" not in phone.lines[since:]:
            break
    else:
        raise Broken("the app told of a stall in every round of restarts")
    for word in "draining", "replaced working":
        told = phone.lines[since:].count(word)
        expect(told >= deploys.RESTARTS - 1, f"the app heard {word!r} {told} times")


def hang_its_backend(fleet: Fleet, phone: Program) -> None:
    # Until now the app has let a stalled session be, since only the machine could have stalled it.
    phone.ask("impatient", "impatient")
    backend = max(
        fleet.backends, key=lambda it: it.metric("homing_service_connections")
    )
    since, began = len(phone.lines), time.monotonic()
    backend.pause()
    has_failed = until(lambda: phone.said("failed", since), BEFORE_THE_VERDICT_S)
    took = time.monotonic() - began
    expect(has_failed, "the requests to a hung backend still wait")
    expect_soon(
        lambda: "replaced stalled" in phone.lines[since:], "word of the stall", 1
    )
    print(f"restarts: a request to a hung backend failed after {took:.2f} s")


if __name__ == "__main__":
    resolve(HOSTS)
    sh(f"ip address add {PUBLIC_IP} dev lo")
    fleet = deploys.start(f"{PUBLIC_IP}:443", Work)
    phone = start_app(fleet, sys.argv[1:])
    clients = ["okhttp", "grpc-java"] if "PhoneKt" in sys.argv else ["urlsession"]
    roll(fleet, phone, clients)
    hang_its_backend(fleet, phone)
    deploys.await_requests(clients)
