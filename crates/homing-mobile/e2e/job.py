"""A phone and the Python dispatcher do the courier's whole job while things go wrong. The store is Garage and PostgreSQL."""

import asyncio
import json
import random
import sys
import time
from collections.abc import Callable
from contextlib import suppress

import nats
from nats.aio.client import Client
from stage import DRIVER, HOSTS, NATS, Program, Stage

from rig import depot, gateway
from rig.bucket import Garage
from rig.case import expect
from rig.network import Mend, resolve
from rig.process import ROOT

ROUTE = f"route for {DRIVER}"
# A photo takes half a second to go up, so every fault meets one on its way.
PHOTO_BYTES, UPLINK = 500_000, "8mbit"


async def settle(client: Client, driver: str, update: str, sequence: int) -> bool:
    """Retries an update until it is read or void, and says whether it was read."""
    subject, headers = f"homing.update.{driver}", {"Homing-Sequence": str(sequence)}
    while True:
        with suppress(nats.errors.Error):
            answer = await client.request(subject, update.encode(), 3, headers=headers)
            result: str = json.loads(answer.data)["result"]
            if result in ("read", "superseded"):
                return result == "read"
        await asyncio.sleep(0.05)


async def push(updates: list[str]) -> None:
    """Pushes each update until the phone has read it, with a new sequence only once one is void."""
    client = await nats.connect(NATS)
    for update in updates:
        is_read = False
        while not is_read:
            is_read = await settle(client, DRIVER, update, time.time_ns() // 1000)
            await asyncio.sleep(0.05)
    await client.close()


async def push_bursts(driver: str, has_ended: Callable[[], bool]) -> list[str]:
    """Pushes updates eight at a time and then "end", and gives those that were read. One that stays unknown holds it up."""
    client, read = await nats.connect(NATS), list[str]()
    for _ in range(80):
        first = time.time_ns() // 1000
        burst = range(first, first + 8)
        fates = await asyncio.gather(
            *(settle(client, driver, str(n), n) for n in burst)
        )
        read += (str(n) for n, is_read in zip(burst, fates, strict=True) if is_read)
    while not has_ended():
        headers = {"Homing-Sequence": str(time.time_ns() // 1000)}
        with suppress(nats.errors.Error):
            await client.request(f"homing.update.{driver}", b"end", 3, headers=headers)
        await asyncio.sleep(0.05)
    await client.close()
    return read


class Job(Stage):
    def __init__(self, app: list[str]) -> None:
        [store] = Garage(1).nodes
        super().__init__(app, f"--forward={gateway.serve(gateway.Echo)}", bucket=store)
        self.limit_uplinks(UPLINK)
        self.files, self.may_repeat = self.fleet.home, 0
        self.updates: list[str] = []
        self.pings: list[str] = []
        self.photos: dict[str, bytes] = {}
        dispatcher = str(ROOT / "examples/plain_dispatcher.py")
        self.dispatcher = Program("dispatcher", sys.executable, dispatcher, NATS)
        self.dispatcher.expect("listening")

    def work_through(self, fault: Callable[[], None], name: str = "") -> None:
        """Starts three photos, makes the fault, and then waits for those and more pings and updates."""
        name, started = name or fault.__name__, time.monotonic()
        for number in range(3):
            delivery = f"{name}-{number}"
            photo = self.photos[delivery] = random.Random(delivery).randbytes(
                PHOTO_BYTES
            )
            self.phone.ask(f"photo {delivery} {self.file(photo)}", f"queued {delivery}")
        time.sleep(0.2)
        unconfirmed = len(self.photos) - len(self.phone.said("receipt"))
        fault()
        messages = [f"{name}-{number}" for number in range(10)]
        self.phone.tell(*(f"ping {ping}" for ping in messages))
        asyncio.run(asyncio.wait_for(push(messages), 60))
        asyncio.run(asyncio.wait_for(self.set_latest(messages), 60))
        self.pings += messages
        self.updates += messages
        self.phone.expect(f"update {messages[-1]}")
        for ping in messages:
            self.dispatcher.expect(f"ping {DRIVER} {ping}")
        for delivery in self.photos:
            self.phone.expect(f"receipt {delivery}")
            self.dispatcher.expect(f"photo {DRIVER} {delivery}")
        print(
            f"{name}: {unconfirmed} photos were under way, and all was done in {time.monotonic() - started:.1f} s"
        )

    async def set_latest(self, values: list[str]) -> None:
        """Returns once dispatch has the last."""
        client = await nats.connect(NATS)
        positions = await client.subscribe(f"homing.latest.{DRIVER}.position")
        await client.flush()
        self.phone.tell(*(f"latest position {it}" for it in values))
        while (await positions.next_msg(60)).data != values[-1].encode():
            pass
        await client.close()

    def log_in(self) -> None:
        super().log_in()
        self.dispatcher.expect(f"route {DRIVER} read")
        # If an answer is late, the standby's handshake may win.
        self.await_place("wifi")

    def app_is_killed(self) -> None:
        self.kill_app()
        # The app says a receipt before it confirms it, so the last may come again.
        self.may_repeat = len(self.phone.said("receipt"))
        self.start_app("up wifi", "up cellular", "wake")

    def shut_down(self) -> None:
        since = len(self.dispatcher.lines)
        assert self.phone.process.stdin
        self.phone.process.stdin.close()
        expect(self.phone.process.wait(60) == 0, "the app did not shut down cleanly")
        self.dispatcher.expect(f"departed {DRIVER}", since)
        self.phone.reader.join()

    def restart(self, *commands: str) -> None:
        since = len(self.dispatcher.lines)
        self.start_app(*commands)
        self.dispatcher.expect(f"route {DRIVER} read", since)

    def visit_depots(self) -> None:
        def work_behind(name: str, mend: Mend, *commands: str) -> None:
            """Wi-Fi is the only network, and must carry the app's first session by TCP."""
            self.restart("up wifi", *commands)
            self.phone.ask("state", "on wifi by tcp")
            self.work_through(lambda: None, name)
            self.shut_down()
            mend()

        self.shut_down()
        work_behind("firewall", depot.block_udp("wifi"))
        resolve("")
        for name, has_password in ("proxy", False), ("proxy_with_password", True):
            squid = depot.Squid("10.1.0.1", HOSTS, has_password)
            work_behind(name, squid.enforce("wifi"), f"proxy wifi {squid.url}")
        resolve(HOSTS)
        allow_udp = depot.block_udp("wifi")
        work_behind("nginx", depot.Nginx(self.fleet).enforce("wifi"))
        allow_udp()
        self.restart("up wifi")
        self.phone.ask("up cellular\ncharging", "standby cellular")

    def try_streams_and_mistakes(self) -> None:
        data = self.file(random.Random(0).randbytes(PHOTO_BYTES))
        chain, key = (self.files / name for name in ("client.pem", "client.key"))
        identity = self.file(chain.read_bytes() + key.read_bytes())
        self.phone.ask(f"echo {data} {self.files}/ca.pem {identity}", "echo same")
        self.phone.ask(f"echo {data} {chain} {identity}", "echo untrusted")
        self.phone.ask(f"photo {'x' * 65} {data}", "invalid photo")
        taken = next(iter(self.photos))
        self.phone.ask(f"photo {taken} {data}", f"refused {taken} conflict")
        if self.is_kotlin:
            token = self.fleet.token("bob")
            self.phone.ask(f"cancel bob {token}", "cancelled bob")
            self.dispatcher.expect("photo bob backlog-59")
            events = list(dict.fromkeys(self.dispatcher.said("photo bob")))
            backlog = [f"backlog-{number}" for number in range(60)]
            expect(events == backlog, f"photos' events are out of order: {events}")
            self.push_through_shutdowns("bob")

    def push_through_shutdowns(self, driver: str) -> None:
        started = time.monotonic()
        bursts = push_bursts(driver, lambda: "shown end" in self.phone.lines)
        read = asyncio.run(asyncio.wait_for(bursts, 120))
        shown = [update for update in self.phone.said("shown") if update.isdigit()]
        expect(shown == read, f"{read} were read, but {shown} were shown")
        print(
            f"shutdowns: {len(read)} updates were shown and read in {time.monotonic() - started:.1f} s"
        )

    def check_everything(self) -> None:
        self.phone.ask("list", "waiting ")
        self.shut_down()

        updates = self.phone.said("update")
        own = [update for update in updates if update != ROUTE]
        expect(own == self.updates, f"updates were not read once and in order: {own}")
        routes = self.dispatcher.said(f"route {DRIVER}").count("read")
        expect(
            updates.count(ROUTE) == routes, "a route was not read as often as reported"
        )
        pings = self.dispatcher.said(f"ping {DRIVER}")
        expect(
            list(dict.fromkeys(pings)) == self.pings,
            f"pings were lost or out of order: {pings}",
        )
        receipts = self.phone.said("receipt")
        last, following = (receipts + [""])[self.may_repeat - 1 :][:2]
        if last == following and last.startswith("app_is_killed"):
            del receipts[self.may_repeat]
        expect(receipts == list(self.photos), "a receipt came twice or out of turn")
        for delivery, photo in self.photos.items():
            stored = self.fleet.homing("photos", "read", DRIVER, delivery)
            expect(stored == photo, f"the store has other bytes for {delivery}")
        print(
            f"phone: {len(own)} updates and {routes} routes were read once, {len(self.pings)} pings arrived"
            f" ({len(pings) - len(self.pings)} twice), and {len(self.photos)} photos are in the store"
        )


def main(app: list[str]) -> None:
    job = Job(app)
    job.log_in()
    for move in job.wifi_is_lost, job.wifi_returns, job.wifi_goes_silent:
        job.work_through(move)
    job.mend_wifi()
    session = job.session()
    job.work_through(job.backend_is_killed)
    expect(job.session() != session, "the wrong backend was killed")
    job.work_through(job.app_is_killed)
    job.try_streams_and_mistakes()
    job.visit_depots()
    job.check_everything()


if __name__ == "__main__":
    main(sys.argv[1:])
