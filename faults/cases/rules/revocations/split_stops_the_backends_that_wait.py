import time

from faults.kit.dispatch import App
from rig import config
from rig.case import case, expect, need, say, until
from rig.fleet import PUBLIC, Fleet, wait_ready
from rig.postgres import Ledger, Postgres, program
from rig.process import HOMING, ROOT, run

TRUST = "host all all all trust\nhost replication all all trust\n"


def split(first: Postgres) -> str:
    """Steps 1 to 3 of docs/ledger.md. Gives the new setting."""
    rules, second = first.data / "pg_hba.conf", Postgres()
    first.sql("CREATE ROLE operator LOGIN SUPERUSER")
    rules.write_text(f"host homing homing all reject\n{TRUST}")
    first.sql("SELECT pg_reload_conf(), pg_sleep(0.5)", "postgres")
    backends = "pg_stat_activity WHERE application_name LIKE 'homing %'"
    first.sql(f"SELECT pg_terminate_backend(pid) FROM {backends}", "postgres")
    second.follow(first)
    second.promote()
    for part, server in enumerate((first, second), 1):
        url = f"postgres://operator@127.0.0.1:{server.port}/homing"
        words = "-v", "ON_ERROR_STOP=1", "-v", f"part={part}", "-v", "parts=2"
        run(program("psql"), url, *words, "-f", ROOT / "deploy/split-ledger.sql")
        (server.data / "pg_hba.conf").write_text(TRUST)
        server.sql("SELECT pg_reload_conf()", "postgres")
    return " ".join(
        f"postgres://homing@127.0.0.1:{it.port}/homing?standby=none"
        for it in (first, second)
    )


def begin(control: bool) -> tuple[Fleet, list[App]]:
    """A fleet with no NATS has its ledger split, and the first of four backends is restarted. In the control none is yet."""
    ledger = Ledger()
    fleet = Fleet(ledger=ledger)
    fleet.balancer(listen=PUBLIC).start()
    for _ in range(4):
        fleet.backend("--set", "backend.drain=2s", program=HOMING).start()
    wait_ready(*fleet.nodes)
    apps = [App(fleet, f"driver{n}") for n in range(12)]
    for app in apps:
        app.do("ping")
    setting, first = split(ledger.primary), fleet.backends[0]
    if not control:
        config.put(first.config, "courier.ledger", setting)
        first.stop()
        wait_ready(first.start())
        is_well = until(lambda: first.metric("homing_photo_store_ready"), 20)
        need(is_well, "the restarted backend has no store")
    return fleet, apps


@case()
def split_holds_the_backends_that_wait(control: bool) -> None:
    _, apps = begin(control)
    end = time.monotonic() + 20
    while time.monotonic() < end:
        expect(all(it.does("ping", 5) for it in apps), "a split holds a ping for 5 s")
        time.sleep(0.2)


@case()
def split_stops_the_backends_that_wait(control: bool) -> None:
    fleet, apps = begin(control)
    time.sleep(10)
    for app in apps:
        app.tell("ping")
    end = time.monotonic() + 30
    answers = [it.line(max(0.01, end - time.monotonic())) for it in apps]
    say(answers, [it.grade() for it in fleet.backends])
    expect(
        all(answers),
        f"beside a sound backend, {answers.count(None)} of 12 phones were neither served nor moved in 30 s",
    )
