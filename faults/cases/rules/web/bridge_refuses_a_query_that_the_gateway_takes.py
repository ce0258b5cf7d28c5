"""A request's query holds JSON, as `curl -g` sends it."""

from faults.kit import web
from rig.case import case, expect


@case()
def bridge_refuses_a_query_that_the_gateway_takes(control: bool) -> None:
    """It goes by HTTP/1.1, or in the control by HTTP/3."""
    site = web.Site({"http3.identity": "none"})
    ask = site.by_http3() if control else site.by_curl("--http1.1", "--globoff")
    answer = web.patient(ask)("GET", '/search?q={"depot":7}', {}, b"")
    expect(answer.status == 200, f"it gets {answer.status} in the service's place")
