"""The faults of a site, and a nemesis that draws them at random."""

import random
import signal
from collections.abc import Callable, Iterable, Sequence
from concurrent.futures import ThreadPoolExecutor
from contextlib import AbstractContextManager, ExitStack
from time import monotonic as now
from time import sleep
from typing import Any

from recorder.members import App, Member, Node
from recorder.site import SERVICES, Site
from rig.process import sh

DISKS = "same", "empty", "old"


def burst(site: Site) -> None:
    """A third of the cameras begin a photo just before a fault."""
    site.cue("burst")
    sleep(0.1 + 0.15 * random.random())


def hold(fault: AbstractContextManager[None], may_be_long: bool = True) -> None:
    """For less than the 8 s that a backend is promised, or more than the 12 s that end its sessions."""
    short, long = random.uniform(0.5, 7.5), random.uniform(12.5, 25)
    with fault:
        sleep(random.choice([short, long]) if may_be_long else short)


def restart(node: Node, disk: str = "", seconds: float | None = None) -> None:
    with node.dead():
        node.swap_disk(disk or random.choice(DISKS))
        sleep(random.choice([0, 0.2, 1, 4]) if seconds is None else seconds)
    node.wait_ready()


def restart_all(
    nodes: Sequence[Node], disk: str, meanwhile: Callable[[], object] = lambda: None
) -> None:
    with ExitStack() as stack:
        for node in nodes:
            stack.enter_context(node.dead())
        for node in nodes:
            node.swap_disk(disk)
        meanwhile()
    for node in nodes:
        node.wait_ready()


def drain(site: Site, node: Node) -> None:
    with site.notes.span("drain", node.name):
        node.drain(lambda: random.random() < 0.3 and site.command("drain", node.tunnel))
        node.swap_disk(random.choice(DISKS))
        node.start()
    node.wait_ready()


def replace(site: Site, node: Node) -> None:
    """An autoscaler's restart: a new machine starts at a new address, with an empty disk."""
    with site.notes.span("drain", node.name):
        node.drain()
        node.new_machine()
        node.start()
    node.wait_ready()


def vanish(site: Site, node: Node, is_replaced: bool = False) -> None:
    with site.notes.span("down", node.name), site.cut([node], "fleet", *SERVICES):
        node.kill()
        if is_replaced:
            node.new_machine()
        sleep(1.6 if is_replaced else random.uniform(1, 18))
    node.start()
    node.wait_ready()


def flap(site: Site, node: Node) -> None:
    """Short silences, each over 1 s after the last."""
    for _ in range(random.randrange(2, 8)):
        with node.paused() if random.random() < 0.5 else site.cut([node], "fleet"):
            sleep(random.choice([0.3, 0.7, 1.2, 2, 4]))
        sleep(random.uniform(1.1, 2))


def stop_now(site: Site, node: Node) -> None:
    """A second signal ends a drain at once."""
    with site.notes.span("drain", node.name):
        node.server.signal(signal.SIGTERM)
        sleep(random.uniform(0.05, 3))
        node.server.stop()
        node.start()
    node.wait_ready()


def cut_one_way(site: Site, node: Node, others: Sequence[Node] = ()) -> None:
    hold(site.cut([node], "fleet", others=others, ways=[random.choice(["out", "in"])]))


def cut_links_one_way(site: Site, node: Node) -> None:
    count = random.randint(1, max(1, len(site.balancers) - 1))
    cut_one_way(site, node, random.sample(site.balancers, count))


def lose_packets(site: Site, node: Node) -> None:
    hold(site.cut([node], "fleet", loss=random.choice([5, 30, 60])))


def kill_ignored(site: Site, balancer: Node) -> None:
    with site.slow_router(balancer):
        restart(balancer, seconds=5)


def pause_ignored(site: Site, balancer: Node) -> None:
    with site.slow_router(balancer):
        hold(balancer.paused())


def stop_nats(server: Member, how: int = signal.SIGINT, seconds: float = 3) -> None:
    """A planned restart. SIGUSR2 is NATS's lame duck mode."""
    with server.notes.span("stop", server.name):
        server.server.stop(how)
        sleep(seconds)
        server.start()
        sleep(1)


def fail_over(site: Site, seconds: float = 0) -> None:
    """The standby is promoted `seconds` after the primary's death."""
    with site.notes.span("down", site.primary.name):
        site.primary.kill()
        sleep(seconds)
        site.ledger.fail_over()


def fill_store(site: Site) -> None:
    if site.store:
        return
    with site.notes.span("store-full", "store"):
        used = f"$(df --output=used {site.where} | tail -1)"
        sh(f"""until mount -o remount,size=$(({used} + 2000))k {site.where}; do :; done
            head -c 9000000 /dev/zero >{site.where}/filler 2>/dev/null || true""")
        sleep(random.uniform(2, 20))
        sh(f"mount -o remount,size=3g {site.where}; rm {site.where}/filler")


def kill_app(site: Site, app: App) -> None:
    with site.notes.span("app-down", app.name):
        app.kill()
        sleep(random.choice([0, 1]))
        app.start()
    sleep(2)


def sleep_app(site: Site, app: App, seconds: float = 0) -> None:
    with site.notes.span("dark", app.name):
        app.process.pause()
        sleep(seconds or random.uniform(1, 15))
        app.process.resume()


def repeat(site: Site, *words: str) -> None:
    """Repeats a command that is not safe yet."""
    for _ in range(20):
        if site.command(*words):
            return
        sleep(1)


def new_secret(site: Site, stages: Sequence[str] = ("new", "use", "retire")) -> None:
    with site.notes.span("new-secret"):
        for stage in stages:
            repeat(site, "keys", f"{stage}-secret")
            site.note_secrets()
            for _ in range(2):
                # A node that has only just started cannot take the signal yet.
                for node in site.nodes:
                    if now() > node.started + 0.5:
                        node.server.signal(signal.SIGHUP)
                sleep(0.6)


def storm(site: Site) -> None:
    with site.notes.span("storm"):
        site.relay.cue("attack 5")
        sleep(1)
        site.cue("storm")
        sleep(4)


def dark(site: Site, seconds: float) -> None:
    site.cue("park")
    with site.notes.span("dark"):
        site.relay.cue(f"dark {seconds}")
        sleep(seconds)
    site.cue("roam")


Fault = Callable[[Site, Any], object]


def cut_from(*what: str) -> Fault:
    return lambda site, node: hold(site.cut([node], *what))


def cut_link(site: Site, node: Node) -> None:
    hold(site.cut([node], "fleet", others=random.sample(site.balancers, 1)))


def partition(site: Site, node: Node) -> None:
    hold(site.cut([node, random.choice(site.balancers)], "fleet"))


def pause(site: Site, member: Member | None) -> None:
    if member:
        hold(member.paused())


def restart_nats(site: Site, server: Member) -> None:
    stop_nats(server, random.choice([signal.SIGINT, signal.SIGUSR2]))


# What each fault is aimed at, its weight, and the fault.
FAULTS: dict[str, tuple[str, float, Fault]] = {
    "backend-killed": ("backends", 4, lambda _, it: restart(it)),
    "backend-drained": ("backends", 3, drain),
    "backend-replaced": ("backends", 3, replace),
    "backend-replaced-in-silence": ("backends", 1, lambda s, it: vanish(s, it, True)),
    "backend-vanishes": ("backends", 1, vanish),
    "backend-paused": ("backends", 3, pause),
    "backend-cut": ("backends", 2, cut_from("fleet")),
    "backend-unplugged": ("backends", 2, cut_from("fleet", *SERVICES)),
    "backend-without-nats": ("backends", 1, cut_from("nats")),
    "backend-without-store": ("backends", 1, cut_from("store")),
    "backend-without-ledger": ("backends", 1, cut_from("ledger")),
    "backend-cut-one-way": ("backends", 2, cut_one_way),
    "backend-lossy": ("backends", 1, lose_packets),
    "backend-flaps": ("backends", 1, flap),
    "backend-stopped-now": ("backends", 1, stop_now),
    "link-cut": ("backends", 1, cut_link),
    "link-cut-one-way": ("backends", 1, cut_links_one_way),
    "partition": ("backends", 1, partition),
    "balancer-cut-one-way": ("balancers", 1, cut_one_way),
    "balancer-lossy": ("balancers", 1, lose_packets),
    "balancer-flaps": ("balancers", 1, flap),
    "balancer-killed": ("balancers", 2, lambda _, it: restart(it)),
    "balancer-killed-ignored": ("balancers", 1, kill_ignored),
    "balancer-drained": ("balancers", 1, drain),
    "balancer-paused": ("balancers", 1, pause),
    "balancer-paused-ignored": ("balancers", 1, pause_ignored),
    "balancer-cut": ("balancers", 2, cut_from("fleet")),
    "nats-killed": ("nats", 1, lambda _, it: hold(it.dead(), may_be_long=False)),
    "nats-restarted": ("nats", 1, restart_nats),
    "nats-paused": ("nats", 1, pause),
    "store-full": ("store", 1, lambda site, _: fill_store(site)),
    "store-killed": ("store", 1, lambda s, _: hold(s.store.dead()) if s.store else 0),
    "store-paused": ("store", 1, lambda site, _: pause(site, site.store)),
    "ledger-killed": ("ledger", 1, lambda site, _: hold(site.primary.dead())),
    "ledger-paused": ("ledger", 1, lambda s, _: pause(s, random.choice(s.ledgers))),
    "ledger-fails-over": ("ledger", 2, lambda s, _: fail_over(s, random.uniform(0, 5))),
    "app-asleep": ("apps", 1, sleep_app),
    "app-killed": ("apps", 3, kill_app),
    "rotate": ("keys", 5, lambda site, _: site.command("keys", "rotate")),
    "new-secret": ("keys", 1, lambda site, _: new_secret(site)),
    "storm": ("air", 1, lambda site, _: storm(site)),
    "dark": ("air", 0.5, lambda site, _: dark(site, random.uniform(1, 15))),
}


def nemesis(
    site: Site, at_once: int, rest: tuple[float, float], spare: bool = True
) -> None:
    """Each fault has a target of its own. With `spare`, one balancer and one backend are left alone."""
    targets: dict[str, Iterable[object]] = {
        "backends": site.backends,
        "balancers": site.balancers,
        "nats": site.nats,
        "apps": [site.apps["queue"]],
    }
    words = site.plan.only.split() or [""]
    names = [name for name in FAULTS if any(word in name for word in words)]
    end, taken = now() + site.plan.seconds, set[object]()

    def work() -> None:
        while now() < end:
            [name] = random.choices(names, [FAULTS[it][1] for it in names])
            aim, _, fault = FAULTS[name]
            with site.lock:
                free = [it for it in targets.get(aim, [aim]) if it not in taken]
                if len(free) <= (spare and aim in ("backends", "balancers")):
                    continue
                taken.add(target := random.choice(free))
            site.notes.add("fault", name=name, target=getattr(target, "name", target))
            if name.startswith(("backend", "store", "ledger", "app")):
                burst(site)
            fault(site, target)
            sleep(random.uniform(*rest))
            taken.remove(target)

    with ThreadPoolExecutor(at_once) as pool:
        for job in [pool.submit(work) for _ in range(at_once)]:
            job.result()
