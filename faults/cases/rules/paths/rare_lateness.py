"""Moves and updates that are late only with bad luck. These run on the virtual clock."""

from faults.cases.simulated import ROOT, changed, expect_promises, simulate, without
from rig.case import case, expect


def play(name: str, control: bool, change: tuple[str, str]) -> None:
    """Plays seeds until one fails, as at least half do. Only the control makes the change."""
    scenario = (ROOT / f"faults/scenarios/{name}.toml").read_text()
    scenario = changed(scenario, change) if control else scenario
    for seed in range(3, 15):
        expect_promises(simulate(scenario, "--seed", str(seed)))


@case()
def former_path_dies_before_a_rebinding(control: bool) -> None:
    """In the control the former paths stay."""
    lasting = 'linger = "2s"', 'linger = "60s"'
    play("former-path-dies-before-a-rebinding", control, lasting)


@case()
def updates_pile_up_beside_a_slow_path(control: bool) -> None:
    """In the control the Wi-Fi loses nothing."""
    play("updates-pile-up", control, ('"40%"', '"0%"'))


@case()
def photo_repeats_what_a_paused_balancer_held(control: bool) -> None:
    """In the control the balancer is killed, so nothing that it held arrives."""
    play("balancer-holds-a-photos-packets", control, ('"pause"', '"kill"'))


@case()
def update_is_risked_in_a_size_probe(control: bool) -> None:
    """It needs this seed's luck. In the control the narrow paths carry large packets."""
    path = ROOT / "faults/scenarios/update-is-risked-in-a-size-probe.toml"
    wider = [("mtu = 1280", "mtu = 1500")] * control
    expect_promises(simulate(changed(path.read_text(), *wider)))


@case()
def poor_wifi_delays_an_update(control: bool) -> None:
    """This seed passes, though a few others fail. In the control the Wi-Fi stays sound."""
    scenario = (ROOT / "faults/scenarios/poor-wifi.toml").read_text()
    expect_promises(simulate(without(scenario, "network") if control else scenario))


@case()
def dead_balancer_makes_a_rare_move_slow(control: bool) -> None:
    """This seed passes, though about one in 40 fails. In the control the balancer stays."""
    scenario = (ROOT / "faults/scenarios/moves-beside-a-dead-balancer.toml").read_text()
    report = simulate(without(scenario, "cut") if control else scenario)
    took = report["handover"]["interrupted_ms"]["max"] / 1000
    expect(took <= 5, f"a move takes {took:.1f} s")
