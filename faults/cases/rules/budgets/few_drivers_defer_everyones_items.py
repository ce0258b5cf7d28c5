"""Some drivers begin thousands of small items, and send none of their bodies."""

from faults.kit.raw_phones import RECEIPT, Phone, heading, pump
from rig.case import case, expect, need
from rig.fleet import PUBLIC, Fleet
from rig.process import HOMING


@case()
def few_drivers_defer_everyones_items(control: bool) -> None:
    """Four drivers have 34 sessions. In the control they begin a tenth as many."""
    crowd_out(4, 34, control)


@case()
def dozens_of_drivers_defer_everyones_items(control: bool) -> None:
    """Sixty drivers have a session each. In the control they begin a tenth as many."""
    crowd_out(60, 60, control)


def crowd_out(drivers: int, sessions: int, control: bool) -> None:
    fleet = Fleet().start(1, 1, PUBLIC, HOMING, ["backend.memory_mib=32"])
    phones = []
    for session in range(sessions):
        phones.append(phone := Phone(fleet, fleet.token(f"d{session % drivers}")))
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
