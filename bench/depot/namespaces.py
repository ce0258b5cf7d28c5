"""Plays a depot on one machine, with a namespace for each of its machines, and makes the two faults from outside."""

import re
import shutil
import sys
import time
from pathlib import Path

import control
from layout import Layout
from machine import in_background, sleep_until

from rig import sandbox
from rig.case import expect, given, say, until
from rig.network import Switch
from rig.process import Process, sh

# The bucket has room for four minutes of photos.
KB_A_PHONE = 250


def play(layout: Layout, logs: Path | None, is_control: bool) -> None:
    def command(host: str) -> Process:
        """Killing it kills all that it has started."""
        Path(host).mkdir(exist_ok=True)
        inside = (
            *machines[host].enter,
            "unshare",
            "--pid",
            "--mount-proc",
            "--kill-child",
        )
        named = (
            f"--{it}={','.join(getattr(layout, it))}"
            for it in ("fleet", "nats", "ledger")
        )
        run = str(Path(__file__).with_name("run.py"))
        script = sys.executable, "-B", run, *sys.argv[1:]
        own = *named, f"--judge={layout.judge}", "--data=.", f"--photos={photos}"
        log = Path(f"{host}.log")
        return Process(
            host, *inside, "env", "-C", host, *script, *own, log=log, output=log
        )

    def plug_zone(switch: str) -> None:
        sh("; ".join(f"ip link set {it} master {switch}" for it in layout.zone()))

    def cut(start: int) -> None:
        if layout.fault == "ledger":
            sleep_until(start + layout.ramp + layout.seconds)
            commands[layout.ledger[0]].kill()
        if layout.fault:
            return
        sleep_until(start + layout.time_of("power cut", 0.1))
        commands[layout.ledger[0]].kill()
        sleep_until(start + layout.time_of("power cut", 0.2))
        commands[layout.ledger[0]] = command(layout.ledger[0])
        sleep_until(start + layout.time_of("zone cut", 0.1))
        plug_zone("apart")
        time.sleep(min(30, layout.seconds * 0.8))
        plug_zone("switch")

    Path.cwd().chmod(0o711)
    photos = Path("photos").absolute()
    room = max(2_000_000, layout.phones * KB_A_PHONE)
    sh(f"mkdir {photos}; mount -t tmpfs -o size={room}k none {photos}")
    network = Switch("10.0.255.254", 16)
    sh(
        "ip link add apart up type bridge; sysctl -qew net.bridge.bridge-nf-call-iptables=0"
    )
    machines = {it: network.plug(it, it) for it in layout.hosts()}
    commands = {it: command(it) for it in layout.hosts()}
    judge = commands[layout.judge]
    try:
        until(lambda: "start is at" in judge.log() or not judge.is_running(), 600, 0.2)
        start = int(given(re.search(r"start is at (\d+)", judge.log()), judge.log())[1])
        say(f"the start is at {start}, in {Path.cwd()}")
        if is_control:
            in_background(control.mislead, layout)
            sleep_until(start + layout.time_of("zone cut", 0))
            control.lose_photos_and_a_receipt(layout, photos, machines[layout.judge])
        else:
            cut(start)
        status = judge.child.wait(1500)
    finally:
        for log in [*Path().glob("*/*.log"), *Path().glob("*/*.json")] if logs else []:
            given(logs).mkdir(parents=True, exist_ok=True)
            shutil.copy(log, given(logs) / "-".join(log.parts))
    print(judge.log())
    for finding in control.FINDINGS if is_control else []:
        expect(f'"{finding}"' in judge.log(), f"the judge did not find {finding}")
    if status and not is_control:
        sandbox.leave(1)
