import os
import socket
from signal import SIGTERM

from rig.case import case, expect, need
from rig.fleet import Fleet
from rig.process import HOMING


@case()
def service_manager_is_misinformed(control: bool) -> None:
    """A backend starts before any balancer, and this listens as systemd does. In the control the balancer is first."""
    manager = socket.socket(socket.AF_UNIX, socket.SOCK_DGRAM)
    manager.bind(name := os.path.abspath("notify"))
    manager.settimeout(30)

    def hear(word: str, times: int = 1) -> str:
        """Gives all that is said until then."""
        heard = ""
        try:
            while heard.count(word) < times:
                heard += manager.recv(4096).decode()
        except TimeoutError:
            expect(False, f"the backend has not said {word}, but {heard!r}")
        return heard

    fleet = Fleet()
    balancer, backend = fleet.balancer(), fleet.backend(program=HOMING)
    backend.argv[:0] = "env", f"NOTIFY_SOCKET={name}"
    if control:
        balancer.start()
    backend.start()
    if not control:
        early = hear("EXTEND_TIMEOUT_USEC", 20)
        need(not backend.is_ready(), "the backend is ready with no balancer")
        expect("READY=1" not in early, "it says that it is ready, and is not")
        balancer.start()
    hear("READY=1")
    expect(backend.is_ready(), "it has said that it is ready, and is not")
    hear("WATCHDOG=1", 3)
    backend.signal(SIGTERM)
    hear("STOPPING=1")
