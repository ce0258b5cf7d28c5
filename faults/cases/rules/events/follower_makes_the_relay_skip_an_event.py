"""A request to `homing.photos` numbers an event while PostgreSQL is in the middle of the relay's read."""

import json
import os
from pathlib import Path
from signal import SIGCONT, SIGSTOP

from faults.kit.dispatch import add_backend, start, stored
from rig.case import case, expect, need, until
from rig.fleet import PUBLIC, wait_ready
from rig.nats import Nats
from rig.postgres import AS_USER, Ledger, program
from rig.process import Probe, Process

STREAM = "dispatch.streams.photo=E"
SESSIONS = "SELECT pid FROM pg_stat_activity WHERE application_name LIKE 'homing %'"


def stop_in_a_read(ledger: Ledger, pid: int) -> bool:
    """Stops this server process once its read has a snapshot, unless it holds a lock that writers need."""
    login = "-h", ledger.primary.host, "-p", ledger.primary.port, "-U", "homing"
    locker = Process("psql", *AS_USER, program("psql"), *login, "-XAtq")
    locker.tell("BEGIN; LOCK homing.events;")
    locks = f"SELECT 1 FROM pg_locks WHERE pid = {pid} AND"
    waits = until(lambda: ledger.sql(f"{locks} NOT granted"), 3)
    os.kill(pid, SIGSTOP)
    locker.tell("COMMIT; SELECT 'free';")
    need(locker.line(30) == "free", "the table stays locked")
    locker.kill()
    if waits and not ledger.sql(f"{locks} locktype IN ('transactionid', 'advisory')"):
        return True
    os.kill(pid, SIGCONT)
    return False


@case()
def follower_makes_the_relay_skip_an_event(control: bool) -> None:
    """In the control the read is held too, but nobody asks."""
    server, ledger = Nats(jetstream=True).start(), Ledger()
    server.add_stream("E", "homing.photo.*")
    fleet, dispatcher = start(
        1, STREAM, "backend.weight=0", server=server, ledger=ledger
    )
    [relay], heard = fleet.backends, dispatcher.follow("photo.*")
    is_relay = until(lambda: "publishing photos" in relay.process.log(), 30)
    need(is_relay, "there is no relay")
    need(until(lambda: ledger.sql(SESSIONS).isdigit(), 30), "it has several sessions")
    pid = int(ledger.sql(SESSIONS))
    wait_ready(other := add_backend(fleet, STREAM).start())
    has_store = until(lambda: other.metric("homing_photo_store_ready"), 30)
    need(has_store, "there is no store")
    phone = Probe("items", PUBLIC, fleet.ca, fleet.token())
    Path("status").write_text("left at the porch")
    phone.do("upload 1 status status")
    need(until(lambda: heard, 30), "no event comes")

    need(until(lambda: stop_in_a_read(ledger, pid), 60), "the relay is never idle")
    phone.do("upload 2 status status")
    # A request that NATS gives to the relay's backend gets no answer meanwhile.
    is_numbered = control or until(
        lambda: dispatcher.ask("photos", "{}", 0.1).get("last") == 2, 30
    )
    os.kill(pid, SIGCONT)
    need(is_numbered, "the other backend does not answer")

    for number in 3, 4, 5:
        phone.do(f"upload {number} status status")
    until(lambda: server.api("STREAM.INFO.E")["state"]["messages"] >= 5, 60, 0.1)
    order = [json.loads(it)["seq"] for it in stored(server)]
    expect(order == [1, 2, 3, 4, 5], f"the stream has one driver's events as {order}")
