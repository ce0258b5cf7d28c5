import time
from concurrent.futures import ThreadPoolExecutor

from faults.kit.dispatch import App, start
from rig.case import case, expect, need
from rig.postgres import Ledger


@case(tries=3)
def unnumbered_revocation_undoes_a_stricter_one(control: bool) -> None:
    """Ann is revoked for good in an outage, through which a timed revocation with no sequence is retried. The control retries that later."""
    ledger = Ledger()
    fleet, dispatcher = start(ledger=ledger)
    soon = str(int(time.time()) + 120)

    def retry() -> str:
        while (result := dispatcher.ask("revoke.ann", soon)["result"]) == "unknown":
            time.sleep(0.1)
        return str(result)

    ledger.primary.stop()
    need(dispatcher.ask("revoke.ann", soon)["result"] == "unknown", "it is committed")
    dispatcher.ask("revoke.ann", Sequence=time.time_ns() // 1000)
    need(not App(fleet, phone="first").does("ping", 5), "Ann is not shut out")
    with ThreadPoolExecutor(1) as pool:
        if control:
            ledger.primary.start()
            time.sleep(8)
        answer = pool.submit(retry)
        if not control:
            time.sleep(2)
            ledger.primary.start()
        result = answer.result(60)
    time.sleep(8)
    App(fleet, "bob").do("upload parcel")
    expect(
        not App(fleet, phone="second").does("upload parcel", 10),
        f"the request with no sequence is {result}, and Ann, who was shut out, gets a receipt",
    )
