"""The server warns of an earlier session that has ended just as a new connection would end it."""

from threading import Thread

from faults.cases.ledger import is_receipt, opened
from rig.case import case, expect, need, until

# The decoy stands for such a session, and this makes the server warn of it every time.
WARNS = """
ALTER FUNCTION pg_catalog.pg_terminate_backend RENAME TO end_session;
CREATE FUNCTION pg_catalog.pg_terminate_backend(pid integer) RETURNS boolean LANGUAGE plpgsql AS $$
BEGIN
    RAISE WARNING 'PID % is not a PostgreSQL backend process', pid;
    RETURN false;
END $$;
"""


@case()
def stray_warning_fails_a_connection(control: bool) -> None:
    """In the control the server does not warn."""
    ledger, backend = opened(standby=False)
    backend.insist("claim d 1")
    own = "FROM pg_stat_activity WHERE application_name LIKE 'homing %'"
    name = ledger.sql(f"SELECT application_name {own} ORDER BY backend_start DESC")
    name = name.splitlines()[0]
    if not control:
        sleep = f"SET application_name = '{name}'; SELECT pg_sleep(200)"
        Thread(target=ledger.sql, args=[sleep], daemon=True).start()
        decoy = f"SELECT 1 {own} AND wait_event = 'PgSleep'"
        need(until(lambda: ledger.sql(decoy), 30), "there is no decoy")
        ledger.sql(WARNS)
    end = "pg_terminate_backend" if control else "end_session"
    ledger.sql(f"SELECT {end}(pid) {own} AND wait_event IS DISTINCT FROM 'PgSleep'")
    has_receipt = until(lambda: is_receipt(backend.ask("claim e 1")), 20)
    expect(has_receipt, "the warning fails each new connection")
