"""Odd targets and odd responses, which work straight to a service, work through the HTTP/3 gateway."""

from faults.cases.rules.requests.real_servers import by_http1, clients
from faults.kit import web_servers
from rig import gateway
from rig.case import case, expect, need

TARGETS = "/q?where=a>1", '/a?x={"a":1}', "/a?x=<b>", "/`a`", "/identity", "/extended"
CHUNKS = 2000


class Site(web_servers.Site):
    def do_GET(self) -> None:
        body = self.path.encode() * CHUNKS
        if self.path == "/identity":
            head = b"Transfer-Encoding: identity\r\nContent-Length: %d" % len(body)
        elif self.path == "/extended":
            head = b"Transfer-Encoding: chunked"
            body = b"9;sum=%s\r\n/extended\r\n" % (b"f" * 64) * CHUNKS + b"0\r\n\r\n"
        else:
            return self.reply(body)
        self.wfile.write(b"HTTP/1.1 200 OK\r\n%s\r\n\r\n%s" % (head, body))


@case()
def http3_refuses_what_a_service_takes(control: bool) -> None:
    """The control's target and response are plain."""
    service = gateway.serve(Site)
    direct = by_http1(int(service.split(":")[1]))
    through, _ = clients({"api": service})["http3"]
    targets = ["/plain"] if control else TARGETS
    need(all(direct(it, []) == it * CHUNKS for it in targets), "the service fails")
    wrong = [it for it in targets if through(it, []) != it * CHUNKS]
    expect(not wrong, f"these had no whole answer: {wrong}")
