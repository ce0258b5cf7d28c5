"""A bucket on MinIO, as a fleet's store."""

import http.client
from pathlib import Path

from rig.case import need, until
from rig.process import Process

KEY_ID, SECRET, PORT = "homing", "homing-secret", 8333


def is_up() -> bool:
    link = http.client.HTTPConnection("127.0.0.1", PORT, timeout=10)
    try:
        link.request("GET", "/minio/health/cluster")
        return link.getresponse().status == 200
    except ConnectionError:
        return False
    finally:
        link.close()


def start(config: Path) -> None:
    """Starts it, and names it in these settings."""
    Path("minio/photos").mkdir(parents=True)
    login = f"MINIO_ROOT_USER={KEY_ID}", f"MINIO_ROOT_PASSWORD={SECRET}"
    quiet = "MINIO_BROWSER=off", "MINIO_UPDATE=off", "MINIO_CI_CD=1", "GOMAXPROCS=2"
    server = "minio", "server", "minio", "--address", f"127.0.0.1:{PORT}"
    Process("minio", "env", *login, *quiet, *server, "--config-dir", "minio-config")
    need(until(is_up, 60), "MinIO did not start")
    name_in(config)


def name_in(config: Path) -> None:
    """Points these settings at the service on `PORT`."""
    keys = config.with_name("s3.keys")
    keys.touch(0o600)
    keys.write_text(f"{KEY_ID} {SECRET}\n")
    s3 = f'endpoint = "http://127.0.0.1:{PORT}", region = "us-east-1", keys = "s3.keys"'
    with config.open("a") as file:
        file.write(f'\n[courier]\nphotos = "s3://photos"\ns3 = {{ {s3} }}\n')
