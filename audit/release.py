"""The last release's programs, from which the upgrades start."""

import os
from pathlib import Path

from rig.process import ROOT, sh

COMMIT = "c18dcb62"
TARGET = Path(os.environ.get("CARGO_TARGET_DIR", ROOT / "target")).absolute()
TREE = TARGET / f"audit-{COMMIT}"
BUILT = TREE / "target/release"
HOMING = ROOT / os.environ.get("RELEASED_HOMING", BUILT / "homing")
AUDIT_PHONE, RECORDER_PHONES = BUILT / "audit-phone", BUILT / "recorder-phones"


def build() -> None:
    """The release had no recorder, so today's phones are built on its crates."""
    cargo = f"cargo build -q --release --target-dir {BUILT.parent}"
    sh(f"""mkdir -p {TREE}; git archive {COMMIT} | tar -x -C {TREE}; cd {TREE}
        cp -aT {ROOT}/recorder/phones crates/recorder-phones
        {cargo} --manifest-path audit/phone/Cargo.toml
        {cargo} -p recorder-phones --no-default-features
        [ -n "$RELEASED_HOMING" ] || {cargo}""")
