//! Real nodes under forged IDs, replayed heartbeats and repeated restarts. `scenarios/fleet/run`
//! runs the full sizes, beside the standard load.

mod heartbeats;
mod ids;
mod load;
mod memory;
mod pauses;
mod phone;
mod restarts;

use std::net::SocketAddr;
use std::sync::Arc;

use homing_fleet::{BackendRange, Balancer, BalancerConfig, Secrets, Time, View};
use homing_route::{ATTEMPTS, ID_LEN, Id};
use tokio::net::UdpSocket;

use crate::support::fleet::Node;
use crate::support::{Fleet, any_port};

const INVALID_ID: &str = "homing_dropped_packets_total{reason=\"invalid_id\"}";

fn tunnel(node: &Node) -> SocketAddr {
    node.option("--tunnel").parse().unwrap()
}

fn secrets(fleet: &Fleet) -> Secrets {
    Secrets::parse(&std::fs::read(fleet.dir().join("fleet.secret")).unwrap()).unwrap()
}

fn range(fleet: &Fleet) -> BackendRange {
    BackendRange::new(tunnel(&fleet.manifest.nodes[0]).ip(), 32, 5000..=5255).unwrap()
}

/// The keys of epoch 0.
fn keys(fleet: &Fleet, secrets: Secrets) -> Arc<View> {
    let config = BalancerConfig::new(tunnel(&fleet.manifest.nodes[0]), range(fleet), Vec::new());
    let balancer = Balancer::new(Time::ZERO, config, secrets, None, [0; 32]).unwrap();
    balancer.view().clone()
}

fn mint(keys: &View, id: &Id) -> [u8; ID_LEN] {
    keys.id_keys().key(0, ATTEMPTS[0]).unwrap().encode(id)
}

/// A short-header packet that no session can decrypt.
fn packet(id: &[u8; ID_LEN]) -> Vec<u8> {
    [&[0x40], &id[..], &[0; 40]].concat()
}

fn flips(bytes: &[u8], len: usize) -> impl Iterator<Item = Vec<u8>> {
    (0..len * 8).map(move |bit| {
        let mut flipped = bytes.to_vec();
        flipped[bit / 8] ^= 1 << (bit % 8);
        flipped
    })
}

async fn socket() -> UdpSocket {
    UdpSocket::bind(any_port()).await.unwrap()
}

async fn receive(socket: &UdpSocket) -> Vec<u8> {
    let mut buffer = vec![0; 2048];
    let len = crate::support::within("a datagram", socket.recv(&mut buffer)).await;
    buffer.truncate(len.unwrap());
    buffer
}
