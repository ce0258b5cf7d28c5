"""A courier session keeps, and can newly prove, a certificate whose driver is revoked."""

import asyncio
import http.client
import json
import time

import nats

from faults.kit.gateways import as_driver, certify, connect, dial, echoes
from rig import gateway
from rig.case import case, expect, need, until
from rig.fleet import PUBLIC, Fleet
from rig.nats import Nats
from rig.process import HOMING


class Site(gateway.Web):
    def do_GET(self) -> None:
        self.reply(self.headers.get("client-cert", "").encode())


def vouched(port: int) -> bytes:
    """The certificate that the service is told of."""
    try:
        link = http.client.HTTPConnection("127.0.0.1", port, timeout=40)
        link.request("GET", "/")
        return link.getresponse().read()
    except ConnectionError:
        return b""


async def revoke(driver: str) -> None:
    dispatcher = await nats.connect("nats://127.0.0.1:4222")
    headers = {"Homing-Sequence": str(time.time_ns() // 1000)}
    for _ in range(60):
        answer = await dispatcher.request(
            f"homing.revoke.{driver}", b"", 30, headers=headers
        )
        if json.loads(answer.data)["result"] == "revoked":
            return await dispatcher.close()
        await asyncio.sleep(0.5)
    need(False, "the revocation is not confirmed")


@case()
def revoked_certificate_is_still_vouched_for(control: bool) -> None:
    """A laptop has the certificate `van-7` and Ann's token, and `van-7` is revoked. In the control the token is van-7's too."""
    Nats().start()
    settings = (
        f'forward.to="{gateway.serve(gateway.Echo)}"',
        f'services.api="http://{gateway.serve(Site)}?identity=plain"',
        'dispatch.nats="nats://127.0.0.1:4222"',
    )
    fleet = Fleet().start(1, 1, PUBLIC, HOMING, settings)
    certificate = certify(fleet, "van-7")
    login = as_driver(fleet, "van-7" if control else "ann")
    connect(fleet, 8000, *certificate)
    connect(fleet, 8001, *certificate, *login)
    need(until(lambda: echoes(dial(8000)), 60), "there is no tunnel")
    need(until(lambda: vouched(8001), 60), "the service is told of no certificate")
    asyncio.run(revoke("van-7"))
    need(not echoes(dial(8000)), "the revocation does not cover the certificate")
    connect(fleet, 8002, *certificate, *login)
    kept = [name for name, port in (("old", 8001), ("new", 8002)) if vouched(port)]
    expect(
        not kept,
        f"after `revoked`, these sessions still act with the certificate: {kept}",
    )
