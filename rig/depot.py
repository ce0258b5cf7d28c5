"""What a company puts between its network and the fleet: a firewall, a proxy, or a box that ends TLS.

Each acts on one link of a `Device`, and gives a function that takes it away.
"""

from pathlib import Path

from rig.fleet import Fleet
from rig.network import TABLES, Mend, drop, free_port, listens
from rig.process import Server, run, sh
from rig.up import Up

# It has the characters that a URL must escape.
PASSWORD, ESCAPED = "p@ss:w/rd", "p%40ss%3Aw%2Frd"


def block_udp(link: str) -> Mend:
    return drop(f'iifname "to-{link}" meta l4proto udp')


def cut_flows(link: str, packets: int) -> Mend:
    """Drops each UDP flow's packets after so many, counting both ways."""
    return both_ways(link, f"ct packets > {packets}")


def police_udp(link: str, kbit: int) -> Mend:
    return both_ways(link, f"limit rate over {kbit * 125} bytes/second")


def both_ways(link: str, match: str) -> Mend:
    mends = [
        drop(f'{way}ifname "to-{link}" meta l4proto udp {match}', hook=hook)
        for way, hook in (("i", "input"), ("o", "output"))
    ]
    return lambda: [mend() for mend in mends]


class Listener(Server):
    port: int

    def is_up(self) -> bool:
        return listens("127.0.0.1", self.port)


class Squid(Listener):
    """It alone knows the names in `hosts`. `url` has its password, if it wants one."""

    def __init__(self, ip: str, hosts: str, has_password: bool) -> None:
        self.port = free_port(3128)
        self.url = f"http://{f'ann:{ESCAPED}@' * has_password}{ip}:{self.port}"
        # It gives up root, and could then not enter the sandbox's folder.
        sh("mountpoint -q /var/spool/squid || mount -t tmpfs none /var/spool/squid")
        home = Path(f"/var/spool/squid/{self.port}")
        home.mkdir()
        (home / "hosts").write_text(f"{hosts}\n")
        hashed = run("openssl", "passwd", "-apr1", PASSWORD).stdout
        (home / "users").write_text(f"ann:{hashed}")
        (home / "squid.conf").write_text(f"""
http_port {self.port}
hosts_file {home}/hosts
dns_nameservers 127.0.0.1
visible_hostname proxy
pid_filename none
access_log none
cache_log /dev/null
pinger_enable off
auth_param basic program /usr/lib/squid/basic_ncsa_auth {home}/users
acl staff proxy_auth REQUIRED
http_access allow CONNECT {"staff" * has_password}
""")
        # Its shared memory has the same name in every sandbox.
        alone = f"mount -t tmpfs none /dev/shm; exec squid -N -d1 -f {home}/squid.conf"
        super().__init__("squid", "unshare", "--mount", "sh", "-ec", alone)
        self.start()

    def enforce(self, link: str) -> Mend:
        """Lets nothing else out."""
        return drop(f'tcp dport {self.port} accept; iifname "to-{link}"')


class Nginx(Listener):
    """It ends TLS in front of the fleet's bridge, with the fleet's certificate or else with its own `root`."""

    def __init__(self, fleet: Up, has_own_root: bool = False) -> None:
        self.port = free_port(8443)
        home = Fleet(name=f"company{self.port}").home if has_own_root else fleet.home
        self.root, config = home / "ca.pem", Path(f"nginx{self.port}.conf").absolute()
        config.write_text(f"""
            daemon off; master_process off; pid {config}.pid; error_log stderr; events {{}}
            http {{ access_log off; server {{
                listen {self.port} ssl;
                ssl_protocols {"TLSv1.2" if has_own_root else "TLSv1.3"};
                ssl_certificate {home}/server.pem; ssl_certificate_key {home}/server.key;
                location = /homing {{
                    proxy_pass https://{fleet.public}; proxy_ssl_protocols TLSv1.3;
                    proxy_http_version 1.1;
                    proxy_set_header Upgrade $http_upgrade; proxy_set_header Connection upgrade;
                }}
            }} }}""")
        super().__init__("nginx", "nginx", "-e", "stderr", "-c", config)
        self.start()

    def enforce(self, link: str) -> Mend:
        """Sends it all of the link's TCP."""
        table = f"ip divert{next(TABLES)}"
        rule = f'iifname "to-{link}" meta l4proto tcp redirect to {self.port}'
        chain = f"chain in {{ type nat hook prerouting priority -100; {rule}; }}"
        run("nft", f"table {table} {{ {chain}; }}")
        return lambda: run("nft", f"delete table {table}")


class Meter:
    """Counts the bytes of one protocol that come from a link and pass the firewall."""

    def __init__(self, link: str, protocol: str) -> None:
        self.table = f"inet meter{next(TABLES)}"
        rule = f'iifname "to-{link}" meta l4proto {protocol} counter'
        chain = f"chain in {{ type filter hook input priority 10; {rule}; }}"
        run("nft", f"table {self.table} {{ {chain}; }}")

    def bytes(self) -> int:
        return int(sh(f"nft list table {self.table}").split(" bytes ")[1].split()[0])
