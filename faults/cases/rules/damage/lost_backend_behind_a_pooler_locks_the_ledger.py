"""A backend's machine is lost while the ledger sends it a page of events, through PgBouncer on a Unix socket."""

import os
from pathlib import Path

from faults.kit.dispatch import Dispatcher, add_backend
from rig import config, network
from rig.case import case, expect, need, say, until
from rig.fleet import PUBLIC, Fleet, wait_ready
from rig.nats import Nats
from rig.postgres import AS_USER, Ledger, Postgres
from rig.process import Probe, Process, sh

ITEMS, POOLER = 600, 6432


def start_pooler(server: Postgres) -> None:
    server.sql(f"ALTER SYSTEM SET unix_socket_directories = '{server.folder}'")
    with (server.data / "pg_hba.conf").open("a") as rules:
        rules.write("local all all trust\n")
    server.stop()
    server.start()
    (settings := server.folder / "pgbouncer.ini").write_text(
        f"[databases]\nhoming = host={server.folder} port={server.port} user=homing\n"
        "[pgbouncer]\nlisten_addr = 0.0.0.0\nunix_socket_dir =\nauth_type = any\n"
        "pool_mode = session\n"
    )
    Process("pgbouncer", *AS_USER, "pgbouncer", settings)
    need(until(lambda: network.listens("127.0.0.1", POOLER), 30), "no pooler")


@case()
def lost_backend_behind_a_pooler_locks_the_ledger(control: bool) -> None:
    """In the control the backends connect directly."""
    ledger, nats = Ledger(), Nats()
    start_pooler(ledger.primary)
    port = ledger.primary.port if control else POOLER
    fleet = Fleet(ledger=ledger)
    fleet.balancer(listen=PUBLIC).start()
    first, second = add_backend(fleet), add_backend(fleet)
    for n, it in enumerate(fleet.backends, 1):
        url = f"postgres://homing@127.0.3.{n}:{port}/homing?standby=none"
        config.put(it.config, "courier.ledger", url)
    wait_ready(first.start())

    # NATS is away, so these items' events wait in the ledger.
    Path("status").write_bytes(os.urandom(4000))
    ann = Probe("items", PUBLIC, fleet.ca, fleet.token())
    ann.do(*(f"upload parcel-{n} status status" for n in range(ITEMS)), seconds=60)
    ann.kill()

    mend = network.cut_tcp([nats.port], "127.0.2.1")
    heard = Dispatcher(nats.start().url).follow("photo.*")
    # The link fails within the first long answer.
    network.drop(f"ip saddr 127.0.3.1 tcp sport {port} quota over 200 kbytes counter")
    mend()
    is_cut = until(lambda: "counter packets 0 " not in sh("nft list ruleset"), 60)
    need(is_cut, "the first backend reads no page")
    network.cut_tcp([port], "127.0.3.1")
    first.kill()

    second.start()
    has_all = until(lambda: len({it.data for it in [*heard]}) >= ITEMS, 40, 0.2)
    say(ledger.sql("SELECT wait_event, now() - xact_start FROM pg_stat_activity"))
    expect(has_all, f"events stay in the ledger: {len(heard)} of {ITEMS} have come")
