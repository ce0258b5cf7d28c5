"""Importing a module registers its cases."""

from faults.cases import (
    buckets,
    closes,
    dispatch,
    folders,
    gateways,
    handover,
    isolation,
    limits,
    paths,
    readiness,
    revocations,
    sharing,
    simulated,
    store,
    strangers,
    streams,
    waits,
)
from faults.rig.case import CASES

__all__ = [
    "CASES",
    "buckets",
    "closes",
    "dispatch",
    "folders",
    "gateways",
    "handover",
    "isolation",
    "limits",
    "paths",
    "readiness",
    "revocations",
    "sharing",
    "simulated",
    "store",
    "strangers",
    "streams",
    "waits",
]
