"""The route between two NATS servers is cut, while every backend keeps its own connection."""

import time
from concurrent.futures import ThreadPoolExecutor

from faults.kit.dispatch import App, Dispatcher, start
from rig.case import case, expect, need, until
from rig.fleet import Fleet, setting, wait_ready
from rig.nats import Nats, join
from rig.network import cut_tcp
from rig.process import HOMING

ROUTES = [6222, 6223]


def start_apart(far_weight: int) -> tuple[Fleet, Dispatcher]:
    """One backend is on the server of the dispatcher and the stream, and another on the far one."""
    near, far = join(Nats(0), Nats(1))
    fleet, dispatcher = start(1, "backend.weight=1", server=near)
    table = setting(f'dispatch.nats="{far.url}"', f"backend.weight={far_weight}")
    wait_ready(fleet.backend(*table, program=HOMING).start())
    heard = "homing_dispatch_backends "
    have_met = until(lambda: all(it.metric(heard) == 2 for it in fleet.backends), 30)
    need(have_met, "the backends do not meet")
    return fleet, dispatcher


@case()
def backend_beyond_a_cut_keeps_its_shards(control: bool) -> None:
    """The far backend has no phone, and a program watches `homing.>`. In the control there is no cut."""
    fleet, dispatcher = start_apart(far_weight=0)
    dispatcher.follow(">")
    drivers = [f"driver{it}" for it in range(12)]
    for driver in drivers:
        App(fleet, driver).do("listen", "ping")
        need(dispatcher.settle(f"update.{driver}", Sequence=1) == "read", "unread")
    if not control:
        cut_tcp(ROUTES)
    time.sleep(10)

    def is_read(driver: str) -> bool:
        tries = (dispatcher.ask(f"update.{driver}", "", 2, Sequence=2) for _ in "12345")
        return any(it["result"] == "read" for it in tries)

    with ThreadPoolExecutor(len(drivers)) as pool:
        unread = [*pool.map(is_read, drivers)].count(False)
    expect(not unread, f"20 s after the cut, {unread} of 12 drivers get no update")


@case()
def split_nats_never_answers_kept(control: bool) -> None:
    """Ann's backend is the far one. An update is to be kept, and a later one comes from her side. In the control there is no cut."""
    fleet, dispatcher = start_apart(far_weight=1000)
    app = App(fleet)
    app.do("listen", "ping")
    if not control:
        cut_tcp(ROUTES)

    def is_settled() -> bool:
        answer = dispatcher.ask("update.ann", "1", 3, Sequence=1, Keep=3600)
        return answer["result"] in ("kept", "read")

    expect(until(is_settled, 30, 0.5), "the update is not `kept` in 30 s")
    Dispatcher("nats://127.0.0.1:4223").settle("update.ann", "2", Sequence=2, Keep=3600)
    expect(until(lambda: app.seen == ["1", "2"], 20), f"the app shows {app.seen}")


def arrive_in_a_cut(control: bool, advertise: bool) -> None:
    far, near = join(Nats(1), Nats(0), advertise=advertise)
    fleet, _ = start(server=near)
    dispatcher = Dispatcher(far.url)
    arrivals = dispatcher.follow("arrived.ann")
    need(dispatcher.settle("update.ann", Sequence=1) == "offline", "she is online")
    if not control:
        mend = cut_tcp(ROUTES)
        time.sleep(12)
    App(fleet).do("post 1")
    time.sleep(2)
    if not control:
        mend()
    expect(until(lambda: arrivals, 25), "no arrival follows `offline`")


@case()
def arrival_is_lost_beyond_every_backend(control: bool) -> None:
    """Ann arrives while the dispatcher's server, which has the stream and no backend, is cut off. In the control it is not."""
    arrive_in_a_cut(control, advertise=True)


@case()
def arrival_is_lost_beyond_an_unadvertised_server(control: bool) -> None:
    """The same, in a cluster that does not tell its clients of its servers."""
    arrive_in_a_cut(control, advertise=False)
