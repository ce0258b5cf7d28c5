"""An urgent photo can never fit its driver's quota. Another is refused too, until a deletion makes room for it."""

from faults.kit.app import TOKEN, App, Radio
from faults.kit.tools import Site
from rig.case import case, expect, need, until
from rig.fleet import PUBLIC


def wait_behind(control: bool, size: int, items: list[str], seconds: int) -> None:
    site = Site()
    site.stop()
    site.put("courier.quota_mib", 1)
    site.start()
    site.store("ann", "early", bytes(1_000_000))
    TOKEN.write_text(site.fleet.token())
    # The phone reads the second photo from its disk within the round trip of the first one's question.
    app = App(site.fleet, Radio(0.1).address if size < 8_000_000 else PUBLIC)
    app.do("open ann queue")
    for item in items:
        app.do(f"enqueue {item} {'normal' if control else 'high'} {size} 1")
    app.do("enqueue parcel normal 100000 2")
    is_refused = until(lambda: '"parcel","error"' in site.backend.process.log(), 60)
    need(is_refused, "the quota does not hold")
    site.photos("delete", "--driver", "ann")
    expect(
        until(lambda: site.read("ann", "parcel"), seconds, 1),
        "a photo that fits waits behind another delivery's that does not",
    )


@case()
def question_starves_a_lower_priority(control: bool) -> None:
    """The urgent delivery has a second item. In the control all have one priority."""
    wait_behind(control, 1_100_000, ["huge", "huge:later"], 90)


@case()
def large_refused_photo_starves_a_lower_priority(control: bool) -> None:
    """The urgent photo is more than the phone reads ahead. In the control both have one priority."""
    wait_behind(control, 9_000_000, ["huge"], 90 if control else 25)
