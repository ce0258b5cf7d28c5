"""Measures an idle courier: its memory, and its wake-ups and traffic scaled to an hour.

    cargo build --profile mobile -p homing-mobile --lib --example idle
    rig/run crates/homing-mobile/e2e/idle.py $PWD/target/mobile/examples/idle SECONDS wifi [cell]

Its timers repeat every minute, so give a whole number of minutes.
"""

import re
import sys
import time
from pathlib import Path

from rig.case import expect
from rig.network import Device
from rig.process import Process, sh
from rig.up import Up

PUBLIC_IP = "192.0.2.1"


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


def main(app: str, seconds: str, *networks: str) -> None:
    sh(f"ip address add {PUBLIC_IP} dev lo")
    fleet = Up("--threads=1", "--listen", f"{PUBLIC_IP}:443")
    device = Device(*networks)
    login = fleet.public, fleet.ca, fleet.token()
    phone = Process("phone", *device.enter, app, *login, "phone", *networks)
    expect("refusal: None" in (phone.line(60) or ""), "the photo got no receipt")
    process = Path(f"/proc/{phone.child.pid}")
    # By then the threads that wrote the photo have ended.
    time.sleep(32)
    before = counters(process)
    time.sleep(int(seconds))
    for name, after in counters(process).items():
        print(f"{name} an hour: {(after - before[name]) * 3600 // int(seconds)}")
    for field in "Threads", "RssAnon", "RssFile", "VmHWM":
        print(f"{field}: {status(process / 'status', field)}")


if __name__ == "__main__":
    main(*sys.argv[1:])
