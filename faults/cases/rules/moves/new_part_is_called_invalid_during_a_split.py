"""In step 4 of a split, one backend has been restarted and the other has not."""

import json

from faults.cases.events import Subscription, start_fleet
from rig import config
from rig.case import case, expect, need, until
from rig.fleet import wait_ready
from rig.nats import Nats
from rig.network import drop
from rig.postgres import Ledger, Postgres, program
from rig.process import ROOT, run


@case()
def new_part_is_called_invalid_during_a_split(control: bool) -> None:
    """In the control, both have been."""
    server, ledger, second = Nats().start(), Ledger(), Postgres()
    fleet = start_fleet("backend.drain=1s", backends=2, ledger=ledger)
    link, urls = Subscription(server, "unused"), []
    let_in = drop("ip daddr 127.0.3.0/24 meta l4proto tcp", "reject with tcp reset")
    ledger.sql(
        "SELECT pg_terminate_backend(pid) FROM pg_stat_activity WHERE application_name LIKE 'homing %'"
    )
    second.follow(ledger.primary)
    second.promote()
    for part, it in enumerate((ledger.primary, second), 1):
        url = f"postgres://homing@127.0.0.1:{it.port}/homing"
        words = "-v", "ON_ERROR_STOP=1", "-v", f"part={part}", "-v", "parts=2"
        run(program("psql"), url, *words, "-f", ROOT / "deploy/split-ledger.sql")
        urls.append(f"{url}?standby=none")
    let_in()
    for backend in fleet.backends[: 1 + control]:
        config.put(backend.config, "courier.ledger", " ".join(urls))
        backend.stop()
        wait_ready(backend.start())

    def fetch() -> dict[str, object]:
        return dict(
            json.loads(
                link.call(link.client.request("homing.photos", b'{"part": 1}', 10)).data
            )
        )

    need(until(lambda: fetch().get("parts") == 2, 30), "no backend has the new part")
    wrong = [it for it in (fetch() for _ in range(40)) if it["result"] == "invalid"]
    expect(not wrong, f"{len(wrong)} of 40 good requests get {wrong[:1]}")
