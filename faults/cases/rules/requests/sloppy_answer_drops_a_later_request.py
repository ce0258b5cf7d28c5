"""After one answer that clients take and the gateway cannot follow, the request behind the stream's next body is dropped."""

import gzip
import socket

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
ZIPPED = gzip.compress(b"ok")
UNUSUAL = {
    "/many-headers": b"HTTP/1.1 200 OK\r\n%bContent-Length: 2\r\n\r\nok"
    % (b"Set-Cookie: a=b\r\n" * 300),
    "/zipped-chunks": b"HTTP/1.1 200 OK\r\nTransfer-Encoding: gzip, chunked\r\n\r\n%x\r\n%b\r\n0\r\n\r\n"
    % (len(ZIPPED), ZIPPED),
    "/old-keep-alive": b"HTTP/1.0 200 OK\r\nKeep-Alive: timeout=60\r\nContent-Length: 2\r\n\r\nok",
}


class Site(web_servers.Site):
    def do_GET(self) -> None:
        if self.path not in SLOPPY:
            return super().do_GET()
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


class Unusual(web_servers.Site):
    def do_POST(self) -> None:
        self.rfile.read(int(self.headers["content-length"]))
        self.wfile.write(UNUSUAL[self.path])


@case()
def unusual_answer_drops_the_next_request(control: bool) -> None:
    """A client posts three times on one connection, and gets such an answer to each. The control has no gateway."""
    service, dropped = gateway.serve(Unusual), []
    clients({"api": service})
    port = int(service.split(":")[1]) if control else 8000
    for page, answer in UNUSUAL.items():
        with socket.create_connection(("127.0.0.1", port), 30) as link:
            for _ in range(3):
                link.sendall(
                    f"POST {page} HTTP/1.1\r\nContent-Length: 1\r\n\r\na".encode()
                )
                if link.makefile("rb").read(len(answer)) != answer:
                    dropped.append(page)
                    break
    expect(not dropped, f"a request was dropped after {dropped}")
