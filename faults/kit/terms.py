"""A lease's term that is short enough for a case to outlast."""

import time
from typing import Any

from rig.case import expect

TERM_S = 8
SHORT_TERM = f'backend.lease_term="{TERM_S}s"'


def wait_out(revoked: dict[str, Any], term_s: int = TERM_S) -> None:
    """Waits exactly as long as a `revoked` says that lapsed backends may go on serving."""
    if revoked.get("lapsed"):
        seconds = revoked.get("terms_end_in_s", -1)
        expect(0 <= seconds <= term_s, f"{revoked} gives no time within the term")
        time.sleep(seconds)
