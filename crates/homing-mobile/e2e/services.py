"""An app's stock clients reach nginx, NATS, gRPC and Mosquitto over its session, while it moves."""

import os
import socket
import socketserver
import struct
import sys
import threading
from collections.abc import Callable
from contextlib import suppress
from pathlib import Path

from stage import DRIVER, PUBLIC_IP, Stage

from rig.case import expect, expect_soon, need, until
from rig.nats import Nats
from rig.process import Process, run

PORTS = {
    "api": 8080,
    "tls": 8443,
    "websocket": 8081,
    "grpc": 8082,
    "mqtt": 1883,
    "raw": 8083,
}
SPEAK_HTTP = "api", "websocket", "grpc"
NGINX = """daemon off; master_process off; pid nginx.pid; events {}
http {
    access_log off; client_max_body_size 0; keepalive_requests 1000000; client_body_temp_path bodies;
    server {
        listen 8080; listen 8443 ssl; root .;
        ssl_certificate fleet/server.pem; ssl_certificate_key fleet/server.key;
        location / { return 200 "$http_homing_driver on $connection"; }
        location /files { dav_methods PUT; create_full_put_path on; }
    }
}"""
NOTES: dict[bytes, bytes] = {}
UNANSWERED: list["Raw"] = []


class Raw(socketserver.StreamRequestHandler):
    """Does what a connection's first line says."""

    rbufsize = 0

    def handle(self) -> None:
        with suppress(ConnectionError):
            match self.rfile.readline().split():
                case [b"echo"]:
                    while data := self.request.recv(65536):
                        self.request.sendall(data)
                case [b"note" | b"hush" as verb, key]:
                    if verb == b"hush":
                        self.request.shutdown(socket.SHUT_WR)
                    try:
                        NOTES[key] = b"%d bytes" % len(self.rfile.read())
                    except ConnectionError:
                        NOTES[key] = b"reset"
                case [b"recall", key]:
                    until(lambda: key in NOTES, 30)
                    self.request.sendall(NOTES.get(key, b"nothing"))
                case [b"reset"]:
                    self.request.setsockopt(
                        socket.SOL_SOCKET, socket.SO_LINGER, struct.pack("ii", 1, 0)
                    )
                    os.close(self.request.detach())
                case [b"deaf"] | [b"GET", b"/", _]:
                    UNANSWERED.append(self)
                    threading.Event().wait()
                case [b"GET", response, _]:
                    while self.rfile.readline().strip():
                        pass
                    self.request.sendall(bytes.fromhex(response[1:].decode()))


class Services(Stage):
    def __init__(self, app: list[str]) -> None:
        options = (
            f"--service={name}=http://{PUBLIC_IP}:{port}?identity=plain"
            if name in SPEAK_HTTP
            else f"--service={name}=tcp://{PUBLIC_IP}:{port}"
            for name, port in (PORTS | {"gone": 1}).items()
        )
        super().__init__(app, *options)
        Path("nginx.conf").write_text(NGINX)
        Process("nginx", "nginx", "-p", Path.cwd(), "-c", "nginx.conf", "-e", "stderr")
        Nats(1, f"websocket {{ port: {PORTS['websocket']}, no_tls: true }}").start()
        script = Path(__file__).with_name("grpc_echo.py")
        Process("grpc", "/usr/bin/python3", script, f"{PUBLIC_IP}:{PORTS['grpc']}")
        broker = (
            f"listener {PORTS['mqtt']}\nallow_anonymous true\nset_tcp_nodelay true\n"
        )
        Process("mosquitto", "mosquitto", "-c", self.file(broker.encode()))
        raw = socketserver.ThreadingTCPServer((PUBLIC_IP, PORTS["raw"]), Raw)
        raw.daemon_threads = True
        threading.Thread(target=raw.serve_forever, daemon=True).start()

        def all_listen() -> bool:
            listeners = run("ss", "-Hltn").stdout
            return all(f":{port} " in listeners for port in PORTS.values())

        need(until(all_listen, 60), "a service did not start")

    def try_offline(self) -> None:
        """A connection times out, and another is cancelled, unless the token is refused. Swift gives the codes of `URLError`."""
        self.phone.expect("token refused")
        refused = "SocketException SocketException" if self.is_kotlin else "-1013 -1013"
        got = self.phone.answer("offline 20000 20000", "offline")
        expect(got == refused, f"with a refused token, connections end by {got}")
        # The refusal comes from the library's thread, which may stand still for longer than these limits.
        answers = (self.phone.answer("offline 50 200", "offline") for _ in range(5))
        expect(refused in answers, "a refused token does not end connections at once")
        self.token.write_text(self.fleet.token(DRIVER))
        self.kill_app()
        self.start_app()
        ended = (
            "SocketTimeoutException SocketException" if self.is_kotlin else "-1001 -999"
        )
        got = self.phone.answer("offline 50 200", "offline")
        expect(got == ended, f"with no network, connections end by {got}")

    def break_a_read(self, fault: Callable[[], None]) -> None:
        UNANSWERED.clear()
        since = len(self.phone.lines)
        self.phone.tell("hold")
        expect_soon(lambda: UNANSWERED, "the app's connection")
        fault()
        self.phone.expect(
            "held SocketException" if self.is_kotlin else "held -1005", since
        )

    def compare_with_tcp(self) -> None:
        self.phone.ask(f"compare {PUBLIC_IP} {PORTS['raw']}", "compared")
        trials = [line.split(": ") for line in self.phone.said("trial")]
        unlike = [trial for trial in trials if trial[1] != trial[2]]
        expect(trials and not unlike, f"TCP and the session differ: {unlike}")
        print(f"services: {len(trials)} trials ended as they do on TCP")

    def await_exchanges(self, clients: list[str]) -> None:
        def behind() -> list[str]:
            return [
                it
                for it in clients
                if len(self.phone.said(f"progress {it}")) < goals[it]
            ]

        goals = {it: len(self.phone.said(f"progress {it}")) + 10 for it in clients}
        expect(
            until(lambda: not behind(), 60), f"these clients have stopped: {behind()}"
        )

    def talk_through_moves(self) -> None:
        clients = ["api", "tls", "websocket", "grpc"] if self.is_kotlin else ["api"]
        clients += ["mqtt"] * ("PAHO" in os.environ or not self.is_kotlin)
        self.device.sh("ip link set lo down")
        self.limit_uplinks("40mbit")
        self.phone.tell(f"talk {' '.join(clients)}")
        self.await_exchanges(clients)
        for move in self.wifi_is_lost, self.wifi_returns, self.wifi_goes_silent:
            move()
            self.await_exchanges(clients)
        listeners = self.device.sh("ss -Hltx")
        expect(not listeners, f"the app listens at {listeners}")
        print(f"services: {', '.join(clients)} went on through three moves")

    def try_sample(self) -> None:
        self.phone.ask(f"sample bob {self.fleet.token('bob')}", "parcel-1: stored")
        expect_soon(lambda: self.phone.said("API: bob on"), "the sample's request")


if __name__ == "__main__":
    services = Services(sys.argv[1:])
    services.try_offline()
    services.log_in()
    services.break_a_read(services.backend_is_killed)
    services.break_a_read(lambda: services.phone.tell("shutdown"))
    services.kill_app()
    services.start_app("up wifi", "up cellular")
    services.try_sample()
    services.compare_with_tcp()
    services.talk_through_moves()
