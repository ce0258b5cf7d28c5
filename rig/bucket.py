"""A bucket named `photos`, on MinIO or Garage, as a fleet's store."""

import shutil
from collections.abc import Sequence
from pathlib import Path

from rig import config, network
from rig.process import Server, Word, as_group, run, tool

# Garage takes keys of this form only.
KEY_ID, SECRET = "GK" + "ab" * 12, "cd" * 32
PORT, REGION = 8333, "us-east-1"


def write_keys(file: Path) -> Path:
    file.touch(0o600)
    file.write_text(f"{KEY_ID} {SECRET}\n")
    return file.absolute()


def name_in(settings: Path, endpoint: str = f"http://127.0.0.1:{PORT}") -> None:
    """Points a settings file at a service."""
    keys = write_keys(settings.with_name("s3.keys")).name
    s3 = {"endpoint": endpoint, "region": REGION, "keys": keys}
    config.put(settings, "courier.s3", s3)
    config.put(settings, "courier.photos", "s3://photos")


class Bucket(Server):
    """One process of an S3 service."""

    def __init__(self, name: str, number: int, host: str) -> None:
        super().__init__(name)
        self.host, self.port = host, network.free_port(PORT + number)
        self.endpoint = f"http://{host}:{self.port}"
        self.folder = Path(name).absolute()
        self.folder.mkdir()

    def options(self) -> list[str]:
        """They point a `homing` command at this process."""
        keys = write_keys(Path("s3.keys"))
        s3 = f"endpoint={self.endpoint}", f"region={REGION}", f"keys={keys}"
        settings = "photos=s3://photos", *(f"s3.{it}" for it in s3)
        return [f"--set=courier.{it}" for it in settings]


class Minio(Bucket):
    """It is not started yet."""

    def __init__(self, name: str = "minio", host: str = "127.0.0.1") -> None:
        super().__init__(name, 0, host)
        (self.folder / "photos").mkdir()
        login = f"MINIO_ROOT_USER={KEY_ID}", f"MINIO_ROOT_PASSWORD={SECRET}"
        quiet = "MINIO_BROWSER=off", "MINIO_UPDATE=off", "MINIO_CI_CD=1", "GOMAXPROCS=2"
        self.argv = ["env", *login, *quiet, tool("minio")]
        self.argv += ["server", self.folder, "--address", f"{host}:{self.port}"]
        self.argv += ["--config-dir", f"{self.folder}-config"]

    def is_up(self) -> bool:
        return network.get(self.host, self.port, "/minio/health/cluster")[0] == 200


def start(settings: Path) -> Minio:
    """Starts MinIO, and names it in these settings."""
    minio = Minio().start()
    name_in(settings, minio.endpoint)
    return minio


class GarageNode(Bucket):
    def __init__(
        self, number: int, copies: int, host: str, enter: Sequence[str]
    ) -> None:
        super().__init__(f"garage{number}", number, host)
        self.rpc_port = network.free_port(3901 + number)
        settings = self.folder.with_suffix(".toml")
        settings.write_text(f"""
            metadata_dir = "{self.folder}/meta"
            data_dir = "{self.folder}/data"
            replication_factor = {copies}
            metadata_fsync = true
            data_fsync = true
            compression_level = "none"
            rpc_bind_addr = "127.0.0.1:{self.rpc_port}"
            rpc_public_addr = "127.0.0.1:{self.rpc_port}"
            rpc_secret = "{SECRET}"
            [s3_api]
            s3_region = "{REGION}"
            api_bind_addr = "{host}:{self.port}"
        """)
        self.garage: list[Word] = [tool("garage"), "-c", settings]
        quiet = "env", "RUST_LOG=warn", "TOKIO_WORKER_THREADS=4"
        self.argv = [*enter, *quiet, *self.garage, "server"]

    def is_up(self) -> bool:
        return network.listens(self.host, self.port) and network.listens(
            "127.0.0.1", self.rpc_port
        )

    def ask(self, *words: Word) -> str:
        return run(*self.garage, *words).stdout.strip()

    def identity(self) -> str:
        return self.ask("node", "id", "-q")


class Garage:
    """It runs once it is made. Every node holds a copy of every photo, and syncs it.

    With `groups`, node N runs as group `groups + N`.
    """

    def __init__(
        self, size: int = 3, host: str = "127.0.0.1", groups: int | None = None
    ) -> None:
        self.nodes: list[GarageNode] = []
        self.layout = 0
        for n in range(size):
            group = as_group(groups + n) if groups else []
            self.nodes.append(GarageNode(n, size, host, group).start())
            self.admit(self.nodes[n])
        self.apply()
        ask = self.nodes[0].ask
        ask("bucket", "create", "photos")
        ask("key", "import", "--yes", KEY_ID, SECRET)
        ask("bucket", "allow", "--read", "--write", "photos", "--key", KEY_ID)

    def admit(self, node: GarageNode, *options: str) -> None:
        identity = node.identity()
        for other in self.nodes:
            if other is not node:
                other.ask("node", "connect", identity)
        place = "-z", node.name, "-c", "20G", identity[:16]
        self.nodes[0].ask("layout", "assign", *place, *options)

    def apply(self) -> None:
        self.layout += 1
        self.nodes[0].ask("layout", "apply", "--version", self.layout)

    def wipe(self, node: GarageNode) -> None:
        """Replaces a node other than the first with an empty one, as Garage's manual says to."""
        old, ask = node.identity()[:16], self.nodes[0].ask
        node.kill()
        shutil.rmtree(node.folder)
        self.admit(node.start(), "--replace", old)
        self.apply()
        version = "--version", self.layout
        ask("layout", "skip-dead-nodes", *version, "--allow-missing-data")
        ask("repair", "-a", "--yes", "tables")
        ask("repair", "-a", "--yes", "blocks")
