"""Plays a scenario on machines in zones, and records the fleet's control traffic meanwhile.

On each machine, as root, with nft and $HOMING:
    lost_zone.py play SCENARIO FOLDER --host HOST --start SECONDS --zone BALANCER_HOSTS/BACKEND_HOSTS... MORE...
Nodes are dealt to the zones in equal runs, and MORE goes to `homing sim play`. Then, with every machine's folder:
    lost_zone.py table FOLDER...
"""

import argparse
import json
import os
import re
import subprocess
import sys
import time
import tomllib
import urllib.request
from collections import Counter, defaultdict
from pathlib import Path

HOMING = os.environ.get("HOMING", "homing")
# Counts the messages and probes that leave, by the kind in their tunnel headers.
COUNTERS = """table ip lost_zone
delete table ip lost_zone
table ip lost_zone {
    chain sent {
        type filter hook output priority 0
        udp sport { 4434-4689, 5000-9095 } @th,72,6 { 3, 4 } counter
    }
}"""
METRICS = {
    "balancer": ["workers_heard", "doubts_total", "resets_total"],
    "backend": ["sessions", "sessions_started_total"],
}
# Seconds between two readings of a node's metrics.
READ_EVERY = {"balancer": 1, "backend": 5}


def deal(count: int, zones: list[list[str]]) -> str:
    """The host of each node, in order."""
    own_zones = (zones[n * len(zones) // count] for n in range(count))
    return ",".join(it[n % len(it)] for n, it in enumerate(own_zones))


def sample_node(pid: str, role: str, admin: str, second: int) -> dict[str, float]:
    stat = Path(f"/proc/{pid}/stat").read_text().split()
    found = {"cpu": (int(stat[13]) + int(stat[14])) / os.sysconf("SC_CLK_TCK")}
    found["bytes"] = int(stat[23]) * os.sysconf("SC_PAGE_SIZE")
    if role == "balancer":
        for task in Path(f"/proc/{pid}/task").iterdir():
            if "control" in (task / "comm").read_text():
                found["control"] = (
                    int((task / "schedstat").read_text().split()[0]) / 1e9
                )
    if second % READ_EVERY[role] == 0:
        with urllib.request.urlopen(f"http://{admin}/metrics", timeout=1) as answer:
            text = answer.read().decode()
        for name in METRICS[role]:
            values = re.findall(rf"\nhoming_{name}(?:{{.*}})? (\S+)", text)
            found[name] = sum(map(float, values))
    return found


def record(player: subprocess.Popen[bytes], start: int, zone: int, file: Path) -> None:
    """Writes a line each second for this machine, and one for each of its nodes."""
    subprocess.run(["nft", "-f", "-"], input=COUNTERS, text=True, check=True)
    time.sleep(max(0, start - 3.5 - time.time()))
    nodes = []
    for pid in (
        Path(f"/proc/{player.pid}/task/{player.pid}/children").read_text().split()
    ):
        argv = Path(f"/proc/{pid}/cmdline").read_text().split("\0")
        if "--admin" in argv:
            nodes.append((pid, argv[1], argv[argv.index("--admin") + 1]))
    with file.open("w", buffering=1) as lines:

        def write(name: str, second: int, sample: dict[str, float]) -> None:
            line = nodes[0][1], zone, name, second, time.time(), sample
            print(json.dumps(line), file=lines)

        while player.poll() is None:
            time.sleep(1 - time.time() % 1)
            second = int(time.time()) - start
            rules = subprocess.check_output(
                ["nft", "list table ip lost_zone"], text=True
            )
            packets, size = re.findall(r"packets (\d+) bytes (\d+)", rules)[0]
            write("machine", second, {"packets": int(packets), "sent": int(size)})
            for pid, role, admin in nodes:
                try:
                    write(pid, second, sample_node(pid, role, admin, second))
                except OSError as error:
                    print(f"{role} {admin} at {second} s: {error}", file=sys.stderr)


def play(words: list[str]) -> int:
    parser = argparse.ArgumentParser(usage=__doc__, allow_abbrev=False)
    parser.add_argument("scenario", type=Path)
    parser.add_argument("folder", type=Path)
    parser.add_argument("--host", required=True)
    parser.add_argument("--start", type=int, required=True)
    parser.add_argument("--zone", action="append", required=True)
    args, more = parser.parse_known_args(words)
    fleet = tomllib.loads(args.scenario.read_text())["fleet"]
    zones = [[hosts.split(",") for hosts in it.split("/")] for it in args.zone]
    for place, role in enumerate(["balancers", "backends"]):
        more.append(f"--{role}={deal(fleet[role], [it[place] for it in zones])}")
    own = [n for n, it in enumerate(zones) if args.host in it[0] + it[1]]
    more += [f"--set=node.zone=zone-{it}" for it in own]
    more += [f"--host={args.host}", f"--start={args.start}"]
    args.folder.mkdir(parents=True, exist_ok=True)
    argv = [HOMING, "sim", "play", args.scenario, "--results", args.folder / "results"]
    with subprocess.Popen(argv + more) as player:
        if own:
            record(player, args.start, own[0], args.folder / "samples")
    return player.returncode


def table(folders: list[str]) -> None:
    """Prints each second's rates, for the first zone and for the others."""
    rates: dict[tuple[bool, int, str, str], list[float]] = defaultdict(list)
    totals: Counter[tuple[bool, int, str]] = Counter()
    for file in filter(Path.exists, (Path(it, "samples") for it in folders)):
        last: dict[tuple[str, str], tuple[float, float]] = {}
        for line in file.read_text().splitlines():
            role, zone, node, second, at, sample = json.loads(line)
            for name, value in sample.items():
                totals[zone == 0, second, name] += value
                if name == "workers_heard":
                    rates[zone == 0, second, role, name].append(value)
                elif before := last.get((node, name)):
                    rate = (value - before[1]) / (at - before[0])
                    rates[zone == 0, second, role, name].append(rate)
                last[node, name] = at, value
    # Each column has a heading, a role, a figure, its unit, and what is taken of the nodes' values.
    columns = [
        ("balancers: kpackets", "balancer", "packets", 1e3, "sum"),
        ("Mbit", "balancer", "sent", 125e3, "sum"),
        ("cores", "balancer", "cpu", 1, "sum"),
        ("control", "balancer", "control", 1, "sum"),
        ("busiest", "balancer", "control", 1, "max"),
        ("fewest heard", "balancer", "workers_heard", 1, "min"),
        ("most heard", "balancer", "workers_heard", 1, "max"),
        ("kdoubts", "balancer", "doubts_total", 1e3, "sum"),
        ("kresets", "balancer", "resets_total", 1e3, "sum"),
        ("backends: kpackets", "backend", "packets", 1e3, "sum"),
        ("Mbit", "backend", "sent", 125e3, "sum"),
        ("cores", "backend", "cpu", 1, "sum"),
    ]
    for is_first in False, True:
        print("The first zone" if is_first else "The other zones")
        print("second", *(f"{it[0]:>8}" for it in columns), "sessions", "ended")
        for second in sorted({it[1] for it in rates if it[0] == is_first}):
            row = [f"{second:6}"]
            for heading, role, name, unit, taken in columns:
                values = rates.get((is_first, second, role, name), [0])
                value = {"sum": sum(values), "min": min(values), "max": max(values)}[
                    taken
                ]
                row.append(f"{value / unit:{max(8, len(heading))}.2f}")
            if started := totals[is_first, second, "sessions_started_total"]:
                sessions = totals[is_first, second, "sessions"]
                row.append(f"{sessions:8.0f} {started - sessions:5.0f}")
            print(*row)


if __name__ == "__main__":
    if sys.argv[1:2] == ["table"]:
        table(sys.argv[2:])
    else:
        sys.exit(play(sys.argv[2:]))
