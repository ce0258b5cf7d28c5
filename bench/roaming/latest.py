"""Times a fresh position after a stretch with no coverage, at 64 kbit/s.

    rig/run bench/roaming/latest.py SECONDS ROUND_TRIP_MS [PHONES]

Each phone sends its position once a second, as a ping and as a latest value. $HOMING needs `fault-app` beside it.
"""

import random
import sys
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from nats.aio.msg import Msg

from faults.kit.app import App, Radio
from faults.kit.dispatch import start

seconds, round_trip = float(sys.argv[1]), float(sys.argv[2]) / 1000
phones = int(sys.argv[3]) if sys.argv[3:] else 10
fleet, dispatcher = start()
heard = {kind: dispatcher.follow(f"{kind}.>") for kind in ("ping", "latest")}


def drive(number: int) -> float:
    """Gives the time at which its coverage returned."""
    radio, token = Radio(round_trip, 5433 + number, 64), Path(f"token-{number}")
    token.write_text(fleet.token(str(number)))
    app = App(fleet, radio.address, token)
    app.do(f"open {number} phone-{number}")
    app.do("ping-confirmed 0", 60)
    lost = time.time() + 3
    back, due = lost + seconds + random.uniform(0, 8), 0.0
    while (now := time.time()) < back + 15:
        radio.has_coverage = not lost <= now < back
        if now >= due:
            due = now + 1
            app.do(f"latest position {now:040f}")
            app.do(f"ping {now:040f}")
        time.sleep(0.005)
    return back


def wait_ms(messages: list[Msg], number: int, back: float) -> int:
    own = (it for it in messages if it.subject.split(".")[2] == str(number))
    fresh = (it.headers or {} for it in own if float(it.data) > back - 1)
    times = (int(it["Homing-Time-Ms"]) - round(back * 1000) for it in fresh)
    return min(times)


with ThreadPoolExecutor(phones) as pool:
    returns = list(pool.map(drive, range(phones)))
for kind, messages in heard.items():
    waits = sorted(wait_ms(messages, *it) for it in enumerate(returns))
    print(f"as a {kind}, in ms: {waits}")
