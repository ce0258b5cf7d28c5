"""Drivers' notes pile up during an outage of the ledger, as many as our client sends at once."""

from faults.kit.raw_phones import Phone, heading, memory_mib, pump
from rig.case import case, expect, need, say
from rig.fleet import PUBLIC, Fleet
from rig.postgres import Ledger
from rig.process import HOMING

DRIVERS, ITEMS, BYTES = 300, 32, 300


@case()
def backlog_of_items_closes_sessions(control: bool) -> None:
    """In the control each driver has one."""
    ledger = Ledger()
    fleet = Fleet(ledger=ledger).start(1, 1, PUBLIC, HOMING, ["backend.memory_mib=32"])
    [backend], phones = fleet.backends, []
    for number in range(DRIVERS):
        phones.append(phone := Phone(fleet, fleet.token(f"d{number}")))
        need(pump([phone], phone.is_welcome, 10), "no welcome")
    before = memory_mib(backend)
    ledger.kill()
    kind = {"content-type": "application/json"}
    for phone in phones:
        for number in range(1 if control else ITEMS):
            phone.open(heading(str(number), BYTES, "scan", kind) + bytes(BYTES))
        pump([phone], phone.is_quiet, 0.02)
    pump(phones, lambda: False, 3)
    counted = backend.metric("homing_buffered_bytes") / 2**20
    say(f"{counted:.0f} MiB are counted, of {memory_mib(backend, 'VmHWM') - before}")
    closed = backend.metric("homing_sessions_evicted_total")
    expect(not closed, f"{closed:.0f} of {DRIVERS} sessions were closed for memory")
