"""The store's example `load`, which uploads photos as many drivers."""

from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from rig.fleet import Fleet
from rig.process import EXAMPLES
from rig.up import Up

LOAD = EXAMPLES / "load"


def logins(fleet: Fleet | Up, public: str, drivers: int) -> list[str]:
    """The arguments that follow `load phones` or `load greedy`."""
    tokens = Path(f"{fleet.home}-drivers")
    with ThreadPoolExecutor(8) as pool:
        lines = pool.map(lambda n: f"d{n} {fleet.token(f'd{n}')}\n", range(drivers))
        tokens.write_text("".join(lines))
    return [public, str(fleet.ca), str(tokens)]
