import resource
from pathlib import Path

from faults.kit.raw_phones import RECEIPT, Phone, heading, pump
from rig.case import case, expect, need, say
from rig.fleet import PUBLIC, Fleet
from rig.process import HOMING

FILES = 1024


@case()
def many_drivers_photos_use_up_descriptors(control: bool) -> None:
    """Five drivers each leave 240 photos unfinished, which is within their shares. The control has two."""
    fleet = Fleet().start(1, 1, PUBLIC, HOMING)
    pid, phones = fleet.backends[0].process.child.pid, []
    resource.prlimit(pid, resource.RLIMIT_NOFILE, (FILES, FILES))
    for session in range(3 * (2 if control else 5)):
        phones.append(phone := Phone(fleet, fleet.token(f"d{session // 3}")))
        need(pump([phone], phone.is_welcome, 10), "no welcome")
    for session, phone in enumerate(phones):
        for number in range(80):
            phone.open(heading(f"{session}-{number}", 99) + b"x", is_whole=False)

    def is_spent() -> bool:
        return len([*Path(f"/proc/{pid}/fd").iterdir()]) > FILES - 16

    was_spent = pump(phones, is_spent, 15)
    outcome = Phone(fleet, fleet.token("bob")).ask(heading("1", 9000) + bytes(9000))
    say(got := f"another driver's photo ended with {outcome}")
    expect(not was_spent, "unfinished photos took the backend's reserve of open files")
    expect(outcome == RECEIPT, got)


@case()
def enough_drivers_photos_take_every_spool(control: bool) -> None:
    """There is room for 112 spools, 150 drivers each leave a photo unfinished, and another's is slow. The control has one."""
    fleet = Fleet().start(1, 1, PUBLIC, HOMING)
    [backend], phones = fleet.backends, []
    resource.prlimit(backend.process.child.pid, resource.RLIMIT_NOFILE, (256, 256))
    for driver in range(1 if control else 150):
        phones.append(phone := Phone(fleet, fleet.token(f"d{driver}")))
        need(pump([phone], phone.is_welcome, 30), "no welcome")
    for phone in phones:
        phone.open(heading("1", 99) + b"x", is_whole=False)
    # Bytes leave memory for a spool after 2 s.
    pump(phones, lambda: any(it.ends for it in phones), 5 if control else 60)
    bob = Phone(fleet, fleet.token("bob"))
    need(pump([bob], bob.is_welcome, 30), "no welcome")
    stream = bob.open(heading("1", 9000) + b"x", is_whole=False)
    if not pump([bob, *phones], lambda: stream in bob.ends, 10):
        bob.quic.send_stream_data(stream, bytes(8999), end_stream=True)
        bob.is_due = True
        pump([bob], lambda: stream in bob.ends, 30)
    outcome = bob.ends.get(stream)
    expect(outcome == RECEIPT, f"another driver's slow photo ended with {outcome}")
