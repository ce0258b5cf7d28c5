"""A real Prometheus with deploy/alerts.yml."""

import json
from pathlib import Path
from urllib.parse import quote

from rig import network
from rig.case import need, until
from rig.fleet import Fleet
from rig.process import ROOT, Process


class Prometheus:
    def __init__(self, fleet: Fleet) -> None:
        targets = [f"{it.admin_ip}:{it.admin}" for it in fleet.nodes]
        settings = {
            "global": {"scrape_interval": "1s", "evaluation_interval": "1s"},
            "rule_files": [str(ROOT / "deploy/alerts.yml")],
            "scrape_configs": [
                {"job_name": "homing", "static_configs": [{"targets": targets}]}
            ],
        }
        Path("prometheus.yml").write_text(json.dumps(settings))
        options = "--config.file=prometheus.yml", "--storage.tsdb.path=series"
        Process(
            "prometheus",
            "env",
            "GOMAXPROCS=2",
            "prometheus",
            *options,
            "--web.listen-address=127.0.0.1:9990",
        )
        need(
            until(lambda: len(self.query("up == 1")) == len(targets), 60),
            "Prometheus scrapes nothing",
        )

    def query(self, text: str) -> list[tuple[dict[str, str], float]]:
        status, body = network.get(
            "127.0.0.1", 9990, f"/api/v1/query?query={quote(text)}"
        )
        series = json.loads(body)["data"]["result"] if status == 200 else []
        return [(it["metric"], float(it["value"][1])) for it in series]

    def alerts(self, window: str = "1h") -> set[str]:
        """Those that have been pending or firing."""
        return {
            it["alertname"] for it, _ in self.query(f"max_over_time(ALERTS[{window}])")
        }
