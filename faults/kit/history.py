"""Plays a seeded history of uploads and operator's commands on a real site, against a model of what was confirmed.

rig/run faults/kit/history.py SEED
"""

import hashlib
import itertools
import random
import sys
import time
from collections.abc import Callable
from dataclasses import dataclass, replace
from datetime import UTC, datetime
from pathlib import Path
from typing import Any

from faults.kit.tools import Site
from rig import photos
from rig.case import expect, need, say, until
from rig.fleet import PUBLIC
from rig.postgres import Ledger, Postgres, program
from rig.process import HOMING, ROOT, Probe, Process, run

Names = tuple[str, str, str]
# The two drivers are in different parts of a split ledger. A note is small enough for the ledger alone.
NAMES = list(itertools.product(["ann", "bob"], ["1", "2"], ["", "scan", "note"]))
STEPS = 40


@dataclass(frozen=True)
class Item:
    body: bytes
    kind: str
    is_erased: bool = False

    @property
    def digest(self) -> str:
        return hashlib.sha256(self.body).hexdigest()


@dataclass
class Backup:
    folder: Path | None
    ledger: Path | None
    items: dict[Names, Item]
    deletions: list[list[str]]


class History:
    def __init__(self, seed: int) -> None:
        self.random, self.numbers = random.Random(seed), itertools.count()
        self.site, self.is_running = Site(dispatch=True), True
        self.store: photos.Folder | photos.Bucket = photos.Folder(self.site.folder)
        self.database: Ledger | None = None
        self.parts = 1
        self.backup: Backup | None = None
        self.items: dict[Names, Item] = {}
        self.erased: set[bytes] = set()
        self.revoked: list[str] = []
        self.kept: list[str] = []
        self.places: dict[int, object] = {}
        self.events: list[dict[str, Any]] = []
        self.daily: list[Callable[[], None]] = [self.keep, self.revoke, self.follow]
        self.daily += [self.upload] * 8 + [self.erase] * 2

    def play(self) -> None:
        rare = [self.back_up, self.back_up, self.mend, self.restore_ledger]
        rare += [self.restore_folder, self.move_ledger, self.move_to_bucket, self.split]
        for _ in range(STEPS):
            self.take(self.daily + rare)
        self.check_promises()

    def take(self, steps: list[Callable[[], None]]) -> None:
        step = self.random.choice(steps)
        say("step:", step.__name__)
        step()
        self.check_store()

    def serve(self, is_running: bool) -> None:
        if is_running != self.is_running:
            (self.site.start if is_running else self.site.stop)()
        self.is_running = is_running

    def command(self, *words: object, statuses: tuple[int, ...] = (0,)) -> None:
        """It is killed at some point, and then run again."""
        config = self.site.fleet.config
        first = Process("killed", HOMING, "photos", *map(str, words), "-c", config)
        time.sleep(self.random.expovariate(1 / 0.06))
        first.kill()
        done = self.site.photos(*words, check=False)
        expect(done.returncode in statuses, f"{words[0]} fails: {done.stderr}")

    def send(self, names: Names, item: Item) -> str:
        self.serve(True)
        Path("item").write_bytes(item.body)
        (driver, delivery, name), fleet = names, self.site.fleet
        (home := Path(f"app{next(self.numbers)}")).mkdir()
        login = PUBLIC, fleet.ca, fleet.token(driver)
        app = Probe("items", *login, enter=["env", "-C", str(home)])
        answer = app.ask(f"upload {delivery} {name or '-'} ../item {item.kind}", 90)
        app.kill()
        return answer

    def upload(self) -> None:
        names = self.random.choice(NAMES)
        size = 100 if names[2] == "note" else 20_000
        item = Item(self.random.randbytes(size), f"image/x{next(self.numbers)}")
        standing = self.items.setdefault(names, item)
        item = self.random.choice([item, standing])
        wanted = "ok" if item == standing else "different"
        answer = self.send(names, item)
        expect(wanted in answer, f"{names} gets: {answer}")

    def erase(self) -> None:
        names, forgets = self.random.choice(NAMES), self.random.random() < 0.6
        chosen = names[: self.random.randint(1, 3)]
        words = [f"--{a}={b}" for a, b in zip(["driver", "delivery", "name"], chosen)]
        words = ["delete", *words, *["--forget"] * forgets]
        self.command(*words)
        if self.backup:
            now = datetime.now(UTC).isoformat()
            self.backup.deletions.append([*words, f"--before={now}"])
        for names in [it for it in self.items if it[: len(chosen)] == chosen]:
            item = self.items.pop(names)
            self.erased.add(item.body)
            if not forgets:
                self.items[names] = replace(item, is_erased=True)

    def keep(self, driver: str = "") -> None:
        self.serve(True)
        self.kept.append(driver := driver or f"away{next(self.numbers)}")
        answer = self.site.ask(f"update.{driver}", b"route", sequence=1, keep=86400)
        need(answer["result"] == "kept", f"the update is not kept: {answer}")

    def revoke(self, driver: str = "") -> None:
        self.serve(True)
        self.revoked.append(driver := driver or f"gone{next(self.numbers)}")
        self.site.revoke(driver)

    def follow(self) -> None:
        self.serve(True)
        for part in range(self.parts):
            answer = self.site.events(self.places.get(part, {"part": part}))
            expect(answer["result"] == "events", f"a follower is told: {answer}")
            self.events += answer["events"]
            self.places[part] = answer["next"]

    def back_up(self) -> None:
        self.serve(False)
        ledger, folder = self.database.back_up() if self.database else None, None
        if isinstance(self.store, photos.Folder):
            folder = Path(f"backup{next(self.numbers)}")
            run("cp", "-a", self.store.root, folder)
        self.backup = Backup(folder, ledger, dict(self.items), [])

    def mend(self) -> None:
        """The store loses the files that a backup has, and that is imported."""
        if self.backup and self.backup.folder and isinstance(self.store, photos.Folder):
            saved = {it.body for it in self.backup.items.values()}
            for key in self.store.keys("v1/photos") + photos.written(self.store):
                if self.store.read(key) in saved:
                    (self.store.root / key).unlink()
            self.command("import", self.backup.folder)

    def restore_folder(self) -> None:
        """The folder goes back, with any ledger of its own, and the newer one is imported."""
        if self.backup and self.backup.folder and isinstance(self.store, photos.Folder):
            self.serve(False)
            newer = self.store.root.rename(f"newer{next(self.numbers)}")
            run("cp", "-a", self.backup.folder, self.store.root)
            self.command("recover", statuses=(0, 1))
            self.command("import", newer)
            if not self.database:
                self.repeat(self.keep, self.kept)

    def restore_ledger(self) -> None:
        """The ledger goes back, and the operator follows the manual. Phones then send what no file holds."""
        if not (self.backup and self.backup.ledger and self.database) or self.parts > 1:
            return
        self.serve(False)
        self.database.restore(self.backup.ledger)
        self.command("recover", statuses=(0, 1))
        for deletion in self.backup.deletions:
            self.command(*deletion)
        self.command("recover")
        for names, item in list(self.items.items()):
            saved = self.backup.items.get(names)
            if item.is_erased and not (saved and saved.body == item.body):
                del self.items[names]
            elif not item.is_erased:
                is_back = self.site.read(*filter(None, names)) == item.body
                expect(is_back or names[2] == "note", f"{names} has lost its receipt")
                expect("ok" in self.send(names, item), f"{names} is refused")
        self.repeat(self.keep, self.kept)
        self.repeat(self.revoke, self.revoked)

    def repeat(self, request: Callable[[str], None], drivers: list[str]) -> None:
        for _ in range(len(drivers)):
            request(drivers.pop(0))

    def move_ledger(self) -> None:
        if not self.database:
            self.database = Ledger()
            self.site.put("courier.ledger", self.database.url())
            self.command("create")
            self.serve(False)

    def move_to_bucket(self) -> None:
        if not self.database:
            target = self.site.new_bucket()
            self.command("create", *target)
            self.command("import", self.site.folder, *target)
            for _ in range(8):
                self.take(self.daily)
            self.serve(False)
            final = ["--final"] * self.random.randint(0, 1)
            self.command("import", self.site.folder, *final, *target)
            self.site.name_the_bucket()
            self.database = self.site.ledger
            self.store = photos.Bucket(self.site.minio.endpoint)

    def split(self) -> None:
        if self.database and self.parts == 1:
            self.serve(False)
            servers = self.database.primary, Postgres()
            servers[1].follow(servers[0])
            servers[1].promote()
            urls = [f"postgres://homing@127.0.0.1:{it.port}/homing" for it in servers]
            for part, url in enumerate(urls, 1):
                words = "-vON_ERROR_STOP=1", f"-vpart={part}", "-vparts=2"
                run(
                    program("psql"), url, *words, "-f", ROOT / "deploy/split-ledger.sql"
                )
            self.site.put(
                "courier.ledger", " ".join(f"{it}?standby=none" for it in urls)
            )
            self.parts = 2

    def whole(self) -> dict[Names, Item]:
        return {names: it for names, it in self.items.items() if not it.is_erased}

    def check_store(self) -> None:
        listed = {
            (it["driver"], it["delivery"], it.get("name", "")): facts(it)
            for it in self.site.listed()
        }
        wanted = {names: (it.digest, it.kind) for names, it in self.whole().items()}
        wrong = {it for it, _ in listed.items() ^ wanted.items()}
        expect(not wrong, f"the receipts of {wrong} are not as confirmed")
        for area in "v1/photos", "v1/conflicts", "v2/photos":
            for key in self.store.keys(area):
                expect(self.store.read(key) not in self.erased, f"{key} was erased")

    def check_promises(self) -> None:
        def are_announced() -> bool:
            self.follow()
            wanted = {(it.digest, it.kind) for it in self.whole().values()}
            return wanted <= set(map(facts, self.events))

        self.command("verify")
        self.check_store()
        expect(until(are_announced, 60, 0.5), "a follower lacks a receipt's event")
        for driver in self.kept:
            expect(
                self.site.listen(driver).line(60) == "0 route", "a kept update is lost"
            )
        for driver in self.revoked:
            answer = self.site.send(driver, "1", b"photo", 60)
            expect("token" in answer, f"a revoked driver gets: {answer}")


def facts(line: dict[str, Any]) -> tuple[object, object]:
    return line["sha256"], line.get("headers", {}).get("content-type")


if __name__ == "__main__":
    History(int(sys.argv[1])).play()
