"""A fleet that starts on the last release, and is upgraded with every node stopped."""

from typing import Any

from faults.kit.tools import Site
from rig import config
from rig.fleet import PUBLIC, Fleet, drain
from rig.process import HOMING, release


class EarlierSite(Site):
    def __init__(self, commit: str, dispatch: bool = False, **options: Any) -> None:
        self.fleet = Fleet(program=release(commit), **options)
        self.folder = options.get("folder") or self.fleet.home / "photos"
        self.put("backend.drain", "1s")
        self.put("balancer.drain", "100ms")
        if dispatch:
            self.add_dispatch()
        self.balancer = self.fleet.balancer(listen=PUBLIC)
        self.backend = self.fleet.backend(program=HOMING)
        for node in self.fleet.nodes:
            node.argv[0] = self.fleet.program
            node.set_option("--config", self.fleet.config)
        self.balancer.start()
        self.start()

    def upgrade(self) -> None:
        """Leaves the backend stopped."""
        drain(self.backend)
        drain(self.balancer)
        self.fleet.program = self.balancer.argv[0] = self.backend.argv[0] = HOMING
        self.put("fleet.quorum", 1)
        self.photos("create")
        self.balancer.start()


def migrated_fleet(commit: str, **options: Any) -> Fleet:
    """An earlier release has made it, and this one has migrated its ledger. So the backends of either can run."""
    fleet = Fleet(program=release(commit), **options)
    fleet.program = HOMING
    config.put(fleet.config, "fleet.quorum", 1)
    fleet.homing("photos", "migrate")
    return fleet
