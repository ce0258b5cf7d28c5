"""Servers that cannot save events, and what Homing says of them."""

import socket
import threading

from faults.kit.dispatch import App, add_backend, stored
from rig.case import case, expect, need, until
from rig.fleet import PUBLIC, Fleet, setting, wait_ready
from rig.nats import EVENTS, Nats


@case()
def old_nats_is_refused_at_login(control: bool) -> None:
    """A stand-in for a server says that it is NATS 2.9. In the control it says 3.0."""
    listener, logins = socket.create_server(("0.0.0.0", 4222)), []
    info = f'INFO {{"version": "{"3.0.0" if control else "2.9.10"}"}}\r\n'

    def serve() -> None:
        while True:
            with listener.accept()[0] as link:
                link.sendall(info.encode())
                logins.append(link.recv(4096))

    threading.Thread(target=serve, daemon=True).start()
    fleet = Fleet()
    table = setting('dispatch.nats="127.0.0.1"')
    said = [
        fleet.homing(*command, *table, check=False).stderr
        for command in (["check"], ["streams", "create"])
    ]
    log = add_backend(fleet).start().process.log
    need(until(lambda: "trouble with NATS" in log(), 30), "the backend does not dial")
    for it in *said, log():
        expect(("upgrade NATS to" in it) != control, f"the advice is wrong: {it}")
    expect(any(logins) == control, f"the server is sent {logins}")


@case()
def events_wait_for_a_stream_that_was_forgotten(control: bool) -> None:
    """A fleet with the default settings starts before `homing streams create`. In the control it starts after."""
    server, fleet = Nats(events=False).start(), Fleet()
    table = setting(f'dispatch.nats="{server.url}"')
    if control:
        fleet.homing("streams", "create", *table)
    backend = add_backend(fleet).start()
    wait_ready(fleet.balancer(listen=PUBLIC).start(), backend)
    app = App(fleet)
    app.tell("saved 7")
    if not control:
        expect(not app.line(3), "a ping is confirmed that no stream has")
        for said in (
            fleet.homing("check", *table, check=False).stderr,
            backend.process.log(),
        ):
            expect("homing streams create" in said, f"there is no remedy in: {said}")
        fleet.homing("streams", "create", *table)
    expect((app.line(30) or "").startswith("ok"), "the ping is never saved")
    fleet.homing("check", *table)
    has_both = until(lambda: len(stored(server, EVENTS)) >= 2, 30)
    expect(has_both, "the stream lacks the ping or the arrival")
