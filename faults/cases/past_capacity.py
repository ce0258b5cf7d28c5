"""What P11 asks of a node that is far past its capacity, or that stalls. These run on the virtual clock."""

from typing import Any

from faults.cases.simulated import changed, simulate
from rig.case import case, expect

CELL = 'networks.cell = { rtt = ["40ms", "90ms"], jitter = "15ms", loss = "0.5%", speed = "5Mbit" }'
# It passes about 7 photos a second, or 220 moves.
THREAD = 'links.bottleneck = { packets = 2000, queue = "3s", of = "thread" }'
SMALL_BALANCER = f"balancers = 1, backends = 3, {THREAD}"
SMALL_WORKER = 'balancers = 1, backends = 1, links.backend_cpu = { share = "1%" }'
SECONDS = 12


def play(fleet: str, phones: str, events: str = "") -> dict[str, Any]:
    """The load is to begin at second 10."""
    return simulate(f"""
        duration = "{10 + SECONDS}s"
        settle = "0s"
        fleet = {{ {fleet} }}
        {CELL}
        phones.load = {{ networks = ["cell"], {phones} }}
        events = [{events}]""")


def work_done(report: dict[str, Any], kind: str) -> float:
    """A second, once the load has settled."""
    seconds = report["work_by_second"]["load"][14 : 10 + SECONDS]
    return float(sum(it[kind] for it in seconds) / (SECONDS - 4))


def photos_stored(fleet: str, rate: int) -> float:
    rush = f'at = "10s", do = "burst", group = "load", kind = "photo", size = ["100KB", "400KB"], over = "{SECONDS}s"'
    phones = f'count = {rate * SECONDS}, ramp = "9s"'
    return work_done(play(fleet, phones, f"{{ {rush} }}"), "photos")


def handshakes_done(rate: int) -> float:
    phones = f'count = {rate * SECONDS}, start = "10s", ramp = "{SECONDS}s"'
    return work_done(play(SMALL_WORKER, phones), "sessions")


def expect_peak(done: float, peak: float) -> None:
    expect(done >= 0.6 * peak, f"it does only {done / peak:.0%} of its peak")


@case()
def rush_of_photos_costs_a_balancer_its_peak(control: bool) -> None:
    """It gets twenty times the photos that it can pass. In the control it gets twice as many."""
    done = photos_stored(SMALL_BALANCER, 14 if control else 140)
    expect_peak(done, photos_stored(SMALL_BALANCER, 8))


@case()
def stalls_cost_a_balancer_more_than_their_time(control: bool) -> None:
    """It is twice as quick, and stalls for half of the time. In the control it does not stall."""
    quick = changed(SMALL_BALANCER, ("2000", "4000"))
    stalls = ', links.hosts = { stalled = "50%", for = ["20ms", "300ms"] }'
    done = photos_stored(quick if control else quick + stalls, 10)
    expect_peak(done, photos_stored(SMALL_BALANCER, 10))


@case()
def rush_of_photos_costs_a_worker_its_peak(control: bool) -> None:
    """It gets about twenty times the photos that it can store. In the control it gets twice as many."""
    done = photos_stored(SMALL_WORKER, 6 if control else 50)
    expect_peak(done, photos_stored(SMALL_WORKER, 5))


@case()
def rush_of_handshakes_costs_a_worker_its_peak(control: bool) -> None:
    """It gets over thirty times the new phones that it can admit. In the control it gets twice as many."""
    expect_peak(handshakes_done(35 if control else 600), handshakes_done(60))


@case()
def full_balancer_draws_needless_sessions(control: bool) -> None:
    """Its phones move four times as often as it can serve. In the control it has room."""
    count = 400 if control else 1760
    storm = 'do = "storm", group = "load", kind = "hard", over = "2s"'
    storms = [f'{{ at = "{at}s", {storm} }}' for at in range(10, 10 + SECONDS, 2)]
    report = play(SMALL_BALANCER, f'count = {count}, ramp = "9s"', ", ".join(storms))
    dials = report["false_alarms"]
    expect(dials <= count / 100, f"{count} phones dial {dials} needless sessions")


@case()
def too_many_pings_keep_moves_waiting(control: bool) -> None:
    """A worker gets about twenty times the pings that it can take, and other phones move. In the control it has room."""
    pings = 'ping = { size = "200B", every = "200ms" }'
    report = simulate(f"""
        duration = "22s"
        settle = "20s"
        fleet = {{ {SMALL_WORKER} }}
        {CELL}
        phones.load = {{ networks = ["cell"], count = {50 if control else 3500}, ramp = "6s", {pings} }}
        phones.others = {{ networks = ["cell"], count = 50, ramp = "1s", moves = {{ hard = 10 }} }}""")
    took = report["handover"]["by_group"]["others"]["stall_ms"]["max"] / 1000
    expect(took <= 2, f"a bystander's move takes {took:.1f} s")
