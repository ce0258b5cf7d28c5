"""Moves, priorities, and the limits on streams and memory."""

import time

from rig import lone
from rig.case import case, expect, need
from rig.fleet import PUBLIC, Fleet
from rig.process import sh


@case(tries=5)
def many_moves_run_out_of_ids(control: bool) -> None:
    """600 moves onto working paths, each confirmed by an echo. The control pauses 25 ms after each."""
    phone = lone.phone(Fleet(seeds=2).start(2, 2, shared=PUBLIC).ca)
    for pause in [25] if control else [0, 10]:
        answer = phone.ask(f"roam 600 {pause}", 120)
        expect("no connection ID" not in answer, f"the moves run out of IDs: {answer}")
        need(answer.startswith("ok"), answer)


@case(tries=20)
def low_priority_messages_starve_high(control: bool) -> None:
    """50 kB at a high priority meet 40 senders of small messages at a low one, on 2 Mbit/s.

    The control's messages are too large to count as small, and fill the link just as well.
    """
    phone = lone.phone(lone.server())
    sh("tc qdisc add dev lo root tbf rate 2mbit burst 3000 latency 500ms")
    phone.do("urgent 50000", f"chatter 40 {20_000 if control else 1000}")
    time.sleep(3)
    for _ in range(3):
        expect(phone.does("urgent 50000", 2), "the high priority waits over 2 s")


@case()
def own_unread_streams_block_others(control: bool) -> None:
    """A client that accepts one stream leaves ten downloads unread. The control has the default limits."""
    phone = lone.phone(lone.server(), *([] if control else [1]))
    for count in range(1, 11):
        phone.do("unread")
        time.sleep(0.7)
        expect(phone.does("echo 100", 10), f"no echo beside {count} unread streams")


@case()
def stream_credit_withheld(control: bool) -> None:
    """100 streams are opened ahead of need, and ten of them end. The control opens 90."""
    phone = lone.phone(Fleet(seeds=2).start(2, 2, shared=PUBLIC).ca)
    phone.do(*["reserve"] * (90 if control else 100), *["use"] * 10)
    time.sleep(1)
    expect(phone.does("reserve", 30), "no stream opens in 30 s, below the limit")


@case()
def eviction_drops_acknowledged_bytes(control: bool) -> None:
    """A session is closed for memory before its application reads a whole stream. In the control it has read a byte."""
    server, ca = lone.start("late-reader", PUBLIC, int(control))
    phone = lone.phone(ca)
    # This ends when the header of 9 bytes and the body are acknowledged.
    phone.do("urgent 1000")
    phone.tell("unread")
    close = server.line(60)
    need(close and "memory budget" in close, f"there is no eviction: {close}")
    read = server.line(60)
    need(read, "the read does not end")
    expect(read == "ok 1009", f"acknowledged bytes are lost: {read}")
