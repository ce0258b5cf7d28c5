"""After the runbook's replacement, a server that has only the old fleet secret must not pass for the fleet."""

import shutil
import signal

from faults.cases.isolation import advance_secret
from rig.case import case, expect, need, until
from rig.fleet import PUBLIC, Fleet, wait_ready
from rig.process import HOMING, Probe


def replace_the_secret(fleet: Fleet) -> None:
    for stage in "new-secret", "use-secret", "retire-secret":
        advance_secret(fleet, stage, fleet.nodes, 60)

    def have_the_last_file() -> bool:
        behind = [it for it in fleet.nodes if it.metric("homing_secrets_held") > 1]
        for node in behind:
            node.signal(signal.SIGHUP)
        return not behind

    need(until(have_the_last_file, 30, 0.2), "a node keeps the old secret")


@case()
def retired_secret_still_poses_as_the_fleet(control: bool) -> None:
    """The other fleet's certificate is from a root that the phone does not trust. In the control it lacks the old secret."""
    fleet, other = Fleet(), Fleet(name="other")
    if not control:
        shutil.copy(fleet.home / "fleet.secret", other.home)
    # This only lets an unchanged backend take the token. A thief's program would not check it.
    shutil.copy(fleet.home / "token.key", other.home)
    other.homing("keys", "record-token-keys")

    balancer = fleet.balancer(listen=PUBLIC).start()
    wait_ready(fleet.backend(program=HOMING).start(), balancer)
    app = Probe("courier", PUBLIC, fleet.ca, fleet.token())
    app.do("upload before")
    replace_the_secret(fleet)
    app.do("upload after")

    # The phone's packets now lead to the other fleet, as on a hostile Wi-Fi. A dial in between would spend its ticket.
    app.pause()
    balancer.kill()
    stand_in = other.balancer(listen=PUBLIC).start()
    wait_ready(other.backend(program=HOMING).start(), stand_in)
    app.resume()
    app.tell("upload parcel")

    def has_the_photo() -> bool:
        return '"parcel"' in other.homing("photos", "list").stdout

    has_dialled = until(lambda: has_the_photo() or "certificate" in app.log(), 60, 0.2)
    need(has_dialled, "the phone never dials")
    expect(
        not until(has_the_photo, 2, 0.2),
        "a server with only the retired secret got the token and the photo",
    )
