# Runs in the guest, and ends at the first check that fails.
trap 'echo "line $LINENO failed"; journalctl -o cat -u "homing-*" | tail -40' ERR
say() { echo "[$SECONDS s] $*"; }
is() { [ "$(systemctl show --value -p "$2" "homing-$1")" = "$3" ]; }
soon() {
    local end=$((SECONDS + 90))
    until "$@"; do [ $SECONDS -lt $end ] && sleep 0.2 || return 1; done
}
is_ready() { busybox wget -qO /dev/null "http://127.0.0.1:$1/ready" 2>/dev/null; }

dpkg -i homing_*.deb >/dev/null
homing init --dir /etc/homing --balancers 1 --balancer 127.0.0.1:4434 --backend-network 127.0.0.0/16 --name localhost >/dev/null
export HOMING_CONFIG=/etc/homing/homing.toml
printf '[forward]\nto = "127.0.0.1:8080"\nanonymous = true\nrevocable = false\n' >>$HOMING_CONFIG
chown -R homing /etc/homing
echo 'OPTIONS=--tunnel 127.0.0.1:4434 --admin 127.0.0.1:9460 --listen 127.0.0.1:443' >/etc/homing/balancer.env
echo 'OPTIONS=--tunnel 127.0.0.1:4400 --admin 127.0.0.1:9461 --listen 127.0.0.1:443' >/etc/homing/bridge.env
echo 'OPTIONS=--tunnel 127.0.1.1:5000 --admin 127.0.0.1:9462 --threads 1 --set backend.drain=1h' >/etc/homing/backend.env
echo 'OPTIONS=--tunnel 127.0.1.1:5128 --admin 127.0.0.1:9463 --threads 1' >/etc/homing/backend2.env
echo 'DefaultTimeoutStartSec=45s' >>/etc/systemd/system.conf
systemctl daemon-reexec

say "With no balancer, a backend's start waits, past its timeout."
systemctl start homing-backend &
starting=$!
sleep 55
is backend ActiveState activating
is backend NRestarts 0

say "A start returns when its node is ready."
systemctl start homing-balancer
is_ready 9460
wait $starting
is_ready 9462
systemctl start homing-bridge
is_ready 9461
for role in balancer bridge backend; do systemctl reload homing-$role; done

say "A frozen node is restarted, and no other."
for role in backend bridge balancer; do
    is $role NRestarts 0
    systemctl kill --signal STOP homing-$role
    soon is $role NRestarts 1
    soon is $role ActiveState active
    say "The $role is back."
done

say "A chat stays on the old backend, beside the new one."
busybox nc -ll -p 8080 -e cat &
homing connect 127.0.0.1:443 --name localhost --listen 127.0.0.1:8000 --ca /etc/homing/ca.pem >/dev/null 2>&1 &
echoes() { echo hello >&"$1" && read -rt 30 word <&"$1" && [ "$word" = hello ]; }
soon eval 'ss -Hltn | grep -q :8000'
exec 5<>/dev/tcp/127.0.0.1/8000
echoes 5
systemctl start homing-backend@2
systemctl stop --no-block homing-backend
sleep 40
exec 6<>/dev/tcp/127.0.0.1/8000
echoes 5
is backend ActiveState deactivating
exec 5>&-
soon is backend ActiveState inactive
is backend Result success
echoes 6

say "A sidecar starts before its server, and leaves it the address and the keys."
ip netns add server
ip link add out type veth peer name in netns server
ip address add 10.0.0.1/16 dev out && ip link set out up
ip -n server address add 10.0.1.1/16 dev in && ip -n server link set in up
homing init --dir /etc/homing/own --for own --balancers 1 --balancer 10.0.0.1:4434 --backend-network 10.0.1.0/24 >/dev/null
chown -R homing /etc/homing
homing balancer --config /etc/homing/own/homing.toml --tunnel 10.0.0.1:4434 --listen 127.0.0.1:4433 --threads 1 2>/dev/null &
printf '%s\n' HOMING_CONFIG=/etc/homing/own/homing.toml \
    'OPTIONS=--tunnel 10.0.1.1:5000 --admin 10.0.1.1:9464 --serves 203.0.113.7:443' >/etc/homing/sidecar.env
mkdir /etc/systemd/system/homing-sidecar.service.d
printf '[Service]\nNetworkNamespacePath=/run/netns/server\n' >/etc/systemd/system/homing-sidecar.service.d/apart.conf
ip -n server link set lo up
systemctl daemon-reload
systemctl start homing-sidecar
systemctl reload homing-sidecar
systemctl kill --signal STOP homing-sidecar
soon is sidecar NRestarts 1
soon is sidecar ActiveState active
systemctl stop homing-sidecar
is sidecar Result success
ip -n server address show homing5000 | grep -q 203.0.113.7
setpriv --reuid nobody --regid homing --clear-groups grep -q '^key ' /run/homing-sidecar/ids
say "The units are good."
