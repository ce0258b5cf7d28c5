"""Items, and photos on a slow uplink, with a bucket and a PostgreSQL ledger."""

import base64
import json
import random
import signal
import time
from collections.abc import Callable
from pathlib import Path

from faults.cases.events import Subscription
from rig import photos
from rig.case import case, expect, expect_soon, need, say, until
from rig.fleet import Fleet, Node
from rig.nats import Nats
from rig.network import Device
from rig.process import HOMING, Probe, sh

PUBLIC = "192.0.2.1:4433"
STORED = 'homing_photos_total{outcome="stored"}'
# It takes about 12 s to go up.
PHOTO = random.Random(1).randbytes(1_400_000)


class Site:
    def __init__(self, *settings: str) -> None:
        sh("ip address add 192.0.2.1 dev lo")
        self.device = Device("cell")
        self.device.sh(
            "tc qdisc add dev cell root tbf rate 1mbit burst 3000 latency 200ms"
        )
        self.fleet = Fleet(on_minio=True)
        self.fleet.start(1, 2, PUBLIC, HOMING, settings)
        self.bucket = photos.Bucket(self.fleet.minio.endpoint)
        Path("photo").write_bytes(PHOTO)
        self.start_app()

    def start_app(self) -> None:
        self.app = Probe(
            "items", PUBLIC, self.fleet.ca, self.fleet.token(), enter=self.device.enter
        )

    def send_half(self) -> Node:
        """Gives the backend that has the photo."""
        self.app.do("queue 1 - photo", f"sent {len(PHOTO) // 2}", seconds=60)
        return next(it for it in self.fleet.backends if it.metric("homing_sessions "))

    def pieces(self) -> list[str]:
        return self.bucket.keys("v2/photos/.pieces")

    def sql(self, statement: str) -> str:
        assert self.fleet.ledger
        return self.fleet.ledger.sql(statement).strip()

    def expect_receipt(self) -> None:
        expect(self.app.does("receipt", 60), "the photo got no receipt")
        [shaper] = json.loads(self.device.sh("tc -s -j qdisc show dev cell"))
        cost = shaper["bytes"] / len(PHOTO)
        say(f"the photo cost {cost:.3f} times its bytes, with Ethernet's headers")
        expect(cost < 1.4, "the photo was sent again from its start")
        stored = [self.bucket.read(it) for it in photos.written(self.bucket)]
        expect(stored == [PHOTO], "the bucket has other bytes")
        expect_soon(lambda: not self.pieces(), "the pieces to be deleted", 30)


def resumes_after(fault: Callable[[Site, Node], object], control: bool) -> None:
    site = Site()
    owner = site.send_half()
    if not control:
        fault(site, owner)
    site.expect_receipt()


@case()
def crash_restarts_a_slow_photo(control: bool) -> None:
    resumes_after(lambda _, owner: owner.kill(), control)


@case()
def killed_app_restarts_a_slow_photo(control: bool) -> None:
    def restart(site: Site, _: Node) -> None:
        site.app.kill()
        site.start_app()

    resumes_after(restart, control)


@case()
def pause_restarts_a_slow_photo(control: bool) -> None:
    def pause(site: Site, owner: Node) -> None:
        owner.pause()
        site.app.do(f"sent {len(PHOTO) * 2 // 3}", seconds=60)
        owner.resume()

    resumes_after(pause, control)


@case()
def drain_cuts_off_a_photo_that_advances(control: bool) -> None:
    site = Site("backend.drain=60s" if control else "backend.drain=1s")
    owner = site.send_half()
    owner.signal(signal.SIGTERM)
    site.expect_receipt()
    expect(owner.process.child.wait(20) == 0, "the drain failed")
    [other] = [it for it in site.fleet.backends if it is not owner]
    expect(other.metric(STORED) == 0, "the photo had to move")


@case()
def photo_holds_a_drain_past_its_limit(control: bool) -> None:
    site = Site("backend.drain=1s", f"backend.drain_limit={1 if control else 2}s")
    owner = site.send_half()
    owner.signal(signal.SIGTERM)
    site.expect_receipt()
    [other] = [it for it in site.fleet.backends if it is not owner]
    expect(other.metric(STORED) == 1, "the drain outlasted its limit")


@case()
def still_photo_prolongs_a_short_drain(control: bool) -> None:
    """The app froze over 10 s before the drain. In the control it had cancelled the photo."""
    site = Site("backend.drain=1s")
    owner = site.send_half()
    if control:
        site.app.do("cancel 1 -")
        time.sleep(2)
    site.app.pause()
    time.sleep(14)
    owner.signal(signal.SIGTERM)
    expect(until(lambda: not owner.process.is_running(), 9), "the drain waits for it")


@case()
def abandoned_photo_holds_a_drain_and_keeps_its_pieces(control: bool) -> None:
    """In the control the app cancels the photo."""
    site = Site("backend.drain=1s")
    owner = site.send_half()
    need(site.pieces(), "no piece was saved")
    if control:
        site.app.do("cancel 1 -")
    else:
        site.app.kill()
        listed = site.fleet.homing("photos", "list", "--unfinished").stdout
        expect(json.loads(listed)["delivery"] == "1", f"the listing is {listed}")
    owner.signal(signal.SIGTERM)
    expect(until(lambda: not owner.process.is_running(), 30), "the drain goes on")
    site.sql("UPDATE drafts SET due_us = due_us - 7 * 86400e6 WHERE ended = 0")
    owner.start()
    expect_soon(lambda: not site.pieces(), "the pieces to be deleted", 30)


@case()
def status_waits_behind_photos(control: bool) -> None:
    server = Nats().start()
    site = Site(f'dispatch.nats="{server.url}"')
    events = Subscription(server, "homing.photo.*")
    Path("status").write_bytes(status := b'{"left": "porch"}\xff')
    Path("door").write_bytes(PHOTO[:5000])
    if not control:
        site.app.do("queue 1 - photo", "sent 300000")
    times = []
    for number in range(20):
        times += site.app.do(f"upload 1 status-{number} status application/json")
        time.sleep(0.1)
    say(f"small items took {sorted(times)} s")
    expect(max(times) < 3, "a small item waited for the photo")
    event = json.loads(events.next_msg(30).data)
    expect(base64.b64decode(event["body_base64"]) == status, f"the event is {event}")
    expect(
        event["headers"] == {"content-type": "application/json"},
        f"the event is {event}",
    )
    kinds = "image/jpeg", "text/html", "application/x-www-form-urlencoded", "é/é"
    site.app.do(
        *(f"upload 2 {n} door {kind}" for n, kind in enumerate(kinds)), seconds=60
    )
    keys = site.bucket.keys("v2/photos/ann/2.items")
    served = [site.bucket.s3.stat_object("photos", key).content_type for key in keys]
    expect(served == [*kinds[:3], "binary/octet-stream"], f"the types are {served}")
    expect(not site.bucket.keys("v2/photos/ann/1.items"), "a small item cost a write")
    site.fleet.homing("photos", "verify")
