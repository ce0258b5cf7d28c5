"""Two fleets that share a ledger, a bucket and NATS, as the manual has two regions do."""

import asyncio
import json
import shutil

import nats

from rig import network
from rig.case import case, expect, expect_soon, need
from rig.fleet import Fleet
from rig.nats import Nats
from rig.process import HOMING, UPLOAD, Probe, run

PUBLICS = "127.0.9.1:4433", "127.0.9.2:4433"


def result(broker: Nats, subject: str) -> str:
    async def ask() -> str:
        dispatcher = await nats.connect(broker.url)
        answer = await dispatcher.request(subject, b"", 30)
        await dispatcher.close()
        return str(json.loads(answer.data)["result"])

    return asyncio.run(ask())


@case()
def lost_region_strands_its_drivers(control: bool) -> None:
    broker, east = Nats().start(), Fleet(on_minio=True)
    west = Fleet(name="west", ledger=east.ledger, endpoints=[east.minio.endpoint])
    for file in "token.key", "server.pem", "server.key":
        shutil.copy(east.home / file, west.home)
    for fleet, public in zip((east, west), PUBLICS, strict=True):
        fleet.start(1, 1, public, HOMING, [f"dispatch.nats={broker.url}"])
    backends = east.backends + west.backends
    expect_soon(
        lambda: all(it.metric("homing_dispatch_roll ") == 2 for it in backends),
        "one roll",
    )

    network.resolve("127.0.9.1 fleet.test\n127.0.9.2 fleet.test")
    token = east.token()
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
    for public in PUBLICS:
        done = run(
            UPLOAD, public, "localhost", east.ca, token, "1", east.ca, check=False
        )
        expect(
            "different" in done.stderr or "Conflict" in done.stderr,
            f"{public} says {done}",
        )
    expect(result(broker, "homing.revoke.bob") == "revoked", "bob is not revoked")
    for public in PUBLICS:
        done = run(
            UPLOAD,
            public,
            "localhost",
            east.ca,
            east.token("bob"),
            "1",
            east.ca,
            check=False,
        )
        expect("oken" in done.stderr, f"{public} says {done}")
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
