"""A request that a client saw succeed does not run again after its later ones."""

import http.client
import threading

from faults.kit import web
from faults.kit.web import Service, head
from rig.case import case, expect, need, until
from rig.fleet import wait_ready
from rig.process import HOMING


class Notes(Service):
    """It holds its answer to the first DELETE."""

    may_go_on = threading.Event()

    def do_DELETE(self) -> None:
        self.seen.append("DELETE")
        if self.seen.count("DELETE") == 1:
            self.may_go_on.wait()
        self.reply(b"done")


@case()
def hung_backend_runs_a_delete_after_later_requests(control: bool) -> None:
    """A backend hangs with a DELETE until the fleet gives it up, so it may yet run that. In the control it answers."""
    site = web.Site({"http3.identity": "none"}, Notes)
    with site.tls() as link:
        link.sendall(head("DELETE /note"))
        need(until(lambda: Service.seen, 60), "the request does not arrive")
        wait_ready(site.fleet.backend(program=HOMING).start())
        Notes.may_go_on.set() if control else site.backend.pause()
        (answer := http.client.HTTPResponse(link)).begin()
    expect(
        (answer.status, Service.seen) == (200 if control else 502, ["DELETE"]),
        f"the client got {answer.status}, and the service {Service.seen}",
    )
