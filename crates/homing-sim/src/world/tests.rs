//! The world does what a scenario says: seen at the router, and in the reports of whole runs.

use std::collections::{BTreeMap, BTreeSet};

use homing_quic::TransportConfig;

use super::*;
use crate::deterministic::{Settings, Simulation, play};
use crate::report::Report;

/// `phones` continues the table of the one group, whose own network is the first that it lists.
fn scenario(phones: &str, events: &[&str]) -> Scenario {
    let text = format!(
        r#"duration = "10s"
        fleet = {{ balancers = 1, backends = 2 }}
        events = [{}]
        networks.near = {{ rtt = "20ms" }}
        networks.far = {{ rtt = "100ms" }}
        networks.forgetful = {{ rtt = "20ms", nat_timeout = "2s" }}
        networks.slow = {{ rtt = "20ms", speed = "4Mbit" }}
        networks.sleepy = {{ rtt = "20ms", radio = {{ idle_after = "2s", wake = "300ms", paging = "1s" }} }}
        networks.stalling = {{ rtt = "20ms", stalls = {{ every = "2s", for = "1s" }} }}
        networks.traced = {{ rtt = "20ms", queue = "2s", trace.up = "../../scenarios/fades/drive.trace" }}
        [phones.all]
        count = 20
        ramp = "1s"
        {}"#,
        events
            .iter()
            .map(|event| format!("{{ {event} }},"))
            .collect::<String>(),
        phones.replace("; ", "\n")
    );
    Scenario::parse("test", &text).unwrap()
}

fn report(phones: &str, events: &[&str]) -> Report {
    let report = play(&scenario(phones, events)).unwrap();
    assert_eq!(report.exit_code(), 0, "{report}");
    report
}

fn shards_under(attack: &str, shards: u32) -> impl Iterator<Item = Shard> {
    let attack = format!(r#"at = "0s", do = "attack", for = "1s", {attack}"#);
    let scenario = Arc::new(scenario(
        r#"networks = ["near"]; start = "1ms""#,
        &[&attack],
    ));
    let mut tls = rustls::ClientConfig::builder_with_provider(Arc::new(
        rustls::crypto::aws_lc_rs::default_provider(),
    ))
    .with_safe_default_protocol_versions()
    .unwrap()
    .with_root_certificates(rustls::RootCertStore::empty())
    .with_no_client_auth();
    tls.alpn_protocols = vec![homing_courier::ALPN.to_vec()];
    let client = ClientConfig {
        tls: Arc::new(tls),
        transport: Arc::new(TransportConfig::default()),
        server_name: "localhost".try_into().unwrap(),
        server: ([127, 0, 0, 1], 443).into(),
    };
    (0..shards).map(move |index| {
        let (scenario, client) = (scenario.clone(), client.clone());
        Shard::new(ShardConfig {
            scenario,
            index,
            shards,
            client,
            token_key: vec![0; 32],
        })
        .unwrap()
    })
}

/// What reaches the router from all shards when no fleet answers.
fn at_the_router(attack: &str, shards: u32) -> Vec<(Duration, SocketAddrV4, Vec<u8>)> {
    let mut seen = Vec::new();
    for (index, mut shard) in (0..).zip(shards_under(attack, shards)) {
        while let Some(now) = shard.next_deadline().filter(|now| now.as_secs() < 1) {
            shard.advance(now, &mut |from, datagram| {
                assert_eq!(shard_of(from, shards), index);
                seen.push((now, from, datagram.to_vec()));
                None
            });
        }
    }
    seen.sort();
    seen
}

fn by_source(seen: &[(Duration, SocketAddrV4, Vec<u8>)]) -> BTreeMap<SocketAddrV4, Vec<&[u8]>> {
    let mut sources = BTreeMap::<_, Vec<_>>::new();
    for (_, from, datagram) in seen {
        sources.entry(*from).or_default().push(&datagram[..]);
    }
    sources
}

/// The datagrams of a lone forged address, which sends far more than any phone, and the phones'.
fn forged_and_real(seen: &[(Duration, SocketAddrV4, Vec<u8>)]) -> (Vec<&[u8]>, BTreeSet<&[u8]>) {
    let mut sources: Vec<_> = by_source(seen).into_values().collect();
    sources.sort_by_key(Vec::len);
    (
        sources.pop().unwrap(),
        sources.concat().into_iter().collect(),
    )
}

#[test]
fn an_attack_keeps_its_rate_and_addresses_however_it_is_sharded() {
    for (addresses, shards) in [(1, 1), (1, 4), (10, 1), (10, 4)] {
        let seen = at_the_router(
            &format!(r#"kind = "junk", rate = 2000, addresses = {addresses}"#),
            shards,
        );
        let mut forged = by_source(&seen);
        forged.retain(|_, datagrams| datagrams.len() > 50);
        assert_eq!(forged.len(), addresses);
        let times: Vec<_> = seen
            .iter()
            .filter(|(_, from, _)| forged.contains_key(from))
            .map(|(at, ..)| at.as_micros())
            .collect();
        assert_eq!(times, (0..2000).map(|n| n * 500).collect::<Vec<_>>());
    }
}

#[test]
fn a_late_shard_catches_up_on_an_attack_a_whole_batch_at_a_time() {
    let attack = r#"kind = "junk", rate = 1_000_000, addresses = 1"#;
    let (mut shard, mut sent) = (shards_under(attack, 1).next().unwrap(), 0);
    shard.advance(Duration::from_micros(900), &mut |_, _| {
        sent += 1;
        None
    });
    assert_eq!(sent, WORK_A_CALL);
}

#[test]
fn replays_are_exact_copies_and_tampered_ones_are_not() {
    for (kind, exact) in [("replay", true), ("tamper", false)] {
        let seen = at_the_router(&format!(r#"kind = "{kind}", rate = 500, addresses = 1"#), 1);
        let (forged, real) = forged_and_real(&seen);
        assert!(forged.len() > 480);
        assert!(
            forged
                .iter()
                .all(|datagram| real.contains(datagram) == exact)
        );
    }
}

#[test]
fn a_race_beats_the_original_and_a_rewrite_replaces_it() {
    let seen = at_the_router(r#"kind = "race", rate = 1_000_000, addresses = 1"#, 1);
    let (_, real) = forged_and_real(&seen);
    assert!(real.len() >= 20);
    for datagram in real {
        let copies: Vec<_> = seen.iter().filter(|(.., seen)| seen == datagram).collect();
        assert_eq!(copies[1].0 - copies[0].0, Duration::from_millis(10));
    }
    let seen = at_the_router(r#"kind = "rewrite", rate = 1_000_000, addresses = 1"#, 1);
    assert_eq!(by_source(&seen).len(), 1);
}

#[test]
fn backends_take_fake_hellos_for_real_ones() {
    let attack = r#"at = "2s", do = "attack", kind = "connect", rate = 50, for = "1s""#;
    let report = report(r#"networks = ["near"]"#, &[attack]);
    assert_eq!(report.attack.sent, 50);
    assert!(report.attack.bytes_out > 50 * 500, "{report}");
    assert_eq!(report.sessions.started, 20);
}

#[test]
fn a_storm_moves_exactly_its_share_to_the_named_network() {
    // After a soft move, the old path still carries the probe.
    for (kind, stall_ms) in [("hard", 200.0), ("soft", 20.0)] {
        let storm = format!(
            r#"at = "3s", do = "storm", group = "all", share = "35%", kind = "{kind}", to = "far""#
        );
        let moves = &report(r#"networks = ["near"]; gap = "1s""#, &[&storm])
            .handover
            .by_kind[kind];
        assert_eq!(moves.count, 7);
        assert!(
            (moves.stall_ms.max - stall_ms).abs() < 5.0,
            "{kind}: {moves:?}"
        );
    }
}

#[test]
fn a_move_in_a_gap_is_skipped() {
    let storm = |at| format!(r#"at = "{at}s", do = "storm", group = "all", kind = "hard""#);
    let report = report(
        r#"networks = ["near"]; gap = "2s""#,
        &[&storm(3), &storm(4), &storm(6)],
    );
    assert_eq!(report.handover.all.count, 40);
}

#[test]
fn a_standby_path_is_taken_without_a_gap_and_made_anew_on_leaving() {
    let storm = |at, to| {
        format!(r#"at = "{at}s", do = "storm", group = "all", kind = "hard", to = "{to}""#)
    };
    let storms = [&storm(3, "far")[..], &storm(4, "near"), &storm(8, "far")];
    let report = report(
        r#"networks = ["near"]; standby = "far"; gap = "2s""#,
        &storms,
    );
    assert_eq!(
        (report.handover.all.count, report.handover.standby.count),
        (60, 40)
    );
    assert!(report.handover.standby.excess_ms.max < 5.0, "{report}");
}

#[test]
fn a_nat_forgets_only_a_phone_that_is_quiet_for_too_long() {
    let rebinds = |every| {
        let phones = format!(
            r#"networks = ["forgetful"]; watch = "never"; ping = {{ size = "9B", every = "{every}" }}"#
        );
        report(&phones, &[]).handover.by_kind["rebind"].count
    };
    assert_eq!(rebinds("1.9s"), 0);
    assert!((40..=80).contains(&rebinds("3s")));
}

#[test]
fn a_network_event_changes_live_paths_and_is_undone() {
    let slower =
        r#"at = "3s", do = "network", network = "near", set = { rtt = "300ms" }, for = "3s""#;
    let burst =
        |at| format!(r#"at = "{at}s", do = "burst", group = "all", kind = "update", size = "1KB""#);
    for (at, delay_ms) in [(3, 150.0), (6, 10.0)] {
        let delays = report(r#"networks = ["near"]"#, &[slower, &burst(at)]).update_delay_ms;
        assert_eq!(delays.count, 20);
        assert!((delays.max - delay_ms).abs() < 3.0, "{delays:?}");
    }
}

fn burst(at: &str, kind: &str, size: &str) -> String {
    format!(r#"at = "{at}", do = "burst", group = "all", kind = "{kind}", size = "{size}""#)
}

#[test]
fn a_ramp_passes_through_the_speeds_between_its_ends() {
    let ramp = r#"at = "2s", do = "network", network = "slow", set.speed = "40kbit", ramp = "4s""#;
    // An update of 1 kB is 8.6 kbit on the wire.
    for (at, delay_ms) in [("2s", 12.0), ("4s", 31.0), ("7s", 225.0)] {
        let events = [ramp, &burst(at, "update", "1KB")];
        let delays = report(r#"networks = ["slow"]"#, &events).update_delay_ms;
        assert!((delays.p50 / delay_ms - 1.0).abs() < 0.1, "{delays:?}");
    }
}

#[test]
fn a_sleeping_radio_is_paged_and_its_time_is_counted() {
    let report = report(
        r#"networks = ["sleepy"]; watch = "never""#,
        &[&burst("6s", "update", "1KB")],
    );
    let (delays, radio) = (&report.update_delay_ms, &report.networks["sleepy"]);
    assert!(delays.p50 > 500.0 && delays.max < 1320.0, "{delays:?}");
    assert_eq!(radio.radio_wakes, 40);
    let awake_s = radio.radio_s_per_phone_hour / 3600.0 * 9.5;
    assert!((4.9..6.0).contains(&awake_s), "{awake_s}");
}

#[test]
fn a_stall_holds_packets_for_its_length() {
    let phones = r#"networks = ["stalling"]; update = { size = "100B", every = "200ms" }"#;
    let delays = report(phones, &[]).update_delay_ms;
    assert!(delays.p50 < 300.0, "{delays:?}");
    assert!((900.0..2100.0).contains(&delays.max), "{delays:?}");
}

#[test]
fn a_trace_limits_its_own_direction_and_each_phone_has_its_own_place_in_it() {
    let bursts = [burst("6s", "photo", "15KB"), burst("8s", "update", "1KB")];
    let report = report(r#"networks = ["traced"]"#, &[&bursts[0], &bursts[1]]);
    assert!(report.photo_ms.p50 > 250.0, "{report}");
    assert!(report.photo_ms.max > 3.0 * report.photo_ms.p50, "{report}");
    assert!(report.update_delay_ms.p50 < 15.0, "{report}");
}

#[test]
fn a_goal_is_missed_by_a_figure_that_is_too_large_or_absent() {
    let goals = [
        (r#""groups.all.first_update_round_trips.p99" = 4"#, true),
        (r#""groups.all.first_update_round_trips.p99" = 1"#, false),
        (
            r#""first_update_ms.max" = { times = 9, of = "update_delay_ms.max" }"#,
            true,
        ),
        (
            r#""first_update_ms.max" = { times = 2, of = "update_delay_ms.max" }"#,
            false,
        ),
        (r#""photo_ms.p99" = 1000"#, false),
        (r#""no_such.figure" = 1000"#, false),
    ];
    for (goal, is_met) in goals {
        let phones = format!(r#"networks = ["far"]; first_update = "1KB"; [goals]; {goal}"#);
        let report = play(&scenario(&phones, &[])).unwrap();
        assert_eq!(report.exit_code() == 0, is_met, "{report}");
    }
}

#[test]
fn steady_rates_come_out_as_set() {
    let phones = r#"networks = ["near", "far"]; photo = { size = "2KB", every = "1s" }; moves = { soft = 4, hard = 12 }"#;
    let report = report(phones, &[]);
    assert!((150..230).contains(&report.photos.confirmed), "{report}");
    assert!(
        (20..55).contains(&report.handover.by_kind["soft"].count),
        "{report}"
    );
    assert!(
        (85..140).contains(&report.handover.by_kind["hard"].count),
        "{report}"
    );
    assert_eq!(
        (
            report.handover.by_kind["rebind"].count,
            report.photos.unfinished
        ),
        (0, 0)
    );
}

#[test]
fn a_hot_backends_phones_are_busier() {
    let flows = r#"networks = ["near"]; photo = { size = "1KB", every = "1s" }; update = { size = "9B", every = "1s" }"#;
    let mut scenario = scenario(flows, &[]);
    (scenario.fleet.hot_backends, scenario.fleet.hot_factor) = (2, 3.0);
    let report = play(&scenario).unwrap();
    assert!((490..650).contains(&report.photos.confirmed), "{report}");
    assert!(
        (490..650).contains(&report.update_delay_ms.count),
        "{report}"
    );
}

#[test]
fn photos_cut_short_by_a_dead_backend_are_sent_again() {
    let burst = r#"at = "3s", do = "burst", group = "all", kind = "photo", size = "100KB""#;
    let kill = r#"at = "3.1s", do = "kill", target = "backend", count = 2, for = "1s""#;
    let photos = report(r#"networks = ["far"]"#, &[burst, kill]).photos;
    assert_eq!(
        (photos.restarted, photos.confirmed, photos.unfinished),
        (20, 20, 0)
    );
}

#[test]
fn a_late_shard_connects_phones_only_once_it_has_caught_up() {
    let mut shard = shards_under(r#"kind = "junk", rate = 500"#, 1)
        .next()
        .unwrap();
    let switched_on = |shard: &Shard| shard.phones.iter().filter_map(Phone::network).count();
    let (now, mut junk) = (Duration::from_secs(2), 0);
    while shard.next_deadline().is_some_and(|due| due <= now) {
        shard.advance(now, &mut |_, _| {
            junk += 1;
            Some(0)
        });
        assert!(junk == 500 || switched_on(&shard) == 0);
    }
    assert_eq!(switched_on(&shard), 20);
    let results = shard.finish(now);
    assert_eq!(results.handshake_lateness.count(), 20);
    assert_eq!(results.lateness.count(), 500);
}

#[test]
fn a_starved_shard_offers_its_load_late_and_its_phones_send_no_more_for_that() {
    let text = include_str!("../../../../scenarios/deterministic/starved-shard.toml");
    let scenario = Arc::new(Scenario::parse("test", text).unwrap());
    let [fed, starved] = [0, 8].map(|turn_ms| {
        let settings = Settings {
            world_turn: Duration::from_millis(turn_ms),
            ..Settings::default()
        };
        let simulation = Simulation::new(scenario.clone(), &settings).unwrap();
        let (results, fleet) = simulation.run().unwrap();
        Report::new("test", &scenario, results, fleet)
    });
    assert!(starved.offered.lateness_ms.p99 > 1000.0);
    assert!(starved.offered.late && !fed.offered.late);
    assert_eq!(starved.false_alarms, 0, "{starved}");
    assert!(starved.violations.values().all(|&it| it == 0), "{starved}");
    assert_eq!(starved.photos.confirmed, fed.photos.confirmed);
    assert!(starved.traffic.handshakes < fed.traffic.handshakes * 11 / 10);
    assert!(starved.traffic.datagrams_in < fed.traffic.datagrams_in * 11 / 10);
}

#[test]
fn pings_stop_when_the_group_says_so() {
    let ping = r#"ping = { size = "200B", every = "100ms" }"#;
    let phones = format!(r#"networks = ["near"]; {ping}; pings_end = "5s""#);
    let report = report(&phones, &[]);
    let work = &report.work_by_second["all"];
    assert_eq!(work[4].pings, 200);
    assert!(work.iter().skip(6).all(|second| second.pings == 0));
}
