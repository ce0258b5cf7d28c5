import time

from rig.case import case, expect, need, say, until
from rig.fleet import Fleet, setting, wait_ready
from rig.stock import Stock, public


@case()
def backend_behind_a_proxy_refuses_while_ready(control: bool) -> None:
    """All phones come from one address, as behind a load balancer that rewrites them. One backend has room for 20
    sessions and the other for a million. In the control each phone has its own address."""
    fleet = Fleet().start(1, 1)
    small = fleet.backend(*setting("backend.max_sessions=20")).start()
    wait_ready(small)
    time.sleep(0.5)
    phones = []
    for n in range(80):
        phone = Stock(fleet, public(1), source=f"127.0.8.{1 + n * control}")
        phone.gap = 20
        need(until(lambda: phone.echoes or phone.ended, 10), "a phone got no answer")  # noqa: B023
        phones.append(phone)
        time.sleep(0.25)
    status = fleet.homing("status").stdout
    say(status)
    refused = sum(not it.echoes for it in phones)
    expect(
        not refused,
        f"{refused} of 80 stock clients were refused, beside a backend with room, while none was `full`: {'full' not in status}",
    )
