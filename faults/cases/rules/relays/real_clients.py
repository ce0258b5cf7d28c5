"""Stock clients do through Homing what they do straight to a service. Each control has no gateway."""

import os
from pathlib import Path

from faults.cases.rules.requests import kept_streams
from faults.cases.rules.requests.real_servers import by_http1, clients
from faults.kit.web_servers import once_it_listens
from rig.case import case, expect, until
from rig.process import Process, run

BYTES = 4_000_000
NODE_CLIENT = f"""
const http = require("http"), agent = new http.Agent({{keepAlive: true}});
http.request(process.argv[1], {{method: "POST", agent}}, it => it.resume()).end(Buffer.alloc({BYTES}));
"""
WSGI = f"""
def application(request, respond):
    respond("200 OK", [("Content-Length", "{BYTES}")])
    return [b"m" * {BYTES}]
"""


@case()
def early_answer_stops_a_stock_clients_upload(control: bool) -> None:
    """Node's client reads the answer while it sends, and stops if that ends its connection."""
    kept_streams.start()
    Path("upload").touch()
    url = f"http://127.0.0.1:{8081 if control else 8000}/upload"
    run("node", "-e", NODE_CLIENT, url, check=False)
    is_whole = until(lambda: os.path.getsize("upload") == BYTES, 30)
    expect(is_whole, f"the upload was cut to {os.path.getsize('upload')} bytes")


@case()
def unread_body_cuts_off_a_large_http3_answer(control: bool) -> None:
    Path("wsgi.py").write_text(WSGI)
    options = "--threads=8", "--keep-alive=75", "--bind=127.0.0.1:8082"
    Process("gunicorn", "gunicorn", *options, "wsgi")
    service = once_it_listens(8082)
    ask = by_http1(8082) if control else clients({"api": service})["http3"][0]
    got = len(ask("/maps", ["b" * 20_000]))
    expect(got == BYTES, f"of {BYTES} bytes, the client got {got}")
