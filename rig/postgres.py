"""A ledger on PostgreSQL: one server, or a primary with a synchronous standby."""

import contextlib
import itertools
import os
import shutil
import signal
from collections.abc import Sequence
from pathlib import Path

from rig import network
from rig.case import need, until
from rig.process import Server, Word, run

# The server refuses to run as root.
UNPRIVILEGED = ["setpriv", "--reuid=65534", "--regid=65534", "--clear-groups"]
AS_USER = UNPRIVILEGED if os.geteuid() == 0 else []
NUMBERS = itertools.count()
SETTINGS = """
unix_socket_directories = ''
max_connections = 200
shared_buffers = 32MB
wal_keep_size = 256MB
wal_retrieve_retry_interval = 100ms
# A server that is killed leaves nothing in /dev/shm.
dynamic_shared_memory_type = mmap
"""


def program(name: str) -> Path:
    """Debian keeps the server's programs off the PATH."""
    debian = sorted(Path("/usr/lib/postgresql").glob(f"*/bin/{name}"))
    return debian[-1] if debian else Path(name)


def is_gone(pid: int) -> bool:
    try:
        return Path(f"/proc/{pid}/stat").read_text().rpartition(") ")[2][0] == "Z"
    except OSError:
        return True


class Postgres(Server):
    """One server. Its files are under the working folder, whose parents anyone must be able to enter."""

    def __init__(self, host: str = "127.0.0.1", enter: Sequence[str] = ()) -> None:
        number = next(NUMBERS)
        self.host, self.port = host, network.free_port(5432 + number)
        self.folder = Path(f"postgres{number}").absolute()
        self.data = self.folder / "data"
        self.folder.mkdir()
        if AS_USER:
            self.folder.parent.chmod(self.folder.parent.stat().st_mode | 0o011)
            os.chown(self.folder, 65534, 65534)
        listen = "0.0.0.0" if network.is_private() else host
        server = program("postgres"), "-D", self.data, "-h", listen, "-p", self.port
        super().__init__(self.folder.name, *AS_USER, *server, enter=enter)

    def tool(self, name: str, *words: Word) -> str:
        login = "-h", self.host, "-p", self.port, "-U", "homing"
        return run(*AS_USER, program(name), *login, *words).stdout.strip()

    def sql(self, statement: str, database: str = "homing") -> str:
        """Its rows, one a line, with `|` between the columns."""
        return self.tool("psql", "-XAtq", "-d", database, "-c", statement)

    def create(self) -> None:
        """Starts it empty, with a user and a database named `homing`."""
        quick = "--no-sync", "--no-locale", "--encoding=UTF8", "--wal-segsize=1"
        run(*AS_USER, program("initdb"), *quick, "-U", "homing", self.data)
        with (self.data / "postgresql.conf").open("a") as file:
            file.write(SETTINGS)
        trust = "host all all all trust\nhost replication all all trust\n"
        (self.data / "pg_hba.conf").write_text(trust)
        self.start().sql("CREATE DATABASE homing STRATEGY file_copy", "postgres")

    def set(self, name: str, value: str) -> None:
        self.sql(f"ALTER SYSTEM SET {name} = '{value}'")
        self.signal(signal.SIGHUP)
        need(until(lambda: self.sql(f"SHOW {name}") == value, 30), f"{name} is unset")

    def is_up(self) -> bool:
        return "database system is ready to accept" in self.process.log()

    def copy_to(self, folder: Path, *more: str) -> None:
        self.tool("pg_basebackup", "-D", folder, "--no-sync", "-c", "fast", *more)

    def follow(self, primary: "Postgres") -> None:
        """Starts it, with nothing of its past, as a standby."""
        shutil.rmtree(self.data, ignore_errors=True)
        primary.copy_to(self.data, "--write-recovery-conf")
        self.start()

    def promote(self) -> None:
        """Not by `pg_promote()`, whose snapshot can hold up the replay that it waits for."""
        run(*AS_USER, program("pg_ctl"), "-D", self.data, "promote")

    def signal_children(self, number: int) -> list[int]:
        """Each has a session of its own, so no signal reaches them all."""
        pid = self.process.child.pid
        children = Path(f"/proc/{pid}/task/{pid}/children").read_text().split()
        for child in children:
            with contextlib.suppress(ProcessLookupError):
                os.kill(int(child), number)
        return [int(it) for it in children]

    def pause(self) -> None:
        super().pause()
        self.signal_children(signal.SIGSTOP)

    def resume(self) -> None:
        self.signal_children(signal.SIGCONT)
        super().resume()

    def kill(self) -> None:
        if self.process.is_running():
            super().pause()
            children = self.signal_children(signal.SIGKILL)
            need(until(lambda: all(map(is_gone, children)), 60), "a child lives on")
        super().kill()

    def stop(self, how: int = signal.SIGINT) -> int:
        return super().stop(how)


class Ledger:
    """It runs once it is made. Stop, pause or kill its `primary` or `standby` like any `Server`.

    `servers` are one or two that were never started, for other hosts than loopback.
    """

    def __init__(self, standby: bool = False, servers: Sequence[Postgres] = ()) -> None:
        self.servers = [*servers] or [Postgres() for _ in range(1 + standby)]
        self.primary, self.backups = self.servers[0], itertools.count()
        self.primary.create()
        if len(self.servers) > 1:
            self.primary.set("synchronous_standby_names", "*")
            self.replace_standby()

    @property
    def standby(self) -> Postgres:
        [other] = [it for it in self.servers if it is not self.primary]
        return other

    def url(self, way: int = 0) -> str:
        """For `courier.ledger`. Each `way` is another loopback address, and backend N uses way N."""
        hosts = ",".join(
            f"{f'127.0.3.{way}' if way else it.host}:{it.port}" for it in self.servers
        )
        is_pair = len(self.servers) > 1
        rule = "target_session_attrs=read-write" if is_pair else "standby=none"
        return f"postgres://homing@{hosts}/homing?sslmode=disable&{rule}"

    def sql(self, statement: str) -> str:
        return self.primary.sql(statement)

    def cut_off(self, way: int | None = None) -> network.Mend:
        """Silently, from one way or from everyone."""
        ports = [it.port for it in self.servers]
        return network.cut_tcp(ports, f"127.0.3.{way}" if way else None)

    def replace_standby(self) -> None:
        """The old one must not be running."""
        self.standby.follow(self.primary)
        state = "SELECT sync_state FROM pg_stat_replication"
        need(until(lambda: "sync" in self.sql(state).split(), 60), "no standby")

    def fail_over(self, replace: bool = True) -> None:
        """Kills the primary and promotes the standby. Commits wait until the standby is replaced."""
        self.primary.kill()
        self.standby.promote()
        self.primary = self.standby
        if replace:
            self.replace_standby()

    def back_up(self) -> Path:
        backup = self.primary.folder / f"backup{next(self.backups)}"
        self.primary.copy_to(backup)
        return backup

    def restore(self, backup: Path) -> None:
        """Goes back to a backup, which may be another ledger's, and loses all that came after."""
        self.kill()
        shutil.rmtree(self.primary.data)
        run("cp", "-a", backup, self.primary.data)
        self.primary.start()
        if len(self.servers) > 1:
            self.replace_standby()

    def kill(self) -> None:
        for server in self.servers:
            server.kill()
