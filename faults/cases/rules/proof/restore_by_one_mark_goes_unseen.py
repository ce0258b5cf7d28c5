"""A ledger loses a small item's receipt and the one mark that followed it. The backend has a new disk."""

from pathlib import Path

from rig.case import case, expect, need, until
from rig.fleet import PUBLIC, Fleet
from rig.postgres import Ledger
from rig.process import HOMING, Probe


@case()
def restore_by_one_mark_goes_unseen(control: bool) -> None:
    """In the control two marks follow."""
    ledger = Ledger()
    fleet = Fleet(ledger=ledger).start(1, 1, PUBLIC, HOMING)

    def has_receipt(body: str) -> bool:
        Path("item").write_text(body)
        app = Probe("items", PUBLIC, fleet.ca, fleet.token())
        answer = app.does("upload parcel status item", 15)
        app.kill()
        return answer

    def marks() -> int:
        record = "convert_from(label_written, 'UTF8')::json"
        return int(ledger.sql(f"SELECT {record}->'mark'->'number' FROM head") or 0)

    need(until(marks, 20), "no mark")
    [backend], before, backup = fleet.backends, marks(), ledger.back_up()
    need(has_receipt("porch"), "no receipt")
    need(until(lambda: marks() > before + control, 40, 0.3), "no mark follows")
    backend.kill()
    backend.lose_state()
    ledger.restore(backup)
    backend.start()
    expect(not has_receipt("shed"), "one item has receipts for two bodies")
