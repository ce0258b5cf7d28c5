"""A machine with a folder's own ledger is an hour fast, and is put right between two runs of an app."""

from nats.aio.msg import Msg

from faults.kit.app import TOKEN, App
from faults.kit.clocks import Clock
from faults.kit.dispatch import Dispatcher, add_backend
from rig.case import case, expect, need, until
from rig.fleet import PUBLIC, Fleet, wait_ready
from rig.nats import Nats


def kept(heard: list[Msg]) -> bytes:
    """What a reader is left with, by the rule in docs/events.md."""
    value, run, number, session_ms = b"", "", 0, 0
    for message in heard:
        it = message.headers or {}
        new = it["Homing-Run"], int(it["Homing-Number"]), int(it["Homing-Session-Ms"])
        if new[1] > number if new[0] == run else new[2] >= session_ms:
            value, (run, number, session_ms) = message.data, new
    return value


@case()
def corrected_clock_freezes_a_latest_value(control: bool) -> None:
    """The backend restarts too, so that it has surely seen the new time. In the control the clock stays fast."""
    server, fleet = Nats().start(), Fleet()
    heard = Dispatcher(server.url).follow("latest.ann.status")
    fleet.balancer(listen=PUBLIC).start()
    clock = Clock(backend := add_backend(fleet), 3600)
    TOKEN.write_text(fleet.token())

    def run_app(value: bytes) -> None:
        wait_ready(backend.start())
        app = App(fleet)
        app.do("open ann phone")
        app.do(f"latest status {value.decode()}")
        has_come = until(lambda: value in [it.data for it in [*heard]], 60)
        need(has_come, "a value never comes")
        app.kill()
        backend.kill()

    run_app(b"free")
    if not control:
        clock.set(0)
    run_app(b"off-duty")
    expect(kept(heard) == b"off-duty", f"the reader is left with {kept(heard)!r}")
