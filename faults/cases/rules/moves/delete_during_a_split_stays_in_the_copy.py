"""A deletion runs between the copying of a ledger and its split. The part that lacks it must not pass for whole."""

from faults.kit.split import driver_in, narrow, start_app
from faults.kit.tools import Site
from rig.case import case, expect, need
from rig.postgres import Ledger, Postgres


@case()
def delete_during_a_split_stays_in_the_copy(control: bool) -> None:
    """The item's driver goes to the copy. In the control the deletion comes before the copying."""
    site, driver = Site(ledger=(ledger := Ledger())), driver_in(2)
    app, second = start_app(site.fleet, driver), Postgres()
    app.do(f"upload parcel note {__file__}", seconds=60)
    app.kill()
    site.stop()
    if control:
        site.photos("delete", "--driver", driver)
    second.follow(ledger.primary)
    second.promote()
    if not control:
        site.photos("delete", "--driver", driver)
    site.put("courier.ledger", narrow(ledger.primary, second))

    verified = site.photos("verify", check=False)
    if "photos recover" in verified.stderr:
        need(not control, "a whole copy is refused")
        need("repeat the" in site.photos("recover", check=False).stdout, "no advice")
        site.photos("delete", "--driver", driver)
    expect(not site.listed(), "the new part has the erased item, and nothing says so")
