//! Cuts and detours through the delay line, as firewall rules in a network namespace that only this run uses.

use std::fs;
use std::net::{Ipv4Addr, SocketAddrV4};
use std::process::Command;

use anyhow::Context;
use homing_route::tunnel::Kind;
use nix::sched::{CloneFlags, unshare};
use nix::unistd::{getgid, getuid};

use super::delay_line;
use super::install::finish;
use super::layout::Layout;
use crate::check::Node;
use crate::scenario::CutFrom;

/// Proof that this process has a network of its own, so that its rules touch nothing else.
pub struct Firewall(());

impl Firewall {
    /// Moves this process into a new network namespace. Call it before starting any thread.
    pub fn isolate() -> anyhow::Result<Self> {
        const NEED: &str = "a `cut` or a `degrade` needs a network namespace: run as root, or allow user namespaces";
        let (user, group) = (getuid(), getgid());
        if !user.is_root() {
            unshare(CloneFlags::CLONE_NEWUSER).context(NEED)?;
            fs::write("/proc/self/setgroups", "deny").context(NEED)?;
            fs::write("/proc/self/uid_map", format!("0 {user} 1")).context(NEED)?;
            fs::write("/proc/self/gid_map", format!("0 {group} 1")).context(NEED)?;
        }
        unshare(CloneFlags::CLONE_NEWNET).context(NEED)?;
        finish(Command::new("ip").args(["link", "set", "lo", "up"]))?;
        nft(
            "add table ip homing; add chain ip homing cuts { type filter hook input priority 0; }",
        )?;
        Ok(Self(()))
    }

    /// Replaces the rules in force, in one step.
    pub fn set(
        &self,
        layout: &Layout,
        cuts: &[(Node, CutFrom)],
        degraded: impl Iterator<Item = Node>,
    ) -> anyhow::Result<()> {
        let mut script = String::from("flush chain ip homing cuts");
        let zone = cuts.iter().filter(|cut| cut.1 == CutFrom::Rest);
        let zone: Vec<_> = zone.map(|cut| *layout.tunnel(cut.0).ip()).collect();
        let rest = hosts_but(layout, &zone);
        for &(node, from) in cuts {
            let verdict = match from {
                CutFrom::InboundRejected => "reject",
                _ => "drop",
            };
            for rule in rules(layout, layout.tunnel(node), from, &rest) {
                script += &format!("; add rule ip homing cuts {rule} {verdict}");
            }
        }
        for rule in detours(layout, degraded) {
            script += &format!("; add rule ip homing cuts {rule} accept");
        }
        nft(&script)
    }
}

/// Gives what leaves the delay line its sender's port again, and sends the degraded nodes' traffic
/// with other nodes there.
fn detours(layout: &Layout, degraded: impl Iterator<Item = Node>) -> Vec<String> {
    let line = delay_line::PORT;
    let roles = [
        (Node::Balancer(0), &layout.balancer_hosts),
        (Node::Backend(0), &layout.backend_hosts),
    ];
    let [balancers, backends] = roles.map(|(node, _)| layout.tunnel(node).port());
    let restore = roles.map(|(node, hosts)| {
        let (first, last, port) = (hosts[0], hosts[hosts.len() - 1], layout.tunnel(node).port());
        format!("ip saddr {first}-{last} udp sport {line} udp sport set {port}")
    });
    let ports = format!("{{ {balancers}, {backends} }}");
    let divert = degraded.flat_map(|node| {
        let ip = *layout.tunnel(node).ip();
        ["saddr", "daddr"].map(|end| {
            format!("ip {end} {ip} udp sport {ports} udp dport {ports} udp dport set {line}")
        })
    });
    restore.into_iter().chain(divert).collect()
}

/// The fleet's other addresses, as a set for `nft`.
fn hosts_but(layout: &Layout, left_out: &[Ipv4Addr]) -> String {
    let hosts = layout.balancer_hosts.iter().chain(&layout.backend_hosts);
    let hosts = hosts.filter(|host| !left_out.contains(host));
    let hosts: Vec<_> = hosts.map(Ipv4Addr::to_string).collect();
    format!("{{ {} }}", hosts.join(", "))
}

/// Packets are dropped on arrival, so that their sender sees no error.
fn rules(layout: &Layout, node: SocketAddrV4, from: CutFrom, rest: &str) -> Vec<String> {
    let (ip, port) = (node.ip(), node.port());
    let inbound = |others: &str| format!("ip saddr {others} ip daddr {ip} udp dport {port}");
    let outbound = |others: &str| format!("ip saddr {ip} udp sport {port} ip daddr {others}");
    match from {
        CutFrom::All => vec![format!("ip saddr {ip}"), format!("ip daddr {ip}")],
        CutFrom::Rest => vec![inbound(rest), outbound(rest)],
        CutFrom::Inbound | CutFrom::InboundRejected => vec![inbound(&hosts_but(layout, &[]))],
        CutFrom::Outbound => vec![outbound(&hosts_but(layout, &[]))],
        CutFrom::Config => {
            // The six bits of the tunnel header that give its kind, counted from the UDP header.
            let control = format!("@th,72,6 {}", Kind::Control as u8);
            vec![
                format!("ip saddr {ip} udp sport {port} {control}"),
                format!("ip daddr {ip} udp dport {port} {control}"),
            ]
        }
        CutFrom::Balancer(number) => {
            let balancer = *layout.tunnel(Node::Balancer(number)).ip();
            vec![
                format!("ip saddr {ip} ip daddr {balancer}"),
                format!("ip saddr {balancer} ip daddr {ip}"),
            ]
        }
    }
}

fn nft(script: &str) -> anyhow::Result<()> {
    finish(Command::new("nft").arg(script)).context("a `cut` or a `degrade` needs nftables")
}
