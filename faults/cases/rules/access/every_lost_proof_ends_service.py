"""Every way in, with every proof that it takes, loses that proof in every way.

Forwarding and HTTP/3 take no token. The probe shows no certificate, so a courier session with one is
that of the way `service`. Nobody's ping is confirmed without NATS, and nobody's upload without the
ledger, so those cells are left out there. Without either, no revocation can reach the backend.
"""

import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor

from faults.kit.fleets import NATS, Dispatcher, reload
from faults.kit.issuer import Issuer, Key, trust
from faults.kit.visitors import Credential, Ticker, Visitor, secret
from rig import config, gateway
from rig.case import case, expect, need
from rig.fleet import PUBLIC, Fleet, setting, wait_ready
from rig.nats import Nats
from rig.network import cut_tcp
from rig.postgres import Ledger
from rig.process import HOMING

CELLS = [
    *(
        (way, proof)
        for way in ("ping", "upload", "service")
        for proof in ("token", "jwt")
    ),
    *((way, "certificate") for way in ("service", "forward", "http3")),
]
HOUR_S, SHORT_S = 3600, 45


class Party:
    """A visitor for each cell, under keys and an issuer of the party's own."""

    def __init__(self, fleet: Fleet, name: str, cells: list[tuple[str, str]]) -> None:
        self.cells = cells
        self.fleet, self.name, self.key = fleet, name, Key(name)
        self.token_key = name.encode().hex().ljust(64, "0")
        self.root = Credential(f"{name}-root", time.time() + HOUR_S)

    def arrive(self, life_s: int = HOUR_S) -> None:
        self.expiry = int(time.time()) + life_s
        file = secret(f"{self.name}.key", self.token_key.encode())
        words = (
            "token",
            self.name,
            f"--valid={life_s}s",
            f"--set=courier.token_key={file}",
        )
        self.proofs = {
            "token": (self.fleet.homing(*words).stdout.strip(), None),
            "jwt": (self.key.sign(sub=self.name, exp=self.expiry), None),
            "certificate": (
                self.fleet.token("another"),
                Credential(self.name, self.expiry, self.root),
            ),
        }
        self.visitors = self.visit()
        need(
            all(it.keeps_its_stream(30) for it in self.visitors),
            f"{self.name} is not served",
        )

    def visit(self) -> list[Visitor]:
        return [
            Visitor(self.fleet, way, *self.proofs[proof]) for way, proof in self.cells
        ]

    def expect_service(self, is_due: bool, when: str) -> None:
        time.sleep(2)
        seconds = [30 if is_due else 2] * len(self.cells)
        checks: list[tuple[str, Callable[[Visitor, float], bool], list[Visitor]]] = [
            ("open streams", Visitor.keeps_its_stream, self.visitors),
            ("new streams", Visitor.opens_a_stream, self.visitors),
            ("new sessions", Visitor.opens_a_stream, self.visit()),
        ]
        for what, check, visitors in checks:
            with ThreadPoolExecutor(len(self.cells)) as threads:
                served = zip(
                    self.cells, threads.map(check, visitors, seconds), strict=True
                )
                wrong = [cell for cell, is_served in served if is_served != is_due]
            expect(
                not wrong,
                f"{when}, {what} are {'refused' if is_due else 'served'}: {wrong}",
            )


def play(control: bool, has_ledger: bool, has_nats: bool) -> None:
    """In the control nobody loses a proof."""
    works = {"ping": has_nats, "upload": has_ledger}
    cells = [it for it in CELLS if works.get(it[0], True)]
    Nats().start()
    fleet = Fleet(ledger=(ledger := Ledger()))
    expired, revoked, withdrawn, last = (
        Party(fleet, it, cells) for it in ("ann", "bob", "cy", "di")
    )
    issuer, service = Issuer(), gateway.serve(Ticker)

    def accept(*parties: Party) -> None:
        issuer.publish(*(it.key for it in parties))
        keys = (fleet.home / "token.key").read_text(), *(it.token_key for it in parties)
        config.put(
            fleet.config,
            "courier.token_key",
            secret("tokens", "\n".join(keys).encode()),
        )
        config.put(
            fleet.config,
            "forward.client_ca",
            secret("roots", b"".join(it.root.pem for it in parties)),
        )

    config.put(fleet.config, "forward.to", service)
    accept(expired, revoked, withdrawn, last)
    fleet.homing("keys", "record-token-keys")
    trust(fleet.config, issuer.file)
    ways = (
        f'forward.to="{service}"',
        f'http3.to="{service}"',
        "http3.identity=plain",
        f'services.api="http://{service}?identity=plain"',
    )
    [backend] = fleet.start(
        1, 1, PUBLIC, HOMING, [*ways, 'dispatch.nats="nats://127.0.2.1:4222"']
    ).backends
    if not has_ledger:
        ledger.primary.stop()
    if not has_nats:
        cut_tcp([4222], "127.0.2.1")
    expired.arrive(HOUR_S if control else SHORT_S)
    for party in revoked, withdrawn, last:
        party.arrive()

    accept(expired, revoked, last, *[withdrawn] * control)
    need(reload(backend), "the new keys are refused")
    withdrawn.expect_service(control, "after their keys were withdrawn")
    if has_ledger:
        fleet.homing("keys", "record-token-keys")

    time.sleep(0 if control else max(0, expired.expiry + 2 - time.time()))
    expired.expect_service(control, "after their proofs expired")

    if not control and (has_ledger or has_nats):
        other = fleet.backend(
            *setting(*ways, f'dispatch.nats="{NATS}"', "backend.weight=0"),
            program=HOMING,
        )
        if not has_nats:
            wait_ready(other.start())
        answer = Dispatcher().settle("revoke.bob", seconds=40 if has_ledger else 1)
        need(
            answer["result"] == ("revoked" if has_ledger else "unknown"),
            f"it gets {answer}",
        )
        if not has_nats:
            other.kill()
        revoked.expect_service(False, "after a revocation")
    last.expect_service(True, "for those who lost nothing")

    if not control:
        trust(backend.config, issuer.file, audience="others")
        config.put(backend.config, "courier.token_key", "token.key")
        config.put(backend.config, "forward.client_ca", "ca.pem")
    need(reload(backend), "the new settings are refused")
    last.expect_service(control, "after a reload shut them out")


@case()
def every_lost_proof_ends_service(control: bool) -> None:
    play(control, has_ledger=True, has_nats=True)


@case()
def every_lost_proof_ends_service_without_the_ledger(control: bool) -> None:
    play(control, has_ledger=False, has_nats=True)


@case()
def every_lost_proof_ends_service_without_nats(control: bool) -> None:
    play(control, has_ledger=True, has_nats=False)


@case()
def every_lost_proof_ends_service_without_either(control: bool) -> None:
    play(control, has_ledger=False, has_nats=False)
