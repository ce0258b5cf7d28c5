"""Photos that wait although they could be stored, and receipts from the wrong store."""

import os
import signal
import time
from pathlib import Path

from faults.kit.small_disks import fleet_on_a_disk_of
from rig.case import case, expect, need, until
from rig.fleet import PUBLIC, Fleet, Node, drain, setting
from rig.process import HOMING, UPLOAD, Probe, Process, run, sh


def upload(fleet: Fleet, driver: str, delivery: str, size: int) -> Process:
    """Starts an app, which exits with 0 once it has a receipt."""
    photo = Path(f"{driver}-{delivery}.jpg")
    photo.write_bytes(os.urandom(size))
    server = PUBLIC, "localhost", fleet.ca
    return Process(driver, UPLOAD, *server, fleet.token(driver), delivery, photo)


def have_receipts(apps: list[Process], seconds: float) -> bool:
    return until(lambda: all(it.child.poll() == 0 for it in apps), seconds)


def wait_for_store(*backends: Node) -> None:
    usable = until(
        lambda: all(it.metric("homing_photo_store_ready") for it in backends), 30
    )
    need(usable, "a backend cannot use the store")


def fill(folder: Path) -> None:
    sh(f"! cat /dev/zero >>{folder}/filler 2>/dev/null")


def on_a_small_disk(size: str) -> Fleet:
    """A running fleet whose store has a file system of its own."""
    fleet = fleet_on_a_disk_of(size).start(1, 2, PUBLIC, HOMING)
    wait_for_store(*fleet.backends)
    return fleet


@case(tries=3)
def full_backend_keeps_phones(control: bool) -> None:
    """A backend at `backend.max_sessions` alone loses the store. In the control it has room for one more."""
    fleet = Fleet()
    limit = setting(f"backend.max_sessions={4 + control}")
    full = fleet.backend(*limit, program=HOMING).start()
    others = fleet.start(1, 2, PUBLIC, HOMING).backends[1:]
    wait_for_store(*fleet.backends)
    # While the others are silent, every new phone goes to this one.
    for other in others:
        other.signal(signal.SIGSTOP)
    time.sleep(2)
    (full.folder / "photos").unlink()
    apps = [upload(fleet, f"driver{n}", "parcel", 5000) for n in range(4)]
    need(until(lambda: full.metric("homing_sessions ") == 4, 30), "no sessions")
    for other in others:
        other.signal(signal.SIGCONT)
    are_stored = have_receipts(apps, 42)
    need(have_receipts([upload(fleet, "zed", "parcel", 1)], 30), "no backend works")
    expect(are_stored, "its phones have no receipt in 42 s, beside working backends")


@case()
def broken_tmpdir_keeps_phones(control: bool) -> None:
    """Phones arrive for a minute while one of two backends has a full `$TMPDIR`. In the control it has room."""
    sh("mkdir disk; mount -t tmpfs -o size=64m none disk")
    fleet = Fleet(on_minio=True).start(1, 1, PUBLIC, HOMING)
    ailing = fleet.backend(program=HOMING)
    ailing.argv[:0] = "env", f"TMPDIR={Path('disk').absolute()}"
    wait_for_store(ailing.start(), *fleet.backends)
    if not control:
        fill(Path("disk"))
    apps = []
    for n in range(24):
        apps.append(upload(fleet, f"driver{n}", "parcel", 1_000_000))
        time.sleep(0.1 if control else 2.5)
    are_stored = have_receipts(apps, 45)
    need(any(it.child.poll() == 0 for it in apps), "no backend works")
    expect(are_stored, "its phones have no receipt in 45 s, beside a working backend")


@case(tries=3)
def one_driver_fills_the_store(control: bool) -> None:
    """One driver sends photos until a store of 16 MiB takes no more. In the control it sends two."""
    fleet = on_a_small_disk("16m")
    for n in range(2 if control else 20):
        if not have_receipts([upload(fleet, "ann", f"parcel-{n}", 1_000_000)], 30):
            break
    other = upload(fleet, "bob", "parcel", 1_000_000)
    expect(have_receipts([other], 20), "another driver gets no receipt in 20 s")


@case(tries=3)
def store_stays_full(control: bool) -> None:
    """A store fills, and then 400 kB are freed for a photo of 5 kB. The control frees 4 MB."""
    fleet = on_a_small_disk("8m")
    spare = fleet.home / "photos/spare"
    spare.write_bytes(bytes(4_000_000 if control else 400_000))

    def is_full() -> bool:
        # A backend's trial write may have held some room during the last round.
        fill(spare.parent)
        return not any(it.metric("homing_photo_store_ready") for it in fleet.backends)

    fill(spare.parent)
    apps = [upload(fleet, f"driver{n}", "large", 5_000_000) for n in range(2)]
    need(until(is_full, 90), "the backends did not notice the full store")
    for app in apps:
        app.kill()
    spare.unlink()
    small = upload(fleet, "ann", "small", 5000)
    expect(have_receipts([small], 30), "a photo that fits gets no receipt in 30 s")


def stopped_beside_an_earlier_store() -> tuple[Fleet, Path]:
    """A fleet whose only backend has given Ann a receipt and stopped, and a store that was made before its own."""
    wrong = Fleet(name="earlier").home / "photos"
    fleet = Fleet().start(1, 1, PUBLIC, HOMING)
    need(have_receipts([upload(fleet, "ann", "parcel", 5000)], 30), "no receipt")
    drain(*fleet.backends)
    return fleet, wrong


def give_store(backend: Node, store: Path) -> None:
    (backend.folder / "photos").unlink()
    (backend.folder / "photos").symlink_to(store)


@case()
def a_fresh_fleet_accepts_a_wrong_store(control: bool) -> None:
    """The only backend loses its state, and is given a store that was made earlier. In the control it keeps its state."""
    fleet, wrong = stopped_beside_an_earlier_store()
    [backend] = fleet.backends
    give_store(backend, wrong)
    if not control:
        backend.lose_state()
    backend.start()
    rival = upload(fleet, "ann", "parcel", 5000)
    expect(not have_receipts([rival], 30), "one delivery has receipts for two photos")


@case()
def restarted_balancer_forgets_the_store(control: bool) -> None:
    """The backend loses its state and is given an earlier store, and the balancer restarts. In the control it runs on."""
    fleet, wrong = stopped_beside_an_earlier_store()
    [balancer], [backend] = fleet.balancers, fleet.backends
    give_store(backend, wrong)
    if not control:
        # It writes its state once a second.
        time.sleep(3)
        drain(balancer)
        balancer.start()
    backend.lose_state()
    backend.start()
    rival = upload(fleet, "ann", "parcel", 5000)
    expect(not have_receipts([rival], 30), "one delivery has receipts for two photos")


def lose_photo(fleet: Fleet) -> None:
    """The folder's photos go back to before Ann's. Its ledger stays."""
    sh(f"cd {fleet.home}/photos; rm -r v1/photos/ann v2/photos/ann")


@case()
def killed_balancer_forgets_the_last_second(control: bool) -> None:
    """Both nodes are killed just after a receipt, both lose their state, and the store goes back by that photo. In the control 3 s pass first."""
    fleet = Fleet().start(1, 1, PUBLIC, HOMING)
    need(have_receipts([upload(fleet, "ann", "parcel", 5000)], 30), "no receipt")
    time.sleep(3 * control)
    for node in fleet.nodes:
        node.process.kill()
    lose_photo(fleet)
    for node in fleet.nodes:
        node.lose_state()
        node.start()
    rival = upload(fleet, "ann", "parcel", 5000)
    until(lambda: rival.child.poll() is not None, 30)
    expect(rival.child.poll() != 0, "one delivery has receipts for two photos")


def slow_down_disk(node: Node, seconds: int) -> None:
    stall = "-e", "trace=fsync", "-e", f"inject=fsync:delay_enter={seconds}000000"
    tracer = Process("strace", "strace", "-f", *stall, "-p", node.process.child.pid)
    need(until(lambda: "attached" in tracer.log(), 30), "there is no stall")


@case()
def receipt_outruns_a_slow_balancers_disk(control: bool) -> None:
    """A balancer's disk takes 3 s over each sync. At a receipt both nodes are killed, the backend loses its state, and the store goes back. In the control the disk is prompt."""
    fleet = Fleet().start(1, 1, PUBLIC, HOMING)
    [balancer], [backend] = fleet.balancers, fleet.backends
    wait_for_store(backend)
    if not control:
        slow_down_disk(balancer, 3)
    app = upload(fleet, "ann", "parcel", 5000)
    expect(have_receipts([app], 60), "a slow disk stops receipts")
    expect(balancer.is_ready(), "a slow disk takes a balancer out of service")
    for node in fleet.nodes:
        node.process.kill()
    lose_photo(fleet)
    backend.lose_state()
    balancer.start()
    backend.start()
    rival = upload(fleet, "ann", "parcel", 5000)
    expect(not have_receipts([rival], 15), "one delivery has receipts for two photos")


@case()
def hung_balancers_disk_holds_receipts(control: bool) -> None:
    """The disk of one of two balancers takes a minute over each sync. In the control it is prompt."""
    fleet = Fleet(seeds=2).start(2, 1, PUBLIC, HOMING)
    wait_for_store(*fleet.backends)
    if not control:
        slow_down_disk(fleet.balancers[0], 60)
    app = upload(fleet, "ann", "parcel", 5000)
    expect(have_receipts([app], 15), "there is no receipt in 15 s")


@case()
def overlay_store_is_refused(control: bool) -> None:
    """A store is created in an image, and used through overlayfs. In the control it is used as it is."""
    sh(
        "mkdir -p layers fleet/photos; mount -t tmpfs none layers; cd layers; mkdir l u w"
    )
    sh("mount --bind layers/l fleet/photos")
    fleet = Fleet()
    if not control:
        layers = "lowerdir=layers/l,upperdir=layers/u,workdir=layers/w"
        sh(f"umount -l fleet/photos; mount -t overlay -o {layers} none fleet/photos")
    wait_for_store(*fleet.start(1, 1, PUBLIC, HOMING).backends)
    for delivery in "first", "second":
        app = upload(fleet, "ann", delivery, 5000)
        expect(have_receipts([app], 30), f"the {delivery} photo gets no receipt")


@case()
def no_node_remembers_the_store(control: bool) -> None:
    """Every node loses its state, and the backend is given an earlier store. In the control the balancer keeps running."""
    fleet, wrong = stopped_beside_an_earlier_store()
    give_store(fleet.backends[0], wrong)
    if not control:
        fleet.balancers[0].process.kill()
    for node in fleet.backends if control else fleet.nodes:
        node.lose_state()
        node.start()
    rival = upload(fleet, "ann", "parcel", 5000)
    expect(not have_receipts([rival], 30), "one delivery has receipts for two photos")


@case()
def newcomer_waits_for_a_lost_machine(control: bool) -> None:
    """One of two machines falls silent, and the other's backend loses its state. In the control it keeps it."""
    fleet = Fleet(seeds=2).start(2, 2, program=HOMING)
    wait_for_store(*fleet.backends)
    backend = fleet.backends[0]
    for node in fleet.balancers[1], fleet.backends[1]:
        node.signal(signal.SIGSTOP)
    backend.process.kill()
    time.sleep(3)
    if not control:
        backend.lose_state()
    backend.start()
    is_used = until(lambda: backend.metric("homing_photo_store_ready"), 30)
    expect(is_used, "the right store is not used in 30 s")


@case()
def check_passes_a_read_only_folder(control: bool) -> None:
    """The store's folder is mounted read-only. In the control it can be written."""
    fleet = Fleet()
    fleet.homing("photos", "create")
    need(not fleet.homing("check", check=False).returncode, "the check fails anyway")
    if not control:
        photos = fleet.home / "photos"
        sh(f"mount --bind {photos} {photos}; mount -o remount,bind,ro {photos}")
        refusal = fleet.homing("check", check=False).stderr
        expect("read-only" in refusal, "the check passes a read-only folder")


@case()
def check_passes_an_older_store(control: bool) -> None:
    """A stopped backend is given a store that was made before its own. In the control it keeps its own."""
    fleet, wrong = stopped_beside_an_earlier_store()
    [backend] = fleet.backends
    if not control:
        give_store(backend, wrong)
    check = run(
        HOMING, "check", "--config", backend.folder / "homing.toml", check=False
    )
    need(not (control and check.returncode), check.stderr)
    backend.start()
    is_used = have_receipts([upload(fleet, "bob", "parcel", 5000)], 30)
    need(is_used or "cannot be used" in backend.process.log(), "there is no receipt")
    expect(
        is_used or check.returncode, "the check passes a store that the backend refuses"
    )


@case(tries=5)
def young_copy_gets_receipts(control: bool) -> None:
    """One of two backends gives a receipt and dies, and the store goes back to just before it. In the control it stays."""
    fleet = Fleet().start(1, 2, PUBLIC, HOMING)
    wait_for_store(*fleet.backends)
    app = Probe("courier", PUBLIC, fleet.ca, fleet.token())
    app.do("ping", seconds=60)
    survivor, giver = sorted(
        fleet.backends, key=lambda it: it.metric("homing_sessions ")
    )
    app.do("upload parcel", seconds=60)
    app.kill()
    giver.process.kill()
    if not control:
        survivor.signal(signal.SIGSTOP)
        lose_photo(fleet)
        survivor.signal(signal.SIGCONT)
    rival = upload(fleet, "ann", "parcel", 5000)
    until(lambda: rival.child.poll() is not None, 30)
    expect(rival.child.poll() != 0, "one delivery has receipts for two photos")
