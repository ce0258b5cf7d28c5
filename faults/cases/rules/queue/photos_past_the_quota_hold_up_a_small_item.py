import time

from faults.kit.app import TOKEN, App
from rig.case import case, expect, say
from rig.fleet import PUBLIC, Fleet
from rig.process import HOMING


@case()
def photos_past_the_quota_hold_up_a_small_item(control: bool) -> None:
    """Twenty urgent photos are over the quota, and another delivery's status follows. In the control there is one."""
    fleet = Fleet().start(1, 1, PUBLIC, HOMING, ["courier.daily_quota_mib=2"])
    app = App(fleet)
    app.do("open ann phone")
    for n in range(1 if control else 20):
        app.do(f"enqueue parcel-{n} high 4000000 1")
    TOKEN.write_text(fleet.token())
    app.do("wake")
    began = time.monotonic()
    answer = app.ask("upload other:status normal 10 1", 60)
    say(f"it took {time.monotonic() - began:.1f} s")
    refusals = fleet.backends[0].process.log().count("refused")
    expect(
        answer == "ok",
        f"a small item of another delivery has no receipt after 60 s ({refusals} refusals logged)",
    )
