"""Chromium, with no screen."""

import os
from pathlib import Path

from rig.process import Process, sh


def start(home: Path, url: str, *options: str) -> None:
    """It trusts the certificate of the fleet in `home`."""
    key_hash = sh(
        f"openssl x509 -in '{home}/server.pem' -pubkey -noout"
        " | openssl pkey -pubin -outform der | openssl dgst -sha256 -binary | base64"
    )
    command = [
        "chromium",
        "--headless",
        "--disable-gpu",
        "--no-first-run",
        "--enable-logging=stderr",
        "--no-proxy-server",
        "--disable-background-networking",
        "--disable-component-update",
        *(["--no-sandbox"] if os.geteuid() == 0 else []),
        f"--user-data-dir={home}/chromium",
        f"--ignore-certificate-errors-spki-list={key_hash}",
    ]
    Process("chromium", *command, *options, url)
