import json
import time
from pathlib import Path

from faults.kit.dispatch import App, start
from rig.case import case, expect, need, until
from rig.nats import Nats, join

ITEMS = 3200


@case()
def fetch_is_caught_up_without_the_latest_photos(control: bool) -> None:
    """Small items get receipts while the stream of photos is away. In the control it stays."""
    plain, *others = servers = join(*(Nats(n, jetstream=n > 0) for n in range(4)))
    others[0].add_stream("E", "homing.photo.*")
    holder = servers[others[0].leader("E")]
    fleet, dispatcher = start(1, "dispatch.streams.photo=E", server=plain)
    events = dispatcher.follow("photo.*")
    body = Path("body").absolute()
    body.write_bytes(b"x" * 4096)
    apps = [App(fleet, f"driver{n}", kind="items") for n in range(16)]
    if not control:
        holder.kill()
    for number in range(ITEMS // len(apps)):
        for app in apps:
            app.tell(f"upload parcel{number} status {body}")
        for app in apps:
            need((app.line(30) or "").startswith("ok"), "an item gets no receipt")

    def fetched() -> int:
        time.sleep(1)
        request: dict[str, object] = {}
        count = 0
        while True:
            answer = dispatcher.ask("photos", json.dumps(request))
            need(answer["result"] == "events", f"it gets {answer}")
            request, count = answer["next"], count + len(answer["events"])
            if request["after"] == answer["last"]:
                return count

    def heard() -> int:
        return len({json.loads(it.data)["seq"] for it in events})

    is_whole = until(lambda: fetched() == ITEMS == heard(), 30)
    expect(
        is_whole,
        f"30 s after {ITEMS} receipts, `homing.photos` has caught up at {fetched()}, and a subscriber has {heard()}",
    )
