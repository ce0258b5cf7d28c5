"""Puts the dashboard's and the alerts' queries to a Prometheus that scrapes a fleet at work."""

import asyncio
import json
import math
import re
from pathlib import Path
from typing import Any
from urllib.parse import urlencode

import nats

from rig import network
from rig.case import expect, expect_soon, need, say, until
from rig.fleet import Fleet
from rig.nats import Nats
from rig.process import HOMING, ROOT, Probe, Server, sh

PUBLIC = "192.0.2.1:4433"
RULES = ROOT / "deploy/alerts.yml"
SELECTOR = re.compile(r"\b(?:homing_\w+|up\b)(?:\{[^}]*\})?")
ALTERNATIVES = re.compile(r'=~"([^"]*\|[^"]*)"')


class Prometheus(Server):
    def __init__(self, fleet: Fleet) -> None:
        targets = [f"{it.admin_ip}:{it.admin}" for it in fleet.nodes]
        job = {"job_name": "homing", "static_configs": [{"targets": targets}]}
        often = {"scrape_interval": "1s", "evaluation_interval": "1s"}
        config = {"global": often, "rule_files": [str(RULES)], "scrape_configs": [job]}
        Path("prometheus.yml").write_text(json.dumps(config))
        super().__init__("prometheus", "prometheus", "--config.file=prometheus.yml")
        self.argv += ["--storage.tsdb.path=tsdb", "--web.listen-address=127.0.0.1:9990"]

    def is_up(self) -> bool:
        return network.get("127.0.0.1", 9990, "/-/ready")[0] == 200

    def api(self, call: str, **arguments: str) -> Any:
        path = f"/api/v1/{call}?{urlencode(arguments)}"
        status, text = network.get("127.0.0.1", 9990, path)
        expect(status == 200, f"{arguments}: {text}")
        return json.loads(text)["data"]

    def has_data(self, query: str, legend: str = "") -> bool:
        """Whether some series has a number, and every label that the legend shows."""
        labels = set(re.findall(r"\{\{(\w+)\}\}", legend))
        return any(
            not math.isnan(float(it["value"][1])) and labels <= it["metric"].keys()
            for it in self.api("query", query=query)["result"]
        )


def parts(query: str) -> list[str]:
    """Each selector, once for each alternative in it, since one that has data can hide one that has none."""
    found = []
    for selector in SELECTOR.findall(query):
        choice = ALTERNATIVES.search(selector)
        values = choice[1] if choice else ""
        found += [selector.replace(values, it) for it in values.split("|")]
    return found


def panels() -> list[tuple[str, str]]:
    text = (ROOT / "deploy/dashboard.json").read_text()
    text = text.replace("$__rate_interval", "10m").replace("$instance", ".*")
    targets = [
        it for panel in json.loads(text)["panels"] for it in panel.get("targets", [])
    ]
    return [(it["expr"], it["legendFormat"]) for it in targets]


async def push_update(url: str) -> None:
    dispatcher = await nats.connect(url)
    await dispatcher.request("homing.update.ann", b"turn left", 30)
    await dispatcher.close()


def work(fleet: Fleet, broker: Nats, prometheus: Prometheus) -> None:
    """A driver sends a photo, reads an update and moves, and then a balancer and her backend crash."""
    device = network.Device("wifi", "cell")
    app = Probe("courier", PUBLIC, fleet.ca, fleet.token(), enter=device.enter)
    app.do("switch_to wifi", "upload 1", "ping")
    app.tell("update")
    asyncio.run(push_update(broker.url))
    need(app.line(30), "the app got no update")
    app.do("switch_to cell", "ping")
    both = "sum(homing_handover_seconds_count) * sum(homing_update_seconds_count) > 0"
    expect_soon(lambda: prometheus.has_data(both), "a scrape of her backend")
    next(it for it in fleet.backends if it.metric("homing_update_seconds_count")).kill()
    app.do("ping", "upload 2", seconds=60)
    fleet.balancers[-1].kill()


def main() -> None:
    sh("ip address add 192.0.2.1 dev lo")
    broker = Nats().start()
    fleet = Fleet(3).start(3, 2, PUBLIC, HOMING, [f"dispatch.nats={broker.url}"])
    fleet.bridge().start()
    prometheus = Prometheus(fleet).start()
    scraped = f"count(homing_node_info) == {len(fleet.nodes)}"
    expect_soon(lambda: prometheus.has_data(scraped), "a scrape of every node")
    work(fleet, broker, prometheus)

    rules = prometheus.api("rules")["groups"][0]["rules"]
    queries = [it for it, _ in panels()] + [it["query"] for it in rules]
    wanted = {*panels(), *((part, "") for it in queries for part in parts(it))}

    def empty() -> list[str]:
        return [it[0] for it in wanted if not prometheus.has_data(*it)]

    expect(until(lambda: not empty(), 60), f"these have no data: {empty()}")
    down = 'ALERTS{alertname="HomingNodeDown"}'
    expect_soon(lambda: prometheus.has_data(down), "the alert for the crashes")
    rules = prometheus.api("rules")["groups"][0]["rules"]
    expect(all(it["health"] == "ok" for it in rules), f"a rule fails: {rules}")

    names = {it["name"] for it in rules}
    manual = ["docs/runbook.md", "docs/courier-operations.md"]
    for files in manual, ["deploy/alerts.test.yml"]:
        text = "".join((ROOT / it).read_text() for it in files)
        odd = names ^ set(re.findall(r"\bHoming[A-Z]\w+", text))
        expect(not odd, f"the alerts and {files} differ in {odd}")

    query, legend = panels()[0]
    for planted in (
        query.replace("message", "massage"),
        query.replace("(le)", "(job)"),
        f"0 * {query} / 0",
    ):
        need(not prometheus.has_data(planted, legend), f"{planted} would pass")
    say(f"{len(panels())} queries of the dashboard and {len(rules)} alerts have data")


main()
