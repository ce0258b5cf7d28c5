"""A client counts the time in which its process did not run as time in which its backend did not answer."""

import re
import time

from rig import network
from rig.case import case, expect, need, until
from rig.fleet import Fleet, addresses
from rig.process import Probe

BETWEEN, SECOND_CUT = 9, 6


@case()
def frozen_app_ends_a_living_session(control: bool) -> None:
    fleet = Fleet().start(1, 1)
    phone = Probe("phone", "fleet.test:4433", fleet.ca)
    phone.do(
        "network wifi 127.10.0.1 127.0.9.1", "switch_to wifi", "session", "echo 10"
    )
    [first] = re.findall(r"Connected\((\w+)", phone.log())
    owner, _ = fleet.start(0, 1).backends
    time.sleep(2)

    mend, began = network.cut([owner.ip], addresses(fleet.balancers)), time.monotonic()
    phone.tell("echo 10")
    need(until(lambda: phone.log().count("Connected(") > 1, 4), "no second session")
    if not control:
        phone.pause()
    mend()
    first_cut = time.monotonic() - began
    time.sleep(BETWEEN)

    mend = network.cut([owner.ip], addresses(fleet.balancers))
    time.sleep(0.5)
    phone.resume()
    time.sleep(SECOND_CUT - 0.5)
    mend()

    answers = [phone.line(20), phone.ask("echo 10", 20)]
    need(owner.process.is_running(), "the owner died")
    expect(
        all(it and it.startswith("ok") for it in answers),
        f"after cuts of {first_cut:.1f} and {SECOND_CUT} s, {BETWEEN} s apart, the session ended as "
        f"{re.findall(rf'Closed.{first}, ([A-Za-z]+)', phone.log())}: {answers[0]}",
    )
