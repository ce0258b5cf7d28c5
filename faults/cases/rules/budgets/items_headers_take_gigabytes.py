"""One driver begins many items with many short headers, and sends none of their bodies."""

from faults.kit.raw_phones import Phone, heading, memory_mib, pump
from rig.case import case, expect, need, say
from rig.fleet import PUBLIC, Fleet
from rig.process import HOMING

MEMORY_MIB, SESSIONS, ITEMS = 512, 550, 96
# docs/overload.md: twice `memory_mib`, the store's 256 MiB, and 4 kB for each session.
ALLOWED_MIB = 2 * MEMORY_MIB + 256 + 1


@case()
def items_headers_take_gigabytes(control: bool) -> None:
    """In the control the same 1,024 bytes are one header."""
    fleet = Fleet().start(1, 1, PUBLIC, HOMING, [f"backend.memory_mib={MEMORY_MIB}"])
    [backend] = fleet.backends
    names = [chr(it) for it in range(128)] + [f"{it:02}" for it in range(64)]
    headers = {"a": "b" * 1019} if control else dict.fromkeys(names, "")
    token, before = fleet.token(), memory_mib(backend)
    phones: list[Phone] = []
    while len(phones) < SESSIONS:
        some = [Phone(fleet, token) for _ in range(5)]
        pump(some, lambda: all(it.is_settled() for it in some), 10)  # noqa: B023
        for phone in some:
            for number in range(ITEMS):
                phone.open(heading(str(number), 1000, "note", headers), is_whole=False)
        pump(some, lambda: all(it.is_settled() for it in some), 2)  # noqa: B023
        phones += some
    pump(phones, lambda: False, 10)
    need(any(it.is_welcome() for it in phones), "no session was admitted")
    after, counted = (
        memory_mib(backend),
        backend.metric("homing_buffered_bytes") / 2**20,
    )
    say(
        f"{sum(it.closed is None for it in phones)} sessions are open, and {counted:.1f} MiB counted"
    )
    say(f"the backend went from {before} to {after} MiB")
    expect(
        after <= ALLOWED_MIB,
        f"one driver took the backend from {before} to {after} MiB",
    )
