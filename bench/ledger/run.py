"""Receipts a second, their wait and the servers' cores, for a PostgreSQL ledger with a synchronous standby.

Each LOAD is BACKENDS:RATE[:SETTING=VALUE...], and runs on the same ledger.
A checkpoint starts with it, so that it pays for
writing whole pages. Every answer is checked. Twenty million rows take 12 GB, and the log up to 16 GB more.

    cargo build --release -p homing-ledger --examples
    HOMING=target/release/homing rig/run bench/ledger/run.py 400:8300
"""

import argparse
import contextlib
import itertools
import os
import resource
import time
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from rig.case import expect, say
from rig.postgres import AS_USER, Ledger, Postgres, program
from rig.process import EXAMPLES, Process, run

LOAD = EXAMPLES / "ledger-load"
DRIVERS = 2_000_000
# The settings that docs/ledger.md advises.
SETTINGS = {
    "max_connections": "2100",
    "shared_buffers": "8GB",
    "min_wal_size": "1GB",
    "max_wal_size": "8GB",
    "wal_compression": "lz4",
    "wal_init_zero": "off",
    "maintenance_work_mem": "1GB",
}
NAMES = """
    CREATE UNLOGGED TABLE names AS SELECT * FROM (
        SELECT n, ('driver-' || lpad(n::text, 7, '0'))::bytea AS name FROM generate_series(0, {drivers} - 1) AS n) AS made
        WHERE get_byte(sha256(name), 1) % {parts} = {part};
    INSERT INTO homing.drivers (id) SELECT substr(sha256(name), 1, 16) FROM names ON CONFLICT DO NOTHING;
    ALTER TABLE homing.photos DROP CONSTRAINT photos_pkey; DROP INDEX homing.photos_by_time
"""
# One photo for each driver, like the load's own.
ROUND = """
    INSERT INTO homing.photos (driver, delivery, digest, bytes, object, at_us)
    SELECT name, delivery, delivery || delivery, 250000,
           'v2/photos/' || name || '/' || delivery || '.' || delivery, {round} * {drivers}::bigint + n
    FROM (SELECT n, name, substr(md5('{round} ' || n), 1, 16)::bytea AS delivery FROM names OFFSET 0) AS made
"""
# This leaves the pages fuller than use would, so the load has to split more of them.
INDEXES = """
    SET max_parallel_maintenance_workers = 4; DROP TABLE names;
    ALTER TABLE homing.photos ADD PRIMARY KEY (driver, delivery); CREATE INDEX photos_by_time ON homing.photos (at_us)
"""
WAITS = """
    SELECT coalesce(string_agg(coalesce(wait_event, 'CPU'), ' '), '') FROM pg_stat_activity
    WHERE state = 'active' AND application_name LIKE 'homing %' OR backend_type = 'walreceiver' \\watch 0.05
"""


def cpu_seconds(server: Postgres) -> float:
    pid, ticks = server.process.child.pid, 0
    children = Path(f"/proc/{pid}/task/{pid}/children").read_text().split()
    for process in pid, *children:
        with contextlib.suppress(OSError):
            stat = Path(f"/proc/{process}/stat").read_text().rpartition(")")[2]
            ticks += sum(map(int, stat.split()[11:15]))
    return ticks / os.sysconf("SC_CLK_TCK")


def usage(ledgers: list[Ledger]) -> list[float]:
    """The time, the primaries' and standbys' CPU seconds, and the log's megabytes, whole pages and syncs."""
    log = "SELECT pg_current_wal_lsn() - '0/0'"
    return [
        time.monotonic(),
        sum(cpu_seconds(it.primary) for it in ledgers),
        sum(cpu_seconds(it.standby) for it in ledgers),
        sum(int(it.sql(log)) for it in ledgers) / 1e6,
        sum(int(it.sql("SELECT wal_fpi FROM pg_stat_wal")) for it in ledgers),
        sum(int(it.sql("SELECT wal_sync FROM pg_stat_wal")) for it in ledgers),
    ]


def sample_waits(server: Postgres, output: Path) -> Process:
    output.unlink(missing_ok=True)
    login = "-h", server.host, "-p", server.port, "-U", "homing"
    return Process("waits", program("psql"), *login, "-XAtfwaits.sql", output=output)


def commonest(samples: list[list[str]]) -> str:
    """How many sessions wait for each thing, on average."""
    counts = Counter(wait for sample in samples for wait in sample).most_common(3)
    return ", ".join(f"{wait} {count / len(samples):.3g}" for wait, count in counts)


def start(parts: int, rows: int) -> list[Ledger]:
    ledgers = [Ledger(servers=[Postgres()]) for _ in range(parts)]
    run(LOAD, " ".join(it.url() for it in ledgers), "--seconds=0", "--backends=1")

    def fill(part: int) -> None:
        ledger = ledgers[part]
        for name, value in SETTINGS.items():
            ledger.sql(f"ALTER SYSTEM SET {name} = '{value}'")
        ledger.primary.stop()
        run(*AS_USER, program("pg_resetwal"), "--wal-segsize=16", ledger.primary.data)
        ledger.primary.start("-c", "wal_level=minimal", "-c", "max_wal_senders=0")
        ledger.sql(NAMES.format(drivers=DRIVERS, parts=parts, part=part))
        rounds = [
            ROUND.format(drivers=DRIVERS, round=n) for n in range(rows // DRIVERS)
        ]
        with ThreadPoolExecutor() as sessions:
            list(sessions.map(ledger.sql, rounds))
        ledger.sql(INDEXES)
        ledger.sql("VACUUM ANALYZE")
        ledger.primary.stop()
        ledger.primary.start()
        ledger.servers.append(standbys[part])
        ledger.primary.set("synchronous_standby_names", "*")
        ledger.replace_standby()

    standbys = [Postgres() for _ in ledgers]
    with ThreadPoolExecutor() as pool:
        list(pool.map(fill, range(parts)))
    os.sync()
    return ledgers


def measure(ledgers: list[Ledger], backends: str, rate: str, seconds: int) -> None:
    url = " ".join(it.url() for it in ledgers)
    sizes = "--backends", backends, "--rate", rate, "--seconds", seconds
    load = Process("load", LOAD, url, *sizes, "--warm-up=5")
    expect(load.line(300) == "started", "the load did not start")
    time.sleep(4)
    sampler = sample_waits(ledgers[0].primary, Path("waits"))
    standby_sampler = sample_waits(ledgers[0].standby, Path("standby-waits"))
    for ledger in ledgers:
        ledger.sql("CHECKPOINT")
    before = usage(ledgers)
    timings = load.line(seconds + 300)
    elapsed, *used = (now - then for now, then in zip(usage(ledgers), before))
    primaries, standbys, log, pages, syncs = (it / elapsed for it in used)
    sampler.kill()
    standby_sampler.kill()
    verdict = load.line(600)
    print(f"{backends} backends: {timings}; ", end="")
    print(f"cores {primaries:.1f} + {standbys:.1f}; log {log:.0f} MB/s, ", end="")
    print(f"{pages:.0f} pages/s, {syncs:.0f} syncs/s; {verdict}")
    samples, standby = (
        [line.split() for line in Path(it).read_text().splitlines()]
        for it in ("waits", "standby-waits")
    )
    print(f"  waits: {commonest(samples)}; standby: {commonest(standby)}")
    expect(load.child.wait() == 0, load.log())


parser = argparse.ArgumentParser(description=__doc__)
parser.add_argument("loads", nargs="+", metavar="LOAD")
parser.add_argument("--rows", type=int, default=20_000_000, help="in all parts")
parser.add_argument("--parts", type=int, default=1, choices=[1, 2, 4, 8])
parser.add_argument("--seconds", type=int, default=60)
options = parser.parse_args()
# The rig turns off the offload that any real link to a standby has.
run("ip", "link", "set", "lo", "gso_max_segs", 65535)
most_files = resource.getrlimit(resource.RLIMIT_NOFILE)[1]
resource.setrlimit(resource.RLIMIT_NOFILE, (most_files, most_files))
Path("waits.sql").write_text(WAITS)
started = start(options.parts, options.rows)
say("the ledger is filled")
for asked in options.loads:
    backends, rate, *changes = asked.split(":")
    for ledger, change in itertools.product(started, changes):
        for server in ledger.servers:
            server.set(*change.split("="))
    measure(started, backends, rate, options.seconds)
