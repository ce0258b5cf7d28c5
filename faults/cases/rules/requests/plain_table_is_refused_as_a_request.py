"""A body with no request line in it is refused, if a line has a slash and ends in an HTTP version."""

import json
from pathlib import Path

from faults.kit import gateways, web_servers
from faults.kit.gateways import as_driver, connect, python_with
from rig.case import case, expect, need
from rig.fleet import PUBLIC, Fleet
from rig.process import HOMING, Process, run

NODE = """
const count = (request, response) => {
    let length = 0;
    request.on("data", it => length += it.length).on("end", () => response.end(`${length}`));
};
require("http").createServer(count).listen(8081, "127.0.0.1");
require("http2").createServer(count).listen(8082, "127.0.0.1");
"""


@case()
def plain_table_is_refused_as_a_request(control: bool) -> None:
    """An app uploads its timings as CSV to Node, which reads every body. The control's date has dashes for slashes."""
    date = "2027-01-09" if control else "2027/01/09"
    body = f"date,ms,protocol\n{date},84,HTTP/1.1\n"
    Process("node", "node", "-e", NODE)
    one, two = (web_servers.once_it_listens(it) for it in (8081, 8082))
    settings = (
        f'services.one="http://{one}?identity=plain"',
        f'services.two="http://{two}?identity=plain"',
    )
    fleet = Fleet().start(
        1, 1, PUBLIC, HOMING, [*settings, f'http3.to="{one}"', "http3.identity=plain"]
    )
    connect(fleet, 8000, *as_driver(fleet, "ann", "one"))
    connect(fleet, 8001, *as_driver(fleet, "bob", "two"))
    answers = {}
    for way, port in ("--http1.1", 8000), ("--http2-prior-knowledge", 8001):
        words = "-sS", "-m30", way, "--data-binary", body, f"http://127.0.0.1:{port}/"
        done = run("curl", *words, check=False)
        answers[way] = done.stdout or done.stderr.strip()
    program = Path(gateways.__file__).with_name("http3_client.py")
    client = Process("http3", python_with("aioquic"), program, PUBLIC, fleet.ca)
    need(client.line(60), "the HTTP/3 client has no session")
    client.tell(json.dumps({"method": "POST", "path": "/", "body": body}))
    answer = json.loads(client.line(60) or "{}")
    answers["http3"] = answer["body"] or f"status {answer['status']}"
    wrong = {way: it for way, it in answers.items() if it != str(len(body))}
    expect(not wrong, f"the table did not arrive: {wrong}")
