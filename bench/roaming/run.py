"""Times real clients on emulated links that fade, die or obstruct UDP.

    rig/run bench/roaming/run.py CASE [PHONES]

It runs so many phones of each client, 20 by default and 80 at most, each with links of its own.
$HOMING needs `fault-probe` beside it.
"""

import asyncio
import random
import sys
from collections import defaultdict
from collections.abc import Awaitable, Callable
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from statistics import median

from link import Conditions
from phones import BARE_PORT, PUBLIC_IP, Bindings, Connect, Library, Phone, Site

from rig import depot, sandbox
from rig.network import drop, resolve
from rig.process import sh

BARE = f"{PUBLIC_IP}:{BARE_PORT}"
SMALL, LARGE = 250_000, 2_500_000
# The steps of scenarios/failures/depot-fade.toml: loss, jitter and kbit/s.
FADE = [(0.005, 0.007, 12861), (0.033, 0.023, 5318), (0.089, 0.057, 2199)]
FADE += [(0.172, 0.107, 909), (0.283, 0.173, 376), (0.422, 0.257, 155), (1, 0, 155)]
FIGURES = defaultdict[tuple[str, str], list[float]](list)


def note(phone: Phone, what: str, figure: float) -> None:
    for client in type(phone).__name__, "All":
        FIGURES[what, client].append(figure)


async def within(seconds: float) -> None:
    await asyncio.sleep(random.uniform(0, seconds))


async def settle(phone: Phone, is_charging: bool = True) -> None:
    """The trouble then meets the client's timers at any point."""
    await phone.start(is_charging)
    await asyncio.sleep(random.uniform(12, 32))


async def talk(phone: Phone, seconds: float) -> None:
    async def once(what: str, send: Callable[[], Awaitable[float]], at: float) -> None:
        await asyncio.sleep(at)
        note(phone, what, await send())

    async with asyncio.TaskGroup() as tasks:
        for what, send, period in (
            ("update, s", phone.update, 6),
            ("ping, s", phone.ping, 10),
        ):
            for ms in range(
                random.randrange(period * 1000), int(seconds * 1000), period * 1000
            ):
                tasks.create_task(once(what, send, ms / 1000))


async def photo_within(phone: Phone, seconds: float, size: int) -> None:
    await within(seconds)
    note(phone, "photo, s", await phone.photo(size))


async def depot_fade(phone: Phone) -> None:
    async def fade() -> None:
        for loss, jitter, kbit in FADE:
            phone.wifi.set(loss=loss, jitter=jitter, kbit=kbit, queue=1)
            await asyncio.sleep(2)

    async def stay_quiet() -> None:
        await within(20)
        note(phone, "update, s", await phone.update())

    await settle(phone)
    if phone.number % 2:
        await asyncio.gather(fade(), talk(phone, 22), photo_within(phone, 12, SMALL))
    else:
        await asyncio.gather(fade(), stay_quiet())


async def silent_wifi(phone: Phone) -> None:
    await settle(phone)
    phone.wifi.set(loss=1)
    await talk(phone, 10)


async def edge(phone: Phone) -> None:
    await settle(phone)
    phone.wifi.set(loss=0.25, jitter=0.15, kbit=490, queue=1)
    await asyncio.gather(talk(phone, 20), photo_within(phone, 15, LARGE))


async def worse_standby(phone: Phone) -> None:
    """Wi-Fi alone needs 14 s."""
    assert phone.cell
    phone.wifi.set(loss=0.01, kbit=1500)
    phone.cell.set(rtt=0.12, jitter=0.03, loss=0.01, kbit=300)
    await settle(phone)
    await asyncio.gather(talk(phone, 20), photo_within(phone, 5, LARGE))


async def rebinding(phone: Phone) -> None:
    await settle(phone)
    old, new = (f"{phone.wifi.subnet}.{host}" for host in (2, 3))
    inward = (
        f"ip daddr {old} drop; ip daddr {new}",
        f"ip daddr set {old}",
        "postrouting",
    )
    await asyncio.to_thread(drop, *inward)
    await asyncio.to_thread(drop, f"ip saddr {old}", f"ip saddr set {new}")
    await within(2)
    note(phone, "update, s", await phone.update())


async def sleeping_radio(phone: Phone) -> None:
    assert phone.cell
    phone.cell.set(sleeps=True)
    await settle(phone, is_charging=False)
    before = phone.wifi.bytes()
    await asyncio.sleep(36)
    note(phone, "calm Wi-Fi, kB an hour", (phone.wifi.bytes() - before) / 10)
    note(phone, "cellular bytes until then", phone.cell.bytes())
    phone.wifi.set(loss=1)
    await within(2)
    note(phone, "update, s", await phone.update())


async def cold_start(phone: Phone) -> None:
    """A long round trip hides the start of the process."""
    phone.wifi.set(rtt=0.35, jitter=0, loss=0, kbit=20_000)
    note(phone, "first update, round trips", await phone.start(True) / 0.35)


async def blocked_start(phone: Phone) -> None:
    phone.wifi.set(rtt=0.2, jitter=0, loss=0, kbit=20_000)
    await asyncio.to_thread(depot.block_udp, phone.wifi.name)
    note(
        phone,
        "first start less 250 ms, round trips",
        (await phone.start(True) - 0.25) / 0.2,
    )
    await asyncio.sleep(5)
    phone.stop()
    note(phone, "second start, round trips", await phone.start(True) / 0.2)


async def cut_flows(phone: Phone) -> None:
    await asyncio.to_thread(depot.cut_flows, phone.wifi.name, 40)
    await phone.start(True)
    await asyncio.gather(talk(phone, 20), photo_within(phone, 20, SMALL))


async def policed(phone: Phone) -> None:
    await asyncio.to_thread(depot.police_udp, phone.wifi.name, 128)
    await phone.start(True)
    await asyncio.gather(talk(phone, 20), photo_within(phone, 20, SMALL))


async def beside_bare_tcp(phone: Phone, controller: str = "cubic") -> None:
    route = f"default via {phone.wifi.subnet}.1 metric 1 congctl {controller}"
    await asyncio.to_thread(phone.device.sh, f"ip route replace {route}")
    await asyncio.to_thread(depot.block_udp, phone.wifi.name)
    phone.wifi.set(rtt=0.065)
    await phone.start(True)
    kept = await phone.dial(BARE)
    for size in SMALL, LARGE, SMALL:
        await asyncio.sleep(2)
        for age, bare in ("new", await phone.dial(BARE)), ("kept", kept):
            note(
                phone,
                f"{size} bytes by {age} TCP, s",
                await phone.photo_by_tcp(size, bare),
            )
        await asyncio.sleep(2)
        photo = asyncio.create_task(phone.photo(size))
        while not (await asyncio.wait([photo], timeout=1))[0]:
            note(phone, "ping beside a photo, s", await phone.ping())
        note(phone, f"{size} bytes by a bridge, s", photo.result())


async def beside_lossless_tcp(phone: Phone) -> None:
    phone.wifi.set(loss=0)
    await beside_bare_tcp(phone)


async def beside_bare_bbr(phone: Phone) -> None:
    await beside_bare_tcp(phone, "bbr")


Case = Callable[[Phone], Awaitable[None]]
WITH_CELLULAR: list[Case] = [
    depot_fade,
    silent_wifi,
    edge,
    worse_standby,
    rebinding,
    sleeping_radio,
]
ALONE: list[Case] = [
    cold_start,
    blocked_start,
    cut_flows,
    policed,
    beside_bare_tcp,
    beside_lossless_tcp,
    beside_bare_bbr,
]
CASES = {case.__name__.replace("_", "-"): case for case in WITH_CELLULAR + ALONE}


async def main(case: Case, count: int) -> None:
    sandbox.go_first()
    resolve(f"{PUBLIC_IP} fleet.test")
    sh("mount -t tmpfs none /sys/class")
    if case is sleeping_radio:
        battery = Path("/sys/class/power_supply/BAT0")
        battery.mkdir(parents=True)
        (battery / "status").write_text("Discharging\n")
    site = Site()
    await site.start()

    def make(number: int) -> Phone:
        wifi = Conditions(random.uniform(0.015, 0.035), 20_000, 0.005, 0.002)
        cell = Conditions(random.uniform(0.04, 0.09), 5000, 0.015, 0.005)
        links = (wifi, cell) if case in WITH_CELLULAR else (cell, None)
        return (Library, Bindings, Connect)[number % 3](site, number, *links)

    async def play(phone: Phone) -> None:
        await within(count / 4)
        await case(phone)

    with ThreadPoolExecutor(4) as makers:
        phones = await asyncio.to_thread(list, makers.map(make, range(3 * count)))
    await asyncio.gather(*map(play, phones))
    print("| Figure | Client | Count | p50 | p99 | Most |\n|---|---|--:|--:|--:|--:|")
    for (what, client), figures in sorted(FIGURES.items()):
        spread = (
            median(figures),
            sorted(figures)[len(figures) * 99 // 100],
            max(figures),
        )
        print(
            "",
            what,
            client,
            len(figures),
            *(f"{it:.3f}" for it in spread),
            "",
            sep=" | ",
        )
    sandbox.leave()


if len(sys.argv) < 2 or sys.argv[1] not in CASES:
    sys.exit(f"{__doc__}\nThe cases are: {', '.join(CASES)}")
asyncio.run(main(CASES[sys.argv[1]], int([*sys.argv, "20"][2])))
