"""Importing a module registers its cases."""

from faults.cases import (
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
