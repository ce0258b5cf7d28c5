"""Two regions of one fleet, which share a ledger, a bucket and NATS, 80 ms apart."""

import asyncio
import json
import time
from pathlib import Path

import nats

from faults.kit.region_names import Region, add_region, start_apart
from rig import network
from rig.case import case, expect, expect_soon, need, say, until
from rig.fleet import ECHO, Fleet, setting
from rig.nats import Nats
from rig.process import HOMING, UPLOAD, Probe, run
from rig.stock import Stock, public

PUBLICS = "127.0.9.1:4433", "127.0.9.2:4433"


def result(broker: Nats, subject: str) -> str:
    async def ask() -> str:
        dispatcher = await nats.connect(broker.url)
        answer = await dispatcher.request(subject, b"", 30)
        await dispatcher.close()
        return str(json.loads(answer.data)["result"])

    return asyncio.run(ask())


def regions_and_a_witness(
    fleet: Fleet, program: Path = ECHO, *settings: str
) -> tuple[Region, Region]:
    """The third balancer is for the quorum, and no phone is sent to it."""
    east, west = (
        add_region(fleet, name, listen, program=program, settings=settings)
        for name, listen in zip(("east", "west"), PUBLICS)
    )
    fleet.balancer(*setting("node.region=third"))
    start_apart(east, west)
    return east, west


def serve(fleet: Fleet, balancer: int, count: int) -> list[Stock]:
    phones = [
        Stock(fleet, public(balancer), source=f"127.0.8.{n}")
        for n in range(1, count + 1)
    ]
    need(until(lambda: all(it.echoes for it in phones), 20), "a phone is not served")
    return phones


def sessions(*regions: Region) -> list[float]:
    return [it.backends[0].metric("homing_sessions ") for it in regions]


@case()
def sessions_leave_a_region_that_has_room(control: bool) -> None:
    """Phones dial the east until it is full, and then five more do. In the control it has room for those too."""
    fleet = Fleet(seeds=3)
    east, west = regions_and_a_witness(
        fleet, ECHO, f"backend.max_sessions={40 if control else 20}"
    )
    time.sleep(1)
    serve(fleet, 1, 20)
    expect(sessions(east, west) == [20, 0], f"the regions have {sessions(east, west)}")
    time.sleep(1)
    serve(fleet, 1, 5)
    held = sessions(east, west)
    expect(held == ([25, 0] if control else [20, 5]), f"later they have {held}")


@case()
def far_region_upsets_the_fleets_timers(control: bool) -> None:
    """The west's phones are served by the east, whose backend then pauses for 3 s, and is later killed.

    In the control it is only killed.
    """
    fleet = Fleet(seeds=3)
    east, west = regions_and_a_witness(fleet)
    [far], [near] = east.backends, west.backends
    near.kill()
    time.sleep(1.5)
    phones = serve(fleet, 2, 4)
    time.sleep(3)
    need(sessions(east) == [4], "the east does not serve them")
    expect(not far.metric("homing_load"), "the long link passes for a queue")
    expect(not fleet.homing("status", check=False).returncode, "`status` fails")
    if not control:
        far.pause()
        time.sleep(3)
        far.resume()
    before = [it.echoes for it in phones]
    expect_soon(
        lambda: all(it.echoes > n for it, n in zip(phones, before)),
        "an echo after the pause",
    )
    far.kill()
    began = time.monotonic()
    until(lambda: all(it.ended for it in phones), 20)
    took = time.monotonic() - began
    say(f"the phones were told after {took:.2f} s")
    expect(took < 3, f"phones hear of a far backend's death after {took:.0f} s")


@case()
def lost_region_strands_its_drivers(control: bool) -> None:
    broker, fleet = Nats().start(), Fleet(seeds=3, on_minio=True)
    east, west = regions_and_a_witness(fleet, HOMING, f"dispatch.nats={broker.url}")
    backends = fleet.backends
    expect_soon(
        lambda: all(it.metric("homing_dispatch_roll ") == 2 for it in backends),
        "one roll",
    )

    network.resolve("127.0.9.1 fleet.test\n127.0.9.2 fleet.test")
    token = fleet.token()
    app = Probe("courier", "fleet.test:4433", east.ca, token)
    app.do("upload 1")
    hers, other = sorted(
        (east, west), key=lambda it: -it.backends[0].metric("homing_photos_total")
    )

    def expect_update() -> None:
        app.tell("update")
        expect_soon(lambda: result(broker, "homing.update.ann") == "read", "her update")
        need(app.line(30), "the app got no update")

    expect_update()
    for address in PUBLICS:
        done = run(
            UPLOAD, address, "localhost", east.ca, token, "1", east.ca, check=False
        )
        expect(
            "different" in done.stderr or "Conflict" in done.stderr,
            f"{address} says {done}",
        )
    expect(result(broker, "homing.revoke.bob") == "revoked", "bob is not revoked")
    for address in PUBLICS:
        done = run(
            UPLOAD,
            address,
            "localhost",
            east.ca,
            fleet.token("bob"),
            "1",
            east.ca,
            check=False,
        )
        expect("oken" in done.stderr, f"{address} says {done}")
    if control:
        return

    for node in hers.nodes:
        node.kill()
    expect(app.does("upload 2", 90), "her photo got no receipt from the other region")
    expect(
        other.backends[0].metric('homing_photos_total{outcome="stored"}'),
        "who stored it?",
    )
    expect_update()
