"""What the manual says must come of each trial, as a regular expression."""

import re

from .record import Record
from .verdict import Verdict

RECEIPT = "a receipt of 32 bytes"
WEB = {
    "headers_for_the_service": r"localhost 127\.10\.0\.1 https a=1; b=2 certificate=True",
    "session_header_through_a_move": "1 identifier, id decode exits with 0",
    "service_hangs_up": "502",
    "service_refuses": "502",
    "service_stalls": r"504 after (1\.\d|2\.0) s, service got (FIN|reset)",
    "response_is_cut_off": f"code {0x102}",
    "body_is_short": "400, service got b'half'",
    "client_cancels": "closed, last chunk=False",
    "headers_are_too_long": "(431|code), service got 0",
    "connect_method": "501, service got 0",
    "ngtcp2_downloads_through_a_move": "whole=True",
    "request_outlasts_a_drain": "200 whole, then GOAWAY",
}
FORWARDING = {
    "proxy_header": "identifier=True certificate=True",
    "client_half_closes": "FIN, then late",
    "service_half_closes": "FIN, then late",
    "client_resets": "reset",
    "session_closes": "reset",
    "service_resets": "code 2",
    "service_is_down": "code 1",
    "no_certificate": "served=False",
    "certificate_expires": "before=True open=False new=False resumed=False",
    "service_speaks_first": "hello",
    "more_connections_than_streams": "150 of 150",
    "stalled_readers_hold_up_no_other": "whole=True",
    "backend_is_killed": "client got reset, service got reset, next whole=True",
}
COURIER = {
    "photo_is_too_large": f"code {0x11}",
    "photo_has_another_size": rf"code {0x10}, code {0x10}, stored \[\]",
    "disk_is_full": rf"{RECEIPT}, code {0x13}, {RECEIPT}, stored \['first'\], {RECEIPT}, {RECEIPT}",
    "token_key_is_replaced": rf"{RECEIPT}, {RECEIPT}, Application {{ code: 3, [^}}]*}}, {RECEIPT}",
    "old_folders_are_imported": r"exits \[0, 0, 1\], stored first, set aside \['second'\]",
}
LAYOUTS = {
    "ipv6_inside_and_both_outside": "whole=True, replies through the balancer=True",
    "seed_by_name": "whole=True, replies through the balancer=True",
    "direct_return": "whole=True, replies through the balancer=False",
}
OPERATOR = {
    "tickets": "(early data=False, 12 of 12 resumed, forwarded=False; ){2}served=True tickets=0",
    "certificate_is_renewed": "renewed=True old session=True",
    "secret_is_missing": "exit 2: .*other.secret: No such file.*",
    "secret_is_cut_short": "exit 2: .*other.secret.*line 2.*64 hex.*",
    "secret_is_open_to_all": "exit 2: .*other.secret.*every user.*",
    "secret_is_another_fleets": "exit 2: .*secret.*",
    "secret_is_saved_on_windows": "exit 0: .*ready.*",
    "tunnel_header_has_a_wrong_mac": r"0 bytes sent, epochs \['0'\]",
    # Two backends with room for two each. Placement may refuse one while there is room elsewhere.
    "sessions_are_limited": r"([2-4]) admitted, \1 working, the rest \[.Transport { code: 2, [^}]*}.\]",
}


def as_documented(record: Record, verdict: Verdict, expected: dict[str, str]) -> None:
    outcomes = {event.trial: event.outcome for event in record["tried"]}
    for trial, pattern in expected.items():
        outcome = outcomes.get(trial, "(not tried)")
        verdict.require(
            re.fullmatch(pattern, outcome, re.DOTALL), f"{trial}: {outcome}"
        )


def web_gateway(record: Record, verdict: Verdict) -> None:
    """HTTP/3: the service's headers, each failure's status, a drain, and ngtcp2 through a move"""
    as_documented(record, verdict, WEB)


def tcp_gateway(record: Record, verdict: Verdict) -> None:
    """Forwarding: half-closes, resets, certificates, and `homing connect` with many or stalled readers"""
    as_documented(record, verdict, FORWARDING)


def courier_refusals(record: Record, verdict: Verdict) -> None:
    """Courier: a wrong size, a full disk and a removed token key get their codes; an import keeps rivals apart"""
    as_documented(record, verdict, COURIER)


def files_and_limits(record: Record, verdict: Verdict) -> None:
    """Nodes: no 0-RTT, resumption anywhere, renewal, secret files, the tunnel's MAC and the session limit"""
    as_documented(record, verdict, OPERATOR)


def other_layouts(record: Record, verdict: Verdict) -> None:
    """Deployment: IPv6 on either side, a seed by name and direct return each carry an echo"""
    as_documented(record, verdict, LAYOUTS)
