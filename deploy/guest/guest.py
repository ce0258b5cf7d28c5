"""A machine in QEMU that runs one script from `/trial` as it boots. It is 10.0.0.1, and this one is 10.0.0.254."""

import shutil
from pathlib import Path

from rig.process import HOMING, ROOT, Process, run, sh

DEBIAN = (ROOT / ".tools/guest").resolve()
OUTPUT = Path("guest.log")
HOST = "10.0.0.254"
UNIT = """[Service]
Type=idle
WorkingDirectory=/trial
ExecStart=/bin/bash -eu script
ExecStopPost=/sbin/poweroff -f
StandardOutput=file:/dev/ttyS0
"""


def prepare() -> Path:
    """Gives the folder that becomes `/trial`, with the package and the image in it."""
    sh(f"""
        mkdir -p additions/trial root
        ip tuntap add guest mode tap
        ip address add {HOST}/16 dev guest
        ip link set guest up
    """)
    run(ROOT / "deploy/package/build", HOMING, "additions/trial")
    return Path("additions/trial")


def boot(script: str) -> Process:
    shutil.copy(Path(__file__).with_name(script), "additions/trial/script")
    units = Path("additions/etc/systemd/system")
    (units / "multi-user.target.wants").mkdir(parents=True)
    (units / "trial.service").write_text(UNIT)
    (units / "multi-user.target.wants/trial.service").symlink_to("../trial.service")
    (units / "serial-getty@ttyS0.service").symlink_to("/dev/null")
    sh(f"""
        mount -t overlay overlay -o lowerdir=additions:{DEBIAN} root
        mke2fs -q -t ext4 -d root disk 3G
    """)
    [kernel], [initrd] = DEBIAN.glob("boot/vmlinuz-*"), DEBIAN.glob("boot/initrd.img-*")
    options = f"""
        -accel tcg,thread=multi -cpu max -smp 4 -m 3G -display none -serial stdio -no-reboot
        -kernel {kernel} -initrd {initrd} -drive file=disk,format=raw,if=virtio,cache=unsafe
        -device virtio-rng -nic tap,ifname=guest,script=no,model=virtio-net-pci
    """
    line = "root=/dev/vda rw console=ttyS0 quiet mitigations=off net.ifnames=0"
    return Process(
        "qemu", "qemu-system-x86_64", *options.split(), "-append", line, output=OUTPUT
    )
