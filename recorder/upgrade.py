"""The changelog's steps from the last release, in its order."""

from collections.abc import Sequence
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack
from time import sleep

from recorder import faults
from recorder.members import Node
from recorder.site import KINDS, PHONES, STREAM, Site
from rig import config
from rig.case import need
from rig.process import HOMING


def prepare(site: Site) -> None:
    """Steps 1 and 2."""
    faults.new_secret(site, ["new", "retire"])
    sleep(10)
    for name, value in [
        ("fleet.quorum", len(site.balancers) // 2 + 1),
        ("courier.ledger", site.ledger.url()),
        ("dispatch.streams", dict.fromkeys(KINDS, STREAM)),
    ]:
        config.put(site.fleet.config, name, value)
    site.fleet.program = HOMING
    for node in site.nodes:
        node.install(HOMING)


def migrate(site: Site) -> None:
    """Step 3."""
    need(site.command("photos", "create"), "the store was not migrated")
    site.notes.add("migrated")


def drain_together(site: Site, nodes: Sequence[Node]) -> ExitStack:
    """They start again when the result is closed."""
    stack = ExitStack()
    for node in nodes:
        stack.enter_context(site.notes.span("drain", node.name))
        stack.callback(node.start)
    with ThreadPoolExecutor() as pool:
        list(pool.map(Node.drain, nodes))
    return stack


def node_by_node(site: Site) -> None:
    """Steps 1 to 6. Half of the backends stop beforehand, so that their machines are free for new ones."""
    half = len(site.backends) // 2
    with drain_together(site, site.backends[:half]):
        prepare(site)
        faults.burst(site)
        migrate(site)
        sleep(5)
        site.dispatcher.cue("pause")
        sleep(1)
    sleep(5)
    *balancers, last = site.balancers
    for node in balancers:
        drain_together(site, [node]).close()
        node.wait_ready()
        faults.storm(site)
    drain_together(site, site.backends[half:]).close()
    drain_together(site, [last]).close()


def by_a_full_stop(site: Site) -> None:
    """The other way through steps 1 to 6."""
    prepare(site)
    faults.burst(site)
    faults.restart_all(site.nodes, "same", lambda: migrate(site))


def finish(site: Site) -> None:
    """Steps 8 and 10. Before the app is upgraded, the released ones meet each kind of restart."""
    for node in site.nodes:
        node.wait_ready()
    site.dispatcher.cue("resume")
    site.dispatcher.cue("keep")
    sleep(15)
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
