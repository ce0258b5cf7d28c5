"""Items, resumed uploads, kept updates and presence, while the app and its backends are killed."""

import asyncio
import base64
import json
import os
import random
import signal
import sys
import threading
import time
from collections.abc import Coroutine
from typing import Any, TypeVar

import nats
from nats.aio.msg import Msg
from stage import DRIVER, NATS, Stage

from rig.bucket import Garage
from rig.case import expect, expect_soon, need

T = TypeVar("T")
Json = dict[str, Any]
# The photo takes 16 s, so it is saved in pieces.
PHOTO_BYTES, UPLINK = 4_000_000, "2mbit"


class Dispatch:
    def __init__(self) -> None:
        self.loop, self.sequence = asyncio.new_event_loop(), 0
        threading.Thread(target=self.loop.run_forever, daemon=True).start()
        self.has_lost_a_backend = False
        self.client = self.wait(nats.connect(NATS))
        self.events: dict[str, list[Json]] = {"photo": [], "quiet": []}
        for kind in self.events:
            self.wait(self.client.subscribe(f"homing.{kind}.{DRIVER}", cb=self.note))
        self.wait(self.client.flush())

    def wait(self, call: Coroutine[Any, Any, T]) -> T:
        return asyncio.run_coroutine_threadsafe(call, self.loop).result()

    async def note(self, event: Msg) -> None:
        self.events[event.subject.split(".")[1]].append(json.loads(event.data))

    def ask(self, kind: str, body: str = "", **headers: object) -> Json:
        """Repeats a request for as long as its answer is `unknown`. Just after a backend's death, it may get none."""
        named = {f"Homing-{name.title()}": str(it) for name, it in headers.items()}
        subject, answer = f"homing.{kind}.{DRIVER}", Json()

        def is_known() -> bool:
            request = self.client.request(
                subject, body.encode(), 30, headers=named or None
            )
            try:
                answer.update(json.loads(self.wait(request).data))
            except nats.errors.TimeoutError:
                expect(self.has_lost_a_backend, f"{kind} {body} got no answer")
                return False
            self.has_lost_a_backend = False
            return bool(answer["result"] != "unknown")

        expect_soon(is_known, f"an answer to {kind} {body}")
        return answer

    def keep(self, update: str, **headers: object) -> str:
        self.sequence += 1
        answer = self.ask("update", update, keep=600, sequence=self.sequence, **headers)
        return str(answer["result"])

    def event(self, delivery: str, name: str | None = None) -> Json:
        def find() -> list[Json]:
            events = self.events["photo"]
            return [
                it
                for it in events
                if (it["delivery"], it.get("name")) == (delivery, name)
            ]

        expect_soon(find, f"the event of {delivery} {name}")
        return find()[0]


class Kills(Stage):
    def __init__(self, app: list[str]) -> None:
        [store] = Garage(1).nodes
        super().__init__(app, "--backends=3", bucket=store)
        self.limit_uplinks(UPLINK)
        self.dispatch = Dispatch()

    def queue(self, path: str, body: bytes, priority: str = "normal") -> None:
        kind = "text/plain" if "/" in path else "image/jpeg"
        self.phone.ask(
            f"item {path} {self.file(body)} {kind} {priority}", f"queued {path}"
        )

    def await_progress(self, path: str, sent: float) -> None:
        def is_there() -> bool:
            return any(int(it) >= sent for it in self.phone.said(f"progress {path}"))

        expect_soon(is_there, f"{sent} bytes of {path}")
        need(path not in self.phone.said("receipt"), f"{path} is done already")

    def bytes_sent(self) -> int:
        links = json.loads(self.device.sh("ip -json -stats link"))
        return sum(it["stats64"]["tx"]["bytes"] for it in links)

    def items_outlive_the_app(self) -> None:
        items = {
            "a/last": "low",
            "a": "normal",
            "a/status": "normal",
            "a/alarm": "high",
        }
        for path, priority in (items | {"a/mistake": "high"}).items():
            self.queue(path, path.encode(), priority)
        self.phone.ask("withdraw a/mistake", "withdrawn true")
        self.kill_app()
        self.start_app()
        self.phone.ask("list", f"waiting {','.join(items)}")
        self.log_in()
        self.phone.expect("receipt a/last")
        order = self.phone.said("receipt")
        expect(order == ["a/alarm", "a/status", "a", "a/last"], f"the order is {order}")
        event = self.dispatch.event("a", "status")
        carried = base64.b64decode(event["body_base64"]), event["headers"]
        expect(
            carried == (b"a/status", {"content-type": "text/plain"}),
            f"the event is {event}",
        )

    def both_ends_know_the_network(self) -> None:
        def moves_to(network: str, command: str, undo: str) -> None:
            def is_there() -> bool:
                at = self.await_place(network)
                state = self.phone.answer("state", "on")
                if state == f"{network} by udp":
                    return True
                expect_soon(
                    lambda: self.places()[-1][0] > at,
                    f"word of what has put the session on {state}",
                )
                return False

            tell = self.phone.tell
            self.move(network, lambda: tell(command), lambda: tell(undo))
            expect_soon(is_there, f"the link's state to be {network} by udp")
            self.await_network(network)

        moves_to("cellular", "down wifi", "up wifi")
        moves_to("wifi", "up wifi", "down wifi")

        def heard_ago() -> int:
            return int(self.phone.answer("heard", "heard"))

        # Beside a cold standby, the phone would ping every 1.85 s.
        self.phone.tell("down cellular")
        expect_soon(lambda: heard_ago() > 2000, "the app to see a pause")
        began = time.monotonic()
        expect(
            self.dispatch.keep("at once") == "read", "a living app's update was kept"
        )
        heard_s = heard_ago() / 1000
        expect(
            0 <= heard_s <= time.monotonic() - began, "the app has not heard the fleet"
        )

    def await_network(self, name: str) -> None:
        expect_soon(
            lambda: self.dispatch.ask("presence").get("network") == name,
            f"dispatch to see {name}",
        )

    def upload_resumes(self) -> None:
        photo, before = random.Random(0).randbytes(PHOTO_BYTES), self.bytes_sent()
        self.queue("slow", photo)
        self.await_progress("slow", PHOTO_BYTES * 0.5)
        self.kill_app()
        self.start_app("up wifi")
        # After a backend's pause, the photo can be on an older session than the newest.
        self.await_progress("slow", PHOTO_BYTES * 0.65)
        name, backends = "homing_received_packets_total", self.fleet.backends
        packets = {it.pid: it.metric(name) for it in backends}
        self.await_progress("slow", PHOTO_BYTES * 0.7)
        carrier = max(backends, key=lambda it: it.metric(name) - packets[it.pid])
        os.kill(carrier.pid, signal.SIGKILL)
        self.dispatch.has_lost_a_backend = True
        self.phone.expect("receipt slow")
        sessions = self.phone.said("connected", self.phone.first_line)
        need(len(sessions) > 1, "the wrong backend was killed")
        # Starting over after either kill would cost more than this, even with no headers.
        cost = (self.bytes_sent() - before) / PHOTO_BYTES
        expect(cost < 1.5, f"the phone sent {cost:.2f} times its photo")
        stored = self.fleet.homing("photos", "read", DRIVER, "slow")
        expect(stored == photo, "the store has other bytes")
        headers = self.dispatch.event("slow")["headers"]
        expect(headers == {"content-type": "image/jpeg"}, f"the headers are {headers}")
        print(
            f"kills: a photo cost {cost:.2f} times its bytes through a kill of the app and of its backend"
        )

    def status_passes_a_photo_that_is_then_cancelled(self) -> None:
        self.queue("stop", bytes(20_000_000))
        self.await_progress("stop", 50_000)
        self.queue("stop/status", b"left", "high")
        self.phone.expect("receipt stop/status")
        self.phone.ask("withdraw stop", "withdrawn true")
        self.phone.ask("list", "waiting ")
        status = self.fleet.homing("photos", "read", DRIVER, "stop", "status")
        expect(status == b"left", f"the ledger has the status {status!r}")

    def updates_wait_for_the_app(self) -> None:
        self.kill_app()
        route = {"key": "route"}
        for update, headers in ("old route", route), ("note", {}), ("new route", route):
            expect(
                self.dispatch.keep(update, **headers) == "kept",
                f"{update} was not kept",
            )
        expect_soon(
            lambda: self.dispatch.ask("presence")["heard_ms_ago"] > 4000,
            "dispatch to see the silence",
        )
        expect_soon(
            lambda: self.dispatch.events["quiet"], "the event that wakes the app"
        )
        expect(
            self.dispatch.events["quiet"][-1]["network"] == "wifi",
            "the event names another network",
        )
        self.backend_is_killed()
        self.dispatch.has_lost_a_backend = True

        # While this file exists, the app shows an update and never confirms it.
        hang = self.file(b"").rename("hang")
        self.start_app("up wifi")
        self.phone.expect("update note")
        self.kill_app()
        hang.unlink()
        for update in "next run", "last run":
            self.start_app("up wifi")
            self.dispatch.keep(update)
            self.phone.expect(f"confirmed {update}")
            self.kill_app()
        shown = self.phone.said("update")
        wanted = ["at once", "note", "note", "new route", "next run", "last run"]
        expect(shown == wanted, f"the app showed {shown}")
        print(
            "kills: kept updates came in order, and only the unconfirmed one came twice"
        )


if __name__ == "__main__":
    kills = Kills(sys.argv[1:])
    kills.items_outlive_the_app()
    kills.both_ends_know_the_network()
    kills.upload_resumes()
    kills.status_passes_a_photo_that_is_then_cancelled()
    kills.updates_wait_for_the_app()
    receipts = kills.phone.said("receipt")[4:]
    expect(receipts == ["slow", "stop/status"], f"the later receipts are {receipts}")
