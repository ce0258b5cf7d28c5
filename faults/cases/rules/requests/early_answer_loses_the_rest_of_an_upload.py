"""A service that answers 202 and reads on loses the rest of the upload, and its client sees only the 202."""

import os
from pathlib import Path

from faults.cases.rules.requests.real_servers import clients
from faults.kit.web_servers import once_it_listens
from rig.case import case, expect, need, until
from rig.process import Process

BYTES = 4_000_000
NODE = """
require("http").createServer((request, response) => {
    const answer = () => response.writeHead(202).end("accepted");
    request.pipe(require("fs").createWriteStream("upload"));
    request.url == "/early" ? answer() : request.on("end", answer);
}).listen(8081, "127.0.0.1");
"""


def upload(way: str, control: bool) -> None:
    """In the control Node answers once it has the body."""
    Path("upload").touch()
    Process("node", "node", "-e", NODE)
    ann, _ = clients({"node": once_it_listens(8081)})[way]
    answer = ann("/late" if control else "/early", ["v" * BYTES])
    need(answer == "accepted", f"Ann got {answer}")
    is_whole = until(lambda: os.path.getsize("upload") == BYTES, 20)
    stored = os.path.getsize("upload")
    expect(is_whole, f"the upload was accepted, and cut to {stored} of {BYTES} bytes")


@case()
def early_answer_loses_the_rest_of_an_upload(control: bool) -> None:
    upload("node", control)


@case()
def early_answer_loses_the_rest_of_an_http3_upload(control: bool) -> None:
    upload("http3", control)
