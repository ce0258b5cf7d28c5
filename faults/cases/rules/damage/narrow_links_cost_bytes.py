"""What a photo costs in bytes on the narrowest links, against the goals of two scenarios."""

import tomllib
from functools import reduce

from faults.cases.simulated import SCENARIOS, simulate
from rig.case import case, expect


def expect_its_goal(name: str, trigger: str, control: bool) -> None:
    scenario = (SCENARIOS / f"failures/{name}.toml").read_text()
    report = simulate(
        scenario.replace(trigger, "") if control else scenario, "--seed", "1"
    )
    [(figure, goal)] = tomllib.loads(scenario)["goals"].items()
    got = reduce(lambda part, key: part[key], figure.split("."), report)
    expect(got <= goal, f"the photos cost too many bytes: {got} against {goal}")


@case()
def crash_on_a_very_slow_link_costs_too_many_bytes(control: bool) -> None:
    """Photos go at 64 kbit/s, and their backends are killed. In the control they live."""
    kill = '{ at = "32s", do = "kill", target = "backend", count = 2 },'
    expect_its_goal("very-slow-photos", kill, control)


@case()
def policer_makes_a_first_photo_cost_too_many_bytes(control: bool) -> None:
    """UDP is policed at 128 kbit/s. In the control it is not."""
    expect_its_goal("policed-photos", ', udp_speed = "128kbit"', control)
