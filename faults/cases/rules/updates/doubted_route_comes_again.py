"""A phone that follows docs/courier-protocol.md may answer `unknown`, and cannot see whether an update has a key."""

import struct
import time

from aioquic.quic import events

from faults.kit.dispatch import start
from faults.kit.raw_courier import ADDRESS, Courier
from rig.case import case, expect, need

ORIGIN, ANSWER, UNKNOWN = 5, 8, 2


def tell(phone: Courier, kind: int, body: bytes) -> None:
    phone.quic.send_stream_data(0, struct.pack(">BI", kind, len(body)) + body)


def hear(phone: Courier, wanted: bytes, seconds: float) -> bool:
    """Says whether these bytes came on the control stream."""
    heard, end = b"", time.monotonic() + seconds
    phone.socket.settimeout(0.02)
    while wanted not in heard and (now := time.monotonic()) < end:
        if (timer := phone.quic.get_timer()) is not None and now >= timer:
            phone.quic.handle_timer(now)
        for data, _ in phone.quic.datagrams_to_send(now):
            phone.socket.sendto(data, ADDRESS)
        try:
            phone.quic.receive_datagram(phone.socket.recv(2000), ADDRESS, now)
        except TimeoutError:
            continue
        while event := phone.quic.next_event():
            if isinstance(event, events.StreamDataReceived) and event.stream_id == 0:
                heard += event.data
    return wanted in heard


@case()
def doubted_route_comes_again(control: bool) -> None:
    """The phone heeds kinds 11 and 12, but not 14. In the control the update has no key."""
    fleet, dispatcher = start()
    headers = {"Sequence": 1, "Keep": 600} | ({} if control else {"Key": "route"})
    result = dispatcher.settle("update.ann", "the route", **headers)
    need(result == "kept", f"the route is {result}")
    phone = Courier(fleet, fleet.token())
    tell(phone, ORIGIN, struct.pack(">QIB", 1, 1, 1))
    need(hear(phone, b"the route", 20), "the route does not come")
    tell(phone, ANSWER, bytes([UNKNOWN]))
    expect(hear(phone, b"the route", 10), "a route that was never read is gone")
