"""Events that a named JetStream stream must keep, on real servers."""

import base64
from queue import Empty

from faults.cases.events import (
    ALL_RIGHTS,
    PINGS,
    QUEUED,
    Subscription,
    api_as,
    deny,
    hear_up_to,
    leaf_node,
    post,
    start_app,
    start_fleet,
)
from rig.case import case, expect, need, until
from rig.fleet import PUBLIC, drain, wait_ready
from rig.nats import EVENTS, KINDS, Nats, join
from rig.network import drop
from rig.process import UPLOAD, run


def count(server: Nats) -> int:
    return int(server.api("STREAM.INFO.E")["state"]["messages"])


def expect_pings(server: Nats, sizes: int) -> None:
    """The stream must come to hold pings of 1 to so many bytes, once each and in order."""
    expect(until(lambda: count(server) >= sizes, 60), "the stream misses a ping")
    kept = [
        len(base64.b64decode(server.api("STREAM.MSG.GET.E", seq=it)["message"]["data"]))
        for it in range(1, count(server) + 1)
    ]
    expect(kept == [*range(1, sizes + 1)], f"the pings are out of order: {kept}")


class Cluster:
    """The backend uses a server with JetStream off. The stream has one copy, on the server `holder`."""

    def __init__(self, kind: str, plain: str = "", domain: str = "") -> None:
        """`plain` has the settings of the backend's server."""
        own = f"jetstream {{ store_dir: js%d, domain: {domain} }}" if domain else ""
        others = (Nats(n, own and own % n, not domain) for n in (1, 2, 3))
        self.plain, *self.others = servers = join(Nats(0, plain, False), *others)
        if domain:
            self.others[0].add_events()
        self.others[0].add_stream("E", f"homing.{kind}.*")
        self.holder = servers[self.others[0].leader("E")]
        streams = {kind: "E"} | ({"domain": domain} if domain else {})
        self.fleet = start_fleet(
            'backend.drain="2s"', backends=1, ledger=None, **streams
        )
        self.backend = self.fleet.backends[0]

    def restart_backend(self) -> None:
        self.backend.kill()
        wait_ready(self.backend.start())

    def ping_thrice(self) -> None:
        """Returns when subscribers have seen them all."""
        post(start_app(self.fleet), Subscription(self.plain, PINGS), 1, 2, 3)


def ping_in_an_outage(kind: str, is_away: bool, settings: str = "") -> bool:
    """Whether the stream gets an event of Ann's, who arrives and pings while it may be away."""
    cluster = Cluster(kind, settings)
    live = Subscription(cluster.plain, f"homing.{kind}.*")
    if is_away:
        cluster.holder.kill()
    start_app(cluster.fleet).do("post 1")
    live.next_msg(30)
    if is_away:
        cluster.holder.start()
    return until(lambda: count(cluster.holder), 30)


@case()
def stream_behind_a_plain_server(control: bool) -> None:
    """A ping comes while its stream is away. In the control the stream stays."""
    is_kept = ping_in_an_outage("ping", not control)
    expect(is_kept, "the stream misses a ping")


@case()
def unlisted_stream_misses_events(control: bool) -> None:
    """The same, where the backend's user may not list streams. In the control it may."""
    settings = "" if control else deny("publish", "$JS.API.STREAM.LIST")
    is_kept = ping_in_an_outage("ping", True, settings)
    expect(is_kept, "the stream misses a ping")


@case()
def stream_misses_an_arrival(control: bool) -> None:
    """A driver arrives while the stream of arrivals is away. In the control it stays."""
    is_kept = ping_in_an_outage("arrived", not control)
    expect(is_kept, "the stream misses an arrival")


@case()
def stream_outlasts_a_drain(control: bool) -> None:
    """A photo comes while its stream is away, and the backend is replaced. In the control it runs on."""
    cluster = Cluster("photo")
    fleet = cluster.fleet
    cluster.holder.kill()
    run(UPLOAD, PUBLIC, "localhost", fleet.ca, fleet.token(), "1", fleet.ca)
    if not control:
        drain(cluster.backend)
        cluster.backend.lose_state()
        cluster.backend.start()
    cluster.holder.start()
    is_kept = until(lambda: count(cluster.holder), 30)
    expect(is_kept, "the stream misses a photo's event")


@case()
def ping_is_saved_before_its_stream_has_it(control: bool) -> None:
    """An app awaits a ping's outcome while the stream is away. In the control it stays."""
    cluster = Cluster("ping")
    app = start_app(cluster.fleet)
    app.do("saved 1")
    if not control:
        cluster.holder.kill()
    app.tell("saved 2")
    if not control:
        expect(app.line(5) is None, "a ping has an outcome while its stream is away")
        cluster.holder.start()
    expect((app.line(60) or "").startswith("ok"), "a ping is never called saved")
    need(count(cluster.holder) == 2, "the stream lacks a saved ping")


def start_with_a_leaf(name: str, has_pings: bool, is_told: bool) -> Cluster:
    """A leaf node has a stream of this name. `is_told` says that the plain server knows its own domain."""
    hub = 'leafnodes { listen: "127.0.0.1:7422" }\n'
    hub += "jetstream { enabled: false, domain: hub }" if is_told else ""
    cluster = Cluster("ping", hub, "hub")
    leaf = leaf_node(more="jetstream { store_dir: leaf, domain: leaf }")
    leaf.add_stream(name, "joined", *[PINGS] * has_pings)
    client = Subscription(cluster.plain, "nothing")
    need(
        until(lambda: client.is_answered("joined"), 60), "the leaf node has not joined"
    )
    return cluster


def ping_beside_a_leaf(
    name: str, has_pings: bool, is_new: bool = False, is_told: bool = True
) -> None:
    """Pings come while their stream is away."""
    cluster = start_with_a_leaf(name, has_pings, is_told)
    cluster.holder.kill()
    if is_new:
        cluster.restart_backend()
    cluster.ping_thrice()
    expect_pings(cluster.holder.start(), 3)


@case()
def other_stream_answers_for_a_lost_one(control: bool) -> None:
    """A stream beyond a leaf node acknowledges the pings of one that is away. In the control it keeps none."""
    ping_beside_a_leaf("F", not control)


@case()
def namesake_answers_a_new_backend(control: bool) -> None:
    """The same, where both streams have one name, and the backend starts during the outage."""
    ping_beside_a_leaf("E", not control, is_new=True)


@case()
def namesake_answers_through_a_plain_server(control: bool) -> None:
    """Both streams have one name, and the backend's server does not know its domain. In the control it does."""
    ping_beside_a_leaf("E", True, is_told=control)


def ping_without_jetstream(is_new: bool, seconds: float) -> None:
    cluster = Cluster("ping")
    for server in cluster.others:
        server.kill()
    if is_new:
        cluster.restart_backend()
    cluster.ping_thrice()
    until(lambda: not cluster.backend.metric(QUEUED), seconds)
    for server in cluster.others:
        server.start()
    expect_pings(cluster.holder, 3)


@case()
def new_backend_on_a_plain_server_loses_pings(control: bool) -> None:
    """A backend starts while every server with JetStream is away. In the control it ran before."""
    ping_without_jetstream(not control, 0)


@case()
def new_backend_gives_jetstream_up(control: bool) -> None:
    """The same, where those servers stay away for 40 s. In the control they return at once."""
    ping_without_jetstream(True, 0 if control else 40)


@case()
def brief_refusal_unguards_a_stream(control: bool) -> None:
    """NATS refuses all pings for a moment, while a stream is away and lacks some. In the control it refuses nothing."""
    cluster = Cluster("ping", ALL_RIGHTS)
    cluster.holder.kill()
    cluster.ping_thrice()
    if not control:
        cluster.plain.reload(deny("publish", PINGS))
        log = cluster.plain.process.log
        need(until(lambda: "Publish Violation" in log(), 30), "nothing is refused")
        cluster.plain.reload(ALL_RIGHTS)
    expect_pings(cluster.holder.start(), 3)


@case()
def cut_nats_server_keeps_events(control: bool) -> None:
    """A ping goes to a NATS server that is cut from its cluster, which then heals. In the control there is no cut."""
    cluster = Cluster("ping")
    near, far = [Subscription(it, PINGS) for it in (cluster.plain, cluster.holder)]
    app = start_app(cluster.fleet)
    app.do("saved 1")
    mend = None
    if not control:
        # The backend's server has no route left, whichever end dialled.
        ports = ", ".join(str(it.route_port) for it in (cluster.plain, *cluster.others))
        mend = drop(f"tcp dport {{ {ports} }}", "reject with tcp reset")
        log = cluster.plain.process.log
        is_cut = until(lambda: log().count("Router connection closed") >= 3, 30)
        need(is_cut, "the routes are not cut")
    post(app, near, 2)
    if mend:
        mend()
    try:
        hear_up_to(far, 2)
    except Empty:
        expect(False, "a ping reaches only one server's subscribers")
    expect_pings(cluster.holder, 2)


@case()
def stream_on_a_later_page(control: bool) -> None:
    """A stream that follows 256 others is full, and is then given room. In the control it follows one."""
    server = Nats(jetstream=True).start()
    for name in (f"A{it}" for it in range(1 if control else 256)):
        server.api(f"STREAM.CREATE.{name}", name=name, storage="memory")
    stream = {"name": "E", "subjects": [PINGS], "discard": "new"}
    server.add_stream("E", PINGS, discard="new", max_msgs=1)
    fleet = start_fleet(ping="E")
    start_app(fleet).do("saved 1", "post 2")
    is_told = until(lambda: "maximum messages" in fleet.backends[0].process.log(), 30)
    expect(is_told, "the backend overlooks a stream")
    server.api("STREAM.UPDATE.E", **stream, max_msgs=2)
    expect_pings(server, 2)


def pause_one_accounts_stream(is_paused: bool, **streams: str) -> bool:
    """Two accounts each keep the pings. Says whether the other account's stream gets them promptly."""
    accounts = """no_auth_user: h
        accounts {
          H: { jetstream: enabled, users: [{user: h, password: h}], exports: [{stream: "homing.ping.*"}] }
          A: { jetstream: enabled, users: [{user: a, password: a}], imports: [{stream: {account: H, subject: "homing.ping.*"}}] }
        }"""
    near, _, far = join(*(Nats(n, accounts, events=False) for n in range(3)))
    others = [f"homing.{it}.*" for it in KINDS if it != "ping"]
    near.add_stream(EVENTS, *others, replicas=3)
    for login, server in ("h:h@", far), ("a:a@", near):
        place = {"cluster": "c", "tags": [server.name]}
        api_as(
            near, login, "STREAM.CREATE.E", name="E", subjects=[PINGS], placement=place
        )

    def other_holds(pings: int, seconds: float) -> bool:
        return until(
            lambda: api_as(near, "a:a@", "STREAM.INFO.E")["messages"] >= pings, seconds
        )

    pings = Subscription(near, PINGS)
    app = start_app(start_fleet(backends=1, ledger=None, **streams))
    app.do("ping 1")
    if is_paused:
        far.pause()
    post(app, pings, 2)
    need(other_holds(2, 30), "the first ping of the outage is held")
    post(app, pings, 3)
    is_prompt = other_holds(3, 3 if is_paused else 30)
    far.resume()
    expect(other_holds(3, 60), "the other account's stream loses a ping")
    if streams["ping"] != "none":
        expect_pings(far, 3)
    return is_prompt


@case()
def lost_stream_delays_another_account(control: bool) -> None:
    """Pings are only sent, and the server of a stream that keeps them is paused. In the control it runs."""
    is_prompt = pause_one_accounts_stream(not control, ping="none")
    expect(is_prompt, "another account's stream waits")


@case()
def copy_of_a_stream_refuses_pings(control: bool) -> None:
    """A second stream has the first as its source, and numbers the pings differently. In the control it numbers them alike."""
    server = Nats().start()
    server.add_stream("F", PINGS)
    server.add_stream("E", "other", sources=[{"name": "F"}])
    if not control:
        need(Subscription(server, "nothing").is_answered("other"), "E takes nothing")
        server.api("STREAM.PURGE.E")
    start_app(start_fleet(ping="F")).do("saved 1", "saved 2", "saved 3")
    expect(until(lambda: count(server) == 3, 30), "the second stream lacks a ping")


@case()
def named_stream_delays_another_account(control: bool) -> None:
    """The same, where that stream saves the pings."""
    is_prompt = pause_one_accounts_stream(not control, ping="E")
    expect(is_prompt, "another account's stream waits")
