"""A driver's app on the phone library, through the bindings that its own generator writes.
The director kills it and starts it again on the same folder. It dials a balancer itself."""

import asyncio
import importlib
import io
import itertools
import random
import sys
import time
from pathlib import Path
from typing import Any

from . import plan
from .layout import public_name, public_port, text
from .notes import note, until_input_closes

BALANCER = text((public_name(1), public_port(public_name(1))))


class App:
    def __init__(self, library: Any, phone: plan.Phone) -> None:
        self.phone, self.stopping = phone, False
        self.networks = library.Networks(standby=True)
        self.access = type("Access", (library.NetworkAccess,), self.methods())()
        login = type("Login", (library.TokenProvider,), {"token": self.token})()
        settings = library.Settings(
            address=BALANCER,
            server_name="localhost",
            roots=Path("fleet/ca.pem").read_text(),
            identity=None,
        )
        self.courier = library.Courier(
            settings, "app-folder", login, self.networks, phone.driver
        )

    def methods(self) -> dict[str, object]:
        """Loopback is every network, so a socket needs no tying to one."""
        return {"bind": lambda _, descriptor: None, "resolve": lambda _, host: [host]}

    def note(self, kind: str, **fields: object) -> None:
        note(kind, phone=self.phone.number, **fields)

    def facts(self, delivery: str) -> dict[str, str]:
        file = f"sent/{self.phone.number}-{delivery}"
        return {"driver": self.phone.driver, "delivery": delivery, "file": file}

    async def token(self) -> str:
        return Path(f"tokens/{self.phone.number}").read_text()

    async def roam(self) -> None:
        for number in itertools.count():
            self.networks.up(f"network-{number}", number, self.access)
            self.networks.down(f"network-{number - random.choice([1, 2])}")
            self.networks.down(f"network-{number - 2}")
            await asyncio.sleep(random.uniform(1, 3))

    async def read_updates(self) -> None:
        while True:
            self.note("update_read", text=(await self.courier.peek_update()).decode())
            self.courier.confirm_update()

    async def read_outcomes(self) -> None:
        while True:
            outcome = await self.courier.peek_photo_outcome()
            facts = self.facts(outcome.delivery)
            if outcome.refusal is None:
                self.note("receipt", receipt=None, **facts)
            else:
                self.note("refused", error=str(outcome.refusal), **facts)
            self.courier.confirm_photo_outcome()

    async def deliver(self) -> None:
        while not self.stopping:
            facts = self.facts(f"parcel-{time.time_ns()}")
            photo = random.randbytes(random.randrange(16, 100_000))
            Path(facts["file"]).write_bytes(photo)
            await self.courier.queue_photo(facts["delivery"], photo)
            self.note("queued", **facts)
            await asyncio.sleep(0.4)
        while self.courier.queued_photos():
            await asyncio.sleep(0.1)


async def main() -> None:
    library = importlib.import_module("homing_mobile")
    library.uniffi_set_default_event_loop(asyncio.get_running_loop())
    app = App(library, next(p for p in plan.load().values() if p.app == "library"))
    async with asyncio.TaskGroup() as group:
        jobs = (app.roam(), app.read_updates(), app.read_outcomes())
        tasks = [group.create_task(job) for job in jobs]
        deliveries = group.create_task(app.deliver())
        await until_input_closes()
        app.stopping = True
        await deliveries
        for task in tasks:
            task.cancel()
    await app.courier.shutdown()
    app.note("done")


if __name__ == "__main__":
    assert isinstance(sys.stdout, io.TextIOWrapper)
    sys.stdout.reconfigure(line_buffering=True)
    asyncio.run(main())
