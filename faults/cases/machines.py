"""The simulator on many machines, which namespaces stand for: it must tell their faults from the product's."""

import json
import os
import time
from collections import Counter
from collections.abc import Callable, Iterator
from contextlib import contextmanager, nullcontext
from pathlib import Path
from signal import SIGCONT, SIGSTOP
from typing import Any

from rig.case import case, expect, need, say, until
from rig.network import Device, Switch
from rig.process import HOMING, Process, run, sh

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
# Its router keeps the balancers in service while their answers are held.
TALKATIVE = """
duration = "12s"
settle = "3s"
fleet = { balancers = 2, backends = 2, failover = "10s" }
networks.cell = { rtt = "40ms" }

[phones.road]
count = 1000
networks = ["cell"]
ramp = "2s"
ping = { size = "200B", every = "2s" }
update = { size = "1KB", every = "2s" }
"""
BALANCERS, BACKENDS, PHONES = (
    [f"10.9.0.{it}" for it in pair] for pair in [(2, 3), (4, 5), (6, 7)]
)
# The planted trouble meets too few twins to move their median, which is 13 ms on a sound machine.
SOUND_MS = 20
# Long enough for three packets that are half a second apart.
SILENCE_S = 2.5
Trouble = Callable[[Device, Process], None]


class Machines:
    def __init__(self, scenario: str = SCENARIO) -> None:
        Path("scenario.toml").write_text(scenario)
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

    def play(self, trouble: Trouble, times: int = 5) -> dict[str, Any]:
        """Brings the trouble on one machine of backends, several times."""
        Path("report.json").unlink(missing_ok=True)
        for host in self.devices:
            self.launch(host)
        keeper = self.players[PHONES[0]]
        need(until(lambda: "3.0 s" in keeper.log(), 100), keeper.log())
        for _ in range(times):
            trouble(self.devices[BACKENDS[0]], self.players[BACKENDS[0]])
            time.sleep(1)
        self.wait()
        report: dict[str, Any] = json.loads(Path("report.json").read_text())
        say(json.dumps(report["control"]))
        return report


def pause(pids: list[int], seconds: float = 0.5) -> None:
    for signal in SIGSTOP, SIGCONT:
        for pid in pids:
            os.kill(pid, signal)
        time.sleep(seconds * (signal == SIGSTOP))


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


def breaches(machines: Machines, control: bool, trouble: Trouble) -> Counter[str]:
    """The breaches of P4 by their causes, and how many were `excused`."""
    report = machines.play((lambda *_: None) if control else trouble, 2)
    p4 = report["inquest"]["breaches"]["P4"]
    causes = Counter({name: it["count"] for name, it in p4["causes"].items()})
    say(causes)
    raw = report["violations"]["P4"]
    expect(causes.total() == p4["raw"] == raw, f"{raw} breaches have causes {causes}")
    need(control or raw >= 20, f"the trouble broke P4 only {raw} times")
    return causes + Counter(excused=p4["excused"])


@contextmanager
def held(hosts: list[str]) -> Iterator[None]:
    """The links to these machines pass nothing, and drop nothing."""
    ports = map((BALANCERS + BACKENDS + PHONES).index, hosts)
    queues = [f"dev port{it} root tbf limit 100mb" for it in ports]
    sh("; ".join(f"tc qdisc replace {it} rate 8bit burst 2kb" for it in queues))
    yield
    sh("; ".join(f"tc qdisc change {it} rate 10gbit burst 10mb" for it in queues))


@contextmanager
def planted(machines: Machines, verdict: str) -> Iterator[None]:
    """Balancers do this to phones' packets. Heartbeats and probes pass."""
    match = "udp dport 5000 @th,72,8 < 4"
    chain = f"chain out {{ type route hook output priority 0; {match} {verdict}; }}"
    for host in BALANCERS:
        run(*machines.devices[host].enter, "nft", f"table ip bug {{ {chain}; }}")
    yield
    for host in BALANCERS:
        run(*machines.devices[host].enter, "nft", "delete table ip bug")


def expect_no_excuse(control: bool, verdict: str, cause: str, is_held: bool) -> None:
    machines = Machines(TALKATIVE)
    sink = "chain in { type filter hook input priority 0; ip ttl 1 drop; }"
    for host in BACKENDS:
        run(*machines.devices[host].enter, "nft", f"table ip sink {{ {sink}; }}")

    def trouble(*_: object) -> None:
        with held(BACKENDS) if is_held else nullcontext(), planted(machines, verdict):
            time.sleep(SILENCE_S)

    found = breaches(machines, control, trouble)
    dropped = sum(n for name, n in found.items() if name.startswith("Never reached"))
    if not control:
        expect(dropped > 2 * found["excused"], f"the bug is excused: {found}")
        expect(any(cause in it for it in found), f"the cause is wrong: {found}")


@case()
def misroute_is_excused(control: bool) -> None:
    """Balancers send each backend's packets to the other."""
    swap = "ip daddr set ip daddr map {{ {0} : {1}, {1} : {0} }}".format(*BACKENDS)
    expect_no_excuse(control, swap, "misrouted", False)


@case()
def drop_is_excused_by_a_stall(control: bool) -> None:
    """Phones' packets vanish, and no node counts them, just while the links hold up the probes."""
    expect_no_excuse(control, "ip ttl set 1", "Never reached", True)


@case(alone=True)
def held_link_is_blamed_on_the_product(control: bool) -> None:
    """Answers and probes alike wait on their way to the phones' machines."""

    def trouble(*_: object) -> None:
        with held(PHONES):
            time.sleep(SILENCE_S)

    found = breaches(Machines(TALKATIVE), control, trouble)
    excused = found.pop("excused", 0)
    expect(control or 3 * excused > found.total(), f"{excused} are excused of {found}")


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
