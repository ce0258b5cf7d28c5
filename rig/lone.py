"""A server without a fleet, and a phone on the library for it."""

from pathlib import Path

from rig.case import need
from rig.fleet import PUBLIC, Fleet
from rig.process import Probe, Word

CELL, WIFI = "127.0.7.1", "127.0.7.2"


def start(kind: str, address: str, *more: Word) -> tuple[Probe, Path]:
    """Starts one of the probe's servers. The path is the certificate that phones must trust."""
    files = Fleet()
    identity = files.home / "server.pem", files.home / "server.key"
    probe = Probe(kind, address, *identity, *more)
    need(probe.line(30), "the server did not start")
    return probe, files.ca


def server(address: str = PUBLIC) -> Path:
    return start("server", address)[1]


def phone(ca: Path, *streams: Word) -> Probe:
    """It has a session on `cell`, and knows of `wifi`."""
    probe = Probe("phone", PUBLIC, ca, *streams)
    probe.do(f"network cell {CELL}", f"network wifi {WIFI}")
    probe.do("switch_to cell", "session")
    return probe
