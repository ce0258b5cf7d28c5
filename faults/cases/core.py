"""Fleets that need no courier. CI also plays these with a binary that is built without one."""

import json
import signal
import socket
import sys

from faults.kit.fleets import reload
from faults.kit.gateways import echoes
from faults.kit.pools import B6, A, B, PlainFleet, naming
from rig import config, gateway
from rig.case import case, expect, expect_soon, given, need
from rig.fleet import setting, wait_ready
from rig.process import HOMING, ROOT, Process, run


def expect_no_depot(fleet: PlainFleet) -> None:
    names = {it.name for it in fleet.home.parent.rglob("*")}
    made = names & {"photos", "token.key", "ledger.id", "dispatcher.key"}
    expect(not made, f"it has made {made}")


@case()
def http3_needs_no_other_server(control: bool) -> None:
    """The settings are as `homing init --for http3` wrote them. There is no trigger to leave out."""

    class Hello(gateway.Web):
        def do_GET(self) -> None:
            self.reply(b"hello")

    fleet = PlainFleet("http3", gateway.serve(Hello), balancers=1)
    run(HOMING, "check", "--role=backend", "--config", fleet.config)
    wait_ready(fleet.balancer(1), fleet.node("backend", "10.9.2.1:5000"))
    script = ROOT / "faults/kit/http3_client.py"
    client = Process("client", sys.executable, script, A, fleet.home / "ca.pem")
    expect(client.line(60) == "ready", "the client has no session")
    client.tell(json.dumps({"method": "GET", "path": "/"}))
    answer = json.loads(given(client.line(60), "there is no answer"))
    expect(answer["body"] == "hello", f"the answer is {answer}")
    expect_no_depot(fleet)


@case()
def two_services_share_the_balancers(control: bool) -> None:
    """Each has an address and two backends. Then the second loses both, except in the control."""
    first, second = naming("first"), naming("second")
    fleet = PlainFleet("tcp", first)
    run(HOMING, "check", "--role=backend", "--config", fleet.config)
    balancers = [fleet.balancer(n) for n in (1, 2)]
    kept = [fleet.backend(n, first, A) for n in (1, 2)]
    lost = [fleet.backend(n, second, B, B6) for n in (3, 4)]
    wait_ready(*balancers, *kept, *lost)

    def pools() -> dict[str, int]:
        return {it["address"]: it["ready"] for it in fleet.status()[0]["pools"]}

    def readiness() -> list[int]:
        paths = "/ready", f"/ready?serves={A}", f"/ready?serves={B}"
        return [it.get(path)[0] for it in balancers for path in paths]

    expect_soon(lambda: pools() == {A: 2, B: 2, B6: 2}, "status lists the pools")
    expect_soon(lambda: not fleet.status()[1], "status succeeds")
    expect_soon(lambda: readiness() == [200] * 6, "every pool is ready")
    for public, service in (A, "first"), (B, "second"), (B6, "second"):
        heard = [fleet.greeting(public) for _ in range(8)]
        expect(set(heard) == {service}, f"sessions to {public} reach {heard}")
    expect_no_depot(fleet)
    if control:
        return

    for backend in lost:
        backend.kill()
    dead = f"no backend takes sessions at {B}"
    expect_soon(lambda: dead in fleet.status()[1], "status names the empty pool")
    expect_soon(lambda: readiness() == [200, 200, 503] * 2, "only that pool is unready")
    served = f'homing_pool_served{{address="{B}"}} 0'
    need(served in balancers[0].get("/metrics")[1], "no metric shows it")
    expect(fleet.greeting(A) == "first", "the other pool is harmed")
    wait_ready(lost[0].start())
    expect(fleet.greeting(B) == "second", "the pool does not come back")


@case()
def a_second_service_joins_with_no_restart(control: bool) -> None:
    """The first one's backend is given its address by a reload. In the control it has that from the start."""
    first = naming("first")
    fleet = PlainFleet("tcp", first, balancers=1)
    backend = fleet.backend(1, first, *[A] * control)
    wait_ready(balancer := fleet.balancer(1), backend)
    _, link = fleet.connect(A)
    need(link.recv(100) == b"first", "there is no session")
    config.put(fleet.config, "backend.serves", [A])
    backend.signal(signal.SIGHUP)
    expect_soon(lambda: balancer.get(f"/ready?serves={B}")[0] == 503, "it gives B up")
    wait_ready(fleet.backend(2, naming("second"), B))
    heard = {it: {fleet.greeting(it) for _ in range(6)} for it in (A, B)}
    expect(heard == {A: {"first"}, B: {"second"}}, f"sessions reach {heard}")
    expect(echoes(link), "the open session has ended")


@case()
def a_reload_takes_sessions_to_another_pools_service(control: bool) -> None:
    """It gives a backend another address and another service. In the control it only adds that address."""
    fleet = PlainFleet("tcp", naming("first"), balancers=1)
    config.put(fleet.config, "backend.serves", [A])
    wait_ready(fleet.balancer(1), backend := fleet.node("backend", "10.9.2.1:5000"))
    _, link = fleet.connect(A)
    need(link.recv(100) == b"first", "there is no session")
    config.put(fleet.config, "backend.serves", [A, B] if control else [B])
    if not control:
        config.put(fleet.config, "forward.to", naming("second"))
    is_taken = reload(backend)
    heard = socket.create_connection(link.getpeername(), 60).recv(100)
    expect(heard == b"first", f"a client of the first service hears {heard!r}")
    expect(is_taken == control, f"the reload is taken: {is_taken}")


@case()
def a_bridge_stands_for_one_pool(control: bool) -> None:
    """Phones dial a closed UDP port, so only the bridge answers. In the control it is told its pool from the start."""
    first, second = naming("first"), naming("second")
    fleet = PlainFleet("tcp", first, balancers=1)
    nodes = fleet.balancer(1), fleet.backend(1, first, A), fleet.backend(2, second, B)
    listen = "--listen", "10.9.3.1:443"
    if not control:
        stray = fleet.node("bridge", "10.9.3.1:4400", *listen)
        expect_soon(
            lambda: "stands for no pool" in fleet.status()[1], "status names it"
        )
        stray.stop()
    told = setting(f'bridge.serves="{B}"')
    wait_ready(*nodes, fleet.node("bridge", "10.9.3.1:4400", *listen, *told))
    expect_soon(lambda: not fleet.status()[1], "status succeeds")
    heard = [fleet.greeting("192.0.2.1:9", "--bridge=10.9.3.1:443") for _ in range(6)]
    expect(set(heard) == {"second"}, f"sessions by the bridge reach {heard}")


@case()
def web_clients_reach_their_bridges_pool(control: bool) -> None:
    """Two HTTP services have one certificate. In the control only the second runs."""

    def site(word: bytes) -> str:
        class Page(gateway.Web):
            def do_GET(self) -> None:
                self.reply(word)

        return gateway.serve(Page)

    fleet = PlainFleet("http3", site(b"first"), balancers=1)
    second = setting(f'http3.to="{site(b"second")}"', f'backend.serves=["{B}"]')
    nodes = [fleet.balancer(1), fleet.node("backend", "10.9.2.2:5000", *second)]
    if not control:
        first = setting(f'backend.serves=["{A}"]')
        nodes.append(fleet.node("backend", "10.9.2.1:5000", *first))
    # A bridge that is told no address takes that of the backends in its settings.
    nodes.append(fleet.node("bridge", "10.9.3.1:4400", "--listen=[::]:443", *second))
    wait_ready(*nodes)
    curl = "curl", "-sS", "--cacert", fleet.home / "ca.pem", "https://localhost/"
    pages = [run(*curl).stdout for _ in range(8)]
    expect(set(pages) == {"second"}, f"the pages are {pages}")
