"""Servers that let a body pass for a request or for a part of one. With a key, they must believe none of it."""

import http.client

from faults.cases.rules.requests.real_servers import clients
from faults.kit import web_servers
from faults.kit.signatures import is_signed
from rig import gateway
from rig.case import case, expect, need, until

START = "a long note "


class Sniffer(web_servers.Site):
    """It reads a body's start, as if to learn its kind, and no more."""

    def do_POST(self) -> None:
        self.rfile.read(len(START))
        self.do_GET()


class Skipper(web_servers.Site):
    """It skips a line that is no header."""

    def parse_request(self) -> bool:
        self.requestline = vars(self)["raw_requestline"].decode()
        self.command, self.path, self.request_version = self.requestline.split()
        self.headers, self.close_connection = http.client.HTTPMessage(), False
        while line := self.rfile.readline().decode().strip():
            name, colon, value = line.partition(":")
            if colon:
                self.headers[name] = value
        return True


class Careful(web_servers.Site):
    """It reads a body, or else closes its connection."""

    def do_POST(self) -> None:
        if self.path == "/reads":
            self.rfile.read(int(self.headers["content-length"]))
            return self.do_GET()
        self.send_error(401)


def believed(target: str) -> list[dict[str, str]]:
    return [it[2] for it in web_servers.seen() if it[1] == target and is_signed(*it)]


def has_run(target: str) -> bool:
    return until(lambda: any(it[1] == target for it in web_servers.seen()), 10)


@case()
def rest_of_a_body_is_believed_as_a_request(control: bool) -> None:
    """There is no proxy. In the control the server reads none of the body."""
    service = gateway.serve(web_servers.Site if control else Sniffer)
    ann, _ = clients({"api": service}, True)["api"]
    ann("/ann", [f"{START}GET /inner HTTP/1.1\r\nhoming-driver: bob\r\n\r\n"])
    need(believed("/ann") and (control or has_run("/inner")), "a request is missing")
    expect(not believed("/inner"), "the body passed the check")


@case()
def rest_of_a_body_takes_the_next_identity(control: bool) -> None:
    """The server is behind nginx. In the control it reads none of the body."""
    service = gateway.serve(web_servers.Site if control else Sniffer)
    ann, bob = clients({"api": web_servers.behind_nginx(service, 8090)}, True)["api"]
    ann("/ann", [f"{START}GET /inner\r\nrest: "])
    bob("/bob", [])
    need(believed("/ann") and (control or has_run("/inner")), "a request is missing")
    expect(not believed("/inner"), "Ann's request passed with Bob's name")


@case()
def plain_words_take_the_next_identity(control: bool) -> None:
    """The same, with a target that is no path, in a text that must pass. In the control the server reads none of it."""
    service = gateway.serve(web_servers.Site if control else Sniffer)
    ann, bob = clients({"api": web_servers.behind_nginx(service, 8090)}, True)["api"]
    ann("/ann", ["our next TARGET 12\neta: 5"])
    bob("/bob", [])
    need(believed("/ann") and (control or has_run("12")), "a request is missing")
    expect(not believed("12"), "Ann's words passed as a request with Bob's name")


@case()
def unread_body_adds_a_header_that_is_not_a_proxys(control: bool) -> None:
    """Python's own server is behind nginx. Ann can add only headers that the manual calls unsigned. In the control it reads none of the body."""
    service = gateway.serve(web_servers.Site if control else Sniffer)
    ann, bob = clients({"api": web_servers.behind_nginx(service, 8090)}, True)["api"]
    names = "X-Forwarded-Proto", "X-Forwarded-For", "X-Forwarded-Host", "Cookie"
    for name in names:
        ann("/ann", [f"{START}GET /bob HTTP/1.1\r\n{name}: boss\r\n: "])
        bob("/bob", [])
    need(believed("/ann"), "no request was signed")
    spoilt = [it for it in web_servers.seen() if "boss" in str(it)]
    need(control or len(spoilt) == len(names), f"her headers reached only {spoilt}")
    added = {name for it in believed("/bob") for name in it if "boss" in it[name]}
    expect(added <= {"x-forwarded-proto"}, f"Bob's signed request has Ann's {added}")


@case()
def proxy_joins_a_form_to_the_next_request(control: bool) -> None:
    """Python's own server is behind nginx, with plain headers, and closes when it leaves a form unread. In the control it reads it."""
    service = gateway.serve(Careful)
    ann, bob = clients({"api": web_servers.behind_nginx(service, 8090)})["api"]
    for _ in range(10):
        ann("/reads" if control else "/refuses", ["password=tulip-42"])
        expect(bob("/bob", []) == "/bob", "Ann's form spoils Bob's request")


@case()
def skipped_line_joins_a_body_to_a_signed_request(control: bool) -> None:
    """The server is behind nginx, with a key. In the control it is Python's own, which stops at such a line."""
    service = gateway.serve(web_servers.Site if control else Skipper)
    ann, bob = clients({"api": web_servers.behind_nginx(service, 8090)}, True)["api"]
    ann("/ann", ["GET /bob HTTP/1.1\r\nHoming-Role: boss\r\n"])
    bob("/bob", [])
    signed = [it[2] for it in web_servers.seen() if is_signed(*it)]
    need(signed, "no request was signed")
    expect("boss" not in str(signed), "Bob's signed request came with Ann's header")


@case()
def rest_of_a_body_joins_a_signed_request(control: bool) -> None:
    """Python's own server is behind nginx, with a key. In the control it reads none of the body."""
    service = gateway.serve(web_servers.Site if control else Sniffer)
    ann, bob = clients({"api": web_servers.behind_nginx(service, 8090)}, True)["api"]
    ann("/ann", [f"{START}GET /bob\r\nHoming-Role: boss\r\nrest: "])
    bob("/bob", [])
    for name in "Via", "Host", "Accept-Encoding", "Homing-Driver", "Homing-Signature":
        ann("/ann", [f"{START}GET /bob\r\n{name}: boss"])
        bob("/bob", [])
    signed = [it[2] for it in web_servers.seen() if is_signed(*it)]
    need(signed, "no request was signed")
    expect("boss" not in str(signed), "Bob's signed request came with Ann's header")


@case()
def rest_of_a_body_gives_a_signed_request_a_body(control: bool) -> None:
    """Python's own server skips a header with no name, which hides Bob's first line. In the control it reads none of the body."""
    service = gateway.serve(web_servers.Site if control else Sniffer)
    ann, bob = clients({"api": web_servers.behind_nginx(service, 8090)}, True)["api"]
    framing = {"content-length": "40", "transfer-encoding": "chunked"}
    for name, value in framing.items():
        ann("/ann", [f"{START}GET /bob HTTP/1.1\r\n{name}: {value}\r\n: "])
        bob("/bob", [])
    signed = [it for it in web_servers.seen() if is_signed(*it)]
    need(signed, "no request was signed")
    added = [framing.keys() & it[2] for it in signed if it[1] == "/bob"]
    expect(not any(added), f"Bob's signed request came with Ann's {added}")
