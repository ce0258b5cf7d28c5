"""What every machine of a depot must agree on, from its command line."""

import argparse
import socket
from dataclasses import dataclass
from pathlib import Path

PERIODS = "steady", "backends killed", "NATS killed", "power cut", "zone cut", "healed"
PHONES_A_BACKEND = 15_625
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
    add("--backends", type=int, help=f"by default one for {PHONES_A_BACKEND} phones")
    add("--ramp", type=int, default=150, help="in seconds")
    add("--seconds", type=int, default=100, help="of each of the six periods")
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
    backends = args.backends or args.phones // PHONES_A_BACKEND
    return Layout(
        fleet=fleet,
        nats=args.nats or [f"10.0.2.{it + 1}" for it in range(3)],
        ledger=args.ledger or [f"10.0.3.{it + 1}" for it in range(3)],
        judge=args.judge or "10.0.4.1",
        phones=args.phones,
        backends_each=max(2, -(-backends // len(fleet))),
        ramp=args.ramp,
        seconds=args.seconds,
        ledger_buffers=args.ledger_buffers,
        data=args.data.absolute(),
        photos=args.photos.absolute(),
    )
