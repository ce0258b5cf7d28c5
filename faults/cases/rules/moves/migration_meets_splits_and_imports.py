"""What the last release has written, split or backed up meets this release's migration."""

import contextlib
import itertools
import random
import sqlite3
from contextlib import closing
from pathlib import Path

from faults.cases.migrations import killed_at, migrate, new
from faults.kit.earlier import EarlierSite
from faults.kit.split import driver_in, start_app
from faults.kit.tools import Site
from rig.case import case, expect, need, say, until
from rig.postgres import Ledger, Postgres, program
from rig.process import HOMING, ROOT, run, sh

PHOTO = random.Random(1).randbytes(50_000)
DRIVERS = driver_in(1), driver_in(2)
TABLES = "photos kept key_marks barred skipped_epochs epoch_ends remnants migrations"


def narrow(*places: tuple[Postgres, str]) -> str:
    """Makes these copies the parts of one ledger, and gives its setting."""
    urls = [f"postgres://homing@127.0.0.1:{it.port}/{name}" for it, name in places]
    for part, url in enumerate(urls, 1):
        words = "-v", "ON_ERROR_STOP=1", "-v", f"part={part}", "-v", "parts=2"
        run(program("psql"), url, *words, "-f", ROOT / "deploy/split-ledger.sql")
    return " ".join(f"{it}?standby=none" for it in urls)


def push(site: Site, driver: str, sequence: int) -> str:
    answer = site.ask(f"update.{driver}", sequence=sequence, keep=1, key="route")
    return str(answer["result"])


def used_site(ledger: Ledger | None) -> EarlierSite:
    """The last release has recovered it, and has given each driver a small item and a key's mark. It is stopped."""
    site = EarlierSite("cf46680e", dispatch=True, ledger=ledger)
    site.stop()
    site.photos("recover")
    site.start()
    for driver in DRIVERS:
        need(push(site, driver, 2) == "kept", "the route is not kept")
        app = start_app(site.fleet, driver)
        Path(driver, "note").write_text("porch")
        app.do("upload parcel note note")
        app.kill()
    need(until(lambda: len(site.events()["events"]) == 2, 30), "there are no events")
    site.stop()
    return site


def expect_whole(site: Site) -> None:
    """Starts this release's backend on what `used_site` has left."""
    site.fleet.program = site.backend.argv[0] = HOMING
    site.start()
    for driver in DRIVERS:
        expect(site.read(driver, "parcel", "note") == b"porch", "an item is gone")
        expect(push(site, driver, 1) == "superseded", "a replaced route is kept")
    bodies = [it.get("body_base64") for it in site.events({"part": 0})["events"]]
    expect(bodies == ["cG9yY2g="] * 2, f"the events have {bodies}")


@case()
def ledger_that_was_split_in_use_can_be_finished(control: bool) -> None:
    """As in the manual, it is copied while an old backend holds a lease. In the control that has stopped."""
    site = EarlierSite("cf46680e", ledger=(ledger := Ledger()))
    site.store(DRIVERS[1], "parcel", PHOTO)
    migrate(site.fleet)
    if control:
        site.stop()
    (second := Postgres()).follow(ledger.primary)
    second.promote()
    if not control:
        site.stop()
    site.put("courier.ledger", narrow((ledger.primary, "homing"), (second, "homing")))
    site.start()
    refusal = new(site.fleet, "photos", "migrate", "--finish")
    expect(refusal.returncode == 1, f"beside an old backend it says {refusal}")
    expect(second.sql("SELECT format FROM homing.head") == "1", "a part is shut early")
    site.upgrade()
    site.start()
    migrate(site.fleet, "--finish")
    expect(second.sql("SELECT format FROM homing.head") == "2", "a part is left open")
    expect(site.read(DRIVERS[1], "parcel") == PHOTO, "the photo is gone")


@case()
def read_only_backup_of_the_last_release_is_imported(control: bool) -> None:
    """Its ledger cannot be given the new tables. In the control it can."""
    site = EarlierSite("cf46680e")
    site.store("ann", "parcel", PHOTO)
    site.store_item("parcel", "note", b"porch")
    site.stop()
    sh(f"mkdir backup; mount -t tmpfs none backup; cp -a {site.folder}/. backup")
    sh(f"mount -o remount,{'rw' if control else 'ro'} none backup")
    site.fleet.program = HOMING
    listed = site.photos(
        "list", f"--set=courier.photos={Path.cwd()}/backup", check=False
    )
    expect(len(listed.stdout.splitlines()) == 2, f"`list` says {listed}")
    site.put("courier.photos", f"{Path.cwd()}/later")
    site.photos("create")
    done = site.photos("import", "backup", check=False)
    expect(done.returncode == 0, f"`import` says {done.stderr}")
    expect(site.read("ann", "parcel") == PHOTO, "the photo has not come")
    expect(site.read("ann", "parcel", "note") == b"porch", "the item has not come")
    # This release's own folder opens so too.
    sh("mount --bind later later; mount -o remount,bind,ro none later")
    expect(len(site.listed()) == 2, "a read-only folder of this release is not listed")
    # A backup may leave out the log's index, and so may a program that exits while it closes the ledger.
    sh("umount later; mkdir unindexed")
    with contextlib.closing(sqlite3.connect("later/v2/ledger.sqlite")) as ledger:
        ledger.executescript(
            "CREATE TABLE aside AS SELECT * FROM head; DELETE FROM head;"
            "PRAGMA wal_checkpoint(TRUNCATE);"
            "INSERT INTO head SELECT * FROM aside; DROP TABLE aside"
        )
        sh("cp -a later/. unindexed; rm unindexed/v2/ledger.sqlite-shm")
    sh("mount --bind unindexed later; mount -o remount,bind,ro none later")
    listed = site.photos("list", check=False)
    expect(len(listed.stdout.splitlines()) == 2, f"with no index, it says {listed}")
    # The last program to close a ledger may delete its log.
    sh("umount later")
    with contextlib.closing(sqlite3.connect("later/v2/ledger.sqlite")) as ledger:
        ledger.execute("SELECT * FROM head").fetchall()
    need(not Path("later/v2/ledger.sqlite-wal").exists(), "the log is still there")
    sh("mount --bind later later; mount -o remount,bind,ro none later")
    listed = site.photos("list", check=False)
    expect(len(listed.stdout.splitlines()) == 2, f"with no log, `list` says {listed}")


@case()
def killed_finish_of_a_split_ledger_loses_nothing(control: bool) -> None:
    """Each run is killed one transaction later than the last, until one ends. In the control none is."""
    site, server = used_site(ledger := Ledger()), ledger.primary
    migrate(site.fleet)
    server.sql("CREATE DATABASE second TEMPLATE homing", "postgres")
    names = "homing", "second"
    url = narrow(*((server, it) for it in names))
    site.put("courier.ledger", url)
    for name in names:
        server.sql(f"CREATE DATABASE {name}_twin TEMPLATE {name}", "postgres")
    migrate(
        site.fleet, "--finish", f"--set=courier.ledger={url.replace('?', '_twin?')}"
    )
    for step in itertools.count(1000 if control else 1):
        if not killed_at(step, ledger, site.fleet, url):
            break
    say(step - 1, "steps")
    need(step > 20, "too few steps were seen")
    rows = "".join(
        f"SELECT it FROM homing.{it} it ORDER BY 1;" for it in TABLES.split()
    )
    for name in names:
        found = server.sql(rows, name)
        expect(
            found == server.sql(rows, f"{name}_twin"), f"{name} is left with {found}"
        )
    expect_whole(site)


@case()
def killed_migration_of_an_own_ledger_loses_nothing(control: bool) -> None:
    """Each run is killed one write later than the last, until one ends. In the control none is."""
    site = used_site(None)
    sh(f"cp -a {site.folder} twin")
    migrate(site.fleet, "--finish", f"--set=courier.photos={Path.cwd()}/twin")
    finish = HOMING, "photos", "migrate", "--finish", "--config", site.fleet.config
    for step in itertools.count(10_000 if control else 1):
        kill = "-e", "trace=pwrite64", "-e", f"inject=pwrite64:signal=KILL:when={step}"
        done = run("strace", "-fqq", "-o", "/dev/null", *kill, *finish, check=False)
        expect(done.returncode <= 0, f"after {step - 1} kills it says {done.stderr}")
        if not done.returncode:
            break
    say(step - 1, "steps")
    need(step > 20, "too few steps were seen")

    def rows(folder: Path) -> list[set[object]]:
        with closing(sqlite3.connect(folder / "v2/ledger.sqlite")) as ledger:
            return [{*ledger.execute(f"SELECT * FROM {it}")} for it in TABLES.split()]

    expect(rows(site.folder) == rows(Path("twin")), f"it has {rows(site.folder)}")
    expect_whole(site)


@case()
def backup_from_before_the_migration_is_recovered(control: bool) -> None:
    """It is restored after the finish. In the control the backup is of the finished ledger."""
    site = used_site(ledger := Ledger())
    early = ledger.back_up()
    migrate(site.fleet, "--finish")
    backup = ledger.back_up() if control else early
    expect_whole(site)
    site.store("ann", "parcel", PHOTO)
    site.stop()
    ledger.restore(backup)
    site.photos("recover")
    migrate(site.fleet, "--finish")
    site.start()
    expect(site.read("ann", "parcel") == PHOTO, "the later photo has no receipt")
    expect(push(site, DRIVERS[0], 1) == "superseded", "a replaced route is kept")


@case()
def unfinished_own_ledger_moves_and_is_finished(control: bool) -> None:
    """The last release's backend then runs on the database. In the control the ledger is finished first."""
    site = used_site(None)
    if control:
        migrate(site.fleet, "--finish")
    site.put("courier.ledger", Ledger().url())
    site.fleet.program = HOMING
    site.photos("create")
    if not control:
        site.start()
        expect(push(site, DRIVERS[0], 1) == "superseded", "a replaced route is kept")
        site.stop()
    migrate(site.fleet, "--finish")
    expect_whole(site)
