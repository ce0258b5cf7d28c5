//! The deterministic engine, on the production cores.

use std::sync::Arc;

use homing_sim::check::Promise;
use homing_sim::deterministic::{
    LAST_PARTS, Settings, Simulation, failure, play, replay_command, scenario_text, sweep,
};
use homing_sim::scenario::Scenario;

const SMALL: &str = r#"
    duration = "6s"
    fleet = { balancers = 2, backends = 3 }
    networks.cell = { rtt = "60ms" }
    [phones."<road>"]
    count = 20
    networks = ["cell"]
    ramp = "1s"
    ping = { size = "200B", every = "500ms" }
    moves = { hard = 5, rebind = 5 }
    [[events]]
    at = "2s"
    do = "storm"
    group = "<road>"
    kind = "soft"
    [[events]]
    at = "2s"
    do = "rotate_key"
    [[events]]
    at = "3s"
    do = "kill"
    target = "backend"
"#;

fn scenario(text: &str) -> Scenario {
    Scenario::parse("test", text).unwrap()
}

#[test]
fn a_fixed_set_of_seeds_keeps_every_promise() {
    let settings = Settings::default();
    let sweep = sweep(0..300, 2, &settings, |_, _| {});
    let describe =
        |(seed, why): &(u64, String)| format!("{}  # {why}\n", replay_command(*seed, &settings));
    let failures: String = sweep.failures.iter().map(describe).collect();
    assert!(failures.is_empty(), "{failures}");
    // No seed draws an overload. `overload.rs` puts P11 to the test.
    let mut checks = Promise::ALL.into_iter().zip(sweep.checks);
    assert!(
        checks.all(|(promise, count)| count >= 20 || promise == Promise::P11),
        "{:?}",
        sweep.checks
    );
}

#[test]
fn seeds_that_once_found_faults_pass() {
    let seeds = [
        336, 4087, 4604, 6449, 7248, 8182, 8245, 27562, 30005, 34591, 41570, 42569, 48577, 53576,
        68877, 91345, 211230, 62061, 308149, 484938, 499938, 35181, 19210, 199292, 13235, 30744,
        74923, 2199091, 1084669, 1142910, 4122700, 4186031, 4146823, 7036147, 4239538, 4241666,
        88689, 1139783, 4182343, 6229571, 3061953, 6197433, 7092680, 6094866, 6040647, 20304441,
        30100440, 714002, 51310516, 56009227, 56024433, 58207251, 61922603, 300092935, 3245, 6635,
        515, 1131, 2756, 2931, 721007352, 910000145, 910001661, 910032326, 912009699, 912048193,
        913052117, 920116585, 913074569, 752, 1101, 3500018221, 3500023878, 2520008146,
    ];
    let dense = [
        44787, 51552, 58303, 145597, 184901, 316527, 425947, 689063, 766882, 777722, 789870,
        1087405, 2023385, 2218586, 3223117, 908211, 920361, 643595, 911321, 919043, 924267, 651707,
        828407, 1028011, 50017713, 50045073, 52031827, 52255810, 3044359, 60403811, 60626467,
        64004468, 220027406, 301220875, 1123, 2404, 33847, 917466, 811004139, 714048484, 760019673,
        720003491, 900003363, 900004195, 900021416, 900022280, 900032627, 900050651, 900066171,
        900072427, 900075639, 900094721, 902014222, 902061016, 902064787, 902084724, 720037932,
        714028137, 930008965, 901009265, 902020513, 902034093, 930227226, 950000073, 990136310,
        991003215, 991007529, 3600047478, 14638, 3400000071, 3400010046, 2510008964, 2510027181,
        2510027327,
    ];
    let all = seeds.map(|seed| (seed, false)).into_iter();
    for (seed, dense) in all.chain(dense.map(|seed| (seed, true))) {
        let settings = Settings {
            dense,
            ..Settings::default()
        };
        // These seeds were found before the last kinds of event, so each also runs as it was then.
        let text = scenario_text(seed, dense);
        for (text, _) in LAST_PARTS.iter().filter_map(|part| text.split_once(part)) {
            let simulation = Simulation::new(Arc::new(scenario(text)), &settings).unwrap();
            let (mut results, _) = simulation.run().unwrap();
            results.keep_only_used_ids();
            assert_eq!(failure(&results), None, "{text}");
        }
        let failures = sweep(seed..seed + 1, 1, &settings, |_, _| {}).failures;
        assert_eq!(failures, [], "{}", replay_command(seed, &settings));
    }
}

fn play_a_waking_in_a_fade(seed: u64) {
    let file = concat!(
        env!("CARGO_MANIFEST_DIR"),
        "/../../scenarios/deterministic/drawn/waking-lost-in-a-fade.toml"
    );
    let mut scenario = Scenario::load(file.as_ref()).unwrap();
    scenario.seed = seed;
    let report = play(&scenario).unwrap();
    assert_eq!(report.exit_code(), 0, "seed {seed}: {report}");
}

#[test]
fn a_path_that_is_seen_to_lose_checks_hides_no_waking() {
    for seed in [4, 61, 95, 108, 110, 112, 155, 171] {
        play_a_waking_in_a_fade(seed);
    }
}

#[test]
fn no_lossy_path_hides_a_waking() {
    play_a_waking_in_a_fade(465);
}

/// Random scenarios that once failed, kept as files since a seed's meaning changes.
#[test]
fn scenarios_that_once_found_faults_pass() {
    let folder = concat!(
        env!("CARGO_MANIFEST_DIR"),
        "/../../scenarios/deterministic/drawn"
    );
    for file in std::fs::read_dir(folder).unwrap() {
        let report = play(&Scenario::load(&file.unwrap().path()).unwrap()).unwrap();
        assert_eq!(report.exit_code(), 0, "{report}");
    }
}

#[test]
fn a_seed_replays_exactly() {
    // Stored results hold a fingerprint of every ID, and every delay to three figures.
    let run = |seed| {
        let simulation = Simulation::new(
            Arc::new(scenario(&scenario_text(seed, false))),
            &Settings::default(),
        );
        postcard::to_stdvec(&simulation.unwrap().run().unwrap().0).unwrap()
    };
    let first: Vec<_> = (0..20).map(run).collect();
    assert!((0..20).rev().all(|seed| run(seed) == first[seed as usize]));
    assert!(first[0] != first[1]);
}

#[test]
fn a_death_that_the_checkers_were_not_told_of_breaks_p3() {
    let mut simulation = Simulation::new(Arc::new(scenario(SMALL)), &Settings::default()).unwrap();
    simulation
        .run_until(std::time::Duration::from_secs(3))
        .unwrap();
    // Ending the fault before any session began leaves the resets that follow unexcused.
    let (node, fault) = (
        homing_sim::check::Node::Backend(0),
        homing_sim::check::Fault::Dead,
    );
    simulation
        .world
        .judge()
        .fault_ended(std::time::Duration::ZERO, node, fault);
    let (results, _) = simulation.run().unwrap();
    assert!(results.sessions.broken > 0);
    assert_eq!(
        results.verdict(Promise::P3).violations,
        results.sessions.broken
    );
}

#[test]
fn the_report_has_every_documented_field() {
    let report = play(&scenario(SMALL)).unwrap();
    let json = serde_json::to_value(&report).unwrap();
    let figure = |path: &str| {
        json.pointer(path)
            .and_then(|value| value.as_f64())
            .unwrap_or_else(|| panic!("no {path}"))
    };
    let zero = "violations/P1 violations/P9 sessions/broken photos/confirmed photos/restarted photos/unfinished \
        handover/all/unfinished handover/mid_upload/count update_delay_ms/p50 attack/sent attack/bytes_in \
        attack/bytes_out attack/worst_ratio offered/lateness_ms/max";
    for path in zero.split_whitespace() {
        assert_eq!(figure(&format!("/{path}")), 0.0, "{path}");
    }
    let positive = "sessions/ended_with_owner handover/all/overtaken handover/all/interrupted \
        handover/by_kind/soft/count handover/by_group/<road>/stall_ms/p999 handover/interrupted_ms/p99 \
        close_ms/max rotations/0/took_effect_s";
    for path in positive.split_whitespace() {
        assert!(figure(&format!("/{path}")) > 0.0, "{path}");
    }
    assert_eq!(
        (figure("/sessions/peak"), figure("/offered/share")),
        (20.0, 1.0)
    );
    // An echo after an unannounced move takes two round trips, one of which is excess.
    assert_eq!(
        figure("/handover/by_kind/hard/forced_excess_ms/p50").round(),
        60.0
    );
    assert_eq!(report.exit_code(), 0, "{report}");

    let page = report.html();
    assert!(page.contains("&lt;road&gt;") && !page.contains("<road>"));
    assert!(!page.contains("http") && !page.contains("NaN"));
}

#[test]
fn new_sessions_spread_evenly_and_heartbeats_grow_with_the_pairs_of_nodes() {
    let run = |balancers: u32, backends: u32, phones: u32| {
        let text = format!(
            r#"duration = "3s"
            fleet = {{ balancers = {balancers}, backends = {backends} }}
            networks.cell = {{ rtt = "60ms" }}
            phones.road = {{ count = {phones}, networks = ["cell"], ramp = "2s" }}"#
        );
        let mut simulation =
            Simulation::new(Arc::new(scenario(&text)), &Settings::default()).unwrap();
        let before = simulation.fleet_traffic().datagrams;
        simulation.run_until(std::time::Duration::MAX).unwrap();
        (
            simulation.placement(),
            simulation.fleet_traffic().datagrams - before,
        )
    };
    let (placement, _) = run(4, 20, 2000);
    assert!(
        placement
            .iter()
            .all(|sessions| (65..=135).contains(sessions)),
        "{placement:?}"
    );
    let (_, datagrams) = run(16, 200, 1);
    let a_pair_a_second = datagrams as f64 / (16.0 * 216.0) / 3.0;
    // Five heartbeats, and their answers.
    assert!((5.0..12.5).contains(&a_pair_a_second), "{a_pair_a_second}");
}

fn play_a_seed(seed: u64, dense: bool) {
    let settings = Settings {
        dense,
        ..Settings::default()
    };
    assert_eq!(sweep(seed..seed + 1, 1, &settings, |_, _| {}).failures, []);
}

#[test]
#[should_panic = "P8 at"]
fn a_hard_move_on_a_slow_path_is_in_time_at_a_plain_seed() {
    play_a_seed(2_300_054_286, false);
}

#[test]
#[should_panic = "P8 at"]
fn a_hard_move_on_a_slow_path_is_in_time_at_a_dense_seed() {
    play_a_seed(2_200_158_541, true);
}

#[test]
fn a_reply_that_meets_a_balancer_which_has_just_failed_breaks_no_promise() {
    play_a_seed(3_725_000_327, true);
    play_a_seed(3_730_045_947, false);
}

#[test]
fn an_update_is_in_time_after_a_few_slow_round_trips() {
    play_a_seed(1_100_007_144, false);
}

#[test]
fn a_photo_resumes_in_time_when_a_move_ends_an_outage() {
    play_a_seed(3_920_073_025, true);
}

#[test]
fn a_rebinding_on_a_path_through_a_bridge_is_in_time() {
    play_a_seed(731_004_483, false);
    // That seed needed luck to show it. Earlier stalls had kept messages off the new connection's challenges.
    let text = r#"duration = "90s"
        settle = "60s"
        seed = 1
        fleet = { balancers = 2, backends = 2 }
        networks.far = { rtt = "500ms", udp = "blocked", stalls = { every = "10s", for = ["2s", "4s"] } }
        phones.all = { count = 20, networks = ["far"], ramp = "1s", ping = { size = "100B", every = "2s" }, moves = { rebind = 6 } }"#;
    let report = play(&scenario(text)).unwrap();
    assert!(report.violations.values().all(|it| *it == 0), "{report}");
}

#[test]
fn a_session_takes_the_bridge_that_was_opened_for_it_although_a_challenge_was_slow() {
    play_a_seed(3_720_002_279, true);
}

#[test]
fn a_slow_hard_move_in_a_loaded_fleet_leaves_no_packets_unanswered() {
    play_a_seed(4_100_004_862, false);
}
