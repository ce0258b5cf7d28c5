"""A small depot on one machine, the crowds that load it, and what both count."""

import json
import os
import resource
import sys
import time
from collections import Counter
from collections.abc import Sequence
from pathlib import Path

from rig import config, nats, network, postgres
from rig.case import need
from rig.fleet import PUBLIC, Fleet, total, wait_ready
from rig.process import HOMING, ROOT, Process, Server

CROWD = HOMING.parent / "crowd"
OCCUPIER = ROOT / "bench/overload/hold.py"
MONITOR = 8222
# Each phone has a socket, and may have a second.
PHONES_EACH = 8000
METRICS = {
    "requests": "homing_ledger_seconds_count",
    "refused": "homing_ledger_failures_total",
    "calls": "homing_dispatch_roll_calls_total",
    "dropped": "homing_dispatch_dropped_total",
}


def pin(server: Server, cores: Sequence[int]) -> None:
    server.argv = ["taskset", "-c", ",".join(map(str, cores)), *server.argv]


def cpu_ms(pid: int) -> int:
    """Of a process and its children."""
    try:
        fields = Path(f"/proc/{pid}/stat").read_text().rpartition(") ")[2].split()
        children = Path(f"/proc/{pid}/task/{pid}/children").read_text().split()
    except OSError:
        return 0
    own = sum(map(int, fields[11:15])) * 1000 // os.sysconf("SC_CLK_TCK")
    return own + sum(cpu_ms(int(it)) for it in children)


class Depot:
    """What is `scarce` has the first core. `programs` are those of the backends."""

    def __init__(self, programs: Sequence[Path], standby: bool, scarce: str) -> None:
        most = resource.getrlimit(resource.RLIMIT_NOFILE)[1]
        resource.setrlimit(resource.RLIMIT_NOFILE, (most, most))
        first, *self.cores = sorted(os.sched_getaffinity(0))
        self.scarce_core = first
        databases = [postgres.Postgres() for _ in range(1 + standby)]
        for it in databases:
            it.argv += ["-c", "shared_preload_libraries=pg_stat_statements"]
            pin(it, [first] if scarce == "ledger" else self.cores)
        self.ledger = postgres.Ledger(servers=databases)
        self.ledger.primary.set("max_wal_size", "1GB")
        self.ledger.primary.sql("CREATE EXTENSION pg_stat_statements", "postgres")
        self.nats = nats.Nats(more=f"http_port: {MONITOR}")
        self.nats.argv[1:1] = ["GOGC=400", "GOMEMLIMIT=1GiB"]
        pin(self.nats, self.cores)
        self.nats.start()
        # The oldest release makes the ledger, which then lets both in.
        oldest = next((it for it in programs if it != HOMING), HOMING)
        self.fleet = Fleet(ledger=self.ledger, program=oldest)
        if oldest != HOMING:
            self.fleet.program = HOMING
            config.put(self.fleet.config, "fleet.quorum", 1)
            self.fleet.homing("photos", "migrate")
        config.put(self.fleet.config, "dispatch.nats", [self.nats.url])
        if oldest == HOMING:
            door = {"client_ca": "dispatcher.pem"}
            config.put(self.fleet.config, "dispatch.door", door)
        self.fleet.balancer(listen=PUBLIC)
        self.backends = [self.fleet.backend(program=it) for it in programs]
        for node in self.fleet.nodes:
            pin(node, self.cores)
            node.start()
        wait_ready(*self.fleet.nodes)
        for node in self.backends * (scarce == "workers"):
            for task in Path(f"/proc/{node.process.child.pid}/task").iterdir():
                if "worker" in (task / "comm").read_text():
                    os.sched_setaffinity(int(task.name), [first])
        self.crowds: list[Process] = []
        self.owed: list[dict[str, int]] = []
        self.totals = Counter[str]()
        self.counted: dict[tuple[str, str], float] = {}

    def leave_share(self, share: float) -> None:
        """Takes the rest of the first core away."""
        if share < 1:
            Process("occupier", sys.executable, OCCUPIER, self.scarce_core, str(share))

    def add_phones(self, phones: int, **settings: object) -> None:
        crowds = max(3, -(-phones // PHONES_EACH))
        for number in range(crowds):
            own = {
                "fleet": self.fleet.home,
                "public": PUBLIC,
                "nats": self.nats.url,
                "first": number * (phones // crowds),
                "phones": phones // crowds,
            }
            words = (
                f"--{k.replace('_', '-')}={v}" for k, v in (own | settings).items()
            )
            crowd = Server("crowd", CROWD, *words)
            pin(crowd, self.cores)
            crowd.launch()
            self.crowds.append(crowd.process)
            self.owed.append({})

    def update_every(self, milliseconds: int) -> None:
        for crowd in self.crowds:
            crowd.tell(str(milliseconds))

    def watch(self, seconds: float) -> Counter[str]:
        """What has been counted since the last call, and under `owed_` what the crowds wait for."""
        time.sleep(seconds)
        seen = Counter[str]()
        for crowd, owed in zip(self.crowds, self.owed, strict=True):
            need(crowd.is_running(), f"a crowd has ended: {crowd.log()[-500:]}")
            while not crowd.lines.empty():
                seen["lines"] += 1
                for name, count in json.loads(crowd.lines.get()).items():
                    if name.startswith("max_"):
                        seen[name] = max(seen[name], count)
                    elif name.startswith("owed_"):
                        owed[name] = count
                    else:
                        seen[name] += count
                        self.totals[name] += count
            seen.update(owed)
        for key, count in self.counters().items():
            # A server that has started again counts from zero.
            before = self.counted.get(key, 0)
            seen[key[0]] += int(count - before * (count >= before))
            self.counted[key] = count
        return seen

    def counters(self) -> dict[tuple[str, str], float]:
        """By name and source. A server that is away has none."""
        counts: dict[tuple[str, str], float] = {}
        for node in self.backends:
            text = network.get(node.admin_ip, node.admin, "/metrics", 2)[1]
            if "homing_" in text:
                counts |= {(k, node.name): total(text, v) for k, v in METRICS.items()}
        status, text = network.get("127.0.0.1", MONITOR, "/varz", 2)
        if status == 200:
            counts["messages", ""] = json.loads(text)["out_msgs"]
        primary = self.ledger.primary
        if primary.process.is_running():
            calls = "SELECT sum(calls) FROM pg_stat_statements"
            counts["statements", primary.name] = int(primary.sql(calls, "postgres"))
        groups = {
            "ledger": [primary.process],
            "nats": [self.nats.process],
            "fleet": [it.process for it in self.fleet.nodes],
            "crowds": self.crowds,
        }
        for name, processes in groups.items():
            pids = [it.child.pid for it in processes]
            counts |= {(f"cpu_{name}", str(it)): cpu_ms(it) for it in pids}
        return counts
