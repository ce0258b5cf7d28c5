"""Records one story into the working folder, as the first process of a sandbox."""

import argparse
import asyncio
import json
import os
import sys
from dataclasses import asdict, replace
from pathlib import Path
from typing import NamedTuple

from rig import sandbox
from rig.process import sh

from . import trials, watch
from .fleet import Fleet
from .layout import Layout
from .login import Login
from .node import CONFIG
from .notes import note, note_lateness
from .plan import Phone
from .recorder import Recorder
from .shell import counting_replies, must
from .stories import STORIES
from .stories.story import Stage


class Programs(NamedTuple):
    homing: str
    phone: str
    released_homing: str
    released_phone: str


def released_program(program: str, phones: list[Phone]) -> list[str]:
    """Every build plays the phones that are not `released`, so the release's is shown the opposite plan."""
    opposite = [asdict(replace(it, released=not it.released)) for it in phones]
    Path("opposite.json").write_text(json.dumps(opposite))
    script = 'mount --bind opposite.json phones.json; exec "$@"'
    return ["unshare", "--mount", "sh", "-ec", script, "-", program]


async def record(title: str, programs: Programs, full: bool) -> None:
    story = STORIES[title.partition("+")[0]]
    for folder in ("sent", "syscalls", "tokens"):
        Path(folder).mkdir()
    phones = [replace(each, number=n) for n, each in enumerate(story.cast(full), 1)]
    Path("phones.json").write_text(json.dumps([asdict(phone) for phone in phones]))
    services = Recorder("services")
    replays = str(story.replays[full])
    router = Recorder(
        "router", sys.executable, "-m", "audit.record.router", replays, title
    )
    binary = programs.released_homing if story.starts_released else programs.homing
    fleet = Fleet(
        binary,
        story.balancers,
        story.backends,
        story.overrides,
        story.threads,
        Layout.parse(title),
    )
    await fleet.create(story.start_bucket())
    await story.prepare(fleet)
    for node in fleet.nodes:
        node.traced = story.traced and not node.public
        await node.start()
    login = Login()
    for driver in (f"driver-{each.number}" for each in phones if each.app == "photos"):
        token = await must(binary, "token", "--config", CONFIG, driver)
        Path("tokens", driver).write_text(token)

    def announce() -> None:
        """The router uses the best grade present."""
        fit = [node for node in fleet.balancers if node.status == "ready"]
        best = [node for node in fit if node.grade == "ready"] or fit
        router.order(serving=[node.public for node in best])

    async with counting_replies(), asyncio.TaskGroup() as group:
        jobs = [watch.readiness(node, announce) for node in fleet.nodes]
        jobs += [
            login.serve(),
            watch.memory(fleet),
            watch.starvation(fleet),
            watch.kernel_drops(fleet),
        ]
        watchers = [
            group.create_task(job) for job in [*jobs, note_lateness("director")]
        ]
        for node in fleet.nodes:
            await node.until_ready()
        await asyncio.sleep(1)
        clients = {"own": [programs.phone]}
        if any(phone.released for phone in phones):
            clients["released"] = released_program(programs.released_phone, phones)
        if any(phone.copies for phone in phones):
            clients["throng"] = [programs.phone]
        callers = [
            Recorder(f"{kind}_phones", *program, kind, SSLKEYLOGFILE=f"{kind}.keys")
            for kind, program in clients.items()
        ] + [Recorder("stock_phones")]
        await story.play(Stage(fleet, full, router.order, programs.homing, login))
        await asyncio.gather(*(caller.stop() for caller in callers))
        await asyncio.sleep(0.5)
        for watcher in watchers:
            watcher.cancel()
    await asyncio.gather(router.stop(), services.stop())
    for node in fleet.nodes:
        note("survivor", node=node.name, code=node.process.poll())
        node.server.kill()
    # The tracers write their last lines as their nodes go.
    await asyncio.sleep(0.3)
    await story.conclude(fleet)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("mode", choices=["short", "full"])
    parser.add_argument("story", help="with any of +direct and +ipv6 after its name")
    for name in Programs._fields:
        parser.add_argument(name, type=os.path.abspath)
    options = parser.parse_args()
    sandbox.enter()
    sandbox.go_first()
    # The router stands for the links. Small TCP buffers leave the hoarding to Homing alone.
    sh("""ip link set lo mtu 65536 gso_max_segs 65535
        sysctl -qw net.ipv4.tcp_rmem='4096 16384 65536' net.ipv4.tcp_wmem='4096 16384 65536'""")
    Path("logs").mkdir()
    programs = Programs(*(getattr(options, name) for name in Programs._fields))
    with open("director.jsonl", "w") as sys.stdout:
        note("story", name=options.story)
        if options.story == "trials":
            asyncio.run(trials.record(programs.homing))
        else:
            asyncio.run(record(options.story, programs, options.mode == "full"))
    sys.stdout = sys.__stdout__
    sandbox.leave()


main()
