//! A balancer that has stalled, and finds its socket full.

use std::net::{Ipv4Addr, SocketAddr};

use homing_route::{Id, Owner};
use homing_udp::{Envelope, Options, SendBatch, Socket};
use nix::sys::signal::Signal;

use super::{keys, load, mint, packet, secrets, tunnel};
use crate::support::fleet::Node;
use crate::support::{stock, until};

fn private_kilobytes(node: &Node) -> u64 {
    let text = std::fs::read_to_string(format!("/proc/{}/smaps_rollup", node.pid)).unwrap();
    let line = text
        .lines()
        .find_map(|line| line.strip_prefix("Anonymous:"));
    line.unwrap().trim_end_matches("kB").trim().parse().unwrap()
}

#[tokio::test]
async fn a_backlog_from_many_phones_does_not_make_a_balancer_grow() {
    let fleet = load::fleet(1, 1, 1).await;
    let [balancer, backend, _bridge] = &fleet.manifest.nodes[..] else {
        unreachable!()
    };
    let SocketAddr::V4(worker) = tunnel(backend) else {
        unreachable!()
    };
    let (session, keys) = (stock::session(&fleet).await, keys(&fleet, secrets(&fleet)));
    let forwarded = async || balancer.metric("homing_forwarded_packets_total").await;
    let (packets, kilobytes) = (forwarded().await, private_kilobytes(balancer));

    balancer.signal(Signal::SIGSTOP);
    let socket = Socket::bind((Ipv4Addr::UNSPECIFIED, 0).into(), Options::default()).unwrap();
    let (mut batch, owner) = (
        SendBatch::new(),
        Owner {
            worker,
            incarnation: 0,
        },
    );
    for counter in 0..8000 {
        let mut packet = packet(&mint(&keys, &Id { owner, counter }));
        packet.resize(100 + counter as usize % 1000, 0);
        let from = Some(Ipv4Addr::from_bits(0x7f20_0000 + counter).into());
        batch.push(
            Envelope {
                from,
                ..Envelope::to(fleet.manifest.public)
            },
            &[&packet],
        );
    }
    socket.send(&mut batch);
    balancer.signal(Signal::SIGCONT);
    stock::echo(&session, 1000).await;
    until("the backlog", async || forwarded().await > packets + 50.0).await;
    let grown = private_kilobytes(balancer).saturating_sub(kilobytes);
    assert!(grown < 512, "it grew by {grown} kB");
}
