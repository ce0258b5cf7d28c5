"""The simulator on many machines, which namespaces stand for: it must tell their faults from the product's."""

import json
import os
import time
from collections.abc import Callable
from pathlib import Path
from signal import SIGCONT, SIGSTOP
from typing import Any

from rig.case import case, expect, need, say, until
from rig.network import Device, Switch
from rig.process import HOMING, Process, run

SCENARIO = """
duration = "12s"
settle = "3s"
fleet = { balancers = 2, backends = 2 }
networks.cell = { rtt = "40ms" }
networks.wifi = { rtt = "20ms" }

[phones.road]
count = 1000
networks = ["cell", "wifi"]
ramp = "2s"
ping = { size = "200B", every = "10s" }
moves = { hard = 200 }
"""
BALANCERS, BACKENDS, PHONES = (
    [f"10.9.0.{it}" for it in pair] for pair in [(2, 3), (4, 5), (6, 7)]
)
# The planted trouble meets too few twins to move their median, which is 13 ms on a sound machine.
SOUND_MS = 20
Trouble = Callable[[Device, Process], None]


class Machines:
    def __init__(self) -> None:
        Path("scenario.toml").write_text(SCENARIO)
        init = f"init --dir fleet --name localhost --balancer {BALANCERS[0]}:4434"
        run(HOMING, *init.split(), "--backend-network", "10.9.0.0/24")
        switch = Switch("10.9.0.1", 24)
        hosts = enumerate(BALANCERS + BACKENDS + PHONES)
        self.devices = {host: switch.plug(f"port{n}", host) for n, host in hosts}
        self.players: dict[str, Process] = {}

    def launch(self, host: str, *more: str) -> None:
        command = f"""sim play scenario.toml --fleet fleet --host {host} --shards 1
            --balancers {",".join(BALANCERS)} --backends {",".join(BACKENDS)}
            --phones {",".join(PHONES)} --report report.json --dir {host}"""
        words = [*self.devices[host].enter, str(HOMING), *command.split(), *more]
        self.players[host] = Process(host, *words, output=Path(f"{host}.txt"))

    def wait(self) -> dict[str, int]:
        return {host: it.child.wait(100) for host, it in self.players.items()}

    def play(self, trouble: Trouble) -> dict[str, Any]:
        """Brings the trouble on one machine of backends, five times."""
        Path("report.json").unlink(missing_ok=True)
        for host in self.devices:
            self.launch(host)
        keeper = self.players[PHONES[0]]
        need(until(lambda: "3.0 s" in keeper.log(), 100), keeper.log())
        for _ in range(5):
            trouble(self.devices[BACKENDS[0]], self.players[BACKENDS[0]])
            time.sleep(1)
        self.wait()
        report: dict[str, Any] = json.loads(Path("report.json").read_text())
        say(json.dumps(report["control"]))
        return report


def pause(pids: list[int]) -> None:
    for signal in SIGSTOP, SIGCONT:
        for pid in pids:
            os.kill(pid, signal)
        time.sleep(0.5 * (signal == SIGSTOP))


def nodes(player: Process) -> list[int]:
    pid = player.child.pid
    return list(map(int, Path(f"/proc/{pid}/task/{pid}/children").read_text().split()))


def cpu_times() -> list[int]:
    """The fourth is idle time, and the last is what the host has withheld."""
    return [int(it) for it in Path("/proc/stat").read_text().split()[1:9]]


def expect_late_ones(whose: str, control: bool, trouble: Trouble) -> None:
    """Stalls of the real machine are rightly blamed too, so a run that had many is void. The third counts anyway."""
    machines = Machines()
    for _ in range(3):
        before = cpu_times()
        twins = machines.play((lambda *_: None) if control else trouble)["control"]
        spent = [now - then for now, then in zip(cpu_times(), before)]
        withheld = spent[-1] / (sum(spent) - spent[3])
        if twins["twin_ms"]["p50"] < SOUND_MS or withheld < 0.05:
            break
        say(f"the host withheld {withheld:.0%} of the busy time, so this run is void")
    late = twins["late"]
    if not control:
        need(sum(late.values()) >= 50, f"the trouble made few handovers late: {late}")
        expect(late[whose] > 0.7 * sum(late.values()), f"the blame is wrong: {late}")


@case(alone=True)
def stalled_machine_is_blamed_on_the_product(control: bool) -> None:
    """All that runs on a machine stops for half a second at a time."""
    expect_late_ones(
        "machines", control, lambda _, it: pause([it.child.pid, *nodes(it)])
    )


@case(alone=True)
def stalled_backend_is_blamed_on_its_machine(control: bool) -> None:
    """Only the product stops, on a machine that is sound."""
    expect_late_ones("product", control, lambda _, it: pause(nodes(it)))


@case()
def run_begins_without_a_late_machine(control: bool) -> None:
    """One machine's command comes 10 s after the others'."""
    machines = Machines()
    for host in machines.devices:
        time.sleep(10 * (host == PHONES[1] and not control))
        machines.launch(host)
    machines.wait()
    report = json.loads(Path("report.json").read_text())
    expect(report["sessions"]["peak"] >= 1000, "some phones were not played")
    expect(len(report["machines"]) == 6, "some results were not gathered")
    for it in report["machines"]:
        expect(it["ready_s"] < 0, f"{it['host']} was ready after time 0")
        expect(len(it["samples"]) >= 6, f"{it['host']} was not sampled")


@case()
def run_goes_on_with_an_unfit_machine(control: bool) -> None:
    """One balancer's machine is told to send packets that its link cannot carry."""
    machines = Machines()
    for host in machines.devices:
        is_unfit = host == BALANCERS[1] and not control
        machines.launch(host, "--mtu", "9000" if is_unfit else "1500")
    codes = machines.wait()
    for host, player in machines.players.items():
        is_called_off = "called off" in player.log() or "--mtu" in player.log()
        expect((is_called_off and codes[host] == 2) != control, player.log())
    expect(
        control or "--mtu" in machines.players[PHONES[0]].log(), "no reason is given"
    )
