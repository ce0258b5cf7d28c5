"""One backend's photos a second, CPU and memory with each kind of store, beside a bare client of that store.

Photos are 100 to 400 kB. The bare client and the phones take turns, with as many writers as phones.
Each writes one photo at a time, so it takes many to fill a store. The first second of each run is not counted.

    cargo build --release -p homing-cli -p homing-store --bins --examples
    HOMING=target/release/homing rig/run bench/store/run.py
"""

import argparse
import os
import random
import resource
import statistics
import subprocess
import time
from contextlib import ExitStack, chdir
from pathlib import Path
from subprocess import PIPE
from tempfile import TemporaryDirectory

from rig import bucket, load
from rig.case import need
from rig.up import Up


def cpu_seconds(pid: int | None) -> float:
    """Of a process, or of this script's finished children."""
    if pid is None:
        usage = resource.getrusage(resource.RUSAGE_CHILDREN)
        return usage.ru_utime + usage.ru_stime
    fields = Path(f"/proc/{pid}/stat").read_text().rpartition(")")[2].split()
    return (int(fields[11]) + int(fields[12])) / os.sysconf("SC_CLK_TCK")


def measure(argv: list[str], pid: int | None, seconds: int) -> tuple[float, float]:
    """Photos a second, and milliseconds of CPU for each."""
    os.sync()
    cpu, start = cpu_seconds(pid), time.monotonic()
    with subprocess.Popen([*argv, f"--seconds={seconds + 1}"], stdout=PIPE) as client:
        times = [time.monotonic() for it in client.stdout or () if b"receipt" in it]
    need(client.returncode == 0, "the load failed")
    counted = sum(0 <= it - start - 1 < seconds for it in times)
    return counted / seconds, (cpu_seconds(pid) - cpu) * 1000 / len(times)


def minio() -> bucket.Minio:
    """It may use every core."""
    server = bucket.Minio()
    server.argv.remove("GOMAXPROCS=2")
    return server.start()


def compare(
    kind: str, writers: int, args: argparse.Namespace
) -> dict[str, tuple[float, float]]:
    with ExitStack() as stack:
        stack.enter_context(chdir(stack.enter_context(TemporaryDirectory())))
        nodes: list[bucket.Bucket] = []
        store = [str(Path.cwd())]
        if kind != "folder":
            nodes += bucket.Garage().nodes if kind == "garage" else [minio()]
            store = [nodes[0].endpoint, str(bucket.write_keys(Path("keys")))]
        shape = ["--backends=1", "--balancers=1", f"--threads={args.threads}"]
        fleet = Up(*shape, bucket=nodes[0] if nodes else None)
        for node in nodes:
            stack.callback(node.kill)
        if fleet.ledger:
            stack.callback(fleet.ledger.kill)
        stack.callback(fleet.stop)
        backend = fleet.backends[0].pid
        phones = [
            str(load.LOAD),
            "phones",
            *load.logins(fleet, fleet.public, writers),
        ]
        bare = [str(load.LOAD), "write", *store, f"--writers={writers}"]
        clients = {
            "bare client": ([*bare, "--writes=put"], None),
            "backend": (phones, backend),
        }
        if kind == "folder":
            clients["bare, with a link"] = ([*bare, "--writes=linked"], None)
            clients["the backend's writes alone"] = ([*bare, "--writes=homing"], None)
        turns = enumerate(random.sample([*clients.items()], len(clients)))
        return {
            name: measure([*argv, f"--series={number}-"], pid, args.seconds)
            for number, (name, (argv, pid)) in turns
        }


def report(kind: str, writers: int, args: argparse.Namespace) -> None:
    runs = [compare(kind, writers, args) for _ in range(args.repeats)]
    bare_rate = statistics.median(it["bare client"][0] for it in runs)
    for name in sorted(runs[0]):
        rates, cpus = zip(*(it[name] for it in runs), strict=True)
        rate, cpu = statistics.median(rates), statistics.median(cpus)
        spread = f"{rate:.0f} ({min(rates):.0f} to {max(rates):.0f})"
        share = f"{rate / bare_rate:.2f}"
        print(f"| {kind} | {writers} | {name} | {spread} | {share} | {cpu:.2f} |")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("kinds", nargs="*", default=["folder", "minio", "garage"])
    parser.add_argument("--phones", type=int, nargs="+", default=[64, 256])
    parser.add_argument(
        "--threads", type=int, default=4, help="of the backend and of the balancer"
    )
    parser.add_argument("--seconds", type=int, default=6)
    parser.add_argument("--repeats", type=int, default=3)
    args = parser.parse_args()
    print(
        "| Store | Writers | Client | Photos/s | Of bare | CPU, ms a photo |\n|---|---|---|---|---|---|"
    )
    for kind in args.kinds:
        for writers in args.phones:
            report(kind, writers, args)


if __name__ == "__main__":
    main()
