"""Scenarios on the simulator's virtual clock, where a build always gives the same result."""

import json
import random
import re
from pathlib import Path
from typing import Any

from rig.case import case, expect, need
from rig.process import HOMING, run

ROOT = Path(__file__).resolve().parents[2]
SCENARIOS = ROOT / "scenarios"


def without(scenario: str, *faults: str) -> str:
    """Leaves out the events that do these things."""
    parts = scenario.split("[[events]]")
    kept = [it for it in parts if not any(f'do = "{fault}"' in it for fault in faults)]
    return "[[events]]".join(kept)


def changed(scenario: str, *changes: tuple[str, str]) -> str:
    for old, new in changes:
        need(old in scenario, f"the scenario lacks {old}")
        scenario = scenario.replace(old, new)
    return scenario


def simulate(scenario: str, *options: str) -> dict[str, Any]:
    file, out = Path("scenario.toml"), Path("report.json")
    file.write_text(scenario)
    done = run(HOMING, "sim", "seeds", file, "--report", out, *options, check=False)
    need(done.returncode in (0, 1) and out.exists(), done.stderr)
    Path("simulator.log").write_text(done.stderr + done.stdout)
    report: dict[str, Any] = json.loads(out.read_text())
    return report


def expect_promises(report: dict[str, Any]) -> None:
    broken = [name for name, count in report["violations"].items() if count]
    firsts = [
        f"{it} is broken: {report['first_violations'][it][0]['what']}" for it in broken
    ]
    expect(not broken, "; ".join(firsts))


def expect_promises_at_any_seed(name: str, *left_out: str, seeds: int = 400) -> None:
    """Plays a small scenario with its own seed and many more, since a change of code shifts each one's luck."""
    scenario = without((ROOT / f"faults/scenarios/{name}.toml").read_text(), *left_out)
    expect_promises(simulate(scenario))
    for seed in range(seeds):
        expect_promises(simulate(scenario, "--seed", str(seed)))


@case()
def new_fleet_drops_valid_ids(control: bool) -> None:
    """Nodes with empty disks meet before they hear one that knows the key. The control has no rotations."""
    expect_promises_at_any_seed("new-fleet-drops-valid-ids", *["rotate_key"] * control)


@case()
def new_balancer_condemns_a_rejecting_backend(control: bool) -> None:
    """A balancer starts while a backend's firewall rejects the balancers for 7 s. In the control none starts."""
    expect_promises_at_any_seed(
        "new-balancer-condemns-a-rejecting-backend", *["add"] * control
    )


@case()
def wiped_balancers_condemn_a_rejecting_backend(control: bool) -> None:
    """Every balancer loses its disk while a backend's firewall rejects them for 7 s. In the control none stops."""
    expect_promises_at_any_seed(
        "wiped-balancers-condemn-a-rejecting-backend", *["stop"] * control, seeds=40
    )


@case()
def slow_balancer_makes_moves_late(control: bool) -> None:
    """Phones move while a balancer is 150 ms slower than it was. In the control it is not."""
    expect_promises_at_any_seed(
        "slow-balancer-makes-moves-late", *["degrade"] * control
    )


@case()
def full_link_stays_full(control: bool) -> None:
    """An attack fills a link until second 39. The control has only the storm."""
    scenario = (SCENARIOS / "deterministic/saturated-link.toml").read_text()
    scenario = scenario.replace("rate = 450", "rate = 1_200")
    report = simulate(
        without(scenario, "attack") if control else scenario, "--seed", "1"
    )
    full = re.search(r"last over half full at ([0-9.]+)s", " ".join(report["notes"]))
    late = float(full[1]) - 39 if full else 0
    expect(late <= 6, f"the link stays full for {late:.0f} s after the attack")


@case()
def pressed_balancers_hide_their_links_queue(control: bool) -> None:
    """A third of the fleet dies while balancers are short of CPU and their links are full. In the control none dies."""
    file = ROOT / "faults/scenarios/long-queue-behind-pressed-balancers.toml"
    report = simulate(without(file.read_text(), *["kill"] * control))
    moves = report["handover"]["all"]["stall_ms"]["p99"]
    expect(moves < 1000, f"moves take {moves:.0f} ms at p99")
    expect(report["orphaned_ms"]["p99"] < 12_000, "phones get no new session")


@case()
def returning_carrier_waits(control: bool) -> None:
    """A carrier's phones all return at once. In the control they never left."""
    scenario = (SCENARIOS / "failures/carrier-returns.toml").read_text()
    expect_promises(
        simulate(without(scenario, "network") if control else scenario, "--seed", "1")
    )


@case()
def full_fleet_slows_moves(control: bool) -> None:
    """A third of the fleet is lost under a flood of handshakes. The control has neither."""
    scenario = (SCENARIOS / "failures/zone-loss.toml").read_text()
    report = simulate(
        without(scenario, "kill", "attack") if control else scenario, "--seed", "1"
    )
    delay = report["handover"]["all"]["excess_ms"]["p999"]
    expect(delay <= 200, f"the handover delay is {delay:.0f} ms at p99.9")


@case()
def short_drain_leaves_gaps(control: bool) -> None:
    """Every node restarts in turn, with 5 s of grace for a backend. In the control none does."""
    scenario = (SCENARIOS / "fleet/rolling-restart.toml").read_text()
    report = simulate(
        without(scenario, "stop") if control else scenario, "--seed", "10"
    )
    gaps, restarts = (
        report["sessions"]["gaps_after_stop"],
        report["photos"]["restarted"],
    )
    expect(
        not gaps and not restarts,
        f"planned stops leave {gaps} phones without a session, and restart {restarts} photos",
    )


def expect_recovery(report: dict[str, Any], group: str, load_ends: int) -> None:
    seconds = report["work_by_second"][group]
    # One slow handover in a second may be the radio's doing.
    slow = [at for at, second in enumerate(seconds) if second["slow_handovers"] > 1]
    late = max(slow, default=0) + 1 - load_ends
    expect(late <= 15, f"moves are slow for {late} s after the load")


def flood_quiet_phones(control: bool, packets: str, seeds: range) -> None:
    """The flood lasts until second 78. The control has none."""
    scenario = (ROOT / "faults/scenarios/busy-thread-is-flooded.toml").read_text()
    scenario = changed(scenario, ("packets = 3_000", f"packets = {packets}"))
    scenario = without(scenario, "attack") if control else scenario
    for seed in seeds[:1] if control else seeds:
        expect_recovery(simulate(scenario, "--seed", str(seed)), "road", 78)


@case()
def quiet_phones_prolong_overload(control: bool) -> None:
    """A balancer that is three quarters busy is flooded. Most seeds showed the slow recovery."""
    flood_quiet_phones(control, "2_700", range(6, 12))


@case()
def quiet_phones_prolong_overload_from_seed_6(control: bool) -> None:
    """It is two thirds busy. One seed in twelve showed it, so this and the next three cases share 40."""
    flood_quiet_phones(control, "3_000", range(6, 16))


@case()
def quiet_phones_prolong_overload_from_seed_16(control: bool) -> None:
    flood_quiet_phones(control, "3_000", range(16, 26))


@case()
def quiet_phones_prolong_overload_from_seed_26(control: bool) -> None:
    flood_quiet_phones(control, "3_000", range(26, 36))


@case()
def quiet_phones_prolong_overload_from_seed_36(control: bool) -> None:
    flood_quiet_phones(control, "3_000", range(36, 46))


@case()
def overload_outlasts_its_cause(control: bool) -> None:
    """A balancer gets too many pings until second 17. In the control it gets a tenth of them."""
    scenario = (ROOT / "faults/scenarios/too-many-pings.toml").read_text()
    report = simulate(scenario.replace('"200ms"', '"2s"') if control else scenario)
    expect_recovery(report, "watchers", 17)
    sessions = report["sessions"]
    expect(not sessions["broken"], f"{sessions['broken']} sessions broke")
    expect(sessions["peak"] >= 3400, f"only {sessions['peak']} phones got a session")


def flood_from_one_address(control: bool, *changes: tuple[str, str]) -> dict[str, Any]:
    scenario = (ROOT / "faults/scenarios/flood-from-one-address.toml").read_text()
    scenario = changed(scenario, *changes)
    return simulate(without(scenario, "attack") if control else scenario)


@case()
def one_senders_flood_stops_moves(control: bool) -> None:
    """One address floods a balancer that is short of CPU. The control has no flood."""
    expect_promises(flood_from_one_address(control))


@case()
def floods_crowd_out_others(control: bool) -> None:
    """The same flood's large packets compete with photos, which take under a second without it."""
    took = flood_from_one_address(control)["photo_ms"]["p50"] / 1000
    expect(took <= 3, f"photos wait {took:.0f} s behind one sender's flood")


@case()
def wide_flood_slows_moves(control: bool) -> None:
    """The same flood comes from 1,000 addresses. The control has no flood."""
    expect_quick_moves(control, "junk")


@case()
def wide_flood_of_replays_slows_moves(control: bool) -> None:
    """That flood is of phones' own packets, which the kernel cannot tell apart. The control has no flood."""
    expect_quick_moves(control, "replay")


def expect_quick_moves(control: bool, kind: str) -> None:
    report = flood_from_one_address(
        control, ("addresses = 1", "addresses = 1_000"), ('"junk"', f'"{kind}"')
    )
    delay = report["handover"]["all"]["excess_ms"]["p99"]
    expect(delay <= 200, f"the handover delay is {delay:.0f} ms at p99")


def expect_new_phones(control: bool, senders: int) -> None:
    """50 phones a second begin to connect until second 20, and handshakes flood from second 5 to 25."""
    report = flood_from_one_address(
        control,
        ("addresses = 1", f"addresses = {senders}"),
        ('"junk"', '"connect"'),
        ('ramp = "3s"', 'ramp = "20s"'),
    )
    served = sum(it["sessions"] for it in report["work_by_second"]["road"][:25])
    expect(served >= 950, f"only {served} of 1,000 phones connect during the flood")


@case()
def few_senders_handshakes_crowd_out_phones(control: bool) -> None:
    """Four senders flood a balancer with handshakes. The control has no flood."""
    expect_new_phones(control, 4)


@case()
def many_senders_handshakes_crowd_out_phones(control: bool) -> None:
    """100 senders flood a balancer with handshakes. The control has no flood."""
    expect_new_phones(control, 100)


@case()
def returning_nodes_are_outvoted(control: bool) -> None:
    """Two of three balancers are cut off while the backends are down. The control has no cut."""
    expect_promises_at_any_seed("returning-nodes-are-outvoted", *["cut"] * control)


@case()
def first_packet_draws_no_reset(control: bool) -> None:
    """A backend dies after a slow spell, while its last heartbeat is still on its way. In the control it was never slow."""
    expect_promises_at_any_seed("first-packet-draws-no-reset", *["degrade"] * control)


@case()
def relay_forgets_whose_address(control: bool) -> None:
    """A balancer restarts while another, with its own public address, is mute. In the control none is mute."""
    expect_promises_at_any_seed("relay-forgets-whose-address", *["cut"] * control)


@case()
def restart_goes_back_to_a_retired_secret(control: bool) -> None:
    """Nodes lose their disks while the one balancer with the last file has no heartbeats. The control has no cut."""
    expect_promises_at_any_seed(
        "restart-goes-back-to-a-retired-secret", *["cut"] * control
    )


@case()
def returning_backend_stands_in(control: bool) -> None:
    """A backend returns to half of a fleet whose balancers restarted while it was dead. In the control no node restarts."""
    expect_promises_at_any_seed("returning-backend-stands-in", *["kill"] * control)


@case()
def ids_from_beyond_a_cut_are_dropped(control: bool) -> None:
    """A backend is cut off with a balancer while the secret is replaced. The control has no cut."""
    expect_promises_at_any_seed("ids-from-beyond-a-cut-are-dropped", *["cut"] * control)


@case()
def quiet_wiped_backend_uses_the_old_secret(control: bool) -> None:
    """Nodes lose their disks in a change of secret, while no phone sends. In the control no heartbeats are lost."""
    expect_promises_at_any_seed(
        "quiet-wiped-backend-uses-the-old-secret", *["cut"] * control
    )


@case()
def fallback_dies_during_rebinds(control: bool) -> None:
    """Rebindings drive phones back to a network that then goes away. In the control it stays."""
    scenario = (ROOT / "faults/scenarios/rebinds-during-a-slow-move.toml").read_text()
    lasting = scenario.replace('linger = "1800ms"', 'linger = "60s"')
    expect_promises(simulate(lasting if control else scenario))


@case()
def returning_balancer_is_ready_too_soon(control: bool) -> None:
    """A balancer returns from a cut in which the secret was replaced. The control has no cut."""
    expect_promises_at_any_seed(
        "returning-balancer-is-ready-too-soon", *["cut"] * control
    )


@case()
def standby_outlasts_the_last_id(control: bool) -> None:
    """Phones with a standby path keep moving while every balancer is down for 25 s. In the control none is killed."""
    scenario = (ROOT / "faults/scenarios/standby-outlasts-the-last-id.toml").read_text()
    expect_promises(simulate(without(scenario, "kill") if control else scenario))


@case()
def moves_after_the_last_id(control: bool) -> None:
    """Phones make over 20 moves while their backend is cut off, and more when it returns. The control has no cut."""
    expect_promises_at_any_seed("moves-after-the-last-id", *["cut"] * control, seeds=12)


@case()
def missed_secret_is_held_but_unused(control: bool) -> None:
    """A balancer that missed a new secret hears only backends that do not use it yet. The control has no cut."""
    expect_promises_at_any_seed(
        "missed-secret-is-held-but-unused", *["cut"] * control, seeds=40
    )


@case()
def cut_off_balancer_supersedes_a_session(control: bool) -> None:
    """A balancer is cut off with a backend while the other is paused. The control has no cut."""
    expect_promises_at_any_seed(
        "cut-off-balancer-supersedes-a-session", *["cut"] * control, seeds=2
    )


@case()
def seeds_that_broke_the_census(control: bool) -> None:
    """Four random scenarios in which few nodes answer a balancer. The control has no kills or cuts."""
    for name in (
        "slow-witness-delays-a-close",
        "mute-balancer-is-ready-again",
        "lone-balancer-loses-every-backend",
        "last-backend-dies-unwitnessed",
    ):
        expect_promises_at_any_seed(name, *["kill", "cut"] * control, seeds=0)


def harmless_faults(dice: random.Random, seconds: int) -> str:
    """One fault every 10 s, of the kinds that may end no session."""
    kinds = [("backend", "pause"), ("backend", "cut")]
    kinds += [("balancer", it) for it in ("pause", "cut", "kill", "stop")]
    events = []
    for second in range(0, seconds, 10):
        target, fault = dice.choice(kinds)
        disk = dice.choice(["kept", "old", "empty"])
        events.append(f"""[[events]]
            at = "{second * 1000 + dice.randrange(2000)}ms"
            do = "{fault}"
            target = "{target}"
            first = {dice.randrange(3)}
            for = "{dice.randrange(50, 5000)}ms"
            {f'disk = "{disk}"' if fault in ("kill", "stop") else ""}
        """)
    return "\n".join(events)


@case()
def secret_is_replaced_ten_times(control: bool) -> None:
    """The runbook is followed ten times over, under load and random faults. The control has no faults."""
    scenario = (ROOT / "faults/scenarios/ten-secrets.toml").read_text()
    for seed in range(3):
        faults = "" if control else harmless_faults(random.Random(seed), 5400)
        report = simulate(scenario + faults, "--seed", str(seed), "--trace", "99")
        expect_promises(report)
        log = Path("simulator.log").read_text()
        secrets = set(re.findall(r"backend 0: now using fleet secret (\w+)", log))
        need(len(secrets) == 10, f"{len(secrets)} new secrets came into use")
        ended = report["sessions"]["broken"] + report["sessions"]["ended_with_owner"]
        expect(not ended, f"{ended} sessions ended")
