"""Real HTTP/1 servers. Each leaves bodies unread, answers with the request's target, and notes its head in `SEEN`.

They check signatures only at `PROBE`, so that a case sees all else that reaches them.
"""

import contextlib
import json
from pathlib import Path

from faults.kit import signatures
from rig import gateway
from rig.case import need, until
from rig.network import listens
from rig.process import Process

SEEN = Path("seen")
PROBE = "/probe"
NODE = """
require("http").createServer((request, response) => {
    if (request.url == "/probe") {
        const [at, mac, ...names] = request.headers["homing-signature"].split(" ");
        const text = [at, "GET", "/probe", ...names.map(it => `${it}:${request.headers[it] ?? 0}`)].join("\\n");
        const right = require("crypto").createHmac("sha256", process.argv[1]).update(text).digest("hex");
        return response.writeHead(mac == right ? 204 : 403).end();
    }
    require("fs").appendFileSync("seen", JSON.stringify([request.method, request.url, request.headers]) + "\\n");
    response.end(request.url);
}).listen(8081, "127.0.0.1");
"""
WSGI = """
import json

def application(request, respond):
    headers = {k[5:].lower().replace("_", "-"): v for k, v in request.items() if k[:5] == "HTTP_"}
    if request["RAW_URI"] == "/probe":
        respond("204 Good" if is_signed(KEY, "GET", "/probe", headers) else "403 Bad", [])
        return []
    with open("seen", "a") as seen:
        seen.write(json.dumps([request["REQUEST_METHOD"], request["RAW_URI"], headers]) + "\\n")
    respond("200 OK", [])
    return [request["RAW_URI"].encode()]
"""


class Site(gateway.Web):
    """Of the three, only this takes an unread body for a request."""

    protocol_version = "HTTP/1.1"
    disable_nagle_algorithm = True

    def handle(self) -> None:
        with contextlib.suppress(ConnectionError):
            super().handle()

    def log_message(self, format: str, *args: object) -> None:
        pass

    def send_response(self, code: int, message: str | None = None) -> None:
        """nginx would pass on an answer in HTTP/0.9 and keep its connection, so its client would wait."""
        self.request_version = self.protocol_version
        super().send_response(code, message)

    def joined_headers(self) -> dict[str, str]:
        """Those of one name are joined, as Node does it."""
        return {
            name: ("; " if name == "cookie" else ", ").join(
                it.strip(" \t\r\n") for it in self.headers.get_all(name, [])
            )
            for name in map(str.lower, self.headers)
        }

    def do_GET(self) -> None:
        headers = self.joined_headers()
        if self.path == PROBE:
            if signatures.is_signed(self.command, self.path, headers):
                return self.reply(b"")
            return self.send_error(403)
        with SEEN.open("a") as seen:
            seen.write(json.dumps([self.command, self.path, headers]) + "\n")
        self.reply(self.path.encode())

    do_POST = do_GET


def once_it_listens(port: int) -> str:
    need(until(lambda: listens("127.0.0.1", port), 60), f"nothing listens on {port}")
    return f"127.0.0.1:{port}"


def start() -> dict[str, str]:
    """Their addresses, by name."""
    Path("wsgi.py").write_text(
        f"{signatures.manuals_check()}\nKEY = b{signatures.KEY!r}\n{WSGI}"
    )
    Process("node", "node", "-e", NODE, signatures.KEY)
    Process("gunicorn", "gunicorn", "--threads=8", "--bind=127.0.0.1:8082", "wsgi")
    others = {"node": once_it_listens(8081), "gunicorn": once_it_listens(8082)}
    return {"python": gateway.serve(Site), **others}


def behind_nginx(service: str, port: int, protocol: str = "") -> str:
    """nginx keeps its connections to the service, and shares them between its clients."""
    settings = Path(f"nginx{port}.conf").absolute()
    settings.write_text(f"""
        daemon off; master_process off; pid {settings}.pid; error_log stderr; events {{}}
        http {{
            access_log off; client_max_body_size 0; client_body_temp_path {settings}.bodies;
            upstream api {{ server {service} max_fails=0; keepalive 4; }}
            server {{
                listen 127.0.0.1:{port} {protocol};
                location / {{ proxy_pass http://api; proxy_http_version 1.1; proxy_set_header Connection ""; proxy_read_timeout 20s; }}
            }}
        }}""")
    Process(f"nginx{port}", "nginx", "-e", "stderr", "-c", settings)
    return once_it_listens(port)


def seen() -> list[tuple[str, str, dict[str, str]]]:
    return [tuple(json.loads(it)) for it in SEEN.read_text().splitlines()]
