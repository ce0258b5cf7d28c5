"""`homing photos create` moves a folder's own ledger into PostgreSQL."""

from faults.kit.kept import keep_through
from faults.kit.tools import Site
from rig.case import case
from rig.postgres import Ledger


@case()
def move_to_postgres_drops_kept_updates(control: bool) -> None:
    """The ledger moves while an update is kept. In the control `create` is run and the ledger stays."""

    def move(site: Site) -> None:
        if not control:
            site.put("courier.ledger", Ledger().url())
        site.photos("create")

    keep_through(move)
