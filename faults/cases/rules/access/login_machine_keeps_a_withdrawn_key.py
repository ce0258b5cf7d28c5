"""One of the login service's two machines fails, or a name server. A key that is then replaced must be refused, and the new one taken."""

import os
import threading
from pathlib import Path

from cryptography.hazmat.primitives import serialization

from faults.cases.rules.budgets.silent_name_blocks_other_services import resolve
from faults.kit.chains import PEM, Certificate
from faults.kit.issuer import Issuer, Key, refusal, trust
from rig import network
from rig.case import case, expect, need, until
from rig.fleet import PUBLIC, Fleet
from rig.process import HOMING, Process, sh

ADDRESSES = "127.0.7.1", "127.0.7.2"


def name(*addresses: str) -> None:
    network.resolve("\n".join(f"{it} login.test" for it in addresses))


class Login:
    """Each machine has nginx in front. The backend has fetched the first key from the one at `used`."""

    def __init__(self, addresses: tuple[str, ...], protocol: str = "") -> None:
        self.old, self.new = Key("old"), Key("new")
        self.issuer = Issuer(self.old)
        root = Certificate("root", is_ca=True)
        own = Certificate("login.test", root)
        form = serialization.PrivateFormat.PKCS8, serialization.NoEncryption()
        Path("login.pem").write_bytes(own.pem + own.key.private_bytes(PEM, *form))
        (roots := Path("root.pem").absolute()).write_bytes(root.pem)
        os.environ |= {"SSL_CERT_FILE": str(roots), "NO_PROXY": "*"}
        self.machines = {it: self.serve(it, protocol) for it in addresses}
        self.fleet = Fleet()
        trust(self.fleet.config, "https://login.test/jwks.json")
        self.fleet.start(1, 1, PUBLIC, HOMING)
        need(not refusal(self.fleet, self.old.sign(), 60), "the first key is refused")
        need(until(Path("fetches").read_text, 30), "no fetch is logged")
        self.used = Path("fetches").read_text().split()[-1]

    def serve(self, address: str, protocol: str) -> Process:
        here, kinds = Path.cwd(), ("client_body", "proxy", "fastcgi", "uwsgi", "scgi")
        folders = "".join(f"{it}_temp_path {here}/{it};" for it in kinds)
        settings = here / f"nginx-{address}.conf"
        settings.write_text(f"""
            daemon off; master_process off; pid {settings}.pid; events {{}}
            http {{ {folders} log_format own $server_addr; access_log {here}/fetches own;
                server {{ listen {address}:443 ssl {protocol}; root {self.issuer.file.parent};
                    ssl_certificate {here}/login.pem; ssl_certificate_key {here}/login.pem; }} }}""")
        nginx = Process(f"nginx-{address}", "nginx", "-e", "stderr", "-c", settings)
        need(until(lambda: network.listens(address, 443), 30), "nginx does not start")
        return nginx

    def expect_replacement(self) -> None:
        self.issuer.publish(self.new)
        works = until(lambda: not refusal(self.fleet, self.new.sign(), 10), 60, 1)
        is_refused = refusal(self.fleet, self.old.sign(), 10)
        expect(is_refused, "the withdrawn key still gets a receipt")
        expect(works, "the new key gets no receipt in a minute")


@case()
def silent_login_address_keeps_a_withdrawn_key(control: bool) -> None:
    """The machine is lost in silence, and stays in the name. In the control it refuses connections."""
    name(*ADDRESSES)
    login = Login(ADDRESSES)
    login.machines[login.used].kill()
    if not control:
        network.cut_tcp([443], login.used)
    login.expect_replacement()


@case()
def hung_login_node_keeps_a_withdrawn_key(control: bool) -> None:
    """It hangs with an HTTP/2 connection open, and the name is turned to the other. The control has HTTP/1.1."""
    name(ADDRESSES[0])
    login = Login(ADDRESSES, "" if control else "http2")
    login.machines[login.used].pause()
    name(*ADDRESSES[1:])
    login.expect_replacement()


@case()
def hung_login_address_keeps_a_withdrawn_key(control: bool) -> None:
    """It hangs, takes connections all the same, and stays in the name. In the control it refuses them."""
    name(*ADDRESSES)
    login = Login(ADDRESSES)
    machine = login.machines[login.used]
    (machine.kill if control else machine.pause)()
    login.expect_replacement()


@case()
def dead_nameserver_keeps_a_withdrawn_key(control: bool) -> None:
    """The first of two refuses every question, and then falls silent. In the control it goes on refusing."""
    name()
    Path("nsswitch.conf").write_text("passwd: files\nhosts: files dns\n")
    Path("resolv.conf").write_text("nameserver 127.0.0.54\nnameserver 127.0.0.53\n")
    sh("mount --bind resolv.conf /etc/resolv.conf")
    threading.Thread(target=resolve, args=[set()], daemon=True).start()
    login = Login(("127.0.0.1",))
    if not control:
        network.drop("ip daddr 127.0.0.54 udp dport 53")
    login.expect_replacement()
