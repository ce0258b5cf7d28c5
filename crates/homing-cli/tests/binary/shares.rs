//! Weights, under the load of `homing sim against`.

use std::fs;

use crate::support::{Fleet, Role};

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
    crate::support::until("the cordon", async || {
        backends[0].metric("homing_weight").await == 0.0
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
    assert_eq!(
        backends[0].metric("homing_sessions_started_total").await,
        0.0
    );
    assert!(backends[1].metric("homing_handover_seconds_count").await > 0.0);
}
