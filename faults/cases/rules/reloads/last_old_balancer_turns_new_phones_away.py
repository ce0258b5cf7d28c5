"""Step 6 of the upgrade: the old backends drain, and a stock client dials the balancer that is still old."""

import signal
import time

from faults.kit.earlier import upgrade_step
from rig import config, stock
from rig.case import case, expect, need, say, until
from rig.fleet import Fleet, wait_ready
from rig.process import EXAMPLES, HOMING, Process, release


def dial_in_step_6(control: bool, is_over: bool) -> None:
    released = release("c18dcb62")
    fleet = Fleet(seeds=3, program=released)
    for _ in range(3):
        fleet.balancer()
    old = fleet.backend(program=released)
    for node in fleet.nodes:
        node.argv[0] = released
        node.start()
    wait_ready(*fleet.nodes)
    # One phone that is out of coverage makes a drain take its whole time.
    app = Process(
        "app",
        EXAMPLES / "listen",
        "127.0.9.3:4433",
        "localhost",
        fleet.ca,
        fleet.token(),
    )
    need(until(lambda: old.metric("homing_sessions "), 30), "the app has no session")
    app.pause()

    for settings in fleet.config, *(it.config for it in fleet.nodes):
        config.put(settings, "fleet.quorum", 2)
    fleet.program = HOMING
    fleet.homing("photos", "create")
    new = fleet.backend().start()
    *others, last = fleet.balancers
    for balancer in others:
        balancer.stop()
        balancer.argv[0] = HOMING
        wait_ready(balancer.start())
    wait_ready(new)
    step = upgrade_step("all the old backends at once")
    if "the last balancer with them" in step:
        last.signal(signal.SIGTERM)
    old.signal(signal.SIGTERM)
    time.sleep(1)
    if is_over and "second SIGTERM" in step:
        old.signal(signal.SIGTERM)
        expect(until(lambda: not old.process.is_running(), 10), "it drains on")
        last.stop()
        last.argv[0] = HOMING
        wait_ready(last.start())

    [phone] = stock.dial(fleet, 1 if control else 3, 1)
    is_served = until(lambda: phone.echoes, 20)
    is_away = not last.process.is_running() or not last.is_ready()
    is_avoided = is_away and not control and not is_over
    say(phone.ended)
    expect(is_served or is_avoided, "no session in 20 s at a balancer that says ready")


@case()
def last_old_balancer_turns_new_phones_away(control: bool) -> None:
    """In the control, the router's hash gives it a new balancer."""
    dial_in_step_6(control, is_over=True)


@case()
def last_old_balancer_is_ready_but_takes_no_session(control: bool) -> None:
    """Step 6 is held between its two signals. In the control, the client dials a new balancer."""
    dial_in_step_6(control, is_over=False)
