"""Small items pile up while NATS is away, and the ledger's answers come over a link of 100 Mbit/s."""

import random
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from faults.cases.events import start_fleet
from faults.kit.split import start_app
from rig.case import case, expect, need, say, until
from rig.nats import Nats
from rig.network import Device
from rig.postgres import Ledger, Postgres

DRIVERS = 16


@case()
def backlog_of_events_never_fits_one_request(control: bool) -> None:
    """In the control NATS stays, so the same items come over the same link with no backlog."""
    machine = Device("db")
    machine.sh("tc qdisc add dev db root tbf rate 100mbit burst 200000 latency 50ms")
    server, ledger = (
        Nats(jetstream=True).start(),
        Ledger(servers=[Postgres("10.1.0.2", machine.enter)]),
    )
    server.add_stream("E", "homing.photo.*")
    fleet = start_fleet(
        f"courier.ledger={ledger.url()}", backends=2, ledger=ledger, photo="E"
    )
    Path("status").write_bytes(random.Random(1).randbytes(4000))
    apps = [start_app(fleet, f"driver{n}") for n in range(DRIVERS)]
    for app in apps:
        app.do("upload first status ../status")

    def saved() -> int:
        return int(server.api("STREAM.INFO.E")["state"]["messages"])

    need(until(lambda: saved() == DRIVERS, 30), "the first events are not saved")
    if not control:
        server.stop()

    def send(number: int, deliveries: range) -> None:
        for delivery in deliveries:
            apps[number].tell(f"upload {delivery} status ../status")
            need(
                (apps[number].line(60) or "").startswith("ok"), "an item got no receipt"
            )

    total = DRIVERS
    with ThreadPoolExecutor(DRIVERS) as pool:
        for start in range(0, 512, 64):
            list(pool.map(send, range(DRIVERS), [range(start, start + 64)] * DRIVERS))
            total += 64 * DRIVERS
            need(
                not control or until(lambda: saved() == total, 30),  # noqa: B023
                "events fall behind",
            )
    if not control:
        server.start()
    is_caught_up = until(lambda: saved() == total, 60)
    failures = sum(it.metric("homing_ledger_failures_total") for it in fleet.backends)
    unusable = sum(it.process.log().count("cannot be used") for it in fleet.backends)
    say(
        f"{failures} requests to the ledger failed, and the store was unusable {unusable} times"
    )
    expect(
        is_caught_up,
        f"60 s after NATS returned, it has {saved() - DRIVERS} of {total - DRIVERS} waiting events",
    )
