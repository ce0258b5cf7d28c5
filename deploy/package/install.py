"""Tries the Debian package, the image and the chart: rig/run deploy/package/install.py

A real kube-apiserver admits the chart's pods under the `restricted` policy. No kubelet runs, so this
starts each admitted container with runc, with its own arguments and files, on an address of loopback.
"""

import base64
import gzip
import json
import os
import tarfile
from pathlib import Path
from typing import Any

from rig import network
from rig.bucket import KEY_ID, REGION, SECRET, Minio
from rig.case import expect, expect_soon, say
from rig.postgres import Ledger
from rig.process import EXAMPLES, HOMING, ROOT, Process, Server, run, sh

Object = dict[str, Any]
KUBECONFIG = """
clusters: [{name: k, cluster: {server: "https://localhost:6443", certificate-authority: fleet/ca.pem}}]
users: [{name: k, user: {token: trial}}]
contexts: [{name: k, context: {cluster: k, user: k}}]
current-context: k
"""


def get(*what: str) -> Object:
    return dict(json.loads(run("kubectl", "get", *what, "--output=json").stdout))


def try_the_package() -> None:
    sh("""
        mkdir -p system/var/lib/dpkg
        dpkg --root=$PWD/system --log=dpkg.log --force-depends --force-script-chrootless --install homing_*.deb 2>dpkg.errors
        grep -q ^homing: system/etc/passwd
        cd system/usr/share
        man --local-file man/man1/homing-backend.1.gz | grep -q tunnel
        bash -n bash-completion/completions/homing
        grep -q ^ExecStart=/usr/bin/homing ../../lib/systemd/system/homing-backend.service
    """)
    expect(
        sh("system/usr/bin/homing --version") == sh(f"{HOMING} --version"),
        "another binary is packed",
    )


def try_the_layer() -> None:
    """A runtime gives a new volume the owner of the folder that it covers."""
    layer = max(Path("oci/blobs/sha256").iterdir(), key=lambda it: it.stat().st_size)
    with tarfile.open(layer) as files:
        owned = [it.name for it in files if it.uid]
        end = files.offset
        shared = [it.name for it in files if it.mode == 0o1777]
    expect(shared == ["./tmp"], f"the image's folders for uploads are {shared}")
    expect(owned == ["var/lib/homing"], f"the image's user owns {owned}")
    rest = gzip.decompress(layer.read_bytes())[end:]
    expect(rest.startswith(bytes(1024)), "the image's layer has no end")


def start_cluster() -> None:
    Path("kubeconfig").write_text(KUBECONFIG)
    Path("tokens").write_text("trial,admin,1,system:masters\n")
    os.environ["PATH"] += f":{ROOT}/.tools/kubernetes/bin"
    os.environ.update(
        HOME=os.getcwd(), KUBECONFIG=os.path.abspath("kubeconfig"), GOMAXPROCS="4"
    )
    Process("etcd", "etcd")
    options = """
        --etcd-servers=http://127.0.0.1:2379 --bind-address=127.0.0.1 --advertise-address=192.0.2.1
        --endpoint-reconciler-type=none --service-cluster-ip-range=10.96.0.0/24 --token-auth-file=tokens
        --tls-cert-file=fleet/server.pem --tls-private-key-file=fleet/server.key --service-account-issuer=trial
        --service-account-key-file=fleet/ca.pem --service-account-signing-key-file=fleet/ca.key
    """
    Process("apiserver", "kube-apiserver", *options.split())
    expect_soon(
        lambda: not run("kubectl", "get", "namespace/default", check=False).returncode,
        "Kubernetes",
        120,
    )
    Process(
        "controllers",
        "kube-controller-manager",
        "--kubeconfig=kubeconfig",
        "--leader-elect=false",
        "--secure-port=0",
    )
    sh("kubectl label namespace default pod-security.kubernetes.io/enforce=restricted")


def install_chart() -> list[Object]:
    """Follows the manual, and gives the pods."""
    # It stands for a pod's default route, which the chart has each balancer watch.
    sh("ip route add 198.51.100.1 dev lo")
    # Some editors begin a file with a byte order mark.
    Path("settings.toml").write_text(f"""\ufeff
        [courier]
        photos = "s3://photos"
        ledger = "{Ledger().url()}"
        s3 = {{ endpoint = "{Minio().start().endpoint}", region = "{REGION}", keys = "s3.keys" }}
    """)
    sh(f"""
        kubectl create secret generic homing-fleet --from-file fleet/fleet.secret
        kubectl create secret tls homing-certificate --cert fleet/server.pem --key fleet/server.key
        kubectl create secret generic homing-backend --from-file fleet/token.key --from-literal 's3.keys={KEY_ID} {SECRET}'
        helm install homing {ROOT}/deploy/chart --set image=homing,podNetwork=127.0.0.0/16 --set-file settings=settings.toml
    """)
    expect_soon(lambda: len(get("pods")["items"]) == 6, "the pods' admission", 120)
    return list(get("pods")["items"])


def make_volumes(pod: Object) -> None:
    for volume in pod["spec"]["volumes"]:
        folder = Path(pod["metadata"]["name"], volume["name"])
        folder.mkdir(parents=True)
        for source in volume.get("projected", {}).get("sources", []):
            paths = {it["key"]: it["path"] for it in source["secret"].get("items", [])}
            for key, data in get("secret", source["secret"]["name"])["data"].items():
                file = folder / paths.get(key, key)
                file.write_bytes(base64.b64decode(data))
                file.chmod(volume["projected"]["defaultMode"])
        run("chgrp", "-R", pod["spec"]["securityContext"]["fsGroup"], folder)
        folder.chmod(0o770)


class Container(Server):
    """It has the image's user, a root that cannot be written, and no capability."""

    def __init__(self, pod: Object, spec: Object) -> None:
        name = f"{pod['metadata']['name']}-{spec['args'][0]}"
        super().__init__(
            name,
            "runc",
            "--root=runc",
            "run",
            "--bundle",
            name,
            f"{Path.cwd().name}-{name}",
        )
        self.ip, self.probe = pod["ip"], spec["readinessProbe"]["httpGet"]
        config = json.loads(Path("image/config.json").read_text())
        config["root"] = {"path": os.path.abspath("image/rootfs"), "readonly": True}
        config["process"] |= {"terminal": False, "capabilities": {}}
        config["process"]["args"] += [
            it.replace("$(POD_IP)", self.ip) for it in spec["args"]
        ]
        config["linux"]["namespaces"].remove({"type": "network"})
        mounts = {
            it["mountPath"]: Path(pod["metadata"]["name"], it["name"])
            for it in spec["volumeMounts"]
        }
        writable = {
            it["mountPath"] for it in spec["volumeMounts"] if not it.get("readOnly")
        }
        for inside, outside in (mounts | {"/etc/hosts": Path("hosts")}).items():
            options = ["bind", "rw" if inside in writable else "ro"]
            config["mounts"].append(
                {
                    "destination": inside,
                    "source": str(outside.absolute()),
                    "options": options,
                }
            )
        Path(name).mkdir()
        Path(name, "config.json").write_text(json.dumps(config))

    def is_up(self) -> bool:
        return network.get(self.ip, self.probe["port"], self.probe["path"])[0] == 200


def main() -> None:
    run(ROOT / "deploy/package/build", HOMING, ".")
    try_the_package()
    sh(f"""
        mkdir oci && tar -C oci -xf homing-*.oci.tar && umoci unpack --image oci:$(umoci list --layout oci) image
        {HOMING} init --dir fleet --balancers 3 --balancer unused:4434 --backend-network 127.0.0.0/16 --name localhost
    """)
    expect(
        json.loads(Path("image/config.json").read_text())["process"]["user"]["uid"],
        "the image runs as root",
    )
    try_the_layer()
    start_cluster()
    pods: list[Object] = [
        pod | {"ip": f"127.0.1.{n}"} for n, pod in enumerate(install_chart(), 1)
    ]
    selector = get("service/homing-balancers")["spec"]["selector"]
    seeds = [
        it["ip"] for it in pods if selector.items() <= it["metadata"]["labels"].items()
    ]
    network.resolve("\n".join(f"{ip} homing-balancers" for ip in seeds))
    for pod in pods:
        make_volumes(pod)
    nodes = [Container(pod, it) for pod in pods for it in pod["spec"]["containers"]]
    for node in nodes:
        node.launch()
    run(
        *Container(
            pods[0], pods[0]["spec"]["containers"][0] | {"args": ["photos", "create"]}
        ).argv
    )
    expect_soon(lambda: all(it.is_up() for it in nodes), "every container")
    token = sh(f"{HOMING} token --config fleet/homing.toml ann")
    # It is too large to wait in memory.
    Path("photo").write_bytes(bytes(1_000_000))
    for ip in seeds:
        run(
            "timeout",
            60,
            EXAMPLES / "upload",
            f"{ip}:4433",
            "localhost",
            "fleet/ca.pem",
            token,
            ip,
            "photo",
        )
    expect({it.stop() for it in nodes} == {0}, "a container does not drain")
    say(
        f"{len(nodes)} containers took photos through {len(seeds)} balancers, and drained"
    )


main()
