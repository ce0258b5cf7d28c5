"""One run: a node is held to a part of a core, loaded, and then watched.

Bystanders move while the load lasts, and watchers move all the time, which shows when the node is
back to normal. Both are few, and what they cost the node is added to its share.
"""

import json
import math
import subprocess
import tempfile
from contextlib import ExitStack
from dataclasses import dataclass
from pathlib import Path
from typing import Any

from hold import HOLDS, cpu_seconds, pin

# For each kind of load, the report's name for its work.
WORK = {
    "photos": "photos",
    "handshakes": "sessions",
    "moves": "handovers",
    "pings": "pings",
}
# Before the load, its phones connect at this rate for each backend, which is no overload for a whole core.
CONNECTS_A_SECOND = 600
# The load's first seconds are left out of the work done.
WARM_UP = 2
# A simulator that is later than this, at p99, did not offer the load that was asked for.
MOST_LATENESS_MS = 50
NETWORK = 'rtt = ["40ms", "90ms"]\njitter = "15ms"\nloss = "0.5%"\nspeed = "5Mbit"'
OTHERS = 'networks = ["cell"]\nramp = "1s"\nping = { size = "200B", every = "10s" }'


@dataclass(frozen=True)
class Case:
    role: str
    kind: str
    hold: str
    cores: float
    # A second.
    rate: int = 0
    load_s: int = 8
    watch_s: int = 0

    @property
    def backends(self) -> int:
        return 1 if self.role == "backend" else 3

    @property
    def start(self) -> int:
        """The second at which the load begins."""
        early = 0 if self.kind == "handshakes" else self.phones
        return 3 + early // (CONNECTS_A_SECOND * self.backends)

    @property
    def end(self) -> int:
        return self.start + self.load_s

    @property
    def phones(self) -> int:
        """Each takes one photo, connects, moves every 2 s, or pings five times a second."""
        seconds = {"moves": 2, "pings": 0.2}.get(self.kind, self.load_s)
        return max(1, round(self.rate * seconds))

    def load(self) -> str:
        group = f'[phones.load]\nnetworks = ["load"]\ncount = {self.phones}\n'
        if self.kind == "handshakes":
            return f'{group}start = "{self.start}s"\nramp = "{self.load_s}s"\n'
        group += f'ramp = "{self.start - 1}s"\n'
        event = '[[events]]\nat = "{}s"\ngroup = "load"\n'.format
        if self.kind == "photos":
            burst = 'do = "burst"\nkind = "photo"\nsize = ["100KB", "400KB"]\n'
            return f'{group}{event(self.start)}{burst}over = "{self.load_s}s"\n'
        if self.kind == "moves":
            storm = 'do = "storm"\nkind = "hard"\nover = "2s"\n'
            return group + "".join(
                event(at) + storm for at in range(self.start, self.end, 2)
            )
        return f'{group}ping = {{ size = "200B", every = "200ms" }}\npings_end = "{self.end}s"\n'

    def scenario(self) -> str:
        return f"""duration = "{self.end + self.watch_s + 1}s"
settle = "0s"
fleet = {{ balancers = 1, backends = {self.backends} }}
[networks.cell]
{NETWORK}
[networks.load]
{NETWORK}
[phones.watchers]
count = 100
{OTHERS}
moves = {{ hard = 10 }}
[phones.bystanders]
count = {20 * self.load_s}
{OTHERS}
{self.load()}
[[events]]
at = "{self.start}s"
do = "storm"
group = "bystanders"
kind = "hard"
over = "{self.load_s}s"
"""


@dataclass
class Outcome:
    case: Case
    report: dict[str, Any]
    cores_used: float

    @property
    def work(self) -> list[int]:
        return [
            it[WORK[self.case.kind]] for it in self.report["work_by_second"]["load"]
        ]

    @property
    def done(self) -> float:
        """A second, while the load lasted."""
        loaded = self.work[self.case.start + WARM_UP : self.case.end]
        return sum(loaded) / (self.case.load_s - WARM_UP)

    @property
    def is_on_time(self) -> bool:
        return bool(self.report["offered"]["lateness_ms"]["p99"] <= MOST_LATENESS_MS)

    @property
    def bystanders_p99_ms(self) -> float:
        bystanders = self.report["handover"]["by_group"]["bystanders"]
        return float(bystanders["excess_ms"]["p99"])

    @property
    def pings_median_ms(self) -> float:
        return float(self.report["ping_ms"]["all"]["p50"])

    def recovery_s(self, peak: float) -> float:
        """How long after its backlog could have cleared the node had done 99% of it, and was quick again."""
        case, work = self.case, self.work
        # A later move replaces one that is still waiting.
        backlog = (
            case.phones if case.kind == "moves" else (case.rate - peak) * case.load_s
        )
        is_whole = case.kind in ("photos", "handshakes")
        owed = 0.99 * (case.phones if is_whole else sum(work))
        cleared = next(
            (at for at in range(len(work) + 1) if sum(work[:at]) >= owed), math.inf
        )
        # One slow handover in a second may be the radio's doing.
        watchers = enumerate(self.report["work_by_second"]["watchers"])
        normal = max(
            [cleared, *(at + 1 for at, it in watchers if it["slow_handovers"] > 1)]
        )
        if normal >= case.end + case.watch_s:
            return math.inf
        return max(0, normal - case.end - backlog / peak)


def node_of(simulator: int, role: str) -> int:
    children = Path(f"/proc/{simulator}/task/{simulator}/children").read_text().split()
    roles = {
        pid: Path(f"/proc/{pid}/cmdline").read_text().split("\0")[1:2]
        for pid in children
    }
    return next(int(pid) for pid in children if roles[pid] == [role])


def play(homing: list[str], case: Case, cores: set[int]) -> Outcome:
    """`homing` is the program and its options. The node runs on `cores`."""
    with tempfile.TemporaryDirectory() as scratch, ExitStack() as stack:
        file, out = Path(scratch) / "load.toml", Path(scratch) / "report.json"
        file.write_text(case.scenario())
        # Each run has a network of its own, so that several can be played at once.
        command = [
            "unshare",
            "--net",
            "sh",
            "-c",
            'ip link set lo up && exec "$@"',
            "-",
        ]
        command += [homing[0], "sim", str(file), "--report", str(out), *homing[1:]]
        simulator = stack.enter_context(
            subprocess.Popen(
                command, stdout=subprocess.DEVNULL, stderr=subprocess.PIPE, text=True
            )
        )
        assert simulator.stderr
        # The simulator prints a line each second, which starts with the time.
        lines = (line.split() for line in simulator.stderr)
        seconds = (float(words[0]) for words in lines if words[1:2] == ["s"])

        def wait_for(second: float) -> None:
            if not any(it >= second for it in seconds):
                raise RuntimeError(f"the simulator could not play {case}")

        wait_for(case.start)
        node = node_of(simulator.pid, case.role)
        pin(node, cores)
        with HOLDS[case.hold](node, case.cores):
            before = cpu_seconds(node)
            wait_for(case.end)
            cores_used = (cpu_seconds(node) - before) / case.load_s
            list(seconds)
        simulator.wait()
        return Outcome(case, json.loads(out.read_text()), cores_used)
