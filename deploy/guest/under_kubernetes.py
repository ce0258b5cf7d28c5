"""Installs the chart on one machine with a real kubelet and kube-proxy, and rolls its pods under an open chat."""

import os
import shutil
import socket
import socketserver
import struct
import threading
from pathlib import Path

import guest

from rig import gateway
from rig.case import expect, expect_soon, say, until
from rig.process import HOMING, ROOT, Process, run, sh

TOOLS = ROOT / ".tools/kubelet/bin"
PUBLIC_IP = "203.0.113.7"
BALANCERS = b"\x10homing-balancers\x07default\x03svc\x07cluster\x05local\0"
KUBECONFIG = f"""
clusters: [{{name: k, cluster: {{server: "https://{guest.HOST}:6443", certificate-authority: ca.pem}}}}]
users: [{{name: k, user: {{token: trial}}}}]
contexts: [{{name: k, context: {{cluster: k, user: k}}}}]
current-context: k
"""


def words(command: str) -> list[str]:
    return run("kubectl", *command.split(), check=False).stdout.split()


def serve_names() -> None:
    """Stands in for the cluster's DNS, for the one name that the chart needs."""
    server = socket.socket(type=socket.SOCK_DGRAM)
    server.bind((guest.HOST, 53))
    while True:
        query, peer = server.recvfrom(512)
        question = query[12 : query.index(0, 12) + 5]
        is_known, found = question.startswith(BALANCERS), []
        if is_known and question[-3] == 1:
            found = words(
                "get endpointslices -l kubernetes.io/service-name=homing-balancers"
                " -o jsonpath={.items[*].endpoints[*].addresses[0]}"
            )
        head = struct.pack(">5H", 0x8580 if is_known else 0x8583, 1, len(found), 0, 0)
        records = (
            b"\xc0\x0c\0\1\0\1\0\0\0\5\0\4" + socket.inet_aton(it) for it in found
        )
        server.sendto(query[:2] + head + question + b"".join(records), peer)


def start_cluster() -> None:
    trial = guest.prepare()
    os.environ["PATH"] += f":{TOOLS}"
    os.environ.update(
        HOME=os.getcwd(),
        KUBECONFIG=str(trial.absolute() / "kubeconfig"),
        GOMAXPROCS="2",
    )
    (trial / "kubeconfig").write_text(KUBECONFIG)
    for program in "kubelet", "kube-proxy":
        shutil.copy(TOOLS / program, trial)
    sh(f"""
        {HOMING} init --dir fleet --balancers 1 --balancer 10.0.0.1:4434 --backend-network 10.0.0.0/16 --name localhost --name {guest.HOST}
        cp fleet/ca.pem {trial}
        echo trial,admin,1,system:masters >tokens
        for it in 10.244.0.0/16 {PUBLIC_IP}; do ip route add $it via 10.0.0.1; done
        umoci init --layout pause && umoci new --image pause:1
        umoci insert --image pause:1 {guest.DEBIAN}/usr/bin/busybox /sleep
        umoci config --image pause:1 --config.user 65535 --config.entrypoint /sleep --config.entrypoint 1d
        tar -C pause -cf {trial}/pause.oci.tar .
    """)
    Process("etcd", "etcd", "--unsafe-no-fsync")
    options = f"""
        --etcd-servers=http://127.0.0.1:2379 --bind-address={guest.HOST} --advertise-address={guest.HOST}
        --service-cluster-ip-range=10.96.0.0/24 --token-auth-file=tokens
        --tls-cert-file=fleet/server.pem --tls-private-key-file=fleet/server.key --service-account-issuer=trial
        --service-account-key-file=fleet/ca.pem --service-account-signing-key-file=fleet/ca.key
    """
    Process("apiserver", "kube-apiserver", *options.split())
    guest.boot("kubelet.sh")
    expect_soon(lambda: words("get namespace/default"), "Kubernetes", 120)
    for it in "controller-manager", "scheduler":
        config = f"--kubeconfig={trial}/kubeconfig"
        Process(it, f"kube-{it}", config, "--leader-elect=false", "--secure-port=0")
    threading.Thread(target=serve_names, daemon=True).start()
    expect(
        until(lambda: "Ready" in words("get node/guest"), 900, 2),
        "gave up waiting for the kubelet",
    )


def install_chart() -> None:
    """Its backends only forward, so they need no store."""
    echo = socketserver.ThreadingTCPServer((guest.HOST, 8080), gateway.Echo)
    threading.Thread(target=echo.serve_forever, daemon=True).start()
    forward = (
        f'[forward]\nto = "{guest.HOST}:8080"\nanonymous = true\nrevocable = false\n'
    )
    Path("settings.toml").write_text(forward)
    small = ",".join(
        f"{it}.threads=1,{it}.resources.requests.cpu=100m,{it}.resources.requests.memory=64Mi"
        for it in ("balancer", "backend", "bridge")
    )
    version = sh(f"{HOMING} --version").split()[1]
    sh(f"""
        kubectl create secret generic homing-fleet --from-file fleet/fleet.secret
        kubectl create secret tls homing-certificate --cert fleet/server.pem --key fleet/server.key
        kubectl create secret generic homing-backend --from-file fleet/token.key
        helm install homing {ROOT}/deploy/chart --set-file settings=settings.toml --set {small} \\
            --set image=local.test/homing:{version},podNetwork=10.244.0.0/16,balancer.replicas=1,backend.replicas=1,backend.drainSeconds=3600
        kubectl patch service homing --subresource status -p '{{"status": {{"loadBalancer": {{"ingress": [{{"ip": "{PUBLIC_IP}"}}]}}}}}}'
        kubectl rollout status statefulset/homing-balancer --timeout 600s
        kubectl rollout status deploy/homing-backend --timeout 600s
    """)


def echoes(chat: socket.socket) -> bool:
    chat.sendall(b"x")
    return chat.recv(1) == b"x"


if __name__ == "__main__":
    start_cluster()
    install_chart()
    say("The fleet is ready.")
    gateway.connect(Path("fleet"), f"{PUBLIC_IP}:443", anonymous=True)
    chat = socket.create_connection(("127.0.0.1", 8000), 120)
    expect(echoes(chat), "the chat does not begin")
    for it in "deploy/homing-backend", "statefulset/homing-balancer":
        sh(
            f"kubectl rollout restart {it} && kubectl rollout status {it} --timeout 900s"
        )
        expect(echoes(chat), f"the chat ended as {it} was rolled")
        say(f"The chat goes on, with {it} rolled.")
    expect(words("get pods").count("Terminating") == 1, "no old backend holds the chat")
    chat.close()
    expect(
        until(lambda: "Terminating" not in words("get pods"), 300, 2),
        "gave up waiting for the old backend to exit",
    )
    expect(
        echoes(socket.create_connection(("127.0.0.1", 8000), 120)), "no new chat begins"
    )
    say("The chart is good.")
