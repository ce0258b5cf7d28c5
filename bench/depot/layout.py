"""What every machine of a depot must agree on, from its command line."""

import argparse
import socket
from dataclasses import dataclass
from pathlib import Path

PERIODS = "steady", "backends killed", "NATS killed", "power cut", "zone cut", "healed"
# Each is one fault, which comes after a steady period.
FAULTS = {
    "backends": "a fifth of the backends are killed, and start again",
    "nats": "every NATS server is killed, and starts again",
    "ledger": "the ledger's primary is lost, until a standby has been promoted",
    "store": "the bucket cannot be reached",
    "restart": "the backends of each machine restart in turn",
    "surge": "there is five times the traffic for 10 s",
    "none": "nothing happens",
}
SURGE_S, LONGEST_FAULT_S = 10, 200
# The seconds between two readings.
STEP = 2
PHONES_A_BACKEND = 15_625
DIALS_A_SECOND = 1_800
PHONES_A_MACHINE = 62_500
PHONES_A_PART = 500_000


@dataclass(frozen=True)
class Layout:
    # Each has phones, their balancer, backends, a dispatcher, and its drivers' share of the bucket.
    fleet: list[str]
    nats: list[str]
    # The primary, and then its two standbys.
    ledger: list[str]
    # It also has the rest of the bucket, and is the ledger's failover manager.
    judge: str
    phones: int
    backends_each: int
    ramp: int
    seconds: int
    # Without one, the faults of `PERIODS` follow each other.
    fault: str | None
    away: int
    watch: int
    kept: int
    keyed: int
    is_heedless: bool
    ledger_buffers: str
    data: Path
    photos: Path

    def hosts(self) -> list[str]:
        return [*dict.fromkeys([self.judge, *self.ledger, *self.nats, *self.fleet])]

    def zone(self) -> list[str]:
        """The machines that are cut off. The ledger's is its primary by then."""
        return [*dict.fromkeys([*self.fleet[1::3], self.nats[1], self.ledger[1]])]

    def nats_urls(self, port: int = 4222) -> list[str]:
        return [f"nats://{it}:{port}" for it in self.nats]

    def packs(self) -> list[str]:
        return [f"PINGS{it}" for it in range(max(2, self.phones // PHONES_A_PART))]

    def periods(self) -> list[str]:
        if not self.fault:
            return [*PERIODS]
        later = range(0, LONGEST_FAULT_S + self.watch, self.seconds)
        return ["steady", *(f"from {self.seconds + it} s" for it in later)]

    def surge(self) -> int:
        return SURGE_S if self.fault == "surge" else 0

    def time_of(self, period: str, fraction: float) -> float:
        """In seconds since the start."""
        return self.ramp + (PERIODS.index(period) + fraction) * self.seconds


def addresses(text: str) -> list[str]:
    return [socket.gethostbyname(it) for it in text.split(",")]


def parser(usage: str | None) -> argparse.ArgumentParser:
    options = argparse.ArgumentParser(usage=usage)
    add = options.add_argument
    add("--fleet", type=addresses, help="three or more machines, with commas between")
    add("--nats", type=addresses, help="three or more")
    add("--ledger", type=addresses, help="three")
    add("--judge", type=socket.gethostbyname, help="one that has no other part")
    add("--phones", type=int, default=250_000)
    add("--fault", choices=FAULTS, help="; ".join(map(": ".join, FAULTS.items())))
    add("--away", type=int, default=5, help="the seconds for which servers are lost")
    add("--watch", type=int, default=310, help="the most seconds after that fault")
    add("--heedless", action="store_true", help="a dispatcher that never slows down")
    add("--kept", type=int, default=20, help="the percentage of kept updates")
    add("--keyed", type=int, default=10, help="that of kept updates with a key")
    add(
        "--backends",
        type=int,
        help=f"one for {PHONES_A_BACKEND} phones, or with --fault five a machine",
    )
    add("--ramp", type=int, help="in seconds")
    add("--seconds", type=int, help="of each period: 100, or with --fault 20")
    add("--ledger-buffers", default="512MB")
    add("--data", type=Path, default=Path(), help="for the ledger and the streams")
    add("--photos", type=Path, default=Path("/dev/shm"), help="for the bucket")
    add("--logs", type=Path, help="keep one machine's logs here")
    add("--control", action="store_true", help="plant faults, which must be found")
    return options


def read(args: argparse.Namespace) -> Layout:
    """Without addresses, it makes up those of namespaces."""
    machines = max(3, -(-args.phones // PHONES_A_MACHINE))
    fleet = args.fleet or [f"10.0.1.{it + 1}" for it in range(machines)]
    usual = 5 * len(fleet) if args.fault else args.phones // PHONES_A_BACKEND
    backends = args.backends or usual
    return Layout(
        fleet=fleet,
        nats=args.nats or [f"10.0.2.{it + 1}" for it in range(3)],
        ledger=args.ledger or [f"10.0.3.{it + 1}" for it in range(3)],
        judge=args.judge or "10.0.4.1",
        phones=args.phones,
        backends_each=max(2, -(-backends // len(fleet))),
        ramp=args.ramp or min(200, 14 + args.phones // DIALS_A_SECOND),
        seconds=args.seconds or (20 if args.fault else 100),
        fault=args.fault,
        away=args.away,
        watch=args.watch,
        kept=args.kept,
        keyed=args.keyed,
        is_heedless=args.heedless,
        ledger_buffers=args.ledger_buffers,
        data=args.data.absolute(),
        photos=args.photos.absolute(),
    )
