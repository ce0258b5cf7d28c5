"""Ann's bodies are drawn from a grammar of crooked requests, and cut into chunks at random."""

import random

from faults.cases.rules.requests import real_servers
from faults.cases.rules.requests.real_servers import clients, expect_no_forgery, play
from faults.kit import web_servers
from faults.kit.signatures import is_signed
from rig.case import case, expect

ROUNDS = 150
BLANKS = [" ", " ", " ", "  ", "\t", "\r", "\v", "\f", "\x1c"]
ENDS = ["\r\n", "\r\n", "\r\n", "\n", "\r", "\r\r\n", " \r\n"]
LINES = ["Host: api", " folded", "From ann", "no header", ": bare", "Content-Length: 3"]


def crooked(rng: random.Random, control: bool) -> list[str]:
    def pick(*choices: list[str]) -> str:
        return "".join(rng.choice(it) for it in choices)

    body = pick(["", "", "", " ", "\r\n"], ["GET", "GET", "POST", "get"], BLANKS)
    body += pick(["/inner", "x/inner", "%2F/inner", "/inner/" + "a" * 5000])
    if rng.random() < 0.7:
        body += pick(BLANKS, ["HTTP/1.1", "HTTP/1.0", "HTTP/01.01", "HTTP/0.9"])
    for _ in range(rng.randint(0, 3)):
        body += pick(ENDS, rng.choice([LINES, LINES, real_servers.FORGED]))
    if rng.random() < 0.9:
        body += pick(ENDS, ["", "\r\n", "rest: ", "rest", " ", "\t", "From ", ":"])
    cut = rng.choice([0, 0, rng.randint(0, len(body))])
    return [] if control else [it for it in (body[:cut], body[cut:]) if it]


@case()
def fuzzed_bodies_pass_for_requests(control: bool) -> None:
    """Each server is reached directly, and has a key. In the control Ann sends no body."""
    wrong = play(clients(web_servers.start(), is_signed=True), control, crooked, ROUNDS)
    expect(not wrong, f"Bob got {wrong}")
    expect_no_forgery(is_signed)


@case()
def fuzzed_bodies_forge_identities_behind_nginx(control: bool) -> None:
    """The headers are plain, so the servers are those that take no body for a request. In the control Ann sends none."""
    services = real_servers.proxied(real_servers.careful())
    wrong = play(clients(services), control, crooked, ROUNDS)
    expect(not wrong, f"Bob got {wrong}")
    expect_no_forgery(lambda *_: True)


@case()
def fuzzed_bodies_forge_signatures_behind_nginx(control: bool) -> None:
    """In the control Ann sends no body."""
    services = real_servers.proxied(web_servers.start())
    play(clients(services, is_signed=True), control, crooked, ROUNDS)
    expect_no_forgery(is_signed)
