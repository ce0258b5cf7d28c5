"""`homing sessions` asks every backend, and a sidecar takes no questions about drivers."""

from rig.case import case, expect_soon
from rig.fleet import ECHO, setting, wait_ready
from rig.guests import Site
from rig.process import HOMING, run

OURS, OTHER = "203.0.113.7:443", "203.0.113.8:443"


@case()
def drivers_are_found_beside_another_service(control: bool) -> None:
    """A sidecar that has its own address is left out. In the control it shares ours, and must be named."""
    site = Site(OURS, OTHER)
    serves = setting(f'backend.serves=["{OURS}"]')
    wait_ready(site.node(site.next_ip(), 5000, ECHO, "backend", *serves).start())
    address = f"{site.sidecar(OURS if control else OTHER)[0].ip}:5000"

    def homing(*words: str) -> tuple[str, str]:
        done = run(HOMING, *words, "--config", site.config, check=False)
        return done.stdout, done.stderr

    expect_soon(lambda: address in homing("status")[0], "status to list the sidecar")
    if control:
        fault = f"{address} answers no questions"
        expect_soon(lambda: fault in homing("sessions", "ann")[1], "a complaint")
    else:
        expect_soon(lambda: not homing("sessions", "ann")[1], "no complaint")
