"""Firefox, with no screen."""

from pathlib import Path

from rig.process import Process, run


def start(home: Path, url: str) -> None:
    """It trusts the root of the fleet in `home`. By default it would then use no HTTP/3 under that root."""
    (profile := home / "firefox").mkdir()
    root = "-n", "fleet", "-t", "C,,", "-i", home / "ca.pem"
    run("certutil", "-A", "-d", f"sql:{profile}", *root)
    (profile / "user.js").write_text(
        'user_pref("network.http.http3.disable_when_third_party_roots_found", false);'
    )
    command = "firefox-esr", "--headless", "--no-remote", "--profile", profile
    Process("firefox", "env", f"HOME={profile}", *command, url)
