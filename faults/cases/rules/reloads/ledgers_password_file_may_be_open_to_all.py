"""The file with the ledger's password can be read by every user."""

from pathlib import Path

from rig import config
from rig.case import case, expect, need
from rig.fleet import Fleet
from rig.postgres import Ledger


@case()
def ledgers_password_file_may_be_open_to_all(control: bool) -> None:
    """In the control, the password is in the URL, and the settings are open to all."""
    ledger = Ledger()
    fleet, file = Fleet(ledger=ledger), Path("ledger.password").absolute()
    file.write_text("secret\n")
    url = f"{ledger.url()}&password_file={file}"
    if control:
        url, file = ledger.url().replace("homing@", "homing:secret@"), fleet.config
    config.put(fleet.config, "courier.ledger", url)
    file.chmod(0o600)
    need(not fleet.homing("check", check=False).returncode, "a private file is refused")
    file.chmod(0o644)
    expect(
        fleet.homing("check", check=False).returncode,
        "`check` passes a password file of mode 644",
    )
