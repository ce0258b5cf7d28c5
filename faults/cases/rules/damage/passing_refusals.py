"""A bucket refuses some requests for a while, and nothing in it is damaged."""

import time
from datetime import datetime
from email.utils import formatdate

from faults.kit.tools import Site
from rig.case import case, expect, need, until
from rig.service import Answer, Objects, Request, Service


class Fronted(Request):
    """The service's clock is right. Its front writes its own `Date`, as nginx does."""

    front_is_ahead_s = 0
    refusals = 0

    def end_headers(self) -> None:
        now = time.time() + self.front_is_ahead_s
        self.send_header("date", formatdate(now, usegmt=True))
        super().end_headers()

    def act(self, objects: Objects, key: str, body: bytes) -> Answer:
        signed = datetime.fromisoformat(self.headers["x-amz-date"]).timestamp()
        if abs(signed - time.time()) > 900:
            return 403, b"<Error><Code>RequestTimeTooSkewed</Code></Error>"
        if Fronted.refusals:
            Fronted.refusals -= 1
            return 403, b"<Error><Code>AccessDenied</Code></Error>"
        return super().act(objects, key, body)


@case()
def fronts_wrong_clock_stops_receipts_for_good(control: bool) -> None:
    """One request is denied, behind a front whose clock is an hour ahead. In the control it is right."""
    Service().RequestHandlerClass = Fronted
    Fronted.front_is_ahead_s = 0 if control else 3600
    site = Site(on_service=True)
    site.store("ann", "first", b"porch")
    Fronted.refusals = 1
    need(until(lambda: not Fronted.refusals, 30), "no request comes")
    outcome = site.send("ann", "second", b"shed", 30)
    expect(outcome == "receipt", f"after one refusal, a photo gets {outcome}")


class Busy(Request):
    is_throttled = False

    def act(self, objects: Objects, key: str, body: bytes) -> Answer:
        if self.is_throttled and self.command == "GET" and "/ann/" in key:
            return 503, b"<Error><Code>SlowDown</Code></Error>"
        return super().act(objects, key, body)


@case()
def throttled_repeat_deletes_an_announced_key(control: bool) -> None:
    """A photo is sent again while reads of its prefix are throttled. In the control they are not."""
    service = Service()
    service.RequestHandlerClass = Busy
    site = Site(on_service=True)
    site.store("ann", "parcel", b"porch")
    [photo] = site.listed()
    Busy.is_throttled = not control
    site.send("ann", "parcel", b"porch", 15)
    Busy.is_throttled = False
    site.store("ann", "parcel", b"porch")
    expect(photo["key"] in service.objects, "a sound photo's key is deleted")
