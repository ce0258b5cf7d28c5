"""One driver's photos are slow, and the operator has to find out why."""

import json
import random
import re
from pathlib import Path
from typing import Any

from rig import network
from rig.case import case, expect, expect_soon, say
from rig.fleet import Fleet, Node
from rig.process import HOMING, Probe, sh

PUBLIC = "192.0.2.1:4433"
DRIVER = "Zoë O'Brien"
Record = dict[str, Any]


class Site:
    def __init__(self, fleet: Fleet) -> None:
        sh("ip address add 192.0.2.1 dev lo")
        self.device = network.Device("cell", "wifi")
        self.fleet = fleet.start(1, 2, PUBLIC, HOMING)
        token, enter = fleet.token(DRIVER), self.device.enter
        self.app = Probe("courier", PUBLIC, fleet.ca, token, enter=enter)
        self.app.do("switch_to cell", "upload quick")
        self.owner, self.other = sorted(
            fleet.backends, key=lambda it: not it.metric("homing_photos_total")
        )

    def ask(self, *command: str) -> list[Record]:
        """Her sessions on the backends that answer."""
        done = self.fleet.homing(*command, DRIVER, "--json", check=False)
        return list(json.loads(done.stdout))

    def uploads(self) -> list[Record]:
        return [upload for it in self.ask("sessions") for upload in it["uploads"]]


def logged(backend: Node, message: str, **fields: object) -> list[Record]:
    wanted = {"message": message, "driver": DRIVER, **fields}.items()
    lines = map(json.loads, backend.process.log().split("\n")[:-1])
    return [it for it in lines if wanted <= it.items()]


def await_line(backend: Node, message: str, **fields: object) -> Record:
    expect_soon(lambda: logged(backend, message, **fields), f"{message}: {fields}")
    say(line := logged(backend, message, **fields)[0])
    return line


def traced_events(backend: Node) -> set[str]:
    records = [
        it
        for file in backend.state.rglob("*.sqlog")
        for it in file.read_text().split("\n")[1:-1]
    ]
    return {json.loads(it.removeprefix("\x1e"))["name"] for it in records}


@case()
def crash_hides_why_a_photo_was_slow(control: bool) -> None:
    """Her link is slow and loses a tenth of her packets, and her backend is killed in the middle of the photo."""
    site = Site(Fleet())
    site.ask("trace")
    site.device.sh(
        "tc qdisc add dev cell root tbf rate 200kbit burst 3000 latency 200ms"
    )
    mend = network.drop(
        "ip saddr 10.1.0.2 udp length > 1000 numgen inc mod 10 == 0 counter"
    )
    Path("photo").write_bytes(random.Random(1).randbytes(5_000_000))
    site.app.do("send slow photo")

    line = await_line(site.owner, "an upload is slow", delivery="slow")
    upload = max(site.uploads(), key=lambda it: it["network_ms"])
    say(site.fleet.homing("sessions", DRIVER).stdout)
    # Her link's short queue drops more, as many as her first bursts happen to overshoot by.
    counts = site.device.sh("tc -s qdisc show dev cell") + sh("nft list ruleset")
    dropped = sum(map(int, re.findall(r"(?:dropped|counter packets) (\d+)", counts)))
    for it in line, upload:
        say(it["packets_lost"], "are called lost, and", dropped, "were dropped")
        expect(
            it["network_ms"] > 4 * it["backend_ms"] + it["store_ms"],
            f"{it} blames the fleet",
        )
        expect(
            0.05 * it["packets"] < it["packets_lost"] <= dropped,
            f"{it} has other losses",
        )
        # The count of drops is too high to bind, since most come before the upload's own begins.
        arrived = it["packets"] - it["packets_lost"]
        expect(2400 * arrived > it["received"], f"{it} has too few packets left")
        expect(0 < it["received"] < it["bytes"], f"{it} shows no progress")
    expect(line["peer"].startswith("10.1.0.2:"), f"{line} has another address")
    expect("recovery:metrics_updated" in traced_events(site.owner), "there is no trace")
    if control:
        return

    site.owner.kill()
    mend()
    site.device.sh("tc qdisc del dev cell root")
    site.app.do("receipt", seconds=60)
    await_line(site.other, "a phone waited", kind="connect")
    reasons = {it.get("reason") for it in logged(site.other, "a phone waited")}
    expect(reasons & {"reset", "silence"}, f"she reconnected for {reasons}")
    felt = await_line(site.other, "a phone waited", kind="photo")
    expect(felt["ms"] >= 5000, f"{felt} leaves out the time before the crash")
    expect_soon(lambda: traced_events(site.other), "the trace to follow her")


@case()
def slow_store_passes_for_a_slow_network(control: bool) -> None:
    site = Site(Fleet(on_minio=True))
    if control:
        return
    site.fleet.minio.pause()
    site.app.do("enqueue stuck")
    line = await_line(site.owner, "an upload is slow", delivery="stuck")
    expect(line["waiting_for"] == "store", f"{line} does not blame the store")
    expect(line["store_ms"] > line["network_ms"], f"{line} blames her network")
    site.fleet.minio.resume()
    site.app.do("receipt", seconds=60)
    line = await_line(site.owner, "an upload ended", delivery="stuck")
    expect(line["store_ms"] > line["network_ms"], f"{line} blames her network")
