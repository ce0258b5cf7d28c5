"""Dials and photos that wait though the fleet has room for them."""

import select
import signal
import threading
import time

from faults.cases.buckets import running_fleet
from faults.cases.store import upload
from rig import lone
from rig.case import case, expect, need, say, until
from rig.fleet import PUBLIC, Fleet
from rig.process import run
from rig.service import Request, Service

PHOTOS, SECONDS_EACH = 32, 3
HUNG_PORTS = """table inet router {
    set hung { type inet_service; size 4; flags dynamic; }
    chain in {
        type filter hook input priority 0;
        udp dport 4433 @th,64,1 1 add @hung { udp sport }
        udp dport 4433 udp sport @hung drop
    }
}"""


class NarrowLink(Request):
    """Once it is narrow, it carries a photo or a trial in 3 s. Photos share it equally or take turns, and one that is given up leaves it."""

    carrying: list["NarrowLink"]
    takes_turns: bool
    # A proxy has taken each photo whole, and passes it on even if it is given up.
    has_buffers = False
    is_narrow = False
    is_open = threading.Event()

    def serve(self) -> None:
        # A mark's body is shorter than any request's headers, which cost nothing here.
        has_load = int(self.headers.get("content-length", 0)) > 100
        if not (self.is_narrow and has_load) or self.carry():
            super().serve()

    def carry(self) -> bool:
        hang_up, carried = select.poll(), 0.0
        if not self.has_buffers:
            hang_up.register(self.connection, select.POLLRDHUP)
        self.carrying.append(self)
        self.is_open.wait()
        last = time.monotonic()
        while carried < SECONDS_EACH and not hang_up.poll(100):
            passed = time.monotonic() - last
            last += passed
            if not self.takes_turns:
                carried += passed / len(self.carrying)
            elif self.carrying[0] is self:
                carried += passed
        self.carrying.remove(self)
        self.close_connection = carried < SECONDS_EACH
        return not self.close_connection

    do_PUT = serve


def burst_on_a_narrow_link(takes_turns: bool, is_sent_twice: bool = True) -> None:
    service = Service(refuses_overwrites=is_sent_twice)
    NarrowLink.carrying, NarrowLink.takes_turns = [], takes_turns
    service.RequestHandlerClass = NarrowLink
    fleet = running_fleet()
    NarrowLink.is_narrow = True
    apps = [upload(fleet, f"driver{n}", "parcel", 5000) for n in range(PHOTOS)]
    until(lambda: len(NarrowLink.carrying) == PHOTOS, 5)
    say(len(NarrowLink.carrying), "photos are on the link")
    need(NarrowLink.carrying, "no photo is written")
    NarrowLink.is_open.set()
    has_receipt = until(lambda: any(it.child.poll() == 0 for it in apps), 18)
    expect(has_receipt, "no photo is stored in 18 s, where six can be sent")


@case(tries=2)
def suddenly_slow_store_takes_no_photo(control: bool) -> None:
    """32 photos meet a link to the store that has just turned narrow. In the control they take turns on it."""
    burst_on_a_narrow_link(takes_turns=control)


@case(tries=2)
def buffered_photos_jam_a_slow_link(control: bool) -> None:
    """32 photos meet a narrow link that keeps those which are given up. In the control they take turns on it."""
    NarrowLink.has_buffers = True
    burst_on_a_narrow_link(takes_turns=control, is_sent_twice=False)


@case(tries=2)
def photos_wait_behind_buffered_claims(control: bool) -> None:
    """32 photos take turns on such a link, to a service that refuses to overwrite. In the control it does not refuse."""
    NarrowLink.has_buffers = True
    burst_on_a_narrow_link(takes_turns=True, is_sent_twice=not control)


@case(tries=3)
def redial_behind_a_hung_balancer(control: bool) -> None:
    """A session ends, and the router gives the phone's next four ports to a hung balancer. In the control it gives none."""
    fleet = Fleet().start(1, 1, shared=PUBLIC)
    phone = lone.phone(fleet.ca)
    phone.do("echo 100")
    fleet.start(0, 1)
    if not control:
        # A port joins the set with its first long header, which is a handshake's.
        run("nft", HUNG_PORTS)
    fleet.backends[0].signal(signal.SIGTERM)
    if not control:
        has_dialled = until(lambda: "elements" in run("nft", "list ruleset").stdout, 30)
        need(has_dialled, "there is no dial")
    is_back = phone.does("session_after", 3)
    expect(is_back, "no new session in 3 s, though other ports work")
