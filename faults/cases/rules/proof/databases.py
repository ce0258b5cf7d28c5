"""Ledgers whose commits may not last, or have not."""

import time
from pathlib import Path

from faults.cases.rules.proof.receipts_skip_a_newly_named_standby import (
    begin_a_slow_checkpoint,
)
from rig import config, network
from rig.case import case, expect, need, until
from rig.fleet import PUBLIC, Fleet, wait_ready
from rig.postgres import AS_USER, Ledger
from rig.process import HOMING, Probe, Process


def has_receipt(fleet: Fleet, photo: str, seconds: float, name: str = "-") -> bool:
    """Every photo is for the same delivery."""
    Path("photo").write_text(photo)
    app = Probe("items", PUBLIC, fleet.ca, fleet.token())
    answer = app.does(f"upload parcel {name} photo", seconds)
    app.kill()
    return answer


@case()
def restore_goes_unseen_by_backends_with_new_disks(control: bool) -> None:
    """The one backend that knew of a lost receipt loses its disk. In the control it keeps it."""
    ledger = Ledger()
    fleet = Fleet(ledger=ledger).start(1, 1, PUBLIC, HOMING)
    [backend], backup = fleet.backends, ledger.back_up()
    need(has_receipt(fleet, "porch", 30), "no receipt")
    time.sleep(5)
    backend.kill()
    if not control:
        backend.lose_state()
    ledger.restore(backup)
    backend.start()
    expect(not has_receipt(fleet, "shed", 12), "one delivery has two receipts")
    fleet.homing("photos", "recover")
    expect(has_receipt(fleet, "porch", 60), "`recover` does not bring the receipt back")


@case()
def restore_goes_unseen_while_its_witness_is_down(control: bool) -> None:
    """A backend that has committed nothing runs on through a restore. In the control there is no restore."""
    ledger = Ledger()
    fleet = Fleet(ledger=ledger).start(1, 1, PUBLIC, HOMING)
    backup = ledger.back_up()
    need(has_receipt(fleet, "porch", 30), "no receipt")
    wait_ready(fleet.backend(program=HOMING).start())
    fleet.backends[0].kill()
    if not control:
        ledger.restore(backup)
    expect(not has_receipt(fleet, "shed", 15), "one delivery has two receipts")


@case()
def pooler_in_transaction_mode_is_accepted(control: bool) -> None:
    """Backends would run each other's statements there. In the control PgBouncer is in session mode."""
    ledger = Ledger()
    fleet, settings = Fleet(ledger=ledger), ledger.primary.folder / "pgbouncer.ini"
    settings.write_text(
        f"[databases]\nhoming = host=127.0.0.1 port={ledger.primary.port} user=homing\n"
        "[pgbouncer]\nlisten_addr = 127.0.0.1\nunix_socket_dir =\nauth_type = any\n"
        f"pool_mode = {'session' if control else 'transaction'}\n"
    )
    Process("pgbouncer", *AS_USER, "pgbouncer", settings)
    need(until(lambda: network.listens("127.0.0.1", 6432), 30), "no pooler")
    fleet.balancer(listen=PUBLIC).start()
    backend = fleet.backend(program=HOMING)
    url = "postgres://homing@127.0.0.1:6432/homing?standby=none"
    for file in fleet.config, backend.config:
        config.put(file, "courier.ledger", url)
    backend.start()
    is_served = has_receipt(fleet, "porch", 30 if control else 8)
    expect(is_served == control, f"a photo got its receipt: {is_served}")
    checked = fleet.homing("check", check=False)
    for words in backend.process.log(), checked.stderr:
        expect(("session mode" in words) != control, f"it says {words}")


@case()
def standby_turns_fsync_off_under_a_running_backend(control: bool) -> None:
    """In the control it is the primary that does."""
    ledger = Ledger(standby=True)
    fleet = Fleet(ledger=ledger).start(1, 1, PUBLIC, HOMING)
    server = ledger.primary if control else ledger.standby
    server.set("fsync", "off")
    until(lambda: "fsync" in fleet.backends[0].process.log(), 20)
    expect(not has_receipt(fleet, "porch", 5), "a photo got its receipt")
    server.set("fsync", "on")
    expect(has_receipt(fleet, "porch", 60), "receipts do not come back")


@case()
def standby_is_named_anew_between_two_commits(control: bool) -> None:
    """The backend's connection lasts, and never sees the setting empty. In the control no checkpoint is under way."""
    ledger = Ledger(standby=True)
    fleet = Fleet(ledger=ledger).start(1, 1, PUBLIC, HOMING)
    [backend] = fleet.backends
    backend.pause()
    ledger.primary.set("synchronous_standby_names", "")
    if not control:
        begin_a_slow_checkpoint(ledger)
    ledger.primary.set("synchronous_standby_names", "walreceiver")
    network.cut_tcp([ledger.primary.port], "127.0.0.1")
    backend.resume()
    expect(not has_receipt(fleet, "left", 15, "status"), "no standby has the receipt")
