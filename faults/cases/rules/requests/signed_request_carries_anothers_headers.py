"""With a key, one driver's body puts headers of her choice into another's request, whose signature stays good."""

import contextlib
import http.client

from faults.kit import web_servers
from faults.kit.gateways import as_driver, connect
from faults.kit.signatures import is_signed, key_file
from rig import gateway
from rig.case import case, expect, need
from rig.fleet import PUBLIC, Fleet
from rig.process import HOMING

BODY = "POST /pay HTTP/1.1\r\nContent-Length: 8\r\nX-Real-IP: 10.6.6.6\r\nHoming-Role: boss\r\nrest: "
BELIEVED: list[tuple[str, bytes, str | None, str | None]] = []


class Site(web_servers.Site):
    """It checks as the manual does, and reads the body of every request that it serves."""

    def do_POST(self) -> None:
        headers = self.headers
        is_good = is_signed(self.command, self.path, self.joined_headers())
        if not is_good:
            return self.send_error(403)
        if self.path != "/pay":
            return self.reply(b"no")
        body = self.rfile.read(int(headers["content-length"]))
        extra = headers.get("x-real-ip"), headers.get("homing-role")
        BELIEVED.append((headers["homing-driver"], body, *extra))
        self.reply(b"paid")


def post(port: int, target: str, body: str) -> bytes:
    link = http.client.HTTPConnection("127.0.0.1", port, timeout=30)
    with contextlib.closing(link):
        link.request("POST", target, body)
        return link.getresponse().read()


@case()
def signed_request_carries_anothers_headers(control: bool) -> None:
    """Python's server is behind nginx. In the control Ann's body is empty."""
    service = web_servers.behind_nginx(gateway.serve(Site), 8090)
    settings = [
        f'services.api="http://{service}?key_file={key_file()}&probe={web_servers.PROBE}"'
    ]
    fleet = Fleet().start(1, 1, PUBLIC, HOMING, settings)
    connect(fleet, 8000, *as_driver(fleet, "ann"))
    connect(fleet, 8001, *as_driver(fleet, "bob"))
    need(post(8000, "/other", "") == b"no", "Ann has no answer")
    with contextlib.suppress(ConnectionError):
        post(8000, "/other", "" if control else BODY)
    # Her body can spoil his request, as it would with no gateway. He then asks again.
    if post(8001, "/pay", "amount=1000") != b"paid" and not control:
        post(8001, "/pay", "amount=1000")
    expect(
        BELIEVED == [("bob", b"amount=1000", None, None)],
        f"Bob sent amount=1000, and the service believed {BELIEVED}",
    )
