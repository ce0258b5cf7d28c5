"""What a receipt costs backends, MinIO, and PostgreSQL with a synchronous standby, and how long it takes.

Each RUN is BACKENDS:PHOTOS_A_SECOND. A backend of the target has 20.75 a second. Photos are 100 to 400 kB and are due at
random, and a tenth of the drivers send half. Each `--program` takes its turn in each repeat.

    cargo build --release -p homing-cli -p homing-store --bins --examples
    HOMING=target/release/homing rig/run bench/store/receipts.py 8:166 1:260 1:2
"""

import argparse
import re
import subprocess
import time
from collections import Counter
from contextlib import ExitStack, chdir
from pathlib import Path
from tempfile import TemporaryDirectory

from rig import bucket, load, network, postgres
from rig.case import need
from rig.process import HOMING, Server, run
from rig.up import Up
from rig.usage import threads_us

DRIVERS_A_BACKEND, WARM_UP = 200, 6


def family_ms(server: Server) -> int:
    """The CPU time of a process and its children."""
    pid = server.process.child.pid
    children = Path(f"/proc/{pid}/task/{pid}/children").read_text().split()
    return sum(threads_us(it).total() for it in (pid, *map(int, children))) // 1000


def usage(fleet: Up, ledger: postgres.Ledger, minio: bucket.Minio) -> Counter[str]:
    used = Counter[str]()
    for backend in fleet.backends:
        threads = threads_us(backend.pid)
        used["backend, ms"] += threads.total() // 1000
        used["of which its workers"] += threads["homing-worker"] // 1000
    used["ledger's primary, ms"] = family_ms(ledger.primary)
    used["MinIO, ms"] = family_ms(minio)
    text = network.get(minio.host, minio.port, "/minio/metrics/v3/api/requests")[1]
    for name, count in re.findall(r'_requests_total\{name="(\w+)".*?\} (\S+)', text):
        used["requests"] += int(float(count))
        used[name] += int(float(count))
    used["receipts"] = int(ledger.sql("SELECT count(*) FROM homing.photos"))
    return used


def play(program: Path, backends: int, rate: float, args: argparse.Namespace) -> str:
    seconds = args.seconds
    with ExitStack() as stack:
        stack.enter_context(chdir(stack.enter_context(TemporaryDirectory())))
        Path.cwd().chmod(0o755)
        minio = bucket.Minio()
        minio.argv.insert(1, "MINIO_PROMETHEUS_AUTH_TYPE=public")
        stack.callback(minio.start().kill)
        ledger = postgres.Ledger(standby=True)
        stack.callback(ledger.kill)
        shape = f"--backends={backends}", "--balancers=1", "--threads=1"
        fleet = Up(*shape, bucket=minio, ledger=ledger, program=program)
        stack.callback(fleet.stop)
        drivers = DRIVERS_A_BACKEND * backends
        argv = [str(load.LOAD), "phones", *load.logins(fleet, fleet.public, drivers)]
        argv += f"--every-ms={drivers * 1000 / rate}", f"--seconds={WARM_UP + seconds}"
        argv += [f"--most-bytes={args.most_bytes}"]
        with Path("receipts").open("w") as lines:
            phones = subprocess.Popen(argv, stdout=lines)
        time.sleep(WARM_UP)
        before = usage(fleet, ledger, minio)
        time.sleep(seconds - 1)
        used = usage(fleet, ledger, minio) - before
        need(phones.wait() == 0, "the load failed")
        given = Path("receipts").read_text().splitlines()
        rows = int(ledger.sql("SELECT count(*) FROM homing.photos"))
        need(rows == len(given), f"{len(given)} receipts have {rows} rows")
    waits = sorted(int(it.split()[-1]) // 1000 for it in given[before["receipts"] :])
    count = used.pop("receipts")
    costs = (
        f"{name} {it / count:.2f}" for name, it in used.items() if it * 200 > count
    )
    p50, p99 = (waits[len(waits) * it // 100] for it in (50, 99))
    return f"{count} receipts; p50 {p50} ms; p99 {p99}; {'; '.join(costs)}"


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("runs", nargs="+", metavar="RUN")
    parser.add_argument("--program", type=Path, action="append")
    parser.add_argument("--seconds", type=int, default=15)
    parser.add_argument("--most-bytes", type=int, default=1 << 20, help="of a photo")
    parser.add_argument("--repeats", type=int, default=3)
    args = parser.parse_args()
    run("ip", "link", "set", "lo", "gso_max_segs", 65535)
    Path.cwd().chmod(0o711)
    for asked in args.runs:
        backends, rate = asked.split(":")
        for program in (args.program or [HOMING]) * args.repeats:
            result = play(program, int(backends), float(rate), args)
            print(f"{asked} {program}: {result}", flush=True)


if __name__ == "__main__":
    main()
