"""Times OkHttp or URLSession against nginx: directly, over the session, and for OkHttp through Caddy with TLS."""

import sys

from services import PORTS, Services
from stage import PUBLIC_IP

from rig.case import expect_soon
from rig.process import Process, run

CADDY = f"""{{
    admin off
    default_sni localhost
    auto_https off
}}
https://localhost:9443 {{
    tls fleet/server.pem fleet/server.key
    reverse_proxy {PUBLIC_IP}:{PORTS["api"]}
}}"""

services = Services(sys.argv[1:])
services.log_in()
ways = {"direct": f"http://{PUBLIC_IP}:{PORTS['api']}", "homing": "http://localhost"}
if services.is_kotlin:
    config = services.file(CADDY.encode())
    Process(
        "caddy",
        "env",
        "HOME=.",
        "caddy",
        "run",
        "--adapter=caddyfile",
        f"--config={config}",
    )
    expect_soon(lambda: ":9443 " in run("ss", "-Hltn").stdout, "Caddy")
    ways["caddy"] = "https://localhost:9443"
print("median µs of: a small request, one on a new connection, 20 MB up, 20 MB down")
for way, root in [*ways.items()] * 3:
    services.phone.ask(f"time {way} {root}", "timed")
    print(way, services.phone.said("times")[-1])
