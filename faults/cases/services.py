"""The rig's own services do what the other cases count on."""

from rig import nats
from rig.case import case, need
from rig.postgres import Ledger, program
from rig.process import run


def commits(url: str, row: int, seconds: int = 60) -> bool:
    insert = "-X", url, "-c", f"INSERT INTO rows VALUES ({row})"
    return not run("timeout", seconds, program("psql"), *insert, check=False).returncode


@case()
def rig_ledger_fails_over_and_is_restored(control: bool) -> None:
    ledger = Ledger(standby=True)
    ledger.sql("CREATE TABLE rows (n int)")
    need(commits(ledger.url(1), 1), "there is no commit")
    backup = ledger.back_up()
    mend = ledger.cut_off(1)
    need(not commits(ledger.url(1), 0, 1), "a way that is cut commits")
    need(commits(ledger.url(2), 2), "another way is cut too")
    mend()
    ledger.standby.pause()
    need(not commits(ledger.url(), 3, 1), "a commit does not wait for the standby")
    ledger.standby.resume()
    ledger.fail_over()
    need(commits(ledger.url(1), 4), "there is no commit after a failover")
    need(ledger.sql("SELECT sum(n) FROM rows WHERE n <> 3") == "7", "a row is lost")
    ledger.restore(backup)
    need(ledger.sql("SELECT sum(n) FROM rows") == "1", "the restore keeps later rows")


@case()
def rig_stream_outlives_its_leader(control: bool) -> None:
    servers = nats.cluster()
    servers[0].add_stream("E", "homing.ping.*", replicas=3)
    first = servers[0].leader("E")
    servers[first].kill()
    need(servers[first - 1].leader("E") != first, "a dead server leads")
