//! The parts of the real engine that need no process. `homing-cli` tests whole runs.

use std::collections::HashSet;
use std::net::{Ipv4Addr, SocketAddrV4};
use std::time::Duration;

use homing_udp::SendBatch;

use super::alias::{Aliases, ensure_enough_ips};
use super::bundle::{self, Bundle, Entry};
use super::{Layout, Share, merge, schedule};
use crate::check::{Fault, Node, Promise};
use crate::scenario::Scenario;

fn scenario(network: &str, events: &str) -> Scenario {
    let text = format!(
        "duration = '60s'\nevents = [{events}]\nfleet = {{ balancers = 16, backends = 400, bridges = 0 }}\n\
         networks.cell = {{ rtt = '50ms'{network} }}\nphones.road = {{ count = 9, networks = ['cell'] }}"
    );
    Scenario::parse("test.toml", &text).unwrap()
}

/// Machines 1 to 3 are the balancers', 4 and 5 the backends', and 6 the phones'.
pub fn three_roles() -> Layout {
    let ip = |last: u8| Ipv4Addr::new(192, 0, 2, last);
    Layout {
        bridge_hosts: Vec::new(),
        bridges: 0,
        balancer_hosts: [1, 2, 3].map(ip).into(),
        backend_hosts: [4, 5].map(ip).into(),
        phone_hosts: vec![ip(6)],
        balancers: 3,
        backends: 2,
        shards: 1,
        workers: 1,
    }
}

#[test]
fn no_two_sockets_of_a_run_share_an_address() {
    let hosts = vec![Ipv4Addr::new(10, 0, 0, 9), Ipv4Addr::new(10, 0, 1, 3)];
    let layout = Layout::new(&scenario("", ""), hosts.clone(), hosts.clone(), hosts, 512).unwrap();
    let nodes = layout
        .nodes()
        .flat_map(|node| [layout.tunnel(node), layout.admin(node)]);
    let addresses: Vec<_> = nodes
        .chain((0..16).step_by(2).map(|number| layout.public(number)))
        .chain((0..2).map(|host| layout.trunk(host)))
        .collect();
    assert_eq!(
        addresses.iter().collect::<HashSet<_>>().len(),
        2 * 416 + 8 + 2
    );
    assert_eq!(layout.backend_network(), "10.0.0.0/23");
}

#[test]
fn a_host_that_is_listed_twice_takes_two_shares_of_the_nodes() {
    let (large, small) = (Ipv4Addr::new(10, 0, 0, 9), Ipv4Addr::new(10, 0, 1, 3));
    let hosts = vec![large, large, small, Ipv4Addr::new(10, 0, 1, 4)];
    let layout = Layout::new(&scenario("", ""), hosts.clone(), hosts, vec![small], 4).unwrap();
    let tunnels: HashSet<_> = layout.nodes().map(|node| layout.tunnel(node)).collect();
    let on = |host| tunnels.iter().filter(|it| *it.ip() == host).count();
    assert_eq!((tunnels.len(), on(large), on(small)), (416, 208, 104));
}

#[test]
fn too_many_nodes_for_the_hosts_are_refused() {
    let host = || vec![Ipv4Addr::new(10, 0, 0, 9)];
    let error = Layout::new(&scenario("", ""), host(), host(), host(), 4).unwrap_err();
    assert!(
        error
            .to_string()
            .starts_with("400 backends do not fit on 1 hosts")
    );
}

#[test]
fn runs_on_one_machine_get_different_addresses() {
    let [(first, _held), (second, _also_held)] =
        [(); 2].map(|()| Layout::on_loopback(&scenario("", ""), 1).unwrap());
    assert_ne!(first.backend_network(), second.backend_network());
}

#[test]
fn a_staggered_stop_is_foretold_node_by_node_until_the_load_ends() {
    let stop = "{ at = '10s', do = 'stop', target = 'backend', first = 2, count = 3, stagger = '30s', for = '1s' }";
    let hits = schedule::hits(&scenario("", stop));
    assert_eq!(
        hits.iter().map(|hit| hit.node).collect::<Vec<_>>(),
        [Node::Backend(2), Node::Backend(3)]
    );
    let notices = hits[1].foretold(Duration::from_secs(2));
    let notices: Vec<_> = notices
        .iter()
        .map(|notice| (notice.at.as_secs(), notice.fault, notice.began))
        .collect();
    let (stopping, dead) = (Fault::Stopping, Fault::Dead);
    assert_eq!(
        notices,
        [
            (40, stopping, true),
            (45, stopping, false),
            (45, dead, true),
            (48, dead, false)
        ]
    );
}

#[test]
fn a_scenario_with_more_addresses_than_loopback_has_is_refused() {
    let attack =
        "{ at = '2s', do = 'attack', kind = 'junk', rate = 10, addresses = 1000000, for = '1s' },";
    let verdict = |attacks| ensure_enough_ips(&scenario("", &attack.repeat(attacks)));
    verdict(16).unwrap();
    let refusal = verdict(17).unwrap_err().to_string();
    assert!(refusal.contains("about 17000009 addresses"), "{refusal}");
}

#[test]
fn addresses_that_share_an_ip_stay_apart() {
    let mut aliases = Aliases::new(&scenario(", public_ips = 1", ""), 0, 1);
    let addresses =
        [2000, 2001, 2000].map(|port| SocketAddrV4::new(Ipv4Addr::new(127, 9, 0, 1), port));
    let ips = addresses.map(|address| aliases.ip(address));
    assert!(ips[0] != ips[1] && ips[0] == ips[2]);
    assert_eq!(ips.map(|ip| aliases.address(ip)), addresses.map(Some));
    assert_eq!(aliases.address(Ipv4Addr::LOCALHOST), None);
}

#[test]
fn a_bundle_closes_before_it_outgrows_the_link() {
    let mut bundle = Bundle::new(SocketAddrV4::new(Ipv4Addr::LOCALHOST, 9), 1500);
    let mut out = SendBatch::new();
    let mut push = |datagram: &[u8]| {
        bundle.push(
            Duration::ZERO,
            Entry {
                ip: Ipv4Addr::LOCALHOST,
                shard: 0,
                balancer: 1,
                datagram,
            },
            &mut out,
        );
        out.len()
    };
    assert_eq!([push(&[0; 720]), push(&[0; 720]), push(&[0])], [0, 0, 1]);
}

#[test]
fn a_bundle_cut_short_gives_only_its_whole_entries() {
    let bytes = [
        127, 4, 0, 1, 0, 5, 0, 3, 0, 2, 7, 8, 127, 4, 0, 2, 0, 5, 0, 3, 0, 2, 9,
    ];
    let whole = Entry {
        ip: Ipv4Addr::new(127, 4, 0, 1),
        shard: 5,
        balancer: 3,
        datagram: &[7, 8],
    };
    assert_eq!(bundle::entries(&bytes).collect::<Vec<_>>(), [whole]);
}

fn share(scenario: &Scenario, host: &str, shard: u32) -> Share {
    Share {
        run: format!("{scenario:?}"),
        host: host.into(),
        shards: vec![shard],
        all_shards: 2,
        ..Share::default()
    }
}

#[test]
fn a_merge_refuses_missing_repeated_and_foreign_results() {
    let (ours, other) = (scenario("", ""), scenario(", loss = '1%'", ""));
    let refusal = |shares| merge("ours", &ours, shares).err().unwrap().to_string();
    assert!(refusal(vec![share(&ours, "a", 0)]).contains("1 of 2 shards"));
    assert!(refusal(vec![share(&ours, "a", 0), share(&ours, "a", 0)]).contains("twice"));
    assert!(refusal(vec![share(&ours, "a", 0), share(&other, "b", 1)]).contains("different runs"));
    assert!(refusal(vec![share(&other, "a", 0), share(&other, "b", 1)]).contains("not of ours"));
}

#[test]
fn a_late_simulator_says_that_it_proves_nothing() {
    let scenario = scenario("", "");
    let summary = |late_ms| {
        let mut late = share(&scenario, "a", 0);
        late.results
            .check(Promise::P8, Duration::ZERO, true, String::new);
        late.results.lateness.record(Duration::from_millis(late_ms));
        let verdict = merge("ours", &scenario, vec![late, share(&scenario, "b", 1)]);
        verdict.unwrap().report.to_string()
    };
    assert!(summary(19).ends_with("No promise was broken.\n"));
    assert!(summary(21).contains("P8 Handover                unproven"));
    assert!(summary(21).contains("This run proves nothing about P2, P8 and P12"));
}
