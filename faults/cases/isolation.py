"""Balancers that have lost a part of the fleet, and act as if they had not."""

import re
import shutil
import signal
import time
from pathlib import Path

from faults.cases.closes import expect_resets
from faults.cases.simulated import ROOT
from rig.case import case, expect, need, until
from rig.fleet import Fleet, Node, addresses, drain, setting, wait_ready
from rig.network import cut
from rig.process import HOMING, run
from rig.stock import Stock, dial, need_served, public, served_since, wait_served


def expect_service_or_withdrawal(balancer: Node, phones: list[Stock]) -> None:
    began = time.monotonic() + 1
    is_right = until(
        lambda: served_since(began, phones) or balancer.grade() != "ready", 20
    )
    expect(is_right, "ready while it serves no phone of a living backend")


@case(tries=3)
def every_balancer_misses_a_zone(control: bool) -> None:
    """Two zones, each with a balancer and a backend, lose their link, but not the third zone.

    In the control the first has no backend, so that the other balancer misses none.
    """
    fleet = Fleet(seeds=2).start(2, 1)
    (victim, other), owner = fleet.balancers, fleet.backends[0]
    phones, rest = dial(fleet, 1, 5), dial(fleet, 2, 5)
    wait_served(phones + rest, echoes=1)
    fleet.start(0, 2)
    time.sleep(2)
    zone = [victim] + ([] if control else fleet.backends[1:2])
    cut(addresses(zone), [owner.ip, other.ip])
    expect_service_or_withdrawal(victim, phones)
    need_served(rest)


def advance_secret(
    fleet: Fleet, stage: str, nodes: list[Node], seconds: int = 40
) -> None:
    """Runs one stage's command until it agrees, and installs the file on `nodes`."""
    refusals = []

    def agrees() -> bool:
        done = fleet.homing("keys", stage, check=False)
        refusals.append(done.stderr)
        return not done.returncode

    need(until(agrees, seconds), refusals[-1])
    for node in nodes:
        shutil.copy(fleet.home / "fleet.secret", node.folder)
        node.signal(signal.SIGHUP)


@case(tries=3)
def missed_secret_behind_a_cut(control: bool) -> None:
    """A balancer and a backend miss a new secret, and start behind a cut. The control has no cut."""
    fleet = Fleet(seeds=3).start(3, 3)
    victim = fleet.balancers[2]
    late = [victim, fleet.backends[2]]
    rest = [it for it in fleet.nodes if it not in late]
    drain(*late)
    for stage in "new-secret", "use-secret":
        advance_secret(fleet, stage, rest)
    advance_secret(fleet, "retire-secret", [])
    phones, others = dial(fleet, 1, 4), dial(fleet, 2, 2)
    wait_served(phones + others, echoes=1)
    if not control:
        cut(addresses(late), addresses(rest))
    for node in late:
        node.start()
    # It has every chance to be ready, before it is asked to stand aside.
    until(victim.is_ready, 15)
    for phone in phones:
        phone.address = public(3)
    expect_service_or_withdrawal(victim, phones)
    need_served(others)


@case(tries=3)
def narrow_network_drops_a_backend(control: bool) -> None:
    """Phones come to a balancer whose IPv4 `backend_network` leaves out their backend. In the control it is the fleet's."""
    fleet = Fleet(seeds=2).start(2, 1)
    victim, phones, rest = fleet.balancers[1], dial(fleet, 1, 4), dial(fleet, 1, 2)
    wait_served(phones + rest, echoes=1)
    fleet.start(0, 2)
    victim.process.kill()
    narrow = [] if control else setting('fleet.backend_network="127.0.1.2/31"')
    victim.start(*narrow)
    need(until(lambda: victim.grade() in ("ready", "unfit"), 20), "it does not start")
    for phone in phones:
        phone.address = public(2)
    expect_service_or_withdrawal(victim, phones)
    need_served(rest)


def condemned(scenario: str) -> tuple[set[int], bool]:
    """The backends that have their phones reset for their silence, and whether every promise is kept."""
    file = Path("scenario.toml")
    file.write_text(scenario)
    played = run(HOMING, "sim", "seeds", file, "--trace", "0", check=False)
    need(played.returncode in (0, 1), played.stderr)
    verdict = r"worker 10\.1\.0\.(\d):\d+ is silent"
    return set(map(int, re.findall(verdict, played.stderr))), not played.returncode


@case()
def wiped_side_restarts_late(control: bool) -> None:
    """A side of a cut loses every disk, and its balancers restart after 240 s. In the control they do so after 50 s."""
    scenario = (ROOT / "faults/scenarios/wiped-side-restarts-late.toml").read_text()
    dead, _ = condemned(scenario.replace('"250s"', '"60s"') if control else scenario)
    expect(dead <= {0}, "the smaller side condemns the larger side's backends")


@case()
def cut_shifts_after_ten_minutes(control: bool) -> None:
    """A backend crosses a cut, to the side that has more backends and no quorum. In the control it does so within a minute."""
    scenario = (ROOT / "faults/scenarios/cut-shifts-after-ten-minutes.toml").read_text()
    dead, kept = condemned(scenario.replace('"650s"', '"60s"') if control else scenario)
    need(2 in dead, "the first cut brings no verdict")
    expect(0 not in dead, "the side with no quorum condemns a backend")
    expect(dead == {1, 2, 3}, f"the verdicts are on backends {sorted(dead)}")
    expect(kept, "a promise is broken")


@case()
def wiped_fleet_resets_no_stranger(control: bool) -> None:
    """The only balancer loses its disk as the only backend's machine is replaced. In the control it keeps its disk."""
    fleet = Fleet().start(1, 1)
    (balancer, old), phones = fleet.nodes, dial(fleet, 1, 4, idle=180)
    wait_served(phones)
    time.sleep(2)
    cut([old.ip], [balancer.ip])
    for node in fleet.nodes:
        node.process.kill()
    if not control:
        balancer.lose_state()
    wait_ready(balancer.start(), fleet.backend().start())
    expect_resets(phones, 25)


@case()
def late_disk_draws_no_reset(control: bool) -> None:
    """After a power cut, the only node with a disk starts 14 s after the others. In the control it starts with them."""
    fleet = Fleet().start(1, 1)
    (balancer, lost), phones = fleet.nodes, dial(fleet, 1, 4, idle=180)
    wait_served(phones)
    late = fleet.backend().start()
    wait_ready(late)
    time.sleep(3)
    cut([lost.ip], [balancer.ip])
    for node in fleet.nodes:
        node.process.kill()
    balancer.lose_state()
    wait_ready(balancer.start(), fleet.backend().start())
    time.sleep(0 if control else 14)
    wait_ready(late.start())
    expect_resets(phones, 25)
