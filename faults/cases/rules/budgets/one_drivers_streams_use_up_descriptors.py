"""One driver opens idle streams to a named service, and another then sends a photo."""

import resource
from pathlib import Path

from faults.kit.raw_phones import RECEIPT, Phone, heading, pump, service
from faults.kit.services import start_service
from rig.case import case, expect, need, say
from rig.fleet import PUBLIC, Fleet
from rig.process import HOMING

FILES, STREAMS = 16_384, 64


@case()
def one_drivers_streams_use_up_descriptors(control: bool) -> None:
    """In the control each session has one stream."""
    start_service(8080)
    fleet = Fleet().start(1, 1, PUBLIC, HOMING, ["services.api=tcp://127.0.0.1:8080"])
    [backend] = fleet.backends
    pid = backend.process.child.pid
    resource.prlimit(pid, resource.RLIMIT_NOFILE, (FILES, FILES))
    bob, token = Phone(fleet, fleet.token("bob")), fleet.token()
    need(
        bob.ask(heading("1", 5) + b"photo") == RECEIPT, "the first photo got no receipt"
    )
    phones = [bob]
    while len(phones) < FILES // STREAMS + 10:
        some = [Phone(fleet, token) for _ in range(5)]
        pump(some, lambda: all(it.is_settled() for it in some), 10)  # noqa: B023
        for phone in some:
            for _ in range(1 if control else STREAMS):
                phone.open(service("api"), is_whole=False)
        pump(some, lambda: all(it.is_settled() for it in some), 2)  # noqa: B023
        phones += some
    pump(phones, lambda: False, 3)
    files = len(list(Path(f"/proc/{pid}/fd").iterdir()))
    stream = bob.ask(service("api") + b"0\n")
    photo = bob.ask(heading("2", 5) + b"photo")
    try:
        live = str(backend.get("/live")[0])
    except OSError as error:
        live = str(error)
    got = f"with {files} files open, Bob's stream ended with {stream}, his photo with {photo}, and /live gave {live}"
    say(got)
    expect((stream, photo, live) == (RECEIPT, RECEIPT, "200"), got)
