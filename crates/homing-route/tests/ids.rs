use std::net::{Ipv4Addr, SocketAddr, SocketAddrV4};

use homing_route::{
    BackendRange, Decision, Id, IdKey, IdKeys, KeyTable, Owner, RangeError, Unroutable, route,
};

fn key_bytes(second_secret: bool, epoch: u32) -> [u8; 16] {
    fastrand::Rng::with_seed(u64::from(epoch) * 2 + u64::from(second_secret))
        .u128(..)
        .to_be_bytes()
}

fn table(epoch: u32) -> KeyTable {
    KeyTable::new(epoch, |second, epoch| {
        (!second).then(|| key_bytes(second, epoch))
    })
}

fn range() -> BackendRange {
    BackendRange::new([10, 1, 0, 0].into(), 16, 5000..=5255).unwrap()
}

fn id_of(worker: &str) -> Id {
    Id {
        owner: Owner {
            worker: worker.parse().unwrap(),
            incarnation: 0xdead_beef,
        },
        counter: 7,
    }
}

fn mint(epoch: u32, id: &Id) -> [u8; 17] {
    IdKey::new(epoch, key_bytes(false, epoch)).encode(id)
}

/// draft-ietf-quic-load-balancers-21, "Load Balancer Test Vectors", configuration 2.
#[test]
fn matches_the_quic_lb_single_pass_vector() {
    let key = 0x8f95f09245765f80256934e50c66207f_u128.to_be_bytes();
    let plain = 0xed793a51d49b8f5f_ee080dbf48c0d1e5_u128.to_be_bytes();
    let cipher = 0x4dd2d05a7b0de9b2b9907afb5ecf8cc3_u128.to_be_bytes();
    let [first, block @ ..] = IdKey::new(2, key).encode_block(plain);
    assert_eq!((first, block), (0x50, cipher));
    let table = KeyTable::new(2, |_, _| Some(key));
    assert_eq!(
        table.decrypt(2, homing_route::ATTEMPTS[0], &cipher),
        Some(plain)
    );
}

#[test]
fn the_block_has_the_documented_layout() {
    assert_eq!(
        id_of("10.1.2.3:5001").to_block(),
        0x0a01_0203_1389_0000_dead_beef_0000_0007_u128.to_be_bytes()
    );
}

#[test]
fn a_node_opens_six_epochs_back_and_seven_ahead() {
    let id = id_of("10.1.2.3:5001");
    for current in 0..30 {
        let table = table(current);
        for minted in 0..45 {
            let decoded = table.decode(&mint(minted, &id), &range());
            let expected =
                (minted + 6 >= current && minted <= current + 7).then_some((id, Some(minted)));
            assert_eq!(
                decoded.map(|d| (d.id, d.attempt.epoch(d.label, current))),
                expected,
                "{minted} at {current}"
            );
        }
    }
}

#[test]
fn the_second_secret_opens_ids_only_while_it_is_held() {
    let id = id_of("10.1.2.3:5001");
    let wire = IdKey::new(9, key_bytes(true, 9)).encode(&id);
    let both = KeyTable::new(9, |second, epoch| Some(key_bytes(second, epoch)));
    assert!(both.decode(&wire, &range()).unwrap().attempt.second_secret);
    assert_eq!(table(9).decode(&wire, &range()), None);
}

#[test]
fn no_flipped_bit_routes() {
    let table = table(10);
    for bit in 0..17 * 8 {
        let mut wire = mint(10, &id_of("10.1.2.3:5001"));
        wire[bit / 8] ^= 1 << (bit % 8);
        assert_eq!(table.decode(&wire, &range()), None, "bit {bit}");
    }
}

#[test]
fn only_workers_within_the_range_route() {
    let cases = [
        ("10.1.0.0:5000", true),
        ("10.1.255.255:5255", true),
        ("10.2.0.0:5000", false),
        ("10.0.255.255:5000", false),
        ("10.1.0.1:4999", false),
        ("10.1.0.1:5256", false),
    ];
    for (worker, routes) in cases {
        assert_eq!(
            table(3)
                .decode(&mint(3, &id_of(worker)), &range())
                .is_some(),
            routes,
            "{worker}"
        );
    }
}

#[test]
fn an_ipv6_fleet_completes_its_prefix() {
    let range = BackendRange::new("fd00:1::a01:0".parse().unwrap(), 112, 5000..=5255).unwrap();
    let worker: SocketAddr = "[fd00:1::a01:203]:5001".parse().unwrap();
    let short = SocketAddrV4::new(Ipv4Addr::new(10, 1, 2, 3), 5001);
    assert_eq!(
        (range.compress(worker), range.expand(short)),
        (Some(short), worker)
    );
    assert_eq!(
        range.compress("[fd00:2::a01:203]:5001".parse().unwrap()),
        None
    );
    assert_eq!(range.compress(short.into()), None);
    assert_eq!(range.to_string(), "fd00:1::a01:0/112, ports 5000-5255");
}

#[test]
fn a_wide_ipv6_network_holds_numbered_subnets_of_numbered_hosts() {
    let network: std::net::Ipv6Addr = "fd00:1234:5678:9abc:def0:1234::".parse().unwrap();
    for prefix_len in 32..=96u8 {
        let range = BackendRange::new(network.into(), prefix_len, 5000..=5255).unwrap();
        assert_eq!((range.prefix_len(), range.size()), (prefix_len, 1 << 40));
        let prefix = network.to_bits() & u128::MAX << (128 - prefix_len);
        let at = |bits: u128| SocketAddr::from((bits.to_be_bytes(), 5001));
        let worker = prefix | 0xabcd << (112 - prefix_len) | 0x8001;
        let short = SocketAddrV4::new(Ipv4Addr::from_bits(0xabcd_8001), 5001);
        assert_eq!(range.compress(at(worker)), Some(short));
        assert_eq!(range.expand(short), at(worker));
        for bit in 0..128 {
            let in_id = bit < 16 || (112 - prefix_len..128 - prefix_len).contains(&bit);
            assert_eq!(range.compress(at(worker ^ 1 << bit)).is_some(), in_id);
        }
    }
}

#[test]
fn impossible_ranges_are_refused() {
    let new = |network: &str, len, ports| BackendRange::new(network.parse().unwrap(), len, ports);
    assert_eq!(new("10.0.0.0", 33, 1..=2), Err(RangeError::PrefixLength));
    assert_eq!(new("fd00::", 31, 1..=2), Err(RangeError::PrefixLength));
    assert_eq!(new("10.0.0.0", 8, 0..=2), Err(RangeError::Ports));
}

fn padded(parts: &[&[u8]], len: usize) -> Vec<u8> {
    let mut datagram = parts.concat();
    datagram.resize(len, 0xaa);
    datagram
}

#[test]
fn each_kind_of_packet_takes_its_route() {
    let (table, range, id) = (table(3), range(), id_of("10.1.2.3:5001"));
    let (valid, forged) = (mint(3, &id), [0x70; 17]);
    let (initial, handshake) = ([0xc0, 0, 0, 0, 1], [0xe0, 0, 0, 0, 1]);
    let cases = [
        (padded(&[&[0x40], &valid], 38), "owner"),
        (padded(&[&[0x40], &valid], 37), "malformed"),
        (padded(&[&[0x40], &forged], 1200), "invalid"),
        (padded(&[&initial, &[17], &valid], 1200), "owner, long"),
        (padded(&[&handshake, &[17], &valid], 60), "owner, long"),
        (padded(&[&handshake, &[17], &forged], 1200), "invalid"),
        (padded(&[&initial, &[17], &forged], 1200), "new"),
        (padded(&[&initial, &[8]], 1200), "new"),
        (padded(&[&initial, &[8]], 1199), "malformed"),
        (padded(&[&[0xe0, 9, 9, 9, 9, 200]], 1200), "new"),
        (padded(&[&[0xc0, 0, 0, 0, 0, 8]], 1200), "malformed"),
        (padded(&[&initial, &[200]], 100), "malformed"),
        (Vec::new(), "malformed"),
    ];
    for (index, (datagram, expected)) in cases.iter().enumerate() {
        let taken = match route(datagram, &table, &range) {
            Decision::Owner {
                decoded,
                long_header,
                ..
            } => {
                assert_eq!(decoded.id, id);
                if long_header { "owner, long" } else { "owner" }
            }
            Decision::New { .. } => "new",
            Decision::Drop(Unroutable::Malformed) => "malformed",
            Decision::Drop(Unroutable::InvalidId) => "invalid",
        };
        assert_eq!(taken, *expected, "case {index}");
    }
}

#[test]
fn only_a_guest_may_add_bytes_to_its_ids() {
    let own = id_of("10.1.2.3:5001");
    let owner = Owner::guest(own.owner.worker, 7);
    let routes = |id| {
        let datagram = padded(&[&[0xe0, 0, 0, 0, 1, 18], &mint(3, &id)], 60);
        let decision = route(&datagram, &table(3), &range());
        matches!(decision, Decision::Owner { .. })
    };
    assert!(routes(Id { owner, ..own }) && !routes(own));
}

#[test]
fn random_bytes_never_find_an_owner() {
    let (table, mut rng) = (table(20), fastrand::Rng::with_seed(1));
    for _ in 0..200_000 {
        let datagram: Vec<u8> = (0..rng.usize(..64)).map(|_| rng.u8(..)).collect();
        assert!(matches!(
            route(&datagram, &table, &range()),
            Decision::Drop(_)
        ));
    }
}

#[test]
fn one_key_opens_only_its_own_ids() {
    let (id, key) = (id_of("10.1.2.3:5001"), IdKey::new(3, key_bytes(false, 3)));
    assert_eq!(key.decode(&mint(3, &id)), Some(id));
    assert_eq!(key.decode(&mint(10, &id)), None);
    let mut relabelled = mint(3, &id);
    relabelled[0] ^= 0x20;
    assert_eq!(key.decode(&relabelled), None);
}
