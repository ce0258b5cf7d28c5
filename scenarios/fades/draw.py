#!/usr/bin/env python3
"""Draws Wi-Fi that fades or stays poor beside a cellular standby, and times 20 photos on each.

A link is slow if its slowest photo takes over 1.2 times the best link's bare sending time, and 2 s.
"""

import argparse
import json
import math
import random
import statistics
import subprocess
import tempfile
from concurrent.futures import ThreadPoolExecutor
from functools import partial
from pathlib import Path


def draw(standby: str, number: int) -> str:
    """The scenario file of this number. `standby` is the key that names the cellular network."""
    rng = random.Random(number)

    def between(least: float, most: float) -> float:
        return math.exp(rng.uniform(math.log(least), math.log(most)))

    dies = number % 2 == 0
    wifi_rtt, cell_rtt = between(8, 40), between(25, 100)
    poor_kbit, cell_kbit = between(50, 300 if dies else 900), between(1500, 20_000)
    ramp_s, photo_kb = rng.randint(4, 20), between(150, 3000)
    limit_ms = 1.2 * 8000 * photo_kb / cell_kbit + 2000
    death = f'{{ at = "{40 + ramp_s}s", do = "network", network = "wifi", set.loss = "100%" }},'
    return f"""duration = "80s"
settle = "200s"
seed = {number}
fleet = {{ balancers = 2, backends = 2 }}
events = [
    {{ at = "40s", do = "network", network = "wifi", ramp = "{ramp_s}s", for = "{ramp_s if dies else 200}s", set = {{ loss = "{between(8, 60):.0f}%", jitter = "{between(40, 400):.0f}ms", speed = "{poor_kbit:.0f}kbit", queue = "{between(200, 2000):.0f}ms" }} }},
    {{ at = "{40 if dies else 40 + ramp_s}s", do = "burst", group = "all", kind = "photo", size = "{photo_kb:.0f}KB", over = "{ramp_s}s" }},
    {death if dies else ""}
]
networks.wifi = {{ rtt = ["{wifi_rtt:.0f}ms", "{2 * wifi_rtt:.0f}ms"], jitter = "{between(2, 20):.0f}ms", loss = "{between(0.1, 1):.1f}%", speed = "{between(10, 50):.0f}Mbit" }}
networks.cell = {{ rtt = ["{cell_rtt:.0f}ms", "{1.5 * cell_rtt:.0f}ms"], jitter = "{between(5, 40):.0f}ms", loss = "{between(0.1, 2):.1f}%", speed = "{cell_kbit:.0f}kbit", nat_timeout = "30s", radio = {{}} }}
phones.all = {{ count = 20, networks = ["wifi"], {standby} = "cell", ping = {{ size = "200B", every = "10s" }}, update = {{ size = "1KB", every = "6s" }} }}
goals = {{ "photo_ms.max" = {limit_ms:.0f} }}
"""


def play(homing: str, standby: str, number: int) -> tuple[float, float]:
    """The slowest photo's time and the median's, over the link's limit."""
    with tempfile.TemporaryDirectory() as scratch:
        scenario, path = Path(scratch, "link.toml"), Path(scratch, "report.json")
        scenario.write_text(draw(standby, number))
        command = [homing, "sim", "seeds", str(scenario), "--report", str(path)]
        subprocess.run(command, stdout=subprocess.DEVNULL, check=False)
        report = json.loads(path.read_text())
    limit, times = report["goals"][0]["at_most"], report["photo_ms"]
    slowest = math.inf if report["photos"]["unfinished"] else times["max"]
    return slowest / limit, times["p50"] / limit


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--homing", default="target/release/homing")
    parser.add_argument("--first", type=int, default=0)
    parser.add_argument("--count", type=int, default=100)
    parser.add_argument("--jobs", type=int, default=4)
    parser.add_argument("--show", action="store_true", help="print the first file")
    args = parser.parse_args()
    if args.show:
        return print(draw("cold_standby", args.first))
    numbers = range(args.first, args.first + args.count)
    for standby in ("standby", "cold_standby"):
        with ThreadPoolExecutor(args.jobs) as pool:
            slowest, medians = zip(
                *pool.map(partial(play, args.homing, standby), numbers)
            )
        slow = {n: round(it, 2) for n, it in zip(numbers, slowest) if it > 1}
        print(
            f"{standby}: {len(slow)} of {args.count} links are slow. The slowest photo takes"
            f" {statistics.mean(slowest):.3f} of the limit, and the median {statistics.mean(medians):.3f}. {slow}"
        )


if __name__ == "__main__":
    main()
