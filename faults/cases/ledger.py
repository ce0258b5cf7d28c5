"""The ledger's own faults, on real PostgreSQL. `crates/homing-ledger/e2e/failovers.py` adds load."""

import os
from pathlib import Path

from rig.case import case, expect, expect_soon, need, say, until
from rig.postgres import AS_USER, Ledger, Postgres
from rig.process import EXAMPLES, Process, run

WAITING = "FROM pg_stat_activity WHERE wait_event = 'SyncRep'"


class Backend(Process):
    def __init__(self, url: str) -> None:
        super().__init__("ledger-probe", EXAMPLES / "ledger-probe", url)

    def answer(self) -> str:
        answer = self.line(60) or "Error: none"
        say(answer)
        return answer

    def ask(self, command: str) -> str:
        self.tell(command)
        return self.answer()

    def insist(self, command: str) -> str:
        """Its first answer that is no error."""
        answers: list[str] = []

        def is_answered() -> bool:
            answers.append(self.ask(command))
            return not answers[-1].startswith("Error")

        expect_soon(is_answered, f"an answer to {command}")
        return answers[-1]

    def is_refused(self, command: str, remedy: str) -> None:
        expect_soon(lambda: remedy in self.ask(command), f"the words {remedy!r}", 30)


def is_receipt(answer: str) -> bool:
    return answer.startswith(("New", "Repeat"))


def opened(standby: bool = True) -> tuple[Ledger, Backend]:
    ledger = Ledger(standby)
    backend = Backend(ledger.url())
    need(backend.insist("create") == "Open", "the ledger is not open")
    return ledger, backend


def leave_a_commit_waiting(ledger: Ledger, backend: Backend) -> None:
    ledger.standby.kill()
    backend.tell("claim d 1")
    need(until(lambda: ledger.sql(f"SELECT 1 {WAITING}"), 30), "no commit waits")


def fail_over_to_the_stale_standby(ledger: Ledger) -> None:
    ledger.primary.kill()
    ledger.standby.start()
    ledger.fail_over()


def expect_one_receipt(ledger: Ledger, first: list[str]) -> None:
    rival = Backend(ledger.url()).insist("claim d 2")
    need(rival.startswith("New"), "the standby had the first photo")
    expect(not any(map(is_receipt, first)), "a receipt was lost, and then doubled")


@case()
def ledger_commit_cancelled(control: bool) -> None:
    """PostgreSQL reports success when the wait for the standby is cancelled."""
    ledger, backend = opened()
    leave_a_commit_waiting(ledger, backend)
    if not control:
        ledger.sql(f"SELECT pg_cancel_backend(pid) {WAITING}")
    answer = backend.answer()
    fail_over_to_the_stale_standby(ledger)
    expect_one_receipt(ledger, [answer])


@case()
def ledger_stops_waiting_for_its_standby(control: bool) -> None:
    """Clearing the setting releases a waiting commit, with no warning."""
    ledger, backend = opened()
    leave_a_commit_waiting(ledger, backend)
    if not control:
        ledger.primary.set("synchronous_standby_names", "")
    answer = backend.answer()
    if not control:
        backend.is_refused("claim d 1", "synchronous_standby_names")
    fail_over_to_the_stale_standby(ledger)
    expect_one_receipt(ledger, [answer])


@case()
def ledger_repeat_during_failover(control: bool) -> None:
    """The first photo is visible on the primary, though the standby lacks it."""
    ledger, backend = opened()
    others = [Backend(ledger.url()) for _ in range(2)]
    for other in others:
        other.insist("get d")
    leave_a_commit_waiting(ledger, backend)
    if not control:
        ledger.sql(f"SELECT pg_terminate_backend(pid) {WAITING}")
    count = "SELECT count(*) FROM homing.photos"
    need(until(lambda: ledger.sql(count) == "1", 30), "the photo is not visible")
    others[0].tell("claim d 1")
    others[1].tell("get d")
    answers = [it.answer() for it in (backend, *others)]
    expect(not answers[2].startswith("Some"), "a read shows what a failover loses")
    fail_over_to_the_stale_standby(ledger)
    expect_one_receipt(ledger, answers)
    expect(others[0].insist("claim d 1") == "Conflict", "the repeat is not refused")


@case()
def ledger_waiting_commit_holds_no_driver(control: bool) -> None:
    ledger, backend = opened()
    backend.insist("claim c 1")
    if not control:
        leave_a_commit_waiting(ledger, backend)
    free = "SET synchronous_commit = off; SELECT 1 FROM homing.drivers FOR UPDATE SKIP LOCKED"
    expect(ledger.sql(free), "the driver is locked while the standby is awaited")


@case()
def ledger_standby_away_uses_up_no_connections(control: bool) -> None:
    ledger, backend = opened()
    if not control:
        ledger.standby.kill()
    for _ in range(3):
        backend.ask("claim d 1")
    waiting = f"SELECT count(*) {WAITING}"
    expect_soon(lambda: int(ledger.sql(waiting)) <= 1, "old connections to end", 20)
    if not control:
        ledger.standby.start()
    expect(is_receipt(backend.insist("claim d 1")), "there is no receipt")


@case()
def ledger_failover_needs_one_connection(control: bool) -> None:
    """The backend's role has room for one on each server. In the control it has room for more."""
    ledger, _ = opened()
    ledger.sql(
        f"CREATE ROLE backend LOGIN CONNECTION LIMIT {9 if control else 1} IN ROLE homing"
    )
    backend = Backend(ledger.url().replace("homing@", "backend@"))
    backend.insist("claim d 1")
    watches = "SELECT 1 FROM pg_stat_activity WHERE usename = 'backend'"
    need(until(lambda: ledger.standby.sql(watches), 30), "the standby is not watched")
    ledger.fail_over()
    expect(is_receipt(backend.insist("claim e 1")), "there is no receipt")


@case()
def ledger_slow_statement_costs_no_login(control: bool) -> None:
    """A trigger ends each claim as `statement_timeout` would."""
    ledger, backend = opened(standby=False)
    backend.insist("claim d 1")
    if not control:
        ledger.sql(
            "CREATE FUNCTION homing.slow() RETURNS trigger LANGUAGE plpgsql AS "
            "$$BEGIN RAISE query_canceled USING MESSAGE = 'too slow in ' || pg_backend_pid(); END$$;"
            "CREATE TRIGGER slow BEFORE INSERT ON homing.photos FOR EACH ROW EXECUTE FUNCTION homing.slow()"
        )
        answers = [backend.ask("claim e 1") for _ in range(10)]
        need(any("too slow" in it for it in answers), "no statement is ended")
        expect(len(set(answers)) < 5, "each slow statement costs a new connection")
        ledger.sql("DROP TRIGGER slow ON homing.photos")
    expect(is_receipt(backend.insist("claim e 1")), "there is no receipt")


@case()
def ledger_primary_hangs_and_returns(control: bool) -> None:
    """The deposed primary is still writable, and is listed first."""
    ledger, backend = opened()
    backend.insist("claim d 1")
    if not control:
        old, spare = ledger.primary, Postgres()
        old.pause()
        ledger.standby.promote()
        spare.follow(ledger.standby)
        expect(backend.insist("claim e 1").startswith("New"), "there is no receipt")
        old.resume()
        late = Backend(ledger.url())
        expect(late.insist("claim e 2") == "Conflict", "the old primary answers")
    expect(backend.insist("claim d 2") == "Conflict", "a receipt is lost")


@case()
def ledger_restore_is_noticed(control: bool) -> None:
    ledger, backend = opened(standby=False)
    backup = ledger.back_up()
    need(is_receipt(backend.insist("claim d 1")), "there is no receipt")
    # The second restore also undoes the operator's acceptance of the first.
    for _ in range(2):
        ledger.restore(ledger.back_up() if control else backup)
        wanted = "Conflict" if control else "Closed(Restored)"
        for asker in backend, Backend(ledger.url()):
            expect(asker.insist("claim d 2") == wanted, "a second photo is not refused")
        if not control:
            Backend(ledger.url()).insist("accept")
            expect(is_receipt(backend.insist("claim d 1")), "the ledger stays closed")


@case()
def ledger_settings_are_refused_with_their_remedies(control: bool) -> None:
    ledger = Ledger()
    server, url = ledger.primary, ledger.url()
    Backend(url).is_refused("get d", "homing photos create")
    Backend(url.replace("/homing?", "/other?")).is_refused("create", "or create it")
    Backend(url.replace("&standby=none", "")).is_refused("create", "standby=none")
    Backend(url.replace("=disable", "=require")).is_refused("create", "sslmode=disable")

    subject = "-subj", "/CN=ledger", "-addext", "subjectAltName=IP:127.0.0.1"
    leaf = "-addext", "basicConstraints=CA:FALSE"
    key, certificate = server.data / "server.key", server.data / "server.crt"
    files = "-keyout", key, "-out", certificate
    run(*AS_USER, "openssl", "req", "-x509", "-noenc", *subject, *leaf, *files)
    ledger.sql("CREATE ROLE ledger LOGIN SUPERUSER")
    ledger.sql("CREATE ROLE courier LOGIN PASSWORD 'p@ss word'")
    rules = "hostssl all courier all scram-sha-256\nhost all homing all trust\n"
    (server.data / "pg_hba.conf").write_text(f"hostssl all ledger all cert\n{rules}")
    server.set("ssl_ca_file", str(certificate))
    server.set("ssl", "on")
    url = url.replace("//homing@", "//courier@").replace("=disable", "=verify-full")
    Backend(url).is_refused("create", "sslrootcert")
    url += f"&sslrootcert={certificate}"
    Backend(url).is_refused("create", "password_file")
    certified = url.replace("//courier@", "//ledger@")
    Backend(certified).is_refused("get d", "client certificate")
    certified += f"&sslcert={certificate}&sslkey={key}"
    Backend(certified).is_refused("get d", "homing photos create")

    password = Path("password").absolute()
    backend = Backend(f"{url}&password_file={password}")
    backend.is_refused("create", "password_file cannot be read")
    password.write_text("wrong")
    backend.is_refused("create", "Correct the user and password")
    password.write_text(f"p@ss word{os.linesep}")
    backend.is_refused("create", "CREATE on the database")
    Backend(ledger.url()).insist("create")
    backend.is_refused("claim d 1", "USAGE on the schema")
    tables = "ALL TABLES IN SCHEMA homing TO courier"
    ledger.sql("GRANT USAGE ON SCHEMA homing TO courier")
    ledger.sql(f"GRANT SELECT, INSERT, UPDATE ON {tables}")
    backend.is_refused("claim d 1", "DELETE on all")
    ledger.sql(f"GRANT DELETE ON {tables}")
    expect(is_receipt(backend.insist("claim d 1")), "there is no receipt")

    server.set("fsync", "off")
    backend.is_refused("claim e 1", "fsync is off")
    server.set("fsync", "on")
    ledger.sql("UPDATE homing.head SET format = 99")
    backend.is_refused("claim e 1", "Upgrade Homing")
    ledger.sql("DROP SCHEMA homing CASCADE")
    Backend(ledger.url()).insist("create")
    ledger.sql("GRANT USAGE ON SCHEMA homing TO courier")
    ledger.sql(f"GRANT ALL ON {tables}")
    backend.is_refused("claim e 1", "Correct courier.ledger")
