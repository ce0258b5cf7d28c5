"""Only a queue may hold work back, and no kind of work may starve another. These run on the virtual clock."""

from collections.abc import Iterator
from typing import Any

from faults.cases.simulated import simulate, without
from rig.case import case, expect

CELL = (
    'networks.cell = { rtt = ["40ms", "90ms"], speed = "5Mbit", nat_timeout = "30s" }'
)
PINGS = 'ping = { size = "200B", every = "8s" }'
UPDATES = 'update = { size = "1KB", every = "6s" }'


def play(fleet: str, phones: str, rest: str) -> Iterator[dict[str, Any]]:
    scenario = f"""
        fleet = {{ {fleet} }}
        {CELL}
        phones.road = {{ networks = ["cell"], {PINGS}, {phones} }}
        {rest}"""
    return (simulate(scenario, "--seed", str(seed)) for seed in (1, 2))


def hosts(control: bool, stalls: str) -> str:
    return f', links.hosts = {{ wake = "25ms", {stalls} }}' * (not control)


@case()
def robbed_machines_hold_photos(control: bool) -> None:
    """Every link waits 25 ms for a core at each turn, and none is full. In the control none waits."""
    waits = hosts(control, 'stalled = "0%", for = ["10ms", "20ms"]')
    photos = 'photo = { size = "100KB", every = "30s" }'
    phones = f'count = 300, ramp = "5s", {UPDATES}, {photos}'
    for report in play(
        f"balancers = 4, backends = 1{waits}", phones, 'duration = "40s"'
    ):
        took = report["photo_ms"]["p50"]
        expect(took <= 4000, f"a typical photo takes {took:.0f} ms")


@case()
def robbed_machines_stop_watches(control: bool) -> None:
    """The links also stand still for up to a second, while NATs rebind. In the control they neither wait nor stall."""
    stalls = hosts(control, 'stalled = "3%", for = ["300ms", "1s"]')
    phones = f'count = 600, ramp = "5s", {UPDATES}, moves = {{ rebind = 13 }}'
    for report in play(
        f"balancers = 2, backends = 8{stalls}", phones, 'duration = "60s"'
    ):
        wait = report["update_delay_ms"]["p999"]
        expect(wait <= 3000, f"updates wait for slowed watches: {wait:.0f} ms")


def stay_full(control: bool, photos: str = "") -> Iterator[dict[str, Any]]:
    """From second 10 on, the way to the balancers is too long to be taken for anything but a queue."""
    update = 'update = { size = "1KB", every = "2s" }'
    fault = '{ at = "10s", do = "degrade", target = "balancer", count = 2, delay = "300ms", for = "60s" }'
    rest = f'duration = "50s"\nsettle = "0s"\nevents = [{fault * (not control)}]'
    phones = f'count = 300, ramp = "5s", {update}{photos}'
    return play("balancers = 2, backends = 1", phones, rest)


@case()
def piled_updates_wait_without_limit(control: bool) -> None:
    """A worker stays full, so that three updates gather for each phone. In the control it is never full."""
    for report in stay_full(control):
        wait = report["update_delay_ms"]["p999"]
        expect(wait <= 6000, f"updates wait for {wait:.0f} ms")


@case()
def held_updates_stop_all_photos(control: bool) -> None:
    """The same worker has photos waiting. In the control it is never full."""
    for report in stay_full(control, ', photo = { size = "100KB", every = "4min" }'):
        done = sum(it["photos"] for it in report["work_by_second"]["road"][20:])
        expect(done >= 3, f"{done} photos are stored in the last 30 s")


@case()
def robbed_balancer_sheds_watches(control: bool) -> None:
    """Its thread waits for a core for most of the time, and still keeps up. In the control it does not wait."""
    thread = 'links.bottleneck = { packets = 9000, queue = "3s", of = "thread" }'
    waits = ', links.hosts = { stalled = "60%", for = ["1ms", "30ms"] }' * (not control)
    photos = 'photo = { size = "200KB", every = "4min" }'
    phones = (
        f'count = 1000, ramp = "5s", {UPDATES}, {photos}, moves = {{ rebind = 20 }}'
    )
    fleet = f"balancers = 1, backends = 2, {thread}{waits}"
    for report in play(fleet, phones, 'duration = "50s"'):
        wait = report["update_delay_ms"]["p99"]
        expect(wait <= 1500, f"updates wait for shed watches: {wait:.0f} ms at p99")


STALL = """
duration = "22s"
settle = "10s"
fleet = { balancers = 2, backends = 2, links.bottleneck = { packets = 2000, queue = "30s" } }
networks.wifi = { rtt = ["15ms", "35ms"] }
networks.cell = { rtt = ["40ms", "90ms"] }
phones.road = { count = 200, networks = ["cell"], cold_standby = "wifi", ramp = "5s", ping = { size = "200B", every = "10s" }, update = { size = "1KB", every = "6s" } }
[[events]]
at = "15s"
do = "attack"
kind = "junk"
rate = 100_000
for = "100ms"
"""


def expect_few_dials(control: bool, most: int) -> None:
    for seed in "1", "2":
        report = simulate(without(STALL, *["attack"] * control), "--seed", seed)
        dials = report["sessions"]["failed_handshakes"]
        expect(dials <= most, f"200 phones begin {dials} needless handshakes")


@case()
def phones_search_on_after_a_late_word(control: bool) -> None:
    """Junk holds the links for 2.5 s, and every phone notices, for its cold standby's sake. The control has no junk."""
    expect_few_dials(control, 2600)


@case()
def phones_fill_a_stalled_link(control: bool) -> None:
    """The same, with room for two handshakes from each phone."""
    expect_few_dials(control, 400)
