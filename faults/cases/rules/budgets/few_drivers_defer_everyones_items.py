"""Four drivers begin 3,000 small items, and send none of their bodies."""

from faults.kit.raw_phones import RECEIPT, Phone, heading, pump
from rig.case import case, expect, need
from rig.fleet import PUBLIC, Fleet
from rig.process import HOMING


@case()
def few_drivers_defer_everyones_items(control: bool) -> None:
    """In the control they begin 300."""
    fleet = Fleet().start(1, 1, PUBLIC, HOMING, ["backend.memory_mib=32"])
    phones = []
    for session in range(34):
        phones.append(phone := Phone(fleet, fleet.token(f"d{session % 4}")))
        need(pump([phone], phone.is_settled, 30), "no welcome")
        for number in range(9 if control else 90):
            phone.open(heading(f"{session}-{number}", 4096, "scan"), False)
        pump(phones, phone.is_quiet, 2)
    ann = Phone(fleet, fleet.token())
    need(pump([ann], ann.is_welcome, 30), "no welcome")
    streams = []
    for number in range(8):
        streams.append(ann.open(heading(str(number), 4000, "scan"), False))
        pump([ann], ann.is_quiet, 2)
    for stream in set(streams) - set(ann.ends):
        ann.quic.send_stream_data(stream, bytes(4000), end_stream=True)
    ann.is_due = True
    pump([ann], lambda: set(streams) <= set(ann.ends), 30)
    ends = [ann.ends.get(it) for it in streams]
    expect(set(ends) == {RECEIPT}, f"another driver's items ended so: {ends}")
