"""A body that the service leaves unread becomes the start of another client's request."""

import json
import time
from typing import Any

from faults.kit.gateways import python_with
from rig import gateway
from rig.case import case, expect, given, need
from rig.fleet import PUBLIC, Fleet
from rig.process import HOMING, ROOT, Process

FORM = "user=ann&password=tulip-42"
ROUNDS = 10


class Site(gateway.Web):
    """Like many handlers, it refuses a request for its headers without reading its body."""

    protocol_version = "HTTP/1.1"

    def do_GET(self) -> None:
        self.reply(b"the route")

    def do_POST(self) -> None:
        if self.headers["authorization"]:
            self.rfile.read(int(self.headers["content-length"]))
            return self.reply(b"saved")
        self.send_response(401)
        self.send_header("Content-Length", "0")
        self.end_headers()


def ask(client: Process, **request: object) -> Any:
    client.tell(json.dumps(request))
    answer = client.line(40)
    return json.loads(given(answer, "the client has no answer"))


@case()
def unread_body_reaches_another_client(control: bool) -> None:
    """Ann's form gets a 401, and then Bob asks for a page. In the control her form is accepted, and so is read."""
    settings = [f'http3.to="{gateway.serve(Site)}"', "http3.identity=plain"]
    fleet = Fleet().start(1, 1, PUBLIC, HOMING, settings)
    argv = python_with("aioquic"), ROOT / "faults/kit/http3_client.py"
    ann, bob = (Process(it, *argv, PUBLIC, fleet.ca) for it in ("ann", "bob"))
    need(ann.line(60) and bob.line(60), "a client has no session")
    login, wrong = [("authorization", "Bearer good")] * control, []
    for _ in range(ROUNDS):
        hers = ask(ann, method="POST", path="/account", headers=login, body=FORM)
        need(hers["status"] == ("200" if control else "401"), f"Ann got {hers}")
        time.sleep(0.2)
        his = ask(bob, method="GET", path="/route")
        if (his["status"], his["body"]) != ("200", "the route"):
            leaks = [it.strip() for it in his["body"].splitlines() if "tulip-42" in it]
            wrong.append((his["status"], leaks))
    expect(not wrong, f"{len(wrong)} of Bob's {ROUNDS} GETs were altered: {wrong[:1]}")
