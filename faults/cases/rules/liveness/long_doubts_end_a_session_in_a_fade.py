"""A cut-off balancer's long doubts end no living session whose path loses half of its packets."""

from faults.cases.simulated import SCENARIOS, expect_promises, simulate, without
from rig.case import case

# Each of these once did. The others are there because a change of code shifts each seed's luck.
SEEDS = [66, 87, 132, 181, 228, 330, 372, 496, *range(1, 33)]


@case()
def long_doubts_end_a_session_in_a_fade(control: bool) -> None:
    """The control has no cuts."""
    file = SCENARIOS / "deterministic/drawn/waking-lost-in-a-fade.toml"
    scenario = without(file.read_text(), *["cut"] * control)
    for seed in SEEDS:
        expect_promises(simulate(scenario, "--seed", str(seed)))
