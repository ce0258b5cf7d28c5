"""Each kind of message, at ten times what a limit allows: one driver's 8 MiB, the strangers' 4 MiB, or the open files."""

import struct
from collections.abc import Callable

from faults.kit.logins import Key
from faults.kit.raw_phones import Phone, heading, service
from faults.kit.siege import FILES, Siege
from rig.case import case, expect

Act = Callable[[Phone], object]
HEADERS = dict.fromkeys([*map(chr, range(128)), *(f"{it:02}" for it in range(64))], "")


def messages(kind: int, body: bytes, size: int = 500_000) -> Act:
    message = struct.pack(">BI", kind, len(body)) + body
    return lambda it: it.quic.send_stream_data(0, message * -(-size // len(message)))


def streams(count: int, data: bytes, is_whole: bool = False) -> Act:
    return lambda it: [it.open(data, is_whole) for _ in range(count)]


def unread(act: Act) -> Act:
    """The peer grants no credit beyond its first."""

    def play(phone: Phone) -> None:
        for limits in "_write_stream_limits", "_write_connection_limits":
            setattr(phone.quic, limits, lambda **_: None)
        act(phone)

    return play


def gaps(phone: Phone) -> None:
    for _ in range(90):
        stream = phone.quic._streams[phone.open(bytes(16_000), is_whole=False)]
        stream.sender._pending.subtract(0, 15_999)


def behind_an_unfinished_one(name: str, size: int) -> Act:
    def play(phone: Phone) -> None:
        phone.open(heading("first", 1000), is_whole=False)
        for number in range(95):
            delivery = f"{phone.quic.host_cid.hex()}-{number}"
            phone.open(heading(delivery, size, name) + bytes(size))

    return play


def http2_requests(count: int) -> bytes:
    """Each names a header of 4,000 bytes fifteen times, by its place in the table."""
    out = b"PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n\0\0\0\4\0\0\0\0\0"
    for number in range(count):
        entry = b"\x40\1x\x7f\xa1\x1e" + b"y" * 4000
        block = b"\x82\x86\x84\1\1a" + (b"\xbe" * 15 if number else entry)
        out += struct.pack(">xHBBI", len(block), 1, 5, 2 * number + 1) + block
    return out


@case()
def hostile_pings(control: bool) -> None:
    siege = Siege(control)
    siege.withstand("empty pings", 5, messages(3, b""))
    siege.withstand("the largest pings", 40, messages(3, bytes(65_536), 2_000_000))
    siege.withstand("oversized pings", 5, messages(3, bytes(655_360)))
    probes = unread(lambda it: it.quic.send_stream_data(4, bytes(4_000_000)))
    siege.withstand("unread echoes", 20, probes)


@case()
def hostile_control_messages(control: bool) -> None:
    siege = Siege(control)
    for what, kind, body in (
        ("second hellos", 1, b"\1\0\0"),
        ("origins", 5, bytes(12) + b"\1\1"),
        ("ping numbers", 6, b"\xff" * 8),
        ("unasked answers", 8, b"\0"),
        ("good tokens", 10, siege.key.token().encode()),
        ("bad tokens", 10, Key("ES256", "key").token().encode()),
        ("waits for pings", 13, b""),
        ("networks", 15, b"n" * 64),
        ("reports of waits", 21, (b"\1" + b"\xff" * 9) * 320),
        ("unknown kinds", 99, b""),
    ):
        siege.withstand(what, 5, messages(kind, body))


@case()
def hostile_headings(control: bool) -> None:
    siege = Siege(control)
    siege.withstand("gaps", 60, gaps)
    siege.withstand("cut headings", 160, streams(96, b"\0\x0f\xfd" + bytes(2100)))
    siege.withstand("many headers", 40, streams(96, heading("1", 9, "a", HEADERS)))
    siege.withstand("oversized photos", 5, streams(96, heading("1", 320_000_000)))


@case()
def hostile_items(control: bool) -> None:
    siege = Siege(control)
    siege.withstand("small items that wait", 100, behind_an_unfinished_one("a", 1000))
    before = siege.files - siege.rounds
    siege.withstand("photos that wait", 30, behind_an_unfinished_one("", 1000))
    waiting = siege.files - siege.rounds - before
    expect(waiting <= 256 + 16, f"{waiting} photos waited in the store")
    siege.withstand("unfinished photos", 30, streams(96, heading("1", 99) + b"x"))
    end = struct.pack(">xBQQ32x", 1, 1, 32_000_000)
    resumption = heading("1", 32_000_000, end=end)
    siege.withstand("made-up resumptions", 30, streams(96, resumption, is_whole=True))


@case()
def hostile_streams_to_services(control: bool) -> None:
    siege = Siege(control)
    siege.withstand("idle streams", 10 * FILES // 96, streams(96, service("sound")))
    siege.withstand("unlisted services", 5, streams(640, service("none")))
    answers = unread(streams(96, service("sound") + b"10000000\n"))
    siege.withstand("unread answers", 5, answers)
    siege.withstand("unread uploads", 5, streams(4, service("hung") + bytes(4_000_000)))
    head = service("web") + b"GET / HTTP/1.1\r\nx: " + b"y" * 60_000
    siege.withstand("cut heads", 15, streams(96, head))
    requests = streams(96, service("web") + http2_requests(100))
    siege.withstand("headers that swell", 5, requests)


@case()
def hostile_strangers(control: bool) -> None:
    siege = Siege(control)
    stranger, token = siege.stranger(), Key("ES256", "key").token()
    siege.withstand("bad hellos", 100, lambda it: it.greet(token), stranger)
    siege.withstand("oversized hellos", 20, messages(1, bytes(65_536), 1), stranger)
    siege.withstand("gaps with no hello", 30, gaps, stranger)


@case()
def hostile_gateway_clients(control: bool) -> None:
    siege = Siege(control)
    http3, tcp = siege.stranger("h3"), siege.stranger("homing/tcp")
    get = b"\1\x08\0\0\xd1\xd7\xc1\x50\1a"
    siege.withstand("idle connections", 10 * FILES // 100, streams(100, b"1"), tcp)
    siege.withstand("unread downloads", 5, unread(streams(100, b"10000000\n")), tcp)
    cut = streams(100, b"\1\x80\0\xff\xff" + bytes(9000))
    siege.withstand("cut requests", 50, cut, http3)
    requests = streams(100, get, is_whole=True)
    siege.withstand("unanswered requests", 10 * FILES // 100, requests, http3)
