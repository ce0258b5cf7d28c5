//! Weights, under the load of `homing sim against`.

use std::fs;

use crate::support::{Fleet, Role, undisturbed, until};

const SCENARIO: &str = r#"duration = "3s"
settle = "30s"
fleet = { balancers = 1, backends = 1 }
networks.cell = { rtt = "40ms" }
[phones.road]
count = 30
networks = ["cell"]
ramp = "500ms"
ping = { size = "200B", every = "200ms" }
update = { size = "1KB", every = "1s" }
photo = { size = "20KB", every = "1s" }
moves = { soft = 5, hard = 5, rebind = 5 }
"#;

#[tokio::test]
async fn simulated_phones_load_a_running_fleet_and_pass_by_a_cordoned_backend() {
    undisturbed(load_unless_held_up).await;
}

/// Gives `None` if a stall made the other backend look silent, which rightly sends phones to the cordoned one.
async fn load_unless_held_up() -> Option<()> {
    let fleet = Fleet::up(&["--balancers", "1", "--backends", "2"]).await;
    let (backends, public) = (fleet.nodes(Role::Backend), fleet.manifest.public);
    let play = async |events: &str| {
        fs::write(
            fleet.dir().join("load.toml"),
            format!("{events}\n{SCENARIO}"),
        )
        .unwrap();
        let args = format!("sim against {public} load.toml --name localhost --report out.json");
        let output = fleet.homing(&Vec::from_iter(args.split(' '))).await;
        String::from_utf8(output.stderr).unwrap()
    };
    let said = play(r#"events = [{ at = "1s", do = "kill", target = "backend" }]"#).await;
    assert!(said.contains("the only events are"), "{said}");

    let file = fleet.dir().join("homing.toml");
    let mut settings = fs::read_to_string(&file).unwrap();
    settings += "[courier]\nload = { backend = 0, hot_factor = 1.0 }\ndiscard = true\n";
    fs::write(&file, &settings).unwrap();
    fleet.reload("reloaded").await;
    fs::write(
        &file,
        settings.replace("[backend]\n", "[backend]\nweight = 0\n"),
    )
    .unwrap();
    backends[0].signal(nix::sys::signal::Signal::SIGHUP);
    until("the cordon", async || {
        backends[0].metric("homing_weight").await == 0.0
    })
    .await;
    until("the balancer to hear of it", async || {
        String::from_utf8_lossy(&fleet.homing(&["status"]).await.stdout).contains("cordoned")
    })
    .await;

    let said = play("").await;
    let report = fs::read(fleet.dir().join("out.json")).expect(&said);
    let report: serde_json::Value = serde_json::from_slice(&report).unwrap();
    for figure in [
        "/photos/confirmed",
        "/update_delay_ms/count",
        "/handover/all/count",
    ] {
        assert!(
            report.pointer(figure).unwrap().as_u64() > Some(0),
            "{report}"
        );
    }
    assert_eq!(report["violations"]["P1"], 0, "{report}");
    let started = backends[0].metric("homing_sessions_started_total").await;
    let doubts = fleet.nodes(Role::Balancer)[0]
        .metric("homing_doubts_total")
        .await;
    // A balancer that is held up itself misses heartbeats too, but sends no doubt.
    let slowest_ms = report["ping_ms"]["all"]["max"].as_f64().unwrap();
    if started > 0.0 && (doubts > 0.0 || slowest_ms > 250.0) {
        return None;
    }
    assert_eq!(started, 0.0);
    assert!(backends[1].metric("homing_handover_seconds_count").await > 0.0);
    Some(())
}
