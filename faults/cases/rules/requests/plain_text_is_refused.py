"""Text that apps really upload is refused as a request, although the service reads every body."""

from faults.cases.rules.requests.real_servers import clients
from faults.cases.rules.requests.sloppy_answer_drops_a_later_request import Site
from rig import gateway
from rig.case import case, expect


def upload(bodies: list[str], is_signed: bool) -> None:
    ways = clients({"http1": gateway.serve(Site)}, is_signed)
    refused = [
        (way, body[:30])
        for way, (ask, _) in ways.items()
        for body in bodies
        if ask("/", [body]) != body
    ]
    expect(not refused, f"these did not arrive: {refused}")


@case()
def word_that_ends_in_get_is_refused(control: bool) -> None:
    """The control is in lower case."""
    bodies = [
        "ID,BUDGET EUR\n" + "1,2\n" * 2000,
        "TARGET 12\neta: 5",
        "WIDGET A\n qty 3",
    ]
    upload([it.lower() if control else it for it in bodies], is_signed=False)


@case()
def log_without_a_last_line_end_is_refused(control: bool) -> None:
    """The service has a key. The control's log ends its last line."""
    upload(["12:00 GET /a HTTP/1.1\n12:01 done" + "\n" * control], is_signed=True)


@case()
def log_of_requests_is_refused_without_a_key(control: bool) -> None:
    """In the control the service has a key."""
    logs = [
        "log\nGET /a HTTP/1.1\nGET /b HTTP/1.1\n",
        "12:00 GET /a HTTP/1.1\n12:01 done",
    ]
    upload(logs, is_signed=control)


@case()
def json_lines_that_name_a_get_are_refused(control: bool) -> None:
    """So are a stack trace and a note, if the service has no key. The control ends each last line."""
    bodies = [
        '{"msg":"GET /route"}' + '\n{"msg":"done"}' * 500,
        "Error: Cannot GET /route\n    at main (app.js:9:2)",
        "ON-TIME TARGET 95%\nActual: 93%",
    ]
    upload([it + "\n" * control for it in bodies], is_signed=False)
