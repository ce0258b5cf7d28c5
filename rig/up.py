"""A fleet on one machine, as `homing up` runs it."""

import json
import subprocess
from dataclasses import dataclass
from pathlib import Path

from rig import postgres
from rig.bucket import Bucket
from rig.fleet import total
from rig.network import get
from rig.process import HOMING, Server, Word, run


@dataclass
class Member:
    """A node that `homing up` has started."""

    pid: int
    argv: list[str]

    def metric(self, name: str) -> float:
        host, port = self.argv[self.argv.index("--admin") + 1].rsplit(":", 1)
        return total(get(host, int(port), "/metrics")[1], name)


class Up(Server):
    """It runs once it is made. A `bucket` gets a ledger of its own, unless one is given."""

    def __init__(
        self,
        *options: Word,
        name: str = "fleet",
        bucket: Bucket | None = None,
        program: Path = HOMING,
        ledger: postgres.Ledger | None = None,
    ) -> None:
        self.home, self.program = Path(name).absolute(), program
        self.ca, self.config = self.home / "ca.pem", self.home / "homing.toml"
        self.store = bucket.options() if bucket else []
        self.ledger = ledger or (postgres.Ledger() if bucket else None)
        if self.ledger:
            self.store.append(f"--set=courier.ledger={self.ledger.url()}")
        super().__init__(name, program, "up", "--dir", self.home, *self.store)
        self.start(*options)
        manifest = json.loads((self.home / "fleet.json").read_text())
        self.public: str = manifest["public"]
        self.balancers, self.backends = (
            [
                Member(it["pid"], it["argv"])
                for it in manifest["nodes"]
                if it["role"] == role
            ]
            for role in ("balancer", "backend")
        )

    @classmethod
    def at(cls, ip: str, *options: Word) -> "Up":
        """A small fleet on port 443 of a new address, which devices can reach."""
        run("ip", "address", "add", ip, "dev", "lo")
        return cls("--threads=1", f"--listen={ip}:443", *options)

    def is_up(self) -> bool:
        return (self.home / "fleet.json").exists()

    def homing(self, *words: Word) -> bytes:
        argv = self.program, *words, "--config", self.config, *self.store
        return subprocess.check_output(list(map(str, argv)))

    def token(self, driver: str = "ann") -> str:
        return run(
            self.program, "token", driver, "--config", self.config
        ).stdout.strip()
