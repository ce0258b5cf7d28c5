"""What happens to a site: faults drawn at random, or a script."""

import random
import signal
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack
from dataclasses import dataclass
from time import monotonic as now
from time import sleep
from typing import Any

from recorder import faults, firewall, upgrade
from recorder.faults import burst, kill_app, nemesis, restart, restart_all, stop_nats
from recorder.members import Member
from recorder.site import HOST, PUBLIC, Plan, Site
from rig.process import HOMING, Process, Server, sh

# Where phones dial.
FRONT = "127.0.1.1:4443"
Play = Callable[[Site], None]


@dataclass(frozen=True)
class Scenario:
    play: Play
    plan: Plan


SCENARIOS: dict[str, Scenario] = {}


def scenario(**plan: Any) -> Callable[[Play], Play]:
    def register(play: Play) -> Play:
        SCENARIOS[play.__name__.replace("_", "-")] = Scenario(play, Plan(**plan))
        return play

    return register


def rotate(site: Site, times: int) -> None:
    for _ in range(times):
        faults.repeat(site, "keys", "rotate")
        sleep(0.6)


def make_leader(site: Site, server: Member) -> None:
    before = site.notes.count("dispatcher", "led")
    with site.notes.span("election", server.name):
        site.dispatcher.cue(f"lead {server.name}")
        while site.notes.count("dispatcher", "led") == before:
            sleep(0.5)
    sleep(3)


@scenario()
def calm(site: Site) -> None:
    """No fault"""
    sleep(30)


@scenario(scale=0.25, is_untimed=True)
def brief(site: Site) -> None:
    """One fault of each part, judged by the rules that need no speed. CI plays it."""
    script: list[Callable[[], None]] = [
        lambda: faults.storm(site),
        lambda: restart(site.backends[0], "empty", 1),
        lambda: kill_app(site, site.apps["queue"]),
        lambda: faults.fail_over(site, 1),
        lambda: restart(site.balancers[0], "old", 1),
        lambda: rotate(site, 2),
        lambda: stop_nats(site.nats[0], signal.SIGKILL),
        lambda: kill_app(site, site.apps["queue"]),
        lambda: faults.stop_now(site, site.backends[1]),
    ]
    for fault in script:
        burst(site)
        fault()
    with site.backends[2].paused():
        sleep(4)


@scenario(scale=0.25, is_untimed=True, has_doors=True)
def brief_doors(site: Site) -> None:
    """The same with doors and a topic"""
    brief(site)


@scenario()
def single(site: Site) -> None:
    """One random fault at a time, with a rest after each"""
    nemesis(site, 1, (3, 5))


@scenario()
def chaos(site: Site) -> None:
    """Three random faults at a time"""
    nemesis(site, 3, (0, 3))


@scenario(balancers=2, backends=2)
def small(site: Site) -> None:
    """Two balancers and two backends, with two faults at a time and no node spared"""
    nemesis(site, 2, (0, 4), spare=False)


@scenario(balancers=1, backends=3)
def lone_balancer(site: Site) -> None:
    """One balancer, with two faults at a time"""
    nemesis(site, 2, (0, 4), spare=False)


@scenario(settings={"backend.direct_return": [f"{PUBLIC}:443"]})
def direct(site: Site) -> None:
    """Backends reply straight to phones, with two faults at a time"""
    nemesis(site, 2, (0, 4))


@scenario(settings={"fleet.rotate_every": "1s", "backend.drain": "21s"})
def spinning(site: Site) -> None:
    """The key rotates every second, with three faults at a time"""
    nemesis(site, 3, (0, 3))


@scenario(
    backends=6, only="backend-replaced nats-restarted balancer-drained rotate storm"
)
def autoscaled(site: Site) -> None:
    """Backends are replaced by new machines, beside restarts of NATS and balancers"""
    nemesis(site, 2, (0, 2))


@scenario()
def planned(site: Site) -> None:
    """Only what an operator plans: a rolling restart, rotations and a new secret"""
    for node in site.nodes:
        burst(site)
        faults.drain(site, node)
        site.command("keys", "rotate")
        sleep(1)
    faults.new_secret(site)
    faults.storm(site)


@scenario(backends=6, starts_released=True)
def rolling_upgrade(site: Site) -> None:
    """The last release's fleet is upgraded node by node, and then one of its apps"""
    upgrade.node_by_node(site)
    upgrade.finish(site)


@scenario(starts_released=True)
def stopped_upgrade(site: Site) -> None:
    """The same, with every node stopped for the migration"""
    upgrade.by_a_full_stop(site)
    upgrade.finish(site)


@scenario(store="minio")
def bucket_restored(site: Site) -> None:
    """The bucket goes back 10 s, and every backend restarts. The photos of those seconds must show as lost."""
    store, files = site.store, site.store_files
    assert store
    with store.paused():
        sh(f"cp -a {files} snapshot")
    sleep(10)

    def restore() -> None:
        with store.dead():
            sh(f"rm -r {files}; mv snapshot {files}")

    restart_all(site.backends, "same", restore)
    sleep(20)


@scenario()
def most_disks_lost(site: Site) -> None:
    """After nine rotations, all nodes lose their disks but a balancer and a backend, which are paused meanwhile"""
    rotate(site, 9)
    with site.balancers[0].paused(), site.backends[0].paused():
        restart_all(site.balancers[1:] + site.backends[1:], "empty")
        sleep(2)
    sleep(8)


@scenario()
def pair_cut_off(site: Site) -> None:
    """A balancer and a backend are cut off together for 25 s, twice. New sessions arrive as the cut heals."""
    for pair in zip(site.balancers[1:], site.backends):
        with site.slow_router(pair[0]), site.cut(pair, "fleet"):
            sleep(24.3)
            with site.notes.span("app-down", "queue"):
                site.apps["queue"].kill()
                site.apps["queue"].start()
            sleep(0.5)
        sleep(10)


@scenario()
def one_balancer_left(site: Site) -> None:
    """Two balancers are paused and withdrawn. Then every backend's process is killed, for 6 s."""
    with site.balancers[1].paused(), site.balancers[2].paused():
        sleep(5)
        with site.slow_router(site.balancers[0]):
            restart_all(site.backends, "same", lambda: sleep(6))
    sleep(5)


@scenario()
def half_vanishes(site: Site) -> None:
    """Two balancers and two backends vanish for 40 s, and return still cut off. Later, after nine rotations, every node loses its disk."""
    half = site.balancers[:2] + site.backends[:2]
    rest = [it.name for it in site.nodes if it not in half]
    with site.cut(half, "fleet", "nats"), ExitStack() as outvoted:

        def stay_away() -> None:
            sleep(40)
            # They come back as the quorum, so it is then the rest that count as cut off.
            outvoted.enter_context(site.notes.span("cut-fleet", *rest))

        restart_all(half, "same", stay_away)
    sleep(8)
    rotate(site, 9)
    restart_all(site.nodes, "empty")
    sleep(10)


@scenario()
def slow_disk(site: Site) -> None:
    """The app is killed while its disk is slow to return from a write"""
    slow = "-e", "trace=pwrite64", "-e", "inject=pwrite64:delay_exit=300000"
    app = site.apps["queue"]
    for _ in range(5):
        pid = app.process.child.pid
        tracer = Process("strace", "strace", "-qqfo", "/dev/null", *slow, "-p", pid)
        sleep(0.8)
        kill_app(site, app)
        tracer.child.wait()
        sleep(3)


@scenario()
def backends_killed(site: Site) -> None:
    """Backends are killed twelve times"""
    for node in site.backends * 3:
        burst(site)
        restart(node, seconds=0.5)
        sleep(2)


@scenario(store="garage")
def killed_in_a_race(site: Site) -> None:
    """Every backend is killed, eight times, just as rival photos reach Garage"""
    for _ in range(8):
        sleep(2 - now() % 2 + random.uniform(0.036, 0.06))
        for node in site.backends:
            node.server.signal(signal.SIGSTOP)
        restart_all(site.backends, "same")
        sleep(5)


@scenario()
def rejecting_firewall(site: Site) -> None:
    """A backend's firewall rejects the balancers for 3 s"""
    chain = "chain c { type filter hook input priority 0; meta l4proto udp reject; }"
    backend = site.backends[0]
    with site.notes.span("reject", backend.name):
        backend.machine.sh(f"nft 'table ip wall {{ {chain}; }}'")
        sleep(3)
        backend.machine.sh("nft delete table ip wall")
    sleep(6)


@scenario(settings={"backend.drain": "5s"})
def short_drains(site: Site) -> None:
    """Two rolling restarts with 5 s of grace"""
    for node in site.backends * 2:
        burst(site)
        faults.drain(site, node)
        sleep(2)


@scenario(store="minio")
def services(site: Site) -> None:
    """One backend loses NATS, then another the store. Then NATS is down, and then the store."""
    assert site.store
    for node, what in zip(site.backends, ["nats", "store"]):
        with site.cut([node], what):
            sleep(45)
        sleep(8)
    with site.nats[0].dead(), site.nats[1].dead():
        sleep(20)
    sleep(8)
    with site.store.dead():
        sleep(20)
    sleep(5)


@scenario()
def no_coverage(site: Site) -> None:
    """No phone has coverage for 2 minutes"""
    faults.dark(site, 119)
    sleep(10)


@scenario()
def fades(site: Site) -> None:
    """Each phone gets a standby, and its active network then dies with no word, five times"""
    site.cue("park")
    site.cue("fade")
    for _ in range(5):
        site.cue("storm")
        with site.notes.span("lossy"):
            sleep(13)


@scenario()
def udp_blocked(site: Site) -> None:
    """UDP is blocked for a minute. Meanwhile the bridge is killed, and then a balancer."""
    places = "--listen", FRONT, "--tunnel", f"{HOST}:4400", "--state", "bridge"
    server = Server(
        "bridge",
        HOMING,
        "bridge",
        "--config",
        site.fleet.config,
        *places,
        "--threads",
        1,
    )
    bridge = Member(site.notes, "bridge", server)
    bridge.start()
    sleep(3)
    with site.notes.span("no-udp"):
        site.relay.cue("dark 60")
        sleep(35)
        with bridge.dead():
            sleep(1)
        sleep(10)
        with site.balancers[0].dead():
            sleep(5)
        sleep(9)
    sleep(20)


@scenario(visitors=90)
def nats_stopped(site: Site) -> None:
    """The backends' NATS servers are stopped in good order and started again, eight times"""
    for server in site.nats * 4:
        stop_nats(server)
        sleep(2)


@scenario(visitors=90)
def nats_killed(site: Site) -> None:
    """The same servers are killed, eight times"""
    for server in site.nats * 4:
        with server.dead():
            sleep(3)
        sleep(3)


@scenario(visitors=90)
def nats_vanishes(site: Site) -> None:
    """The machines of those servers are lost in silence, four times"""
    for server in site.nats * 2:
        others = [it for it in [*site.nodes, *site.nats] if it is not server]
        rules = firewall.between([server], others) + firewall.from_the_switch([server])
        with firewall.dropping(rules), server.dead():
            sleep(9)
        sleep(4)


@scenario(visitors=90)
def stream_away(site: Site) -> None:
    """Four restarts of one NATS server, then 12 s without two, while a backend is replaced"""
    for server in site.nats * 2:
        stop_nats(server)
        sleep(5)
    with ThreadPoolExecutor() as pool:
        jobs = [pool.submit(stop_nats, server, seconds=12) for server in site.nats]
        sleep(2)
        faults.replace(site, site.backends[0])
        for job in jobs:
            job.result()
    sleep(15)


@scenario(visitors=90)
def leader_lost(site: Site) -> None:
    """The server that leads the stream is stopped twice, and killed twice"""
    for server, how in zip(site.nats * 2, [signal.SIGINT] * 2 + [signal.SIGKILL] * 2):
        make_leader(site, server)
        stop_nats(server, how, seconds=8)
        sleep(4)


@scenario(scale=0.7)
def leader_cut_off(site: Site) -> None:
    """The server that leads the stream is cut from everything for 10 s, four times"""
    for server in site.nats * 2:
        make_leader(site, server)
        with site.zone_cut([], server):
            sleep(10)
        sleep(9)


@scenario(backends=6, visitors=30)
def zone_cut(site: Site) -> None:
    """A balancer, two backends and a NATS server are cut off for 45 s. One of those backends restarts meanwhile."""
    with site.zone_cut([site.balancers[2], *site.backends[4:]], site.nats[1]):
        sleep(14)
        restart(site.backends[5], "empty", 0.5)
        sleep(30)
    sleep(20)


@scenario(backends=6, visitors=30)
def zone_cut_from_ledger(site: Site) -> None:
    """The same, and the zone cannot reach the ledger either"""
    with site.cut(site.backends[4:], "ledger"):
        zone_cut(site)
    sleep(15)


@scenario(backends=6)
def zone_cut_ignored(site: Site) -> None:
    """The zone is cut off for 60 s, and its balancer keeps its share of the phones. One of its backends restarts."""
    zone = [site.balancers[2], *site.backends[4:]]
    with site.slow_router(zone[0]), site.zone_cut(zone, site.nats[1]):
        end = now() + 60
        sleep(1)
        restart(site.backends[5], "same", 0)
        sleep(end - now())
    sleep(20)


@scenario(backends=6, scale=0.25)
def long_zone_cut(site: Site) -> None:
    """The zone is cut off for 13 minutes, and backends are replaced on both sides"""
    with site.zone_cut([site.balancers[2], *site.backends[4:]], site.nats[1]):
        end = now() + 780
        for node in site.backends[5], *site.backends[:4], site.backends[4]:
            sleep(60)
            faults.replace(site, node)
        sleep(end - now())
    sleep(20)


@scenario()
def ledger_fails_over(site: Site) -> None:
    """The ledger's primary is killed four times, and its standby takes over at once or after 12 s"""
    for seconds in 0, 12, 0, 0:
        burst(site)
        faults.fail_over(site, seconds)
        sleep(8)


@scenario(visitors=30)
def ledger_away(site: Site) -> None:
    """The ledger is down for 50 s, while one backend is killed and another replaced"""
    with site.primary.dead():
        end = now() + 50
        sleep(12)
        restart(site.backends[0], "empty", 1)
        faults.vanish(site, site.backends[1], is_replaced=True)
        sleep(max(0, end - now()))
    sleep(20)


@scenario(screen="recv")
def slow_screen(site: Site) -> None:
    """An app takes updates with `recv`, needs 0.5 s to show each, and is killed eight times"""
    for _ in range(8):
        kill_app(site, site.apps["queue"])
        sleep(2)


@scenario(screen="peek")
def slow_screen_peeks(site: Site) -> None:
    """The same with `peek` and `confirm`"""
    slow_screen(site)


@scenario(scale=0.5)
def two_phones(site: Site) -> None:
    """Sixty drivers log in on a second phone, which then sleeps for 3 s, five times"""
    twins = site.start_app("twin", 2500, 60)
    for _ in range(5):
        sleep(4)
        faults.sleep_app(site, twins, 3)
