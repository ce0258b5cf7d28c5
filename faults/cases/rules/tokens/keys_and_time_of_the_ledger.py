"""The ledger says which token keys are valid and what time it is, in a new fleet and through an upgrade."""

import secrets
import time

from faults.cases.migrations import OLD, migrate
from faults.kit.clocks import Clock
from faults.kit.gateways import connect, dial, echoes
from faults.kit.issuer import refusal
from faults.kit.token_keys import load_keys, record_keys, stays_out
from rig import gateway
from rig.case import case, expect, need, until
from rig.fleet import PUBLIC, Fleet, drain, setting, wait_ready
from rig.postgres import Ledger
from rig.process import HOMING, Probe

BUSY = "code: 7"


@case()
def recorded_list_withdraws_a_token_key_with_no_signal(control: bool) -> None:
    """The backend holds two keys, and only the command drops the first. In the control it lists both."""
    fleet = Fleet(ledger=Ledger()).start(1, 1, PUBLIC, HOMING)
    [backend], new = fleet.backends, secrets.token_hex(32)
    both, stolen = f"{(fleet.home / 'token.key').read_text()}\n{new}", fleet.token()
    load_keys(backend, both)
    thief = Probe("bare-courier", PUBLIC, fleet.ca, stolen)
    thief.do("ping")
    record_keys(fleet, both if control else new)
    is_closed = until(lambda: BUSY in thief.log(), 4)
    expect(bool(is_closed) != control, f"its session is closed: {is_closed}")
    expect(not refusal(fleet, fleet.token()), "a listed key's token is refused")
    expect(control or refusal(fleet, stolen, 4), "a withdrawn key opens a session")
    load_keys(backend, both if control else new)
    expect(control or "not valid" in refusal(fleet, stolen), "it is not refused")


@case()
def new_token_key_waits_for_both_the_file_and_the_list(control: bool) -> None:
    """A phone has a new key's token before the backend has the key, or in the control before the ledger lists it."""
    fleet = Fleet(ledger=Ledger()).start(1, 1, PUBLIC, HOMING)
    [backend], file = fleet.backends, fleet.home / "token.key"
    file.write_text(both := f"{secrets.token_hex(32)}\n{file.read_text()}")
    steps = [lambda: record_keys(fleet, both), lambda: load_keys(backend, both)]
    steps.pop(control)()
    expect(control or stays_out(backend, 5), "it does not say that it lacks a key")
    expect(backend.is_ready() == control, f"it says {backend.get('/ready')}")
    app = Probe("bare-courier", PUBLIC, fleet.ca, fleet.token())
    app.tell("upload parcel")
    expect(not (early := app.line(3)), f"it is answered too soon: {early}")
    steps.pop()()
    answer = app.line(20) or "no answer"
    expect(answer.startswith("ok"), f"the token gets `{answer}`")
    wait_ready(backend)


@case()
def fast_clock_refuses_a_good_certificate(control: bool) -> None:
    """The only backend is 30 years ahead. In the control its clock is right."""
    fleet = Fleet(ledger=Ledger())
    fleet.balancer(listen=PUBLIC)
    forward = setting(f'forward.to="{gateway.serve(gateway.Echo)}"')
    Clock(fleet.backend(*forward, program=HOMING), 0 if control else 30 * 365 * 86400)
    wait_ready(*(it.start() for it in fleet.nodes))
    files = "--cert", fleet.home / "client.pem", "--key", fleet.home / "client.key"
    connect(fleet, 8000, *files)
    expect(echoes(dial(8000)), "a good certificate opens no tunnel")


@case()
def upgrade_keeps_judging_tokens_and_lists_the_operators_keys(control: bool) -> None:
    """Nodes are upgraded one by one, and the first new backend has an old disk's key. In the control it has the fleet's."""
    fleet = Fleet(2, ledger=Ledger(), program=OLD)
    shared, file = setting("balancer.shared=true"), fleet.home / "token.key"
    withdrawn = fleet.token()
    stale = fleet.backend(program=HOMING)
    file.write_text(secrets.token_hex(32))
    if control:
        (stale.folder / "token.key").write_text(file.read_text())
    expired = fleet.homing("token", "ann", "--valid", "1s").stdout.strip()

    def expect_judgement(stage: str) -> None:
        for _ in range(3):
            expect(not refusal(fleet, fleet.token()), f"{stage}: no receipt")
            expect("expired" in refusal(fleet, expired), f"{stage}: no expiry")

    (old_balancer := fleet.balancer(*shared, listen=PUBLIC)).argv[0] = OLD
    wait_ready(old_balancer.start(), (old := fleet.backend(program=OLD)).start())
    migrate(fleet)
    need(control or stays_out(stale.start(), 10), "the old disk's key counts")
    if control:
        wait_ready(stale.start())
    expect(refusal(fleet, withdrawn, 5), "a withdrawn token gets a receipt")
    load_keys(stale, file.read_text())
    wait_ready(stale)
    expect_judgement("both backends, behind the old balancer")
    drain(old)
    expect_judgement("the new backend, behind the old balancer")
    wait_ready(old.start())
    expect_judgement("with the old backend back")
    wait_ready(fleet.balancer(*shared, listen=PUBLIC).start())
    drain(old_balancer, stale)
    time.sleep(1)
    expect_judgement("the old backend, behind the new balancer")
