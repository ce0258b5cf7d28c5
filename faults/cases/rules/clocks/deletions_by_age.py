"""`homing photos delete --before 90d` erases what is that old and nothing else, whatever a clock shows."""

from typing import Any

from faults.kit.clocks import Clock
from faults.kit.tools import Site
from rig.case import case, expect, say
from rig.postgres import Ledger
from rig.process import HOMING, run

DAY = 86_400


def command(site: Site, days_ahead: int, *words: str) -> Any:
    clock = (
        "LD_PRELOAD=/usr/$LIB/faketime/libfaketimeMT.so.1",
        f"FAKETIME={days_ahead:+}d",
        "DONT_FAKE_MONOTONIC=1",
    )
    settings = "--config", site.fleet.config
    done = run("env", *clock, HOMING, "photos", *words, *settings, check=False)
    say(*words, "->", done.returncode, done.stdout, done.stderr)
    return done


def restart_with_a_clock(site: Site, days_ahead: int) -> Clock:
    site.stop()
    clock = Clock(site.backend, days_ahead * DAY)
    site.start()
    return clock


def store(site: Site, delivery: str) -> None:
    site.store("ann", delivery, delivery.encode())


def expect_left(site: Site, *deliveries: str) -> None:
    left = sorted(it["delivery"] for it in site.listed())
    expect(left == sorted(deliveries), f"the photos are {left}, and not {deliveries}")
    for it in deliveries:
        expect(site.read("ann", it) == it.encode(), f"{it} cannot be read")


def delete_with_a_fast_clock(site: Site, control: bool) -> None:
    store(site, "today")
    done = command(site, 0 if control else 365, "delete", "--before", "90d")
    expect_left(site, "today")
    expect(
        (done.returncode, "in doubt" in done.stderr) == (int(not control), not control),
        f"it exits with {done.returncode}, and says: {done.stderr}",
    )


@case()
def delete_by_age_trusts_the_commands_clock(control: bool) -> None:
    """The command's clock is a year ahead of PostgreSQL's. In the control it is right."""
    delete_with_a_fast_clock(site := Site(ledger=Ledger()), control)
    recent = command(site, 0 if control else 365, "list", "--since", "2h")
    expect('"today"' in recent.stdout, "`--since 2h` misses a new photo")


@case()
def delete_by_age_trusts_an_own_ledgers_clock(control: bool) -> None:
    """The same with a folder's own ledger, which has the command's clock."""
    delete_with_a_fast_clock(Site(), control)


def restart_a_year_slow(days: list[int], control: bool) -> None:
    """The store has a photo from each of so many days ago."""
    site = Site()
    clock = restart_with_a_clock(site, -days[0])
    for ago in days:
        clock.set(-ago * DAY)
        store(site, f"{ago}-days-old")
    site.stop()
    clock.set(0 if control else -365 * DAY)
    site.start()
    store(site, "during")
    clock.set(0)
    store(site, "after")
    site.photos("delete", "--before", "90d")
    expect_left(site, *(f"{it}-days-old" for it in days if it < 90), "during", "after")


@case()
def slow_clock_dates_a_receipt_for_deletion(control: bool) -> None:
    """After 100 days with a photo every fourth, the backend restarts a year slow. In the control its clock is right."""
    restart_a_year_slow([*range(100, -1, -4)], control)


@case()
def slow_clock_in_a_quiet_past_loses_a_photo(control: bool) -> None:
    """The same, but the slow clock lands after a trial photo of 400 days ago."""
    restart_a_year_slow([400, *range(100, -1, -4)], control)


@case()
def slow_clock_dates_a_ledgers_first_receipt(control: bool) -> None:
    """No earlier receipt shows that the clock is a year slow. In the control it is right."""
    site = Site()
    clock = restart_with_a_clock(site, 0 if control else -365)
    store(site, "during")
    clock.set(0)
    store(site, "after")
    site.photos("delete", "--before", "90d", check=False)
    expect_left(site, "during", "after")
