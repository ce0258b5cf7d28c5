"""A fleet of cf46680e is upgraded under load, with the commands and settings in the text of docs/upgrading.md."""

import json
import os
import re
import time
import tomllib
from pathlib import Path
from subprocess import CompletedProcess

from faults.kit import signatures
from faults.kit.dispatch import Dispatcher
from faults.kit.workday import ADDRESS, PUBLIC, Desk, Driver, Names, Roamer, Routine
from rig import bucket, config, gateway
from rig.case import case, expect, given, say, until
from rig.fleet import Fleet, Node, wait_ready
from rig.nats import EVENTS, Nats
from rig.postgres import Ledger
from rig.process import HOMING, ROOT, release, run, sh

OLD = release("cf46680e")


class Step:
    """One of the numbered steps."""

    def __init__(self, text: str) -> None:
        self.text = text
        self.title = text.split("**")[1].rstrip(".,")

    def block(self, language: str) -> str:
        found = re.search(rf"```{language}\n(.*?)```", self.text, re.DOTALL)
        return given(found, f"{self.title} has no block of {language}")[1]

    def attempt(self, folder: Path, role: str = "") -> CompletedProcess[str]:
        names = f"PATH={HOMING.parent}:{os.environ['PATH']}", f"ROLE={role}"
        return run(
            "env", "-C", folder, *names, "sh", "-ec", self.block("sh"), check=False
        )

    def run(self, folder: Path, role: str = "") -> None:
        done = self.attempt(folder, role)
        expect(done.returncode == 0, f"{self.title}: {done.stdout}{done.stderr}")


def steps() -> list[Step]:
    section = (ROOT / "docs/upgrading.md").read_text().split("## The steps\n")[1]
    found = re.finditer(r"(?m)^\d+\. .*(\n+   .*)*", section.split("\n#")[0])
    return [Step(it[0]) for it in found]


class Signed(Names):
    def parse_request(self) -> bool:
        if not super().parse_request():
            return False
        headers = {name.lower(): it for name, it in self.headers.items()}
        if not (is_signed := signatures.is_signed(self.command, self.path, headers)):
            self.send_error(403)
        return is_signed


def old_fleet(nats: Nats) -> Fleet:
    sh(f"ip address add {PUBLIC[0]} dev lo; ip route add default dev lo")
    fleet = Fleet(seeds=2, program=OLD)
    bucket.start(fleet.config)
    fleet.ledger = Ledger(standby=True)
    key = signatures.key_file()
    for name, value in {
        "fleet.quorum": 2,
        "balancer.listen": ADDRESS,
        "balancer.shared": True,
        "courier.ledger": fleet.ledger.url(),
        "dispatch.nats": nats.url,
        "services.plain": f"http://{gateway.serve(Names)}",
        "services.signed": f"http://{gateway.serve(Signed)}?key_file={key}",
        "forward.to": gateway.serve(gateway.Echo),
        "forward.anonymous": True,
        "backend.drain": "3s",
        "bridge.drain": "3s",
    }.items():
        config.put(fleet.config, name, value)
    fleet.homing("photos", "create")
    for _ in range(2):
        fleet.balancer(listen=ADDRESS)
    for _ in range(3):
        fleet.backend().set_option("--threads", 2)
    fleet.bridge()
    for node in fleet.nodes:
        node.argv[0] = OLD
        node.start()
    wait_ready(*fleet.nodes)
    return fleet


class Upgrade:
    def __init__(self) -> None:
        self.nats = Nats(events=False).start()
        self.fleet = fleet = old_fleet(self.nats)
        self.dispatcher = by = Dispatcher(self.nats.url)
        self.heard = by.follow("ping.*"), by.follow("photo.*")
        self.drivers = [
            Driver(f"d{n}", fleet.token(f"d{n}"), it, fleet, by)
            for n, it in enumerate([OLD, OLD, OLD, OLD, HOMING, HOMING])
        ]
        for driver in self.drivers:
            driver.ping()
        desks = [
            Desk("plain", "plain", OLD, fleet),
            Desk("signed", "signed", OLD, fleet),
            Desk("bridged", "signed", OLD, fleet, f"{fleet.bridges[0].ip}:443"),
        ]
        self.routines = [Routine(it.work) for it in desks]
        self.routines += [
            Routine(do) for it in self.drivers for do in (it.work, it.push)
        ]
        self.absent_token = fleet.token("absent")
        self.kept: list[str] = []
        self.revoked: list[str] = []

    def work_on(self) -> None:
        """Each state of the fleet carries every kind of work, keeps an update and revokes a driver."""
        n = len(self.kept) + 1
        result = self.dispatcher.settle("update.absent", f"u{n}", Sequence=n, Keep=600)
        expect(result == "kept", f"an absent driver's update got {result}")
        self.kept.append(f"u{n}")
        desk = Desk(f"thief{n}", "plain", OLD, self.fleet)
        expect(desk.is_served(), "a new driver is not served")
        result = self.dispatcher.settle(f"revoke.{desk.name}", Sequence=1)
        expect(result == "revoked", f"a revocation got {result}")
        expect(not desk.is_served(), f"{desk.name} is served after her revocation")
        desk.kill()
        self.revoked.append(desk.name)
        # The step that is under way may have begun before, and then come all three kinds of update.
        for routine, goal in [(it, it.done + 4) for it in self.routines]:
            routine.reach(goal)

    def restart(self, node: Node, program: Path) -> None:
        """Stock clients have no other session to go to, so theirs must outlast a balancer."""
        stock = [
            Roamer(self.fleet, PUBLIC) for _ in range(4) if node in self.fleet.balancers
        ]
        expect(until(lambda: all(it.echoes for it in stock), 20), "no stock session")
        expect(node.stop() == 0, f"{node.name} did not drain")
        node.argv[0] = program
        expect(until(node.start().is_ready, 30), f"{node.name} is not ready again")
        say(node.name, "runs", program)
        since = time.monotonic()
        self.work_on()
        is_whole = until(lambda: all(it.last_echo > since for it in stock), 3)
        expect(is_whole, "a stock session broke")
        for command in ["status"], ["sessions", "d0"], ["keys", "status"]:
            done = run(HOMING, *command, "--config", self.fleet.config, check=False)
            expect(done.returncode == 0, f"{command} says {done.stdout}{done.stderr}")

    def upgrade(self, node: Node, step: Step) -> None:
        choice = given(re.search(r"`(\?[^`]+)` to its URL if it trusts", step.text))[1]
        url = tomllib.loads(node.config.read_text())["services"]["plain"]
        config.put(node.config, "services.plain", url + choice)
        step.run(node.folder, str(node.argv[1]))
        self.restart(node, HOMING)
        line = given(re.search(r"must also log `([^`]+)`", step.text))[1]
        is_logged = node not in self.fleet.backends or line in node.process.log()
        expect(is_logged, f"{node.name} does not log {line!r}")

    def stream(self) -> list[tuple[str, bytes]]:
        async def read() -> list[tuple[str, bytes]]:
            streams = self.dispatcher.client.jetstream()
            count = (await streams.stream_info(EVENTS)).state.messages
            reader = await streams.subscribe(
                "homing.>", stream=EVENTS, ordered_consumer=True
            )
            found = [await reader.next_msg(20) for _ in range(count)]
            return [(it.subject, it.data) for it in found]

        return self.dispatcher.call(read())

    def check(self, unsaved: list[tuple[int, int]]) -> None:
        """`unsaved` has how many pings and photos each driver had begun before there was a stream."""
        fleet = self.fleet
        for routine in self.routines:
            routine.end()
        for driver in self.drivers:
            driver.ping("saved")
            driver.check_what_it_got()
        rows = map(json.loads, fleet.homing("photos", "list").stdout.splitlines())
        listed = {(it["driver"], it["delivery"]): it["sha256"] for it in rows}
        sent = {
            (it.name, name): sha
            for it in self.drivers
            for name, sha in it.photos.items()
        }
        expect(listed == sent, f"these photos differ: {listed.items() ^ sent.items()}")
        verified = fleet.homing("photos", "verify", check=False)
        expect(verified.returncode == 0, f"verify says {verified}")
        until(lambda: len({it.data for it in [*self.heard[1]]}) >= len(sent), 30, 0.2)
        stream = self.stream()
        heard = [(it.subject, it.data) for kind in self.heard for it in [*kind]]
        for driver, since in zip(self.drivers, unsaved, strict=True):
            driver.check_events(heard, (0, 0))
            driver.check_events(stream, since)
        absent = Driver("absent", self.absent_token, OLD, fleet, self.dispatcher)
        until(lambda: len(absent.got) >= len(self.kept), 30)
        expect(absent.got == self.kept, f"of {self.kept}, she was shown {absent.got}")
        names = "honest", *self.revoked
        served = [it for it in names if Desk(it, "plain", OLD, fleet).is_served()]
        expect(served == ["honest"], f"of {names}, the service hears {served}")


@case()
def rolling_upgrade_loses_nothing(control: bool) -> None:
    """On the way, the ledger fails over and a backend goes back to cf46680e. The control leaves both out."""
    # The first and the last step are for people, and the apps and services here meet them.
    _, stream, route, migrate, nodes, finish, _ = steps()
    site = Upgrade()
    fleet = site.fleet
    site.work_on()

    stream.run(fleet.home)
    unsaved = [(len(it.pings) + 2, len(it.photos)) for it in site.drivers]
    for table, values in tomllib.loads(route.block("toml")).items():
        for name, value in values.items():
            for node in fleet.balancers:
                config.put(node.config, f"{table}.{name}", value)
    migrate.run(fleet.home)
    site.work_on()

    first, second, last = fleet.backends
    saved = first.config.read_text()
    for node in first, fleet.balancers[0], second:
        site.upgrade(node, nodes)
    if not control:
        given(fleet.ledger).fail_over()
        site.work_on()
        first.config.write_text(saved)
        site.restart(first, OLD)
        site.upgrade(first, nodes)
    for node in fleet.balancers[1], fleet.bridges[0]:
        site.upgrade(node, nodes)
    early = finish.attempt(fleet.home)
    expect("hold leases" in early.stderr, f"beside an old backend, it gave {early}")
    site.upgrade(last, nodes)

    finish.run(fleet.home)
    fleet.program = HOMING
    site.work_on()
    site.check(unsaved)
