"""How many of 120 stock sessions to four Envoys outlive a move, behind two of each kind of balancer.

rig/run bench/sidecar/kept.py homing|nftables|nginx|none [ROUNDS]

The peers hash the client's address. `none` is the control: one Envoy, with no balancer and no sidecar.
nginx needs Debian's libnginx-mod-stream.
"""

import sys
from pathlib import Path

from rig.case import need, until
from rig.fleet import Node, wait_ready
from rig.guests import Site
from rig.process import Process, run
from rig.sandbox import go_first

WEB, SESSIONS = "203.0.113.7:443", 120


def nftables(site: Site, node: Node, servers: list[str]) -> None:
    spread = ", ".join(f"{n}: {it}" for n, it in enumerate(servers))
    rules = f"""table ip balance {{
        chain in {{ type nat hook prerouting priority dstnat
            udp dport 443 dnat to jhash ip saddr mod {len(servers)} seed 1 map {{ {spread} }}; }}
        chain out {{ type nat hook postrouting priority srcnat; udp dport 443 masquerade; }}
    }}"""
    site.machines[node.ip].sh("sysctl -qw net.ipv4.ip_forward=1")
    run(*site.machines[node.ip].enter, "nft", rules)


def nginx(site: Site, node: Node, servers: list[str]) -> None:
    settings, pid = (Path(f"{node.ip}.{it}").absolute() for it in ("conf", "pid"))
    settings.write_text(f"""load_module /usr/lib/nginx/modules/ngx_stream_module.so;
        daemon off; master_process off; pid {pid}; events {{ worker_connections 16384; }}
        stream {{ upstream all {{ hash $remote_addr consistent; {"".join(f"server {it}:443;" for it in servers)} }}
            server {{ listen {WEB} udp; proxy_pass all; }} }}""")
    enter = *site.machines[node.ip].enter, "prlimit", "--nofile=16384"
    Process("nginx", *enter, "nginx", "-e", "stderr", "-c", settings)
    need(until(pid.exists, 30), "nginx did not start")


def main(subject: str, rounds: str = "3") -> None:
    go_first()
    site = Site(WEB)
    guests = [site.envoy(WEB) for _ in range(4)]
    wait_ready(*site.balancers)
    if subject != "homing":
        site.remove_homing(*guests)
    if subject == "none":
        site.route_to(guests[0].sidecar)
    for node in site.balancers * (subject in ("nftables", "nginx")):
        start = nftables if subject == "nftables" else nginx
        start(site, node, [it.sidecar.ip for it in guests])

    for move in ["rebind", "readdress", "leap"] * int(rounds):
        crowd = site.roamers(WEB, "h3", SESSIONS)
        need(crowd.do("dial").live == SESSIONS, "some sessions did not begin")
        outcome = crowd.do(f"{move} 10")
        print(subject, move, f"{outcome.live} live", outcome.ends, flush=True)
        crowd.kill()


main(*sys.argv[1:])
