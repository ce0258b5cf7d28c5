"""The primary logs the end of statements, which takes up any cancel that they have sent."""

import os
import signal

from faults.cases.ledger import Backend, is_receipt
from rig.case import case, expect, need
from rig.postgres import Ledger

EVERY_PLAN_AND_TIME = {
    "session_preload_libraries": "auto_explain",
    "auto_explain.log_min_duration": "0",
    "auto_explain.log_nested_statements": "on",
    "log_min_duration_statement": "0",
    "log_statement": "all",
}


def plain_user(ledger: Ledger, settings: dict[str, str]) -> str:
    """Makes the ledger and a user that has only a backend's rights, and gives that user's URL."""
    need(Backend(ledger.url()).insist("create") == "Open", "the ledger is not open")
    ledger.sql("""CREATE ROLE plain LOGIN; GRANT USAGE ON SCHEMA homing TO plain;
        GRANT SELECT, INSERT, UPDATE, DELETE ON ALL TABLES IN SCHEMA homing TO plain""")
    for name, value in settings.items():
        ledger.sql(f"ALTER ROLE plain SET {name} = '{value}'")
    return ledger.url().replace("homing@", "plain@")


def name_the_standby_in_vain(ledger: Ledger) -> int:
    """Gives the checkpointer, which stands still."""
    ledger.primary.set("synchronous_standby_names", "")
    ledger.standby.kill()
    # This ends only once the checkpointer has read that setting.
    ledger.sql("CREATE TABLE public.unconfirmed ()")
    find = "SELECT pid FROM pg_stat_activity WHERE backend_type = 'checkpointer'"
    checkpointer = int(ledger.sql(find))
    ledger.sql("CHECKPOINT")
    os.kill(checkpointer, signal.SIGSTOP)
    ledger.primary.set("synchronous_standby_names", "*")
    ledger.standby.start()
    return checkpointer


@case()
def logged_plans_hide_the_wait_for_a_standby(control: bool) -> None:
    """In the control it logs no plan."""
    ledger = Ledger(standby=True)
    backend = Backend(plain_user(ledger, {} if control else EVERY_PLAN_AND_TIME))
    expect(is_receipt(backend.insist("claim d 1")), "a sound ledger gives no receipt")
    need(control or "plan:" in ledger.primary.process.log(), "no plan is logged")


@case()
def logged_plans_pass_for_a_wait(control: bool) -> None:
    """The standby is named while the checkpointer stands still, so no commit waits. In the control it logs no plan."""
    ledger = Ledger(standby=True)
    url = plain_user(ledger, {} if control else EVERY_PLAN_AND_TIME)
    checkpointer = name_the_standby_in_vain(ledger)
    backend = Backend(url)
    answers = [backend.ask("claim d 1") for _ in range(2)]
    expect(not any(map(is_receipt, answers)), f"with no wait, it says {answers}")
    os.kill(checkpointer, signal.SIGCONT)
    expect(is_receipt(backend.insist("claim d 1")), "there is no receipt afterwards")


@case()
def hidden_view_turns_a_miss_into_a_refusal(control: bool) -> None:
    """The user may not list its prepared statements, and no commit waits at first. In the control it may."""
    ledger = Ledger(standby=True)
    url = plain_user(ledger, {})
    if not control:
        ledger.sql("REVOKE SELECT ON pg_prepared_statements FROM PUBLIC")
    checkpointer = name_the_standby_in_vain(ledger)
    backend = Backend(url)
    answer = backend.ask("claim d 1")
    expect(not is_receipt(answer) and "denied" not in answer, f"it says {answer}")
    os.kill(checkpointer, signal.SIGCONT)
    expect(is_receipt(backend.insist("claim d 1")), "there is no receipt afterwards")
