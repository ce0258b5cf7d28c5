"""A backend hangs until a bridge has repeated a client's DELETE on another, and that client's next PUT has succeeded."""

import http.client

from faults.kit import web
from rig.case import case, expect, need, until
from rig.fleet import wait_ready
from rig.process import HOMING


class Notes(web.Service):
    def do_PUT(self) -> None:
        self.body()
        self.seen.append(self.command)
        self.reply(b"done")

    do_DELETE = do_PUT


@case()
def hung_backend_runs_a_delete_after_later_requests(control: bool) -> None:
    """In the control it is killed."""
    site = web.Site({"http3.identity": "none"}, Notes)
    link = site.tls()
    # The fleet gives a silent backend up after 12 s, or far later if its balancer stalls.
    link.settimeout(400)

    def send(method: str, body: bytes = b"") -> None:
        link.sendall(
            web.head(f"{method} /note", [f"Content-Length: {len(body)}"]) + body
        )

    def status() -> int:
        (answer := http.client.HTTPResponse(link)).begin()
        answer.read()
        return answer.status

    def puts() -> bool:
        send("PUT", b"note")
        return status() == 200

    need(until(puts, 60, 0.2), "the first PUT fails")
    (site.backend.kill if control else site.backend.pause)()
    send("DELETE")
    wait_ready(site.fleet.backend(program=HOMING).start())
    if status() != 200:
        # The client knows that its DELETE may still run.
        return
    need(until(puts, 60, 0.2), "the second PUT fails")
    if not control:
        site.backend.resume()
    expect(
        not until(lambda: Notes.seen[-1] != "PUT", 15),
        f"a confirmed PUT is undone: the service ran {Notes.seen}",
    )
