//! Photos across moves, on the virtual clock.

use homing_sim::deterministic::play;
use homing_sim::scenario::Scenario;

#[test]
fn no_photo_pauses_for_long_after_a_move() {
    let text = include_str!("../../../scenarios/handover/fast-to-slow.toml");
    let text = text.replace(r#"duration = "30s""#, r#"duration = "8s""#);
    let report = play(&Scenario::parse("test", &text).unwrap()).unwrap();
    assert_eq!(report.exit_code(), 0, "{report}");
}

#[test]
fn a_lossy_radio_is_not_taken_for_a_policer() {
    let text = include_str!("../../../scenarios/deterministic/lossy-rebinds.toml");
    for seed in [9, 16, 21, 25, 102] {
        let scenario = Scenario::parse("test", &format!("seed = {seed}\n{text}")).unwrap();
        let report = play(&scenario).unwrap();
        assert_eq!(report.exit_code(), 0, "{report}");
        assert!(report.photo_ms.max < 2000.0, "{report}");
    }
}

#[test]
fn a_photo_goes_on_beside_old_pings() {
    let text = include_str!("../../../scenarios/deterministic/photo-behind-old-pings.toml");
    let report = play(&Scenario::parse("test", text).unwrap()).unwrap();
    assert_eq!(report.exit_code(), 0, "{report}");
}

/// The kill shows which photos had pieces.
#[test]
fn a_busy_backend_saves_no_pieces_of_the_uploads_that_it_slows() {
    let text = r#"duration = "24s"
        settle = "0s"
        fleet = { balancers = 2, backends = 1, links.backend_cpu = { share = "1%", by = "speed" } }
        networks.cell = { rtt = ["40ms", "90ms"] }
        phones.load = { count = 60, networks = ["cell"], ramp = "4s" }
        events = [
            { at = "6s", do = "burst", group = "load", kind = "photo", size = "400KB", over = "1s" },
            { at = "14s", do = "add", target = "backend", count = 1 },
            { at = "16s", do = "kill", target = "backend", first = 0, count = 1 },
        ]"#;
    let report = play(&Scenario::parse("test", text).unwrap()).unwrap();
    assert!(report.photos.restarted > 20, "{report}");
    assert_eq!(report.photos.resumed, 0, "{report}");
}
