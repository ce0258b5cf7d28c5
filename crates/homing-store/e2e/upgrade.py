"""Migrates the store of an earlier release's fleet, which goes on running while phones upload and race photos.

Passes if the old backends give no receipt that the ledger lacks, the photos that waited get theirs
from the new fleet, and no delivery has two. Run it with `rig/run`, and give it that release's `homing`.
"""

import argparse
import asyncio
import json
import os
import signal
import time
from collections import Counter
from pathlib import Path

import nats

from faults.cases import upgrades
from rig import bucket, load
from rig.case import expect, need, until
from rig.fleet import PUBLIC
from rig.nats import Nats
from rig.postgres import Ledger
from rig.process import HOMING, Process, run
from rig.service import Service
from rig.up import Up


async def revoke(url: str) -> None:
    client = await nats.connect(url)
    for driver, until_s in (
        (upgrades.REVOKED, b""),
        (upgrades.LIFTED, b""),
        (upgrades.LIFTED, b"0"),
    ):
        for _ in range(60):
            answer = await client.request(f"homing.revoke.{driver}", until_s, 20)
            if json.loads(answer.data)["result"] == "revoked":
                break
            await asyncio.sleep(0.5)
        else:
            need(False, f"{driver} is not revoked: {answer.data!r}")
    await client.close()


def receipts(record: Path) -> Counter[tuple[str, str]]:
    lines = map(str.split, record.read_text().splitlines())
    return Counter((it[0], it[1]) for it in lines if it[3:] == ["receipt"])


def expect_refusals(release: Path, store: list[str], fleet: Up) -> None:
    store = store or [f"--set=courier.photos={fleet.home.absolute()}/photos"]
    for command in ["photos", "create", f"-c{fleet.config}"], ["up", "--dir=other"]:
        done = run("timeout", 20, release, *command, *store, check=False)
        print(done.stderr[-300:], end="")
        expect("cannot use" in done.stderr, f"its `{command[0]}` takes the store back")


def play(args: argparse.Namespace) -> None:
    store: list[str] = []
    if args.kind == "service":
        service, keys = Service(refuses_overwrites=False), Path("s3.keys")
        s3 = f"endpoint=http://127.0.0.1:{bucket.PORT}", f"region={bucket.REGION}"
        store = [
            f"--set=courier.s3.{it}" for it in (*s3, f"keys={bucket.write_keys(keys)}")
        ]
        store.append("--set=courier.photos=s3://photos")
    elif args.kind == "minio":
        store = bucket.Minio().start().options()
    elif args.kind == "garage":
        store = bucket.Garage().nodes[0].options()
    has_revocations = "--nats" in run(args.release, "up", "--help").stdout
    shape = ["--listen", PUBLIC, "--threads=1"]
    dispatch = ["--nats", Nats().start().url] * has_revocations
    old = Up(*shape, *store, *dispatch, program=args.release)
    for (driver, delivery), photo in [*upgrades.PHOTOS.items()] * 2:
        answer = upgrades.send(old, driver, delivery, photo)
        need("is stored" in answer, answer)
    if has_revocations:
        asyncio.run(revoke(dispatch[1]))
    if args.save:
        old.stop()
        root = old.home / "photos"
        files = (it for it in root.rglob("*") if it.is_file())
        saved = {str(it.relative_to(root)): it.read_bytes() for it in files}
        if store:
            saved = {key: it[0] for key, it in service.objects.items()}
        # Latin-1 keeps any byte. Only a trial's write is large.
        texts = {
            key: it.decode("latin-1") for key, it in saved.items() if len(it) < 1000
        }
        args.save.write_text(json.dumps(texts, indent=1, sort_keys=True) + "\n")
        return

    record, logins = Path("outcomes"), load.logins(old, PUBLIC, 8)
    work = "--seconds=15", "--race-every=2"
    phones = Process("phones", load.LOAD, "phones", *logins, *work, output=record)
    need(until(lambda: len(receipts(record)) > 20, 60), "no receipts")
    if store:
        store.append(f"--set=courier.ledger={Ledger().url()}")
    # It is paused in the middle of its writes, and misses the whole migration.
    paused = old.backends[:1] if args.pause else []
    for backend in paused:
        os.kill(backend.pid, signal.SIGSTOP)
    print(run(HOMING, "photos", "create", "-c", old.config, *store).stdout, end="")
    for backend in paused:
        os.kill(backend.pid, signal.SIGCONT)
    time.sleep(8)

    def listed() -> set[tuple[str, str]]:
        lines = run(HOMING, "photos", "list", "-c", old.config, *store).stdout
        return {
            (it["driver"], it["delivery"]) for it in map(json.loads, lines.splitlines())
        }

    before = receipts(record)
    expect(
        before.keys() <= listed(), "an old backend gave a receipt that the ledger lacks"
    )
    old.stop()
    new = Up(*shape, *store)
    expect(phones.child.wait(180) == 0, "the photos that waited get no answer")
    after = receipts(record)
    expect(len(after) > len(before), "the new fleet gives no receipt")
    expect(max(after.values()) == 1, "one delivery has receipts for two photos")
    expect(after.keys() <= listed(), "a receipt is not listed")
    upgrades.expect_all_of_the_old_store(new, has_revocations)
    if "create" in run(args.release, "photos", "--help", check=False).stdout:
        expect_refusals(args.release, [it for it in store if "ledger" not in it], new)
        run(HOMING, "check", "-c", new.config, *store)
    print(run(HOMING, "photos", "verify", "-c", new.config, *store).stderr, end="")
    print(f"{len(before)} receipts from the old fleet, and {len(after)} in all")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("release", type=Path)
    parser.add_argument("kind", choices=["folder", "minio", "garage", "service"])
    parser.add_argument("--pause", action="store_true", help="one old backend")
    parser.add_argument("--save", type=Path, help="a fixture, in place of the trial")
    play(parser.parse_args())


if __name__ == "__main__":
    main()
