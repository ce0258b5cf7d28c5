"""A stream's elections, at moments too short to aim at. The cases answer in JetStream's place."""

import json
from collections.abc import Callable
from queue import Empty

from faults.cases.events import (
    PINGS,
    Subscription,
    is_early,
    post,
    start_app,
    start_fleet,
)
from rig.case import case, expect
from rig.nats import Nats

NO_LEADER = {"stream": "E", "error": {"code": 503, "err_code": 10008}}
NO_STREAM = {"total": 0, "streams": []}

# Given a ping's size and the sizes that subscribers have seen, it gives `None` if the stream keeps
# the ping, and otherwise the replies that come in place of the stream's.
Trouble = Callable[[int, list[int]], list[object] | None]


def expect_order(pings: int, trouble: Trouble, listing: object = None) -> None:
    """The stream must come to hold every ping, in order. Any listing of streams gets `listing`."""
    server = Nats(jetstream=False).start()
    events = Subscription(server, PINGS)
    Subscription(server, "$JS.API.STREAM.LIST").answer = listing
    start_app(start_fleet(ping="E")).do(*(f"post {it + 1}" for it in range(pings)))
    seen: list[int] = []
    kept: list[int] = []
    while len(kept) < pings:
        try:
            event = events.next_msg(30)
        except Empty:
            expect(False, f"the stream misses a ping, and has {kept}")
        seen.append(size := len(event.data))
        if is_early(event):
            continue
        if (replies := trouble(size, seen)) is None:
            kept += [size] * (size not in kept)
            replies = [{"stream": "E", "seq": kept.index(size) + 1}]
        for reply in replies:
            events.call(event.respond(json.dumps(reply).encode()))
    expect(kept == sorted(kept), f"the stream keeps pings out of order: {kept}")


def first_try_of(missed: int | None, *replies: object) -> Trouble:
    tried: set[int] = set()

    def trouble(size: int, _: list[int]) -> list[object] | None:
        is_first = size not in tried
        tried.add(size)
        return [*replies] if is_first and size == missed else None

    return trouble


@case(tries=3)
def new_leader_reorders_a_batch(control: bool) -> None:
    """A stream is silent until three pings wait, and then misses the second once. In the control it does not miss it."""
    later = first_try_of(None if control else 2)
    expect_order(3, lambda it, seen: later(it, seen) if 3 in seen else [])


@case()
def new_leader_lists_no_stream(control: bool) -> None:
    """A stream misses a ping, and JetStream lists no stream. In the control it misses none."""
    expect_order(1, first_try_of(None if control else 1), NO_STREAM)


@case()
def new_leader_lists_no_stream_to_a_new_backend(control: bool) -> None:
    """The same, where JetStream answers that ping with an error."""
    trouble = first_try_of(None if control else 1, NO_LEADER)
    expect_order(1, trouble, NO_STREAM)


@case()
def new_backend_puts_pings_out_of_order(control: bool) -> None:
    """A stream misses a new backend's first ping, while JetStream gives only its name. In the control it misses none."""
    listing = {"total": 1, "missing": ["E"]}
    expect_order(2, first_try_of(None if control else 1), listing)


@case()
def unheard_stream_gets_pings_out_of_order(control: bool) -> None:
    """The same, where JetStream says nothing at all."""
    expect_order(2, first_try_of(None if control else 1))


@case()
def other_streams_answer_reorders_pings(control: bool) -> None:
    """A stream is away until a second ping is seen, and another acknowledges the first. In the control no other does."""
    other: list[object] = [] if control else [{"stream": "F", "seq": 1}]
    listing = {"error": NO_LEADER["error"]}
    expect_order(2, lambda _, seen: None if 2 in seen else other, listing)


@case()
def away_photo_stream_holds_pings(control: bool) -> None:
    """The stream of photos' events never answers. In the control it is there."""
    pings = Subscription(Nats().start(), PINGS)
    app = start_app(start_fleet() if control else start_fleet(photo="E"))
    app.do("upload 1")
    seen = post(app, pings, 1, 2)
    is_held = any(map(is_early, seen)) or not app.does("ping 3", 30)
    expect(not is_held, "pings wait for a stream of photos")
