//! A dual-stack network for a balancer with one interface.

use std::net::{IpAddr, SocketAddr};

use homing_balancer::Balancer;
use homing_fleet::{BackendRange, Secrets};
use tempfile::TempDir;

use super::namespace::Namespace;

/// The balancer's machine, and everything else, joined by a veth pair.
pub struct Network {
    pub balancer: Namespace,
    pub outside: Namespace,
    /// The fleet's addresses are this, then a number.
    prefix: &'static str,
    pub range: BackendRange,
    pub state: TempDir,
}

impl Network {
    pub fn new(prefix: &'static str) -> Self {
        let (balancer, outside) = (Namespace::new(), Namespace::new());
        balancer.shell(&format!(
            "ip link add arm type veth peer name wire netns {}
             ip link set arm up
             ip addr add 10.1.0.1/16 dev arm
             ip addr add fd00::1/64 dev arm nodad
             ip addr add 203.0.113.7/32 dev lo
             ip addr add 2001:db8::7/128 dev lo
             ip route add default via 10.1.0.2
             ip route add default via fd00::2
             ip link set lo up
             echo 1 > /proc/sys/net/ipv4/conf/lo/forwarding
             echo 1 > /proc/sys/net/ipv6/conf/arm/forwarding",
            outside.path()
        ));
        // A veth takes frames back from XDP only with GRO on.
        outside.shell(
            "ethtool -K wire gro on
             ip link set wire up
             ip addr add 10.1.0.2/16 dev wire
             ip addr add fd00::2/64 dev wire nodad
             for host in 1 2 3; do
                 ip addr add 198.51.100.$host/32 dev lo
                 ip addr add 2001:db8:1::$host/128 dev lo
             done
             ip route add default via 10.1.0.1
             ip route add default via fd00::1",
        );
        let network: IpAddr = format!("{prefix}0").parse().unwrap();
        let range = BackendRange::new(
            network,
            if network.is_ipv4() { 24 } else { 120 },
            5000..=5009,
        )
        .unwrap();
        Self {
            balancer,
            outside,
            prefix,
            range,
            state: TempDir::new().unwrap(),
        }
    }

    pub fn address(&self, host: u8, port: u16) -> SocketAddr {
        SocketAddr::new(format!("{}{host}", self.prefix).parse().unwrap(), port)
    }

    pub fn start(&self, xdp: Option<&str>) -> Result<Balancer, homing_balancer::Error> {
        let mut config = super::config(
            "[::]:443".parse().unwrap(),
            self.address(1, 4434),
            self.range,
            self.state.path(),
        );
        config.xdp = xdp.unwrap_or("off").into();
        config.grading.routes_to = vec![[198, 51, 100, 1].into()];
        config.secrets = two_secrets();
        self.balancer.enter_to_bind(|| Balancer::start(config))
    }
}

pub fn new_secret() -> Secrets {
    two_secrets().using_new().unwrap().without_old().unwrap()
}

pub fn two_secrets() -> Secrets {
    super::secrets().with_new([8; 32]).unwrap()
}
