import time

from faults.kit.dispatch import App, start, wait_online
from rig.case import case, expect, need, until
from rig.process import sh


def ports_of(app: App) -> list[str]:
    own = [it for it in sh("ss -Huanp").splitlines() if f"pid={app.child.pid}," in it]
    return [it.split()[3].rsplit(":", 1)[1] for it in own]


def play(kills: int) -> None:
    """Each kill follows the last as soon as the app has a new socket, if it makes one."""
    fleet, dispatcher = start()
    app = App(fleet)
    app.do("listen", "ping")
    wait_online(dispatcher)
    time.sleep(3)
    for count in range(kills):
        if count and not until(lambda: ports_of(app), 2):
            break
        killed = [sh(f"ss -HKua sport = :{port}") for port in ports_of(app)]
        need(any(killed), "no socket was killed")

    began = time.monotonic()
    result = dispatcher.settle("update.ann", "route", Sequence=1)
    took = time.monotonic() - began
    expect(result == "read" and took < 8, f"the update is {result} after {took:.0f} s")


@case()
def killed_quiet_socket_holds_an_update(control: bool) -> None:
    """The system kills a quiet app's socket, long before its next keep-alive. In the control it kills none."""
    play(0 if control else 1)


@case(tries=3)
def socket_killed_twice_holds_an_update(control: bool) -> None:
    """The system also kills the sockets that replace the first. In the control it kills only the first."""
    play(1 if control else 6)
