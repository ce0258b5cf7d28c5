"""More kept updates expire than a fleet's fixed pace of clearing can remove."""

from faults.kit.dispatch import start
from rig.case import case, expect, until
from rig.postgres import Ledger

SECONDS, A_SECOND = 20, 4000
# What requests with `Homing-Keep` would leave, without the load of sending them.
EXPIRED = """
INSERT INTO homing.kept (driver, slot, sequence, has_key, body, expires_us)
SELECT convert_to('driver' || n, 'UTF8'), 1, 1, 0, 'news', n FROM generate_series(1, {}) AS n"""


@case()
def expired_updates_fill_the_ledger(control: bool) -> None:
    """They are 20 seconds' worth at 4,000 a second. The control has a twentieth of them."""
    ledger = Ledger()
    start(ledger=ledger)
    ledger.sql(EXPIRED.format(A_SECOND * (1 if control else SECONDS)))

    def left() -> int:
        return int(ledger.sql("SELECT count(*) FROM homing.kept"))

    expect(
        until(lambda: not left(), SECONDS, 1),
        f"expired updates pile up: {left()} are left after {SECONDS} s",
    )
