"""PostgreSQL last looked at the kept updates when all of them had expired, and many are kept afterwards."""

from faults.kit.dispatch import App, start
from rig.case import case, expect, need, until
from rig.postgres import Ledger

OTHERS = 20_000
FILL = f"""
INSERT INTO kept (driver, slot, sequence, has_key, body, expires_us)
SELECT decode(md5(n::text), 'hex'), 1, 1, 0, 'news', {{}} FROM generate_series(1, {OTHERS}) AS n"""
SESSIONS = """SELECT count(*) FROM pg_stat_activity
WHERE backend_type = 'client backend' AND pid <> pg_backend_pid()"""
FETCHED = "SELECT sum(idx_tup_fetch) FROM pg_stat_user_indexes WHERE relname = 'kept'"


@case()
def mailbox_reading_scans_every_kept_update(control: bool) -> None:
    """In the control it has never looked."""
    ledger = Ledger()
    fleet, dispatcher = start(ledger=ledger)
    ledger.sql("ALTER TABLE kept SET (autovacuum_enabled = off)")
    if not control:
        ledger.sql(f"{FILL.format(1)}; ANALYZE kept; DELETE FROM kept")

    def keep(driver: str) -> None:
        result = dispatcher.settle(f"update.{driver}", "route", Sequence=1, Keep=600)
        need(result == "kept", f"the update is {result}")

    def connect(driver: str) -> App:
        app = App(fleet, driver)
        app.do("listen")
        return app

    # The backend's statements are planned now, while the table is empty.
    connect("ann")
    dispatcher.settle("update.ann", "route", Sequence=1, Keep=600)
    keep("bob")
    ledger.sql(FILL.format(2**61))
    keep("cat")
    app = connect("cat")
    need(until(lambda: app.seen, 30), "the update does not come")
    # A session has reported its counts once it has ended.
    fleet.backends[0].kill()
    need(until(lambda: ledger.sql(SESSIONS) == "0", 30, 0.1), "a session lives on")
    fetched = int(ledger.sql(FETCHED))
    expect(fetched < OTHERS, f"three drivers' updates took {fetched} rows")
