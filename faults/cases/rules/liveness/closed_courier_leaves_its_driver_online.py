"""An app keeps the handles of requests that have ended, their sessions are replaced, and the shift ends."""

import contextlib
import socketserver

from faults.kit.app import TOKEN, App
from faults.kit.dispatch import start
from rig.case import case, expect, need, until
from rig.gateway import serve

# `close` does end a run's first session, and one that was replaced only a moment ago.
SESSIONS = 6


class Answer(socketserver.BaseRequestHandler):
    def handle(self) -> None:
        with contextlib.suppress(ConnectionError):
            while self.request.recv(65536):
                pass
            self.request.sendall(b"ok")


@case()
def closed_courier_leaves_its_driver_online(control: bool) -> None:
    """The control drops the handles before the shift ends."""
    fleet, dispatcher = start(2, f'services.api="tcp://{serve(Answer)}"')
    arrivals = dispatcher.follow("arrived.ann")
    TOKEN.write_text(fleet.token())
    app = App(fleet)
    app.do("open ann phone")
    need(until(lambda: arrivals, 30), "Ann does not arrive")

    def in_use() -> str:
        """The session that the app's new streams take."""
        session = app.do("stream look api")
        app.do("drop look")
        return session

    def replace(session: str) -> None:
        """Pauses its backend until the phone has another session."""
        backends = fleet.backends
        is_logged = until(
            lambda: any(session in it.process.log() for it in backends), 30
        )
        need(is_logged, "no backend logs the session")
        owner = next(it for it in backends if session in it.process.log())
        owner.pause()
        app.do("ping here")
        need(until(lambda: in_use() != session, 30, 0.2), "no second session opens")
        owner.resume()
        app.do("ping-confirmed here")
        need(until(owner.is_ready, 30), "the backend is not ready again")

    for n in range(SESSIONS):
        session = app.do(f"stream {n} api")
        for command in f"write {n} 10", f"finish {n}", f"read {n} 2":
            app.do(command)
        need("eof" in app.ask(f"read {n} 1"), "the answer has no end")
        replace(session)
        if control:
            app.do(f"drop {n}")
    app.do("close")

    expect(
        until(lambda: dispatcher.ask("presence.ann")["result"] == "offline", 20, 1),
        "Ann is not offline 20 s after `close`",
    )
