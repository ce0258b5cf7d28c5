"""Servers that let a body pass for a request in ways that the gateway's search does not stop."""

import http.client

from faults.cases.rules.requests.real_servers import clients, is_signed
from faults.kit import web_servers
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


def inner() -> list[dict[str, str]]:
    return [headers for _, target, headers in web_servers.seen() if target == "/inner"]


@case()
def rest_of_a_body_runs_as_a_request(control: bool) -> None:
    """There is no proxy and no key. In the control the server reads none of the body."""
    service = gateway.serve(web_servers.Site if control else Sniffer)
    ann, _ = clients({"api": service})["api"]
    ann("/ann", [f"{START}GET /inner HTTP/1.1\r\n\r\n"])
    expect(not until(lambda: bool(inner()), 10), "the body ran as a request")


@case()
def rest_of_a_body_takes_the_next_identity(control: bool) -> None:
    """The server is behind nginx, with no key. In the control it reads none of the body."""
    service = gateway.serve(web_servers.Site if control else Sniffer)
    ann, bob = clients({"api": web_servers.behind_nginx(service, 8090)})["api"]
    ann("/ann", [f"{START}GET /inner\r\nrest: "])
    bob("/bob", [])
    names = [it.get("homing-driver") for it in inner()]
    expect("bob" not in names, "Ann's request came with Bob's name")


@case()
def plain_words_take_the_next_identity(control: bool) -> None:
    """The same, with a target that is no path, in a text that must pass. In the control the server reads none of it."""
    service = gateway.serve(web_servers.Site if control else Sniffer)
    ann, bob = clients({"api": web_servers.behind_nginx(service, 8090)})["api"]
    ann("/ann", ["our next TARGET 12\neta: 5"])
    bob("/bob", [])
    names = [it[2].get("homing-driver") for it in web_servers.seen() if it[1] == "12"]
    expect("bob" not in names, "Ann's words came as a request with Bob's name")


@case()
def unread_body_adds_a_proxys_header(control: bool) -> None:
    """Python's own server is behind nginx, with a key. In the control it reads none of the body."""
    service = gateway.serve(web_servers.Site if control else Sniffer)
    ann, bob = clients({"api": web_servers.behind_nginx(service, 8090)}, True)["api"]
    ann("/ann", [f"{START}GET /bob HTTP/1.1\r\nX-Forwarded-Proto: boss\r\n: "])
    bob("/bob", [])
    signed = [it[2] for it in web_servers.seen() if is_signed(*it)]
    need(signed, "no request was signed")
    expect("boss" not in str(signed), "Bob's signed request has a header of Ann's")


@case()
def proxy_joins_an_unread_form_to_the_next_request(control: bool) -> None:
    """Python's own server is behind nginx, and reads no body. In the control Ann sends none."""
    service = gateway.serve(web_servers.Site)
    ann, bob = clients({"api": web_servers.behind_nginx(service, 8090)})["api"]
    ann("/ann", [] if control else ["password=tulip-42"])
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
