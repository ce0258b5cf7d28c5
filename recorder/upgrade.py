"""The steps of docs/upgrading.md, in their order."""

from time import sleep

from recorder import faults
from recorder.site import PHONES, Site
from rig.case import need
from rig.process import HOMING


def migrate(site: Site) -> None:
    """Each node runs this release from its next start."""
    site.fleet.program = HOMING
    for node in site.nodes:
        node.install(HOMING)
    need(site.command("photos", "migrate"), "the ledger was not migrated")


def node_by_node(site: Site) -> None:
    faults.burst(site)
    migrate(site)
    for node in (*site.backends, *site.balancers):
        faults.drain(site, node)
        faults.storm(site)


def by_a_full_stop(site: Site) -> None:
    faults.burst(site)
    faults.restart_all(site.nodes, "same", lambda: migrate(site))


def finish(site: Site) -> None:
    """Before the app is upgraded, the released ones meet each kind of restart."""
    for node in site.nodes:
        node.wait_ready()
    sleep(15)
    need(site.command("photos", "migrate", "--finish"), "an old backend has a lease")
    faults.drain(site, site.backends[0])
    faults.restart(site.backends[1])
    faults.kill_ignored(site, site.balancers[0])
    faults.burst(site)
    with site.notes.span("app-down", "queue"):
        site.apps["queue"].kill()
        site.phones = PHONES
        site.start_app("queue", *site.sizes["queue"])
    faults.new_secret(site)
    need(site.command("photos", "verify"), "a receipt lacks its photo")
