"""What the operator's finds share: a small fleet, phones, dispatch's requests and `homing photos`."""

import asyncio
import itertools
import json
import subprocess
import time
from pathlib import Path
from typing import Any

import nats

from rig import bucket, config
from rig.case import need, say, until
from rig.fleet import PUBLIC, Fleet, drain, wait_ready
from rig.nats import Nats
from rig.postgres import Ledger
from rig.process import EXAMPLES, HOMING, UPLOAD, Probe, Process

NUMBERS = itertools.count()


class Site:
    """One balancer and one backend, whose settings are always the operator's."""

    def __init__(self, dispatch: bool = False, **options: Any) -> None:
        self.fleet = Fleet(**options)
        self.folder = options.get("folder") or self.fleet.home / "photos"
        self.put("backend.drain", "1s")
        if dispatch:
            self.add_dispatch()
        self.fleet.balancer(listen=PUBLIC).start()
        self.backend = self.fleet.backend(program=HOMING)
        self.backend.set_option("--config", self.fleet.config)
        self.start()

    def put(self, key: str, value: object) -> None:
        config.put(self.fleet.config, key, value)

    def add_dispatch(self) -> None:
        self.nats = Nats().start()
        self.put("dispatch.nats", [self.nats.url])

    def start(self) -> None:
        wait_ready(self.backend.start(), *self.fleet.balancers)
        is_usable = until(lambda: self.backend.metric("homing_photo_store_ready"), 30)
        need(is_usable, "the backend cannot use the store")

    def stop(self) -> None:
        drain(self.backend)

    def new_bucket(self) -> list[str]:
        """Starts MinIO and PostgreSQL, and gives the options that name them."""
        self.minio, self.ledger = bucket.Minio().start(), Ledger()
        return [*self.minio.options(), f"--set=courier.ledger={self.ledger.url()}"]

    def name_the_bucket(self) -> None:
        bucket.name_in(self.fleet.config, self.minio.endpoint)
        self.put("courier.ledger", self.ledger.url())

    def photos(self, *words: object, check: bool = True) -> Any:
        done = self.fleet.homing("photos", *map(str, words), check=False)
        plain = [it for it in map(str, words) if not it.startswith("--set")]
        say(
            "photos",
            *plain,
            "->",
            done.returncode,
            done.stdout[-900:],
            done.stderr[-900:],
        )
        need(not (check and done.returncode), f"{plain} failed: {done.stderr}")
        return done

    def listed(self, *more: str) -> list[dict[str, Any]]:
        return [json.loads(it) for it in self.photos("list", *more).stdout.splitlines()]

    def read(self, *names: str) -> bytes | None:
        """`None` if the command says that there is no such whole photo."""
        argv = HOMING, "photos", "read", *names, "--config", self.fleet.config
        done = subprocess.run([*map(str, argv)], capture_output=True, check=False)
        need(done.returncode in (0, 1), f"read failed: {done.stderr!r}")
        return None if done.returncode else done.stdout

    def send(
        self, driver: str, delivery: str, photo: bytes, seconds: float = 20
    ) -> str:
        """Gives `receipt`, `no answer`, or the app's error."""
        return send(self.fleet.ca, self.fleet.token(driver), delivery, photo, seconds)

    def store(self, driver: str, delivery: str, photo: bytes) -> None:
        outcome = self.send(driver, delivery, photo)
        need(outcome == "receipt", f"{delivery} has no receipt: {outcome}")

    def store_item(self, delivery: str, name: str, body: bytes, kind: str = "") -> None:
        """One of Ann's named items, with `kind` as its content-type."""
        file = Path(f"item{next(NUMBERS)}")
        file.write_bytes(body)
        app = Probe("items", PUBLIC, self.fleet.ca, self.fleet.token())
        app.do(f"upload {delivery} {name} {file} {kind}".strip())
        app.kill()

    def listen(self, driver: str) -> Process:
        server = PUBLIC, "localhost", self.fleet.ca
        return Process(driver, EXAMPLES / "listen", *server, self.fleet.token(driver))

    def ask(self, subject: str, body: bytes = b"", **headers: object) -> dict[str, Any]:
        return ask(self.nats.url, subject, body, **headers)

    def events(self, place: object = None) -> dict[str, Any]:
        return self.ask("photos", json.dumps(place or {}).encode())

    def revoke(self, driver: str) -> None:
        answer = self.ask(f"revoke.{driver}", sequence=time.time_ns() // 1000)
        need(answer["result"] == "revoked", f"{driver} is not revoked: {answer}")


def send(ca: Path, token: str, delivery: str, photo: bytes, seconds: float = 20) -> str:
    file = Path(f"photo{next(NUMBERS)}")
    file.write_bytes(photo)
    app = Process("upload", UPLOAD, PUBLIC, "localhost", ca, token, delivery, file)
    if until(lambda: not app.is_running(), seconds):
        outcome = app.log().strip() if app.child.poll() else "receipt"
    else:
        outcome = "no answer"
    app.kill()
    say(f"upload of {delivery}: {outcome}")
    return outcome


def ask(url: str, subject: str, body: bytes = b"", **headers: object) -> dict[str, Any]:
    """Repeats a request while it has no answer, or `unknown`."""

    async def request() -> dict[str, Any]:
        client, answer = await nats.connect(url), {"result": "no answer"}
        named = {f"Homing-{key.title()}": str(it) for key, it in headers.items()}
        end = time.monotonic() + 30
        while answer["result"] in ("no answer", "unknown") and time.monotonic() < end:
            try:
                reply = await client.request(
                    f"homing.{subject}", body, 11, headers=named or None
                )
                answer = json.loads(reply.data)
            except nats.errors.Error:
                pass
            await asyncio.sleep(0.1)
        await client.close()
        return answer

    answer = asyncio.run(request())
    say(subject, body[:80], "->", str(answer)[:600])
    return answer
