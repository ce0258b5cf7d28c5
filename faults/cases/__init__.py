"""Importing a module registers its cases."""

from faults.cases import (
    buckets,
    closes,
    dispatch,
    gateways,
    paths,
    readiness,
    revocations,
    sharing,
    simulated,
    store,
    streams,
)
from faults.rig.case import CASES

__all__ = [
    "CASES",
    "buckets",
    "closes",
    "dispatch",
    "gateways",
    "paths",
    "readiness",
    "revocations",
    "sharing",
    "simulated",
    "store",
    "streams",
]
