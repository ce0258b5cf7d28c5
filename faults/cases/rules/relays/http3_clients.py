"""Stock HTTP/3 clients, which send no POST twice, get the service's own answer to each request."""

import json
import os
import signal
import ssl
import threading
import time
from http.server import ThreadingHTTPServer
from pathlib import Path

from faults.kit import chromium, gateways, web_servers
from faults.kit.gateways import python_with
from rig import gateway
from rig.case import case, expect, need, until
from rig.network import drop
from rig.process import Process, run
from rig.up import Up

PORT, HINT_PORT = 4500, 4600
PAGE = f"""<!doctype html><script type="module">
const post = () => fetch("https://localhost:{PORT}/a", {{method: "POST", body: "b"}}).then(it => it.text(), it => `${{it}}`);
await post();
await fetch("/hinted");
const answers = [];
while (answers.length < 10) answers.push(await post());
await fetch("/done", {{method: "POST", body: JSON.stringify(answers)}});
</script>"""


class Service(web_servers.Site):
    """Each answer also says that the port speaks HTTP/3."""

    def do_POST(self) -> None:
        self.rfile.read(int(self.headers["content-length"]))
        self.do_GET()

    def end_headers(self) -> None:
        self.send_header("Access-Control-Allow-Origin", "*")
        self.send_header("Alt-Svc", f'h3=":{PORT}"')
        self.send_header("Connection", "close")
        super().end_headers()


def start(*options: str) -> Up:
    service = gateway.serve(Service)
    place = f"--listen=127.0.0.1:{PORT}", f"--http3={service}"
    return Up("--threads=1", "--backends=1", *place, *options)


def start_client(fleet: Up) -> Process:
    program = Path(gateways.__file__).with_name("http3_client.py")
    return Process("http3", python_with("aioquic"), program, fleet.public, fleet.ca)


@case()
def drain_rejects_a_request_on_its_way(control: bool) -> None:
    """A POST has left its client, and is delayed for 0.4 s. The control has no drain meanwhile."""
    fleet = start()
    client = start_client(fleet)
    need(client.line(60), "the client has no session")
    threading.Timer(0.4, drop(f"udp dport {PORT}")).start()
    client.tell(json.dumps({"method": "POST", "path": "/a", "body": "b"}))
    time.sleep(0.1)
    if not control:
        os.kill(fleet.backends[0].pid, signal.SIGTERM)
    answer = json.loads(client.line(40) or "{}")
    expect(answer.get("body") == "/a", f"a request that left first gave {answer}")


@case()
def bridge_answers_in_the_services_place(control: bool) -> None:
    """Chromium has a hint, so it races QUIC with TCP, and UDP is lost for 0.5 s. The control has no bridge."""
    fleet, answers = start(*["--no-bridge"] * control), list[str]()
    # For one request this takes the port's TCP. It stands for an HTTPS record, or Cronet's hint.
    hint = ThreadingHTTPServer(("127.0.0.1", HINT_PORT), Service)
    tls = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)
    tls.load_cert_chain(fleet.home / "server.pem", fleet.home / "server.key")
    hint.socket = tls.wrap_socket(hint.socket, server_side=True)
    threading.Thread(target=hint.serve_forever, daemon=True).start()
    rule = f"tcp dport {PORT} redirect to {HINT_PORT}"
    chain = f"chain out {{ type nat hook output priority -100; {rule}; }}"
    run("nft", f"table ip hint {{ {chain}; }}")

    class Page(gateway.Web):
        def do_GET(self) -> None:
            if self.path == "/hinted":
                run("nft", "delete table ip hint")
                threading.Timer(0.5, drop(f"udp dport {PORT}")).start()
            self.reply(PAGE.encode(), "text/html")

        def do_POST(self) -> None:
            answers.extend(
                json.loads(self.rfile.read(int(self.headers["content-length"])))
            )
            self.reply(b"")

    # To name the host with another port only lets QUIC use a private root there.
    options = (
        "--origin-to-force-quic-on=localhost:1",
        "--host-resolver-rules=MAP localhost 127.0.0.1",
    )
    chromium.start(fleet.home, f"http://{gateway.serve(Page)}/", *options)
    need(until(lambda: bool(answers), 90), "Chromium did not finish")
    expect(answers == ["/a"] * 10, f"Chromium got {answers}")
    by_http3 = [it for it in web_servers.seen() if "via" in it[2]]
    need(len(by_http3) == 10, "not every request went through the gateway")
