"""After one answer that clients take and the gateway cannot follow, the request behind the stream's next body is dropped."""

from faults.cases.rules.requests.real_servers import by_http1, clients
from faults.kit import web_servers
from rig import gateway
from rig.case import case, expect

SLOPPY = {
    "/line-end": b"HTTP/1.1 200 OK\r\nContent-Length: 2\r\n\r\nok\r\n",
    "/204-with-a-body": b"HTTP/1.1 204 No Content\r\nContent-Length: 2\r\n\r\n{}",
    "/odd-name": b"HTTP/1.1 200 OK\r\nContent-Length: 2\r\nTime(ms): 7\r\n\r\nok",
    "/odd-value": b"HTTP/1.1 200 OK\r\nContent-Length: 2\r\nSet-Cookie: a=\x01\r\n\r\nok",
    "/two-spaces": b"HTTP/1.1  200  OK\r\nContent-Length: 2\r\n\r\nok",
}


class Site(web_servers.Site):
    def do_GET(self) -> None:
        self.wfile.write(SLOPPY[self.path])

    def do_POST(self) -> None:
        self.reply(self.rfile.read(int(self.headers["content-length"])))


@case()
def sloppy_answer_drops_a_later_request(control: bool) -> None:
    """Python's client asks for such a page, and then posts twice. The control has no gateway."""
    service, wrong = gateway.serve(Site), {}
    port = int(service.split(":")[1])
    ask = by_http1(port) if control else clients({"api": service})["api"][0]
    for page in SLOPPY:
        ask(page, [])
        if (answers := [ask("/", [it]) for it in "ab"]) != ["a", "b"]:
            wrong[page] = answers
    expect(not wrong, f"the posts got {wrong}")
