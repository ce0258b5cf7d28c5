"""Measures an idle courier: its memory, and its wake-ups and traffic scaled to an hour.

    cargo build --profile mobile -p homing-mobile --lib --example idle
    unshare -rnpf --mount-proc python3 idle.py HOMING target/mobile/examples/idle SECONDS wifi [cell]

Its timers repeat every minute, so give a whole number of minutes.
"""

import re
import sys
import tempfile
import time
from pathlib import Path

from rig import check, shell, start_fleet
from roaming import PUBLIC_IP, Laptop


def status(path: Path, field: str) -> int:
    (value,) = re.findall(rf"^{field}:\s+(\d+)", path.read_text(), re.MULTILINE)
    return int(value)


def network_total(table: Path, group: str, *fields: str) -> int:
    lines = table.read_text().splitlines()
    names, values = (line.split() for line in lines if line.startswith(f"{group}:"))
    return sum(int(values[names.index(field)]) for field in fields)


def counters(process: Path) -> dict[str, int]:
    threads = process.glob("task/*/status")
    return {
        "wake-ups": sum(
            status(thread, "voluntary_ctxt_switches") for thread in threads
        ),
        "datagrams sent": network_total(process / "net/snmp", "Udp", "OutDatagrams"),
        "datagrams received": network_total(process / "net/snmp", "Udp", "InDatagrams"),
        "IP bytes, both ways": network_total(
            process / "net/netstat", "IpExt", "InOctets", "OutOctets"
        ),
    }


def main(folder: Path, homing: str, app: str, seconds: str, *networks: str) -> None:
    shell(f"ip link set lo up; ip address add {PUBLIC_IP} dev lo")
    start_fleet(homing, folder, "--listen", f"{PUBLIC_IP}:443")
    token = shell(f"'{homing}' token ann --config {folder}/homing.toml")
    device = Laptop()
    for metric, name in enumerate(networks):
        device.join(name, metric)
    phone = device.start(
        f"'{app}' {PUBLIC_IP}:443 {folder}/ca.pem {token} {folder}/phone {' '.join(networks)}"
    )
    assert phone.stdout
    check(b"refusal: None" in phone.stdout.readline(), "the photo got no receipt")
    process = Path(f"/proc/{phone.pid}")
    # By then the threads that wrote the photo have ended.
    time.sleep(32)
    before = counters(process)
    time.sleep(int(seconds))
    for name, after in counters(process).items():
        print(f"{name} an hour: {(after - before[name]) * 3600 // int(seconds)}")
    for field in "Threads", "RssAnon", "RssFile", "VmHWM":
        print(f"{field}: {status(process / 'status', field)}")


if __name__ == "__main__":
    with tempfile.TemporaryDirectory(ignore_cleanup_errors=True) as scratch:
        main(Path(scratch), *sys.argv[1:])
