"""A deletion by the last release is under way at `migrate --finish`. It must erase all that it counts, or fail."""

import base64
import threading
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from faults.cases.migrations import OLD, migrate
from faults.kit.split import driver_in, split, start_app
from faults.kit.tools import ask
from rig import config
from rig.case import case, expect, need, until
from rig.fleet import PUBLIC, Fleet, wait_ready
from rig.nats import Nats
from rig.postgres import Ledger
from rig.process import HOMING
from rig.service import Service

# `delete` erases this many items at once, so the next one waits for them.
AT_ONCE = 32
SECRET = b"the customer's door code is 4711"


@case()
def old_delete_runs_on_through_the_finish(control: bool) -> None:
    """The ledger has two parts, and the bucket is slow. In the control the deletion ends before the finish."""
    service, nats, driver = Service(), Nats().start(), driver_in(2)
    fleet = Fleet(ledger=Ledger(), program=OLD, on_service=True)
    config.put(fleet.config, "dispatch.nats", [nats.url])
    config.put(fleet.config, "backend.drain", "1s")
    migrate(fleet)
    fleet.balancer(listen=PUBLIC).start()
    wait_ready(fleet.backend(program=HOMING).start())
    app, note = start_app(fleet, driver), Path("note").absolute()
    note.write_bytes(SECRET)
    app.do(*(f"upload {it} - {__file__}" for it in range(AT_ONCE)), seconds=60)
    app.do(f"upload parcel note {note}", seconds=60)
    app.kill()

    def is_served() -> bool:
        events = ask(nats.url, "photos", b'{"part": 0}')
        return base64.b64encode(SECRET).decode() in str(events)

    need(until(is_served, 60, 0.5), "the note has no event")
    split(fleet)
    has_begun, may_go_on = threading.Event(), threading.Event()

    def hold(method: str, key: str) -> None:
        if method == "DELETE" and f"/{driver}/" in key:
            has_begun.set()
            may_go_on.wait()

    service.hold = hold
    words = "photos", "delete", "--driver", driver
    deletion = ThreadPoolExecutor().submit(fleet.homing, *words, check=False)
    try:
        need(has_begun.wait(60), "nothing is deleted")
        if not control:
            migrate(fleet, "--finish")
    finally:
        may_go_on.set()
    done = deletion.result()
    migrate(fleet, "--finish")
    expect(
        done.returncode or not is_served(),
        "`delete` succeeds, and `homing.photos` still gives the erased note's body",
    )
