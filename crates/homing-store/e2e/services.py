#!/usr/bin/env python3
"""Runs Garage or MinIO on loopback, with a bucket `photos`, until it is stopped.

Once the service is ready, DIR/options holds the options that point a `homing` command at it, one a line.
The programs come from conda-forge, into `.tools/`, unless they are on the PATH.
"""

import argparse
import os
import secrets
import shutil
import signal
import socket
import subprocess
import sys
import time
from collections.abc import Callable
from pathlib import Path
from typing import Self

TOOLS = Path(__file__).resolve().parents[3] / ".tools"
REGION = "us-east-1"
KEY_ID, SECRET = "GK" + secrets.token_hex(12), secrets.token_hex(32)
GIVEN_PORTS: set[int] = set()


def program(name: str, package: str) -> str:
    """The path of a program, which is installed if need be."""
    installed = TOOLS / name / "bin" / name
    if not installed.exists():
        if found := shutil.which(name):
            return found
        create = [
            "micromamba",
            "create",
            "--yes",
            "--quiet",
            "--prefix",
            str(TOOLS / name),
        ]
        subprocess.run(
            [*create, "-c", "conda-forge", package], check=True, stdout=sys.stderr
        )
    return str(installed)


def free_port() -> int:
    """Gives no port twice, as the kernel may once the probe is closed."""
    while True:
        with socket.socket() as probe:
            probe.bind(("127.0.0.1", 0))
            port = int(probe.getsockname()[1])
        if port not in GIVEN_PORTS:
            GIVEN_PORTS.add(port)
            return port


def until(what: str, holds: Callable[[], object], seconds: float = 60) -> None:
    deadline = time.monotonic() + seconds
    while not holds():
        if time.monotonic() > deadline:
            raise TimeoutError(f"waited {seconds} s for {what}")
        time.sleep(0.1)


def listens(port: int) -> bool:
    with socket.socket() as probe:
        return probe.connect_ex(("127.0.0.1", port)) == 0


class Service:
    """The processes of one S3 service. Leaving a `with` block kills them."""

    def __init__(self, folder: Path, nodes: int) -> None:
        self.folder = folder.resolve()
        self.folder.mkdir(parents=True, exist_ok=True)
        self.ports = [free_port() for _ in range(nodes)]
        self.processes: dict[int, subprocess.Popen[bytes]] = {}
        self.keys = self.folder / "s3.keys"
        self.keys.touch(0o600)
        self.keys.write_text(f"{KEY_ID} {SECRET}\n")

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *_: object) -> None:
        for node in list(self.processes):
            self.kill(node)

    def options(self, node: int = 0) -> list[str]:
        settings = [
            "photos=s3://photos",
            f"s3.endpoint=http://127.0.0.1:{self.ports[node]}",
            f"s3.region={REGION}",
            f"s3.keys={self.keys}",
        ]
        return [f"--set=courier.{setting}" for setting in settings]

    def group(self, node: int) -> int | None:
        """The group that a node runs as, if not this script's."""
        return None

    def spawn(self, node: int, argv: list[str], **environment: str) -> None:
        with (self.folder / f"{node}.log").open("ab") as log:
            env = os.environ | environment
            self.processes[node] = subprocess.Popen(
                argv, stdout=log, stderr=log, env=env, group=self.group(node)
            )
        until(f"store node {node} to listen", lambda: listens(self.ports[node]))

    def kill(self, node: int) -> None:
        process = self.processes.pop(node)
        process.kill()
        process.wait()

    def create(self) -> None:
        raise NotImplementedError


class Minio(Service):
    def __init__(self, folder: Path) -> None:
        super().__init__(folder, 1)

    def create(self) -> None:
        (self.folder / "data/photos").mkdir(parents=True)
        argv = [program("minio", "minio-server"), "server", str(self.folder / "data")]
        self.spawn(
            0,
            [
                *argv,
                "--address",
                f"127.0.0.1:{self.ports[0]}",
                "--config-dir",
                str(self.folder / "config"),
            ],
            MINIO_ROOT_USER=KEY_ID,
            MINIO_ROOT_PASSWORD=SECRET,
            MINIO_BROWSER="off",
            MINIO_UPDATE="off",
        )
        until("MinIO to start", lambda: "Docs:" in (self.folder / "0.log").read_text())


class Garage(Service):
    """Every node holds a copy of every photo, and syncs it."""

    def __init__(self, folder: Path, nodes: int = 3) -> None:
        super().__init__(folder, nodes)
        self.garage = program("garage", "garage")
        self.rpc_ports = [free_port() for _ in range(nodes)]
        self.layout = 0
        for node in range(nodes):
            (self.folder / f"{node}.toml").write_text(f"""
                metadata_dir = "{self.folder}/{node}/meta"
                data_dir = "{self.folder}/{node}/data"
                replication_factor = {nodes}
                metadata_fsync = true
                data_fsync = true
                compression_level = "none"
                rpc_bind_addr = "127.0.0.1:{self.rpc_ports[node]}"
                rpc_public_addr = "127.0.0.1:{self.rpc_ports[node]}"
                rpc_secret = "{SECRET}"
                [s3_api]
                s3_region = "{REGION}"
                api_bind_addr = "127.0.0.1:{self.ports[node]}"
            """)

    def command(self, node: int, *words: str) -> list[str]:
        return [self.garage, "-c", str(self.folder / f"{node}.toml"), *words]

    def ask(self, node: int, *words: str) -> str:
        done = subprocess.run(
            self.command(node, *words), capture_output=True, text=True, check=False
        )
        if done.returncode:
            raise RuntimeError(f"garage {' '.join(words[:2])}: {done.stderr}")
        return done.stdout.strip()

    def start(self, node: int) -> None:
        self.spawn(
            node,
            self.command(node, "server"),
            RUST_LOG="warn",
            TOKIO_WORKER_THREADS="4",
        )
        until(f"Garage node {node}", lambda: listens(self.rpc_ports[node]))

    def name(self, node: int) -> str:
        return self.ask(node, "node", "id", "-q")

    def admit(self, node: int, *options: str) -> None:
        if node:
            self.ask(0, "node", "connect", self.name(node))
        self.ask(
            0,
            "layout",
            "assign",
            "-z",
            f"z{node}",
            "-c",
            "20G",
            self.name(node)[:16],
            *options,
        )

    def apply(self) -> None:
        self.layout += 1
        self.ask(0, "layout", "apply", "--version", str(self.layout))

    def create(self) -> None:
        for node in range(len(self.ports)):
            self.start(node)
            self.admit(node)
        self.apply()
        self.ask(0, "bucket", "create", "photos")
        self.ask(0, "key", "import", "--yes", KEY_ID, SECRET)
        self.ask(0, "bucket", "allow", "--read", "--write", "photos", "--key", KEY_ID)

    def wipe(self, node: int) -> None:
        """Replaces a node other than the first with an empty one, as Garage's manual says to."""
        old = self.name(node)[:16]
        self.kill(node)
        shutil.rmtree(self.folder / str(node))
        self.start(node)
        for other in range(1, len(self.ports)):
            if other != node:
                self.ask(other, "node", "connect", self.name(node))
        self.admit(node, "--replace", old)
        self.apply()
        self.ask(
            0,
            "layout",
            "skip-dead-nodes",
            "--version",
            str(self.layout),
            "--allow-missing-data",
        )
        self.ask(0, "repair", "-a", "--yes", "tables")
        self.ask(0, "repair", "-a", "--yes", "blocks")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("kind", choices=["garage", "minio"])
    parser.add_argument("dir", type=Path, help="a new folder for its data")
    parser.add_argument("--nodes", type=int, default=3, help="of Garage")
    args = parser.parse_args()
    signal.signal(signal.SIGTERM, lambda *_: sys.exit())
    with (
        Garage(args.dir, args.nodes)
        if args.kind == "garage"
        else Minio(args.dir) as service
    ):
        service.create()
        (args.dir / "options.new").write_text("\n".join(service.options()) + "\n")
        (args.dir / "options.new").rename(args.dir / "options")
        signal.pause()


if __name__ == "__main__":
    main()
