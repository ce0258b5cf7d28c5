"""A folder with its own ledger, on a disk that may be smaller than a new one is allowed."""

from rig.fleet import Fleet
from rig.process import sh


def fleet_on_a_disk_of(size: str) -> Fleet:
    sh("mkdir -p fleet/photos; mount -t tmpfs -o size=128m,mode=700 none fleet/photos")
    fleet = Fleet()
    sh(f"mount -o remount,size={size} none fleet/photos")
    return fleet
