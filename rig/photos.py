"""Reads a photo store and its ledger without the product's help."""

import fcntl
import re
import sqlite3
from contextlib import closing, suppress
from pathlib import Path

from minio import Minio, S3Error
from minio.error import MinioException
from urllib3.exceptions import HTTPError

from rig.bucket import KEY_ID, REGION, SECRET
from rig.postgres import Ledger

# What reading raises while a service is down.
OUTAGES = MinioException, HTTPError


def escape(name: str) -> str:
    """A name as it stands in a NATS subject and in a photo's key."""
    escaped = re.sub(rb"[^\w-]", lambda byte: b"%%%02X" % byte[0][0], name.encode())
    return escaped.decode()


def name_of(driver: str, delivery: str, item: str = "") -> str:
    return f"{escape(driver)}/{escape(delivery)}{item and '.items/'}{escape(item)}"


def name_in(key: str) -> str:
    """The name of the item that a key is for."""
    return key.split("/", 2)[2].rsplit(".", 1)[0]


class Folder:
    def __init__(self, root: Path) -> None:
        self.root = root

    def keys(self, under: str) -> list[str]:
        files = (it for it in (self.root / under).rglob("*") if it.is_file())
        return [str(it.relative_to(self.root)) for it in files]

    def read(self, key: str) -> bytes | None:
        with suppress(FileNotFoundError):
            return (self.root / key).read_bytes()
        return None

    def abandoned(self) -> list[str]:
        """Half-written files that no living process holds."""
        found = []
        for key in self.keys("v2/incoming"):
            with suppress(OSError), (self.root / key).open() as file:
                fcntl.flock(file, fcntl.LOCK_SH | fcntl.LOCK_NB)
                found.append(key)
        return found


class Bucket:
    def __init__(self, endpoint: str) -> None:
        host = endpoint.removeprefix("http://")
        self.s3 = Minio(host, KEY_ID, SECRET, secure=False, region=REGION)

    def keys(self, under: str) -> list[str]:
        found = self.s3.list_objects("photos", f"{under}/", recursive=True)
        return [str(it.object_name) for it in found]

    def read(self, key: str) -> bytes | None:
        try:
            return self.s3.get_object("photos", key).data
        except S3Error as error:
            if error.code != "NoSuchKey":
                raise
            return None

    def abandoned(self) -> list[str]:
        return []


def open_store(where: str) -> Folder | Bucket:
    return Bucket(where) if where.startswith("http") else Folder(Path(where))


def written(store: Folder | Bucket) -> list[str]:
    """The key of every write of a photo, whether or not it got a receipt."""
    return [it for it in store.keys("v2/photos") if not it.startswith("v2/photos/.")]


def column(ledger: Ledger | Folder, name: str) -> dict[str, bytes]:
    """One column of the receipts, by their items' names. A folder stands for its own ledger."""
    if isinstance(ledger, Folder):
        with closing(sqlite3.connect(ledger.root / "v2/ledger.sqlite")) as file:
            query = f"SELECT hex(driver), hex(delivery), hex({name}) FROM photos"
            rows = file.execute(query).fetchall()
    else:
        lines = ledger.sql(f"SELECT driver, delivery, {name} FROM photos").split()
        rows = [line.replace("\\x", "").split("|") for line in lines]
    return {
        name_of(*(it.decode() for it in (driver, *item.split(b"\xff")))): value
        for driver, item, value in (map(bytes.fromhex, row) for row in rows)
    }


def receipts(ledger: Ledger | Folder) -> dict[str, str]:
    """By an item's name, its key."""
    return {name: key.decode() for name, key in column(ledger, "object").items()}


def small_items(ledger: Ledger | Folder) -> dict[str, bytes]:
    """The bodies that the ledger holds itself."""
    extras = column(ledger, "extras").items()
    return {
        name: it[3 + int.from_bytes(it[1:3]) :]
        for name, it in extras
        if it[:1] == b"\2"
    }


def stray_pieces(store: Folder | Bucket, ledger: Ledger) -> list[str]:
    """The pieces that have no row, and that no backend would ever clear."""
    rows = ledger.sql("SELECT convert_from(object, 'UTF8') FROM pieces").split()
    return sorted(set(store.keys("v2/photos/.pieces")) - set(rows))
