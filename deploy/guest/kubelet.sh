# Runs in the guest, and makes it the cluster's one machine.
ip link set eth0 up
ip address add 10.0.0.1/16 dev eth0
ip route add default via 10.0.0.254
modprobe -a br_netfilter overlay nf_conntrack
sysctl -qw net.ipv4.ip_forward=1 net.core.rmem_max=16777216 net.core.wmem_max=16777216
mkdir -p /etc/cni/net.d
cat >/etc/cni/net.d/pods.conflist <<END
{"cniVersion": "1.0.0", "name": "pods", "plugins": [{"type": "bridge", "bridge": "pods", "isGateway": true, "hairpinMode": true,
 "ipam": {"type": "host-local", "subnet": "10.244.0.0/24", "routes": [{"dst": "0.0.0.0/0"}]}}]}
END
cat >/etc/containerd/config.toml <<END
version = 2
[plugins."io.containerd.grpc.v1.cri"]
sandbox_image = "local.test/pause:1"
cni.bin_dir = "/usr/lib/cni"
END
cat >kubelet.yaml <<END
kind: KubeletConfiguration
apiVersion: kubelet.config.k8s.io/v1beta1
clusterDNS: [10.0.0.254]
clusterDomain: cluster.local
resolvConf: ""
authentication: { webhook: { enabled: false } }
authorization: { mode: AlwaysAllow }
evictionHard: {}
imageGCHighThresholdPercent: 100
END
systemctl restart containerd
ctr -n k8s.io images import --base-name local.test/homing homing-*.oci.tar
ctr -n k8s.io images import --base-name local.test/pause pause.oci.tar
./kube-proxy --kubeconfig kubeconfig --cluster-cidr 10.244.0.0/16 --hostname-override guest 2>&1 | grep --line-buffered '^[EF]' &
./kubelet --kubeconfig kubeconfig --config kubelet.yaml --hostname-override guest --node-ip 10.0.0.1 2>&1 | grep --line-buffered '^[EF]'
