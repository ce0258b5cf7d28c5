"""Faults to plant in a record: each edits it to show what a broken Homing would have done."""

from . import (
    courier,
    delays,
    network,
    nodes,
    outages,
    races,
    requests,
    secrets,
    sessions,
)
from .tools import PLANTS

__all__ = [
    "PLANTS",
    "courier",
    "delays",
    "network",
    "nodes",
    "outages",
    "races",
    "requests",
    "secrets",
    "sessions",
]
