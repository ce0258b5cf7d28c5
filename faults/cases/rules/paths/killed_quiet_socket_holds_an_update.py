import time

from faults.kit.dispatch import App, start, wait_online
from rig.case import case, expect, need
from rig.process import sh


@case()
def killed_quiet_socket_holds_an_update(control: bool) -> None:
    """The system kills a quiet app's socket, long before its next keep-alive. In the control it kills none."""
    fleet, dispatcher = start()
    app = App(fleet)
    app.do("listen", "ping")
    wait_online(dispatcher)
    time.sleep(3)
    if not control:
        sockets = sh("ss -Huanp").splitlines()
        own = [it for it in sockets if f"pid={app.child.pid}," in it]
        ports = [it.split()[3].rsplit(":", 1)[1] for it in own]
        killed = [sh(f"ss -HKua sport = :{port}") for port in ports]
        need(any(killed), "no socket was killed")

    began = time.monotonic()
    result = dispatcher.settle("update.ann", "route", Sequence=1)
    took = time.monotonic() - began
    expect(result == "read" and took < 8, f"the update is {result} after {took:.0f} s")
