import time

from faults.kit.dispatch import App, start
from rig.case import case, expect, need
from rig.postgres import Ledger


@case()
def repeated_revocation_is_dropped_in_an_outage(control: bool) -> None:
    """Ann is revoked at 10, and at 30 while the ledger is down. The lift at 20 is then retried. The control has none at 10."""
    ledger = Ledger()
    fleet, dispatcher = start(ledger=ledger)
    if not control:
        need(dispatcher.settle("revoke.ann", Sequence=10) == "revoked", "not revoked")
    ledger.primary.stop()
    for body, sequence in ("0", 20), ("", 30):
        answer = dispatcher.ask("revoke.ann", body, Sequence=sequence)
        need(answer["result"] == "unknown", f"{sequence} gets {answer}")
    ledger.primary.start()
    need(
        dispatcher.settle("update.nobody", Sequence=1) == "offline", "there is no roll"
    )
    time.sleep(8)
    lift = dispatcher.settle("revoke.ann", "0", Sequence=20)
    App(fleet, "bob").do("ping")
    has_receipt = App(fleet).does("upload parcel", 10)
    expect(
        lift == "superseded" and not has_receipt,
        f"the lift at 20 stands over the revocation at 30, and Ann gets a receipt: {has_receipt}",
    )
