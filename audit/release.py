"""The last release's programs, from which the upgrades start."""

from rig.process import ROOT, release, run

COMMIT = "cf46680e"
HOMING, AUDIT_PHONE, RECORDER_PHONES = (
    release(COMMIT, it) for it in ("homing", "audit-phone", "recorder-phones")
)


def build() -> None:
    run(ROOT / "rig/build-release", COMMIT)
