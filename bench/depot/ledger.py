"""A depot's PostgreSQL servers, and their failover manager."""

import shutil
import time
from collections.abc import Callable, Sequence

from layout import Layout
from servers import start

from rig.case import need, say, until
from rig.postgres import AS_USER, program
from rig.process import run

# The failover manager takes a primary for lost after this long. A large one has stalled for 5 s when it was promoted.
SILENCE_S = 8
SETTINGS = """
listen_addresses = '*'
unix_socket_directories = ''
max_connections = 3000
shared_buffers = {buffers}
max_wal_size = {log}MB
wal_keep_size = {log}MB
wal_compression = lz4
wal_init_zero = off
wal_retrieve_retry_interval = 100ms
shared_preload_libraries = pg_stat_statements
dynamic_shared_memory_type = mmap
synchronous_standby_names = 'ANY 1 (server0, server1, server2)'
"""


def sql(host: str, *statements: str, enter: Sequence[str] = ()) -> str:
    """Gives nothing if the server fails or is silent."""
    psql = "timeout", "2", program("psql"), "-XAtq", "-Uhoming", "-dpostgres"
    commands = (f"--command={it}" for it in statements)
    return run(*enter, *psql, "-h", host, *commands, check=False).stdout.strip()


def is_primary(host: str) -> bool:
    return sql(host, "SELECT pg_is_in_recovery()") == "f"


def is_standby(host: str) -> bool:
    return sql(host, "SELECT pg_is_in_recovery()") == "t"


def serve(layout: Layout, host: str) -> None:
    """A server that has run before comes back as a new standby."""
    hosts, data = layout.ledger, layout.data / "ledger"
    is_first = host == hosts[0] and not data.exists()
    shutil.rmtree(data, ignore_errors=True)
    run("install", "-d", "-m700", "-o65534", data)
    if is_first:
        run(*AS_USER, program("initdb"), "--no-locale", "-EUTF8", "-Uhoming", data)
        with (data / "postgresql.conf").open("a") as file:
            log = max(512, layout.phones // 1000)
            file.write(SETTINGS.format(buffers=layout.ledger_buffers, log=log))
        trust = (f"host all,replication all {it}/32 trust\n" for it in layout.hosts())
        (data / "pg_hba.conf").write_text("".join(trust))
    else:
        need(until(lambda: any(map(is_primary, hosts)), 300), "there is no primary")
        source = "-Uhoming", "-h", next(filter(is_primary, hosts)), "--max-rate=60M"
        run(*AS_USER, program("pg_basebackup"), *source, "-Rcfast", "-D", data)
    name = f"--cluster_name=server{hosts.index(host)}"
    start("ledger", *AS_USER, program("postgres"), "-D", data, name)
    if is_first:
        need(until(lambda: is_primary(host), 60), "the ledger did not start")
        counter = "CREATE EXTENSION pg_stat_statements"
        sql(host, "SET synchronous_commit = local", counter)


def follow(host: str, source: str | None) -> None:
    link = f"host={source} user=homing" if source else ""
    change = f"ALTER SYSTEM SET primary_conninfo = '{link}'"
    need(until(lambda: sql(host, change, "SELECT pg_reload_conf()"), 300), "no standby")


def fail_over(successor: str, other: str) -> None:
    """Either standby may have confirmed the last commit, so both leave the primary, and the successor catches up."""

    def log_end(host: str) -> int:
        both = "pg_last_wal_receive_lsn(), pg_last_wal_replay_lsn()"
        return int(sql(host, f"SELECT greatest({both}) - '0/0'"))

    def have_left() -> bool:
        receivers = "SELECT count(*) FROM pg_stat_wal_receiver"
        return all(sql(it, receivers) == "0" for it in (successor, other))

    follow(successor, None)
    follow(other, None)
    need(until(have_left, 30), "a standby still follows the old primary")
    if log_end(successor) < (end := log_end(other)):
        follow(successor, other)
        need(until(lambda: log_end(successor) >= end, 30), "the successor is behind")
    sql(successor, "SELECT pg_promote(wait => false)")
    need(until(lambda: is_primary(successor), 60), "the successor was not promoted")
    follow(other, successor)


def manage_failovers(layout: Layout, on_promotion: Callable[[], object]) -> None:
    """A failover needs both standbys. To begin one without them would only stop a primary that may come back."""
    hosts, silence = layout.ledger, max(SILENCE_S, layout.away)
    while True:
        heard = time.monotonic()
        while time.monotonic() < heard + silence or not all(map(is_standby, hosts[1:])):
            if is_primary(hosts[0]):
                heard = time.monotonic()
            time.sleep(0.5)
        say(f"at {time.time():.1f}, {hosts[0]} is taken for lost")
        hosts = [*hosts[1:], hosts[0]]
        fail_over(*hosts[:2])
        say(f"at {time.time():.1f}, {hosts[0]} is the primary")
        on_promotion()
