"""The ledger's migration from the last release, on real PostgreSQL and beside that release's own programs."""

import contextlib
import itertools
import socket
import subprocess
import threading
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from faults.cases.upgrades import send
from rig import config
from rig.case import case, expect, expect_soon, need, say, until
from rig.fleet import PUBLIC, Fleet, Node, drain, wait_ready
from rig.postgres import Ledger, program
from rig.process import HOMING, release, run

OLD = release("cf46680e")
REMEDY = "homing photos migrate"


def new(fleet: Fleet, *words: str) -> subprocess.CompletedProcess[str]:
    """Runs a command of this release, whichever made the fleet."""
    return run(HOMING, *words, "--config", fleet.config, check=False)


def migrate(fleet: Fleet, *words: str) -> None:
    done = new(fleet, "photos", "migrate", *words)
    expect(done.returncode == 0, f"the migration says: {done.stderr}")


def old_fleet(ledger: Ledger | None) -> Fleet:
    fleet = Fleet(ledger=ledger, program=OLD)
    fleet.balancer(listen=PUBLIC).start()
    return fleet


def replace(fleet: Fleet, backend: Node, successor: Path) -> Node:
    later = fleet.backend(program=successor).start()
    wait_ready(later)
    drain(backend)
    return later


def expect_receipts(fleet: Fleet, deliveries: list[str], another: str) -> None:
    """The earlier deliveries still have their photos, and another gets one."""
    for delivery in deliveries:
        rival = send(fleet, "ann", delivery, "a rival")
        expect("different photo" in rival, f"a rival for {delivery}: {rival}")
    answer = send(fleet, "ann", another, another)
    expect("is stored" in answer, f"{another}: {answer}")
    deliveries.append(another)


@case()
def migration_outlasts_a_failover_and_a_return(control: bool) -> None:
    """The backends' role does not own the tables, and a third role migrates."""
    ledger = Ledger(standby=True)
    fleet, sent = old_fleet(ledger), list[str]()
    ledger.sql("""CREATE ROLE courier LOGIN; CREATE ROLE admin LOGIN SUPERUSER;
        GRANT USAGE ON SCHEMA homing TO courier;
        GRANT SELECT, INSERT, UPDATE, DELETE ON ALL TABLES IN SCHEMA homing TO courier""")
    owner = ledger.url
    setattr(ledger, "url", lambda way=0: owner(way).replace("//homing@", "//courier@"))  # noqa: B010
    config.put(fleet.config, "courier.ledger", owner().replace("//homing@", "//admin@"))
    backend = fleet.backend(program=OLD).start()
    wait_ready(*fleet.nodes)
    expect_receipts(fleet, sent, "before")

    expect(REMEDY in new(fleet, "check").stderr, "`check` names no remedy")
    early = fleet.backend(program=HOMING).start()
    expect_soon(lambda: REMEDY in early.process.log(), "a backend's remedy", 15)
    early.kill()
    migrate(fleet)
    expect(new(fleet, "check").returncode == 0, "`check` fails after the migration")
    expect_receipts(fleet, sent, "migrated")
    if not control:
        ledger.fail_over()
    expect_receipts(fleet, sent, "failed-over")
    backend = replace(fleet, backend, HOMING)
    expect_receipts(fleet, sent, "upgraded")
    backend = replace(fleet, backend, OLD)
    expect_receipts(fleet, sent, "returned")

    refusal = new(fleet, "photos", "migrate", "--finish")
    expect(refusal.returncode and backend.ip in refusal.stderr, f"it says {refusal}")
    expect(fleet.homing("check", check=False).returncode == 0, "the refusal did harm")
    drain(backend)
    migrate(fleet, "--finish")
    expect("Upgrade Homing" in fleet.homing("check", check=False).stderr, "it is open")
    wait_ready(fleet.backend(program=HOMING).start())
    expect_receipts(fleet, sent, "finished")


@case()
def own_ledger_needs_no_migration(control: bool) -> None:
    fleet, sent = old_fleet(None), list[str]()
    backend = fleet.backend(program=OLD).start()
    wait_ready(*fleet.nodes)
    expect_receipts(fleet, sent, "before")
    backend = replace(fleet, backend, OLD if control else HOMING)
    expect_receipts(fleet, sent, "upgraded")
    replace(fleet, backend, OLD)
    expect_receipts(fleet, sent, "returned")


def pause_through_the_finish(ledger: Ledger | None, control: bool) -> None:
    fleet = old_fleet(ledger)
    wait_ready(old := fleet.backend(program=OLD).start())
    migrate(fleet)
    wait_ready(fleet.backend(program=HOMING).start())
    old.pause()
    finish = "photos", "migrate", "--finish"
    expect(until(lambda: not new(fleet, *finish).returncode, 40, 1), "it cannot finish")
    if not control:
        old.resume()
        expect_soon(lambda: "Upgrade Homing" in old.process.log(), "its refusal", 15)
    expect_receipts(fleet, [], "finished")


@case()
def paused_old_backend_is_refused_after_the_finish(control: bool) -> None:
    """Its connection is still open. In the control it stays paused."""
    pause_through_the_finish(Ledger(), control)


@case()
def paused_old_backend_is_refused_by_an_own_ledger(control: bool) -> None:
    pause_through_the_finish(None, control)


def killed_at(step: int, ledger: Ledger, fleet: Fleet, url: str) -> bool:
    """Kills `migrate --finish` as its transaction of this number goes out. Says whether it had so many."""
    count = itertools.count(1)

    def carry(source: socket.socket, sink: socket.socket) -> None:
        with contextlib.suppress(OSError):
            while data := source.recv(1 << 20):
                if b"BEGIN;" in data and next(count) == step:
                    command.kill()
                    # The server sees no close, as when a machine is lost.
                    return sink.sendall(data)
                sink.sendall(data)
            sink.shutdown(socket.SHUT_WR)

    def accept() -> None:
        with contextlib.suppress(OSError):
            while True:
                near = door.accept()[0]
                far = socket.create_connection(("127.0.0.1", ledger.primary.port))
                for ends in (near, far), (far, near):
                    ends[0].setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
                    threading.Thread(target=carry, args=ends, daemon=True).start()

    with socket.create_server(("127.0.0.1", 0)) as door:
        url = url.replace(f":{ledger.primary.port}/", f":{door.getsockname()[1]}/")
        words = "photos", "migrate", "--finish", f"--set=courier.ledger={url}"
        command = subprocess.Popen([HOMING, *words, "--config", fleet.config])
        threading.Thread(target=accept, daemon=True).start()
        status = command.wait(30)
        door.shutdown(socket.SHUT_RDWR)
    expect(status <= 0, f"the migration ended with {status}")
    return status < 0


@case()
def killed_migration_can_be_run_again(control: bool) -> None:
    ledger = Ledger()
    fleet, server = Fleet(ledger=ledger, program=OLD), ledger.primary
    shape = """SELECT c.relname, relreplident, attname, atttypid FROM pg_class c JOIN pg_attribute ON attrelid = c.oid
        WHERE relnamespace = 'homing'::regnamespace ORDER BY 1, 3;
        SELECT tgname FROM pg_trigger ORDER BY 1; SELECT format FROM homing.head; SELECT * FROM homing.migrations ORDER BY 1"""
    server.sql("CREATE DATABASE fresh", "postgres")
    fresh = ledger.url().replace("/homing?", "/fresh?")
    places = f"--set=courier.ledger={fresh}", f"--set=courier.photos={Path.cwd()}/fresh"
    run(HOMING, "init", "--dir", "other")
    run(HOMING, "photos", "create", "--config", "other/homing.toml", *places)
    wanted = server.sql(shape, "fresh")
    for step in itertools.count(1000 if control else 1):
        server.sql(f"CREATE DATABASE copy{step} TEMPLATE homing", "postgres")
        url = ledger.url().replace("/homing?", f"/copy{step}?")
        was_killed = killed_at(step, ledger, fleet, url)
        old = fleet.homing("photos", "list", f"--set=courier.ledger={url}", check=False)
        expect(not old.returncode or "Upgrade Homing" in old.stderr, old.stderr)
        migrate(fleet, "--finish", f"--set=courier.ledger={url}")
        found = server.sql(shape, f"copy{step}")
        expect(found == wanted, f"after a kill at {step}, it is not as a new ledger is")
        if not was_killed:
            say(step - 1, "steps")
            need(step > 5, "too few steps were seen")
            break


@case(tries=3)
def migrations_at_once_all_succeed(control: bool) -> None:
    fleet = Fleet(ledger=Ledger(), program=OLD)
    with ThreadPoolExecutor(1 if control else 3) as commands:
        list(commands.map(lambda _: migrate(fleet, "--finish"), range(3)))


@case()
def publication_keeps_new_backends_out(control: bool) -> None:
    """As for a major upgrade by logical replication, or for change capture."""
    ledger = Ledger()
    fleet = old_fleet(ledger)
    if not control:
        ledger.sql("CREATE PUBLICATION everything FOR ALL TABLES")
    migrate(fleet, "--finish")
    expect(new(fleet, "check").returncode == 0, "`check` fails")
    fleet.backend(program=HOMING).start()
    wait_ready(*fleet.nodes)
    expect_receipts(fleet, [], "published")
    if not control:
        ledger.sql("ALTER TABLE homing.head REPLICA IDENTITY DEFAULT")
        refusal = new(fleet, "check").stderr
        expect("REPLICA IDENTITY FULL" in refusal, f"`check` says {refusal!r}")


@case()
def ledger_moves_by_logical_replication(control: bool) -> None:
    """The manual's steps for a change of PostgreSQL's major version. In the control the fleet stays."""
    ledger, later, sent = Ledger(), Ledger(), list[str]()
    ledger.sql("ALTER SYSTEM SET wal_level = logical")
    ledger.primary.stop()
    ledger.primary.start()
    fleet = Fleet(ledger=ledger).start(1, 1, PUBLIC, HOMING)
    expect_receipts(fleet, sent, "copied")
    dump = ledger.primary.tool("pg_dump", "--schema-only", "--schema=homing", "homing")
    Path("dump").write_text(dump)
    run(
        program("psql"),
        later.url().split("?")[0],
        "-v",
        "ON_ERROR_STOP=1",
        "-f",
        "dump",
    )
    ledger.sql("CREATE PUBLICATION upgrade FOR ALL TABLES")
    source = ledger.url().split("?")[0]
    later.primary.set("wal_retrieve_retry_interval", "10ms")
    later.sql(f"CREATE SUBSCRIPTION upgrade CONNECTION '{source}' PUBLICATION upgrade")
    copying = "SELECT 1 FROM pg_subscription_rel WHERE srsubstate <> 'r'"
    need(until(lambda: not later.sql(copying), 60), "the tables are not copied")
    expect_receipts(fleet, sent, "streamed")
    if not control:
        (backend := fleet.backends[0]).stop()
        end = ledger.sql("SELECT pg_current_wal_lsn()")
        caught_up = f"SELECT 1 FROM pg_stat_replication WHERE write_lsn >= '{end}'"
        need(until(lambda: ledger.sql(caught_up), 30), "the copy lags")
        later.sql("DROP SUBSCRIPTION upgrade")
        later.sql(
            "SELECT setval('homing.pending_id_seq', coalesce(max(id), 0) + 1) FROM homing.pending"
        )
        ledger.kill()
        config.put(backend.config, "courier.ledger", later.url())
        wait_ready(backend.start())
    expect_receipts(fleet, sent, "moved")
