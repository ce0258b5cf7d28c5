"""The work that a machine's parts have done, by their own counts."""

import json
import re
from collections import defaultdict
from contextlib import suppress
from pathlib import Path

import ledger
from layout import Layout
from servers import ADMIN_PORT, MONITOR_PORT

from rig import network

Counts = dict[str, float]
STATEMENTS = (
    "SELECT sum(calls), sum(total_exec_time), left(regexp_replace(query, '\\s+', ' ', 'g'), 90)"
    " FROM pg_stat_statements WHERE query NOT LIKE '%pg_stat_statements%' GROUP BY 3"
)


def of_load() -> Counts:
    with suppress(OSError):
        return dict(json.loads(Path("counts.json").read_text()))
    return {}


def of_node(host: str, number: int) -> Counts:
    text = network.get(host, ADMIN_PORT + number, "/metrics", 0.5)[1]
    lines = re.findall(r"^(homing_\S+) (\S+)$", text, re.MULTILINE)
    return {name: float(value) for name, value in lines if "_bucket{" not in name}


def of_nats(host: str) -> Counts:
    status, text = network.get(host, MONITOR_PORT, "/varz", 0.5)
    return {"NATS messages": json.loads(text)["in_msgs"]} if status == 200 else {}


def of_ledger(host: str) -> Counts:
    counts: Counts = {}
    for line in ledger.sql(host, STATEMENTS).splitlines():
        calls, ms, query = line.split("|", 2)
        counts |= {f"calls of {query}": float(calls), f"ms of {query}": float(ms)}
    calls_in_all = sum(n for name, n in counts.items() if name.startswith("calls"))
    return counts | {"statements": calls_in_all} if counts else {}


def is_level(name: str) -> bool:
    return name.startswith("homing_") and not re.search(r"_(total|sum|count)\b", name)


class Meter:
    def __init__(self, layout: Layout, host: str) -> None:
        self.layout, self.host = layout, host
        self.before: dict[int, Counts] = {}

    def sources(self) -> list[Counts]:
        layout, host = self.layout, self.host
        nodes = range(layout.backends_each + 1 if host in layout.fleet else 0)
        return [
            of_load(),
            of_nats(host) if host in layout.nats else {},
            of_ledger(host) if host in layout.ledger else {},
            *(of_node(host, it) for it in nodes),
        ]

    def read(self) -> Counts:
        """What each count has gained since the last reading, and the sum of each level."""
        sums = defaultdict[str, float](float)
        for source, counts in enumerate(self.sources()):
            before = self.before.get(source, {})
            self.before[source] = counts or before
            for name, count in counts.items():
                gain = count - before.get(name, 0)
                # A server that has restarted counts from 0.
                sums[name] += count if is_level(name) or gain < 0 else gain
        return {name: it for name, it in sums.items() if it}
