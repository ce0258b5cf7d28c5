"""A backend runs as the chart's pod does, and a phone sends it a photo of 1 MB. It needs `helm`.

The container is a chroot with the files that deploy/package/build puts in the image. Its mounts, its
environment and whether its root can be written come from the rendered chart.
"""

import random
import re
import shutil

from faults.kit.tools import send
from rig.case import case, expect, need, say, until
from rig.fleet import PUBLIC, Fleet, wait_ready
from rig.process import HOMING, ROOT, run, sh, tool


def backend_pod() -> str:
    helm = tool("helm")
    values = "--set", "image=homing,podNetwork=127.0.1.0/24"
    text = run(helm, "template", "homing", ROOT / "deploy/chart", *values).stdout
    [deployment] = [it for it in text.split("\n---") if "kind: Deployment" in it]
    return deployment


@case()
def chart_cannot_store_a_large_or_slow_photo(control: bool) -> None:
    """In the control, the pod has an empty volume at /tmp too."""
    pod, fleet = backend_pod(), Fleet(on_minio=True)
    volumes = re.findall(r"mountPath: ([\w/.-]+) }", pod) + ["/tmp"] * control
    variables = re.findall(r'name: (\w+), value: "?([^" ]+)', pod)
    is_read_only = "readOnlyRootFilesystem: true" in pod
    say(f"{volumes=} {variables=} {is_read_only=}")
    fleet.balancer(listen=PUBLIC).start()
    backend = fleet.backend(program=HOMING)
    sh(f"""
        mkdir root; mount -t tmpfs -o mode=755 none root
        install -D {HOMING} root/usr/bin/homing
        ldd {HOMING} | grep -o '/[^ ]*' | xargs cp --parents --dereference -t root /etc/ssl/certs/ca-certificates.crt
        mkdir root/etc/homing root/proc root/dev
        find {backend.folder} -maxdepth 1 -type f | xargs install -m 440 -g 65532 -t root/etc/homing
        mount -t proc none root/proc
        for path in {" ".join(volumes)}; do mkdir -p root$path; mount -t tmpfs none root$path; done
        {"mount -o remount,ro root" * is_read_only}
    """)
    backend.set_option("--config", "/etc/homing/homing.toml")
    chroot = shutil.which("chroot") or "chroot"
    enter = [
        "env",
        "-i",
        *map("=".join, variables),
        chroot,
        "--userspec=65532:65532",
        "root",
    ]
    backend.argv = [
        *enter,
        "/usr/bin/homing",
        *backend.argv[1:],
        "--state=/var/lib/homing/backend",
    ]
    wait_ready(backend.start(), *fleet.balancers)
    need(
        until(lambda: backend.metric("homing_photo_store_ready"), 30),
        "the store is not ready",
    )
    photo = random.Random(1).randbytes(1_000_000)
    need(
        send(fleet.ca, fleet.token(), "small", photo[:100_000]) == "receipt",
        "a small photo fails",
    )

    outcome = send(fleet.ca, fleet.token(), "large", photo, 25)
    causes = re.findall(r"cannot keep a photo in [^;]*", backend.process.log())
    ready = backend.metric("homing_photo_store_ready")
    expect(
        outcome == "receipt",
        f"a photo of 1 MB gets {outcome}, and photo_store_ready is {ready}: {causes[:1]}",
    )
