"""An update of 64 kB is kept for a list of drivers, over a link of 10 Mbit/s to the ledger."""

import time
from concurrent.futures import ThreadPoolExecutor

from faults.kit.dispatch import start
from faults.kit.raw_phones import RECEIPT, Phone, heading
from rig.case import case, expect, say
from rig.network import Device
from rig.postgres import Ledger, Postgres
from rig.process import sh


@case()
def large_kept_updates_stop_the_ledger(control: bool) -> None:
    """In the control it has 1 kB."""
    machine = Device("db")
    ledger = Ledger(servers=[Postgres("10.1.0.2", machine.enter)])
    fleet, dispatcher = start(1, f"courier.ledger={ledger.url()}", ledger=ledger)
    sh("tc qdisc add dev to-db root tbf rate 10mbit burst 64kb latency 50ms")
    body, left = "x" * (1000 if control else 64_000), {f"d{it}" for it in range(200)}

    def keep() -> None:
        end = time.monotonic() + 45
        while left and time.monotonic() < end:
            names = ",".join(left)
            answer = dispatcher.ask(
                "updates", body, 20, Sequence=1, Keep=600, Drivers=names
            )
            left.difference_update(answer.get("drivers", {}).get("kept", []))
            time.sleep(0.5)

    phone, outcomes = Phone(fleet, fleet.token()), list[int | None]()
    with ThreadPoolExecutor(1) as pool:
        keeping = pool.submit(keep)
        while not keeping.done():
            outcomes.append(phone.ask(heading(str(len(outcomes)), 9000) + bytes(9000)))
            time.sleep(0.2)
        keeping.result()
    refused = sum(it != RECEIPT for it in outcomes)
    lapses = fleet.backends[0].process.log().count("cannot renew")
    got = f"{len(left)} updates were never kept, {refused} of {len(outcomes)} photos were refused"
    say(got := f"{got}, and the lease went unrenewed {lapses} times")
    expect(not (left or refused or lapses), got)
