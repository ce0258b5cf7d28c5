//! Whole runs of `homing sim`, with real processes.

use std::path::{Path, PathBuf};
use std::process::{Child, Command, Output, Stdio};
use std::time::{Duration, Instant, SystemTime, UNIX_EPOCH};
use std::{fs, thread};

use serde_json::Value;
use tempfile::TempDir;

const WORLD: &str = r#"
duration = "6s"
settle = "3s"
fleet = { balancers = 2, backends = 3 }
networks.cell = { rtt = "40ms" }
networks.carrier = { rtt = "60ms", public_ips = 2 }

[phones.road]
count = 60
networks = ["cell", "carrier"]
ramp = "500ms"
ping = { size = "200B", every = "200ms" }
update = { size = "1KB", every = "1s" }
photo = { size = "20KB", every = "3s" }
moves = { soft = 10, hard = 10, rebind = 10 }
"#;

const CHURN: &str = r#"events = [
    { at = "1s", do = "rotate_key" },
    { at = "1s", do = "attack", kind = "replay", rate = 200, for = "2s" },
    { at = "1s", do = "kill", target = "balancer", disk = "empty", for = "500ms" },
    { at = "2s", do = "kill", target = "backend", disk = "old", for = "500ms" },
    { at = "2s", do = "pause", target = "backend", first = 1, for = "1s" },
    { at = "2s", do = "add", target = "backend" },
    { at = "3s", do = "stop", target = "backend", first = 2, grace = "1s", for = "100ms" },
]"#;

/// A scratch folder that holds a scenario.
struct Run(TempDir);

impl Run {
    fn new(events: &str) -> Self {
        let run = Self(TempDir::new().unwrap());
        fs::write(run.path("scenario.toml"), format!("{events}\n{WORLD}")).unwrap();
        run
    }

    fn path(&self, name: &str) -> PathBuf {
        self.0.path().join(name)
    }

    fn start(&self, args: &str) -> Child {
        Command::new(env!("CARGO_BIN_EXE_homing"))
            .args(args.split_whitespace())
            .current_dir(&self.0)
            .stdout(Stdio::piped())
            .stderr(Stdio::piped())
            .spawn()
            .unwrap()
    }

    /// Checks a report of [`CHURN`]. How long handovers took depends on the machine, so P8 is left
    /// to the deterministic engine.
    fn assert_churn_was_survived(&self, output: &Output) {
        let text = format!(
            "{}{}",
            output.stderr.escape_ascii(),
            output.stdout.escape_ascii()
        );
        let text = text.replace("\\n", "\n");
        let report = fs::read(self.path("report.json")).expect(&text);
        let report: Value = serde_json::from_slice(&report).unwrap();
        for promise in ["P1", "P3", "P4", "P5", "P6", "P7", "P9", "P10"] {
            assert_eq!(report["violations"][promise], 0, "{promise}: {text}");
        }
        assert_eq!(report["sessions"]["broken"], 0, "{text}");
        for count in [
            "/sessions/ended_with_owner",
            "/photos/confirmed",
            "/handover/all/count",
            "/attack/sent",
        ] {
            assert!(
                report.pointer(count).unwrap().as_u64() > Some(0),
                "{count}: {text}"
            );
        }
        assert_eq!(report["checks"]["P10"], report["photos"]["confirmed"]);
        let traffic = |name: &str| report["traffic"][name].as_u64().unwrap();
        let forwardable = traffic("datagrams_in") - traffic("watches");
        let most = traffic("datagrams_in") + report["attack"]["sent"].as_u64().unwrap();
        let reached = traffic("datagrams_to_backends");
        assert!(
            (forwardable / 2..=most).contains(&reached),
            "{reached} of {most}"
        );
        assert!(!text.contains("crashed"), "{text}");
    }
}

/// How many processes have `dir` on their command line.
fn processes_in(dir: &Path) -> usize {
    let lines = fs::read_dir("/proc").unwrap().flatten();
    let lines = lines.filter_map(|entry| fs::read_to_string(entry.path().join("cmdline")).ok());
    lines
        .filter(|line| line.contains(dir.to_str().unwrap()))
        .count()
}

fn wait_until(what: &str, is_so: impl Fn() -> bool) {
    let deadline = Instant::now() + Duration::from_secs(30);
    while !is_so() {
        assert!(Instant::now() < deadline, "never happened: {what}");
        thread::sleep(Duration::from_millis(20));
    }
}

#[test]
fn one_machine_plays_a_fleet_that_churns() {
    let run = Run::new(CHURN);
    let sim = run.start("sim scenario.toml --report report.json --dir work --store-photos");
    run.assert_churn_was_survived(&sim.wait_with_output().unwrap());
    assert_eq!(processes_in(&run.path("work")), 0);
}

#[test]
fn sessions_cross_real_bridges_that_are_killed_and_drained() {
    let run = Run::new("");
    let scenario = r#"duration = "8s"
        settle = "60s"
        fleet = { balancers = 1, backends = 1, bridges = 2 }
        networks.depot = { rtt = "40ms", udp = "blocked" }
        phones.all = { count = 20, networks = ["depot"], ramp = "500ms", photo = { size = "50KB", every = "1s" } }
        events = [
            { at = "2s", do = "kill", target = "bridge", for = "500ms" },
            { at = "4s", do = "stop", target = "bridge", first = 1, grace = "3s" },
        ]"#;
    fs::write(run.path("scenario.toml"), scenario).unwrap();
    let sim = run.start("sim scenario.toml --report report.json --dir work");
    let output = sim.wait_with_output().unwrap();
    let report = fs::read(run.path("report.json")).unwrap_or_else(|_| panic!("{output:?}"));
    let report: Value = serde_json::from_slice(&report).unwrap();
    for promise in ["P1", "P3", "P5", "P6", "P7", "P9"] {
        assert_eq!(report["violations"][promise], 0, "{promise}: {output:?}");
    }
    assert_eq!(report["tcp_share"], 1.0);
    assert_eq!(report["photos"]["unfinished"], 0, "{output:?}");
    assert!(report["photos"]["confirmed"].as_u64() > Some(100));
    assert_eq!(processes_in(&run.path("work")), 0);
}

#[test]
fn a_store_on_a_disk_that_is_lost_breaks_p10() {
    for disk in ["empty", "old"] {
        let kill = format!(
            "{{ at = '4s', do = 'kill', target = 'backend', disk = '{disk}', for = '0s' }}"
        );
        let run = Run::new(&format!("events = [{kill}]"));
        let sim = run.start(&format!(
            "sim scenario.toml --report report.json --dir work --store-photos --set courier.photos={}",
            run.path("work/backend-0/disk/photos").display()
        ));
        let output = sim.wait_with_output().unwrap();
        assert_eq!(output.status.code(), Some(1), "{output:?}");
        let report: Value =
            serde_json::from_slice(&fs::read(run.path("report.json")).unwrap()).unwrap();
        assert!(report["violations"]["P10"].as_u64() > Some(0), "{output:?}");
    }
}

#[test]
fn output_that_cannot_be_written_or_would_replace_the_scenario_is_an_error() {
    let run = Run::new("");
    let scenario = fs::read(run.path("scenario.toml")).unwrap();
    for command in ["sim", "sim seeds"] {
        let sim = run.start(&format!("{command} scenario.toml --report ./scenario.toml"));
        let output = sim.wait_with_output().unwrap();
        assert_eq!(output.status.code(), Some(2));
        assert!(String::from_utf8_lossy(&output.stderr).contains("would overwrite"));
    }
    assert_eq!(fs::read(run.path("scenario.toml")).unwrap(), scenario);

    let mut show = Command::new(env!("CARGO_BIN_EXE_homing"));
    show.args(["sim", "seeds", "--seed", "1", "--show"]);
    let output = show
        .stdout(fs::File::create("/dev/full").unwrap())
        .output()
        .unwrap();
    assert_eq!(output.status.code(), Some(2));
    assert!(String::from_utf8_lossy(&output.stderr).contains("cannot write to standard output"));
}

/// One test, because runs across hosts use fixed ports.
#[test]
fn hosts_play_their_shares_and_merge_them() {
    // Hosts find each other at fixed ports, so two runs on one machine take turns.
    let turn = fs::File::open(std::env::temp_dir()).unwrap();
    turn.lock().unwrap();
    let apart = "--balancers 127.0.9.1 --backends 127.0.9.2,127.0.9.3 --phones 127.0.9.4,127.0.9.5";
    play_and_merge(5, apart);
    // One real machine has room for one edge, so the whole fleet shares it.
    let direct = "--balancers 127.0.9.1 --backends 127.0.9.1 --phones 127.0.9.2 --direct-return";
    play_and_merge(2, direct);
}

fn play_and_merge(count: u32, roles: &str) {
    let run = Run::new(CHURN);
    let init =
        "init --dir fleet --name localhost --balancer 127.0.0.1:4434 --backend-network 127.0.0.0/8";
    assert!(run.start(init).wait().unwrap().success());
    let start = SystemTime::now()
        .duration_since(UNIX_EPOCH)
        .unwrap()
        .as_secs()
        + 6;
    let hosts = (1..=count).map(|host| {
        run.start(&format!(
            "sim play scenario.toml {roles} --host 127.0.9.{host} --start {start} --shards 2 \
             --fleet fleet --results {host}.results --store-photos --set courier.photos={}",
            run.path("photos").display()
        ))
    });
    for host in hosts.collect::<Vec<_>>() {
        let output = host.wait_with_output().unwrap();
        assert!(output.status.success(), "{}", output.stderr.escape_ascii());
    }
    let all_but_the_last: String = (1..count).map(|host| format!(" {host}.results")).collect();
    let merge = format!("sim merge scenario.toml --report report.json{all_but_the_last}");
    assert_eq!(run.start(&merge).wait().unwrap().code(), Some(2));
    let merge = run.start(&format!("{merge} {count}.results"));
    run.assert_churn_was_survived(&merge.wait_with_output().unwrap());
}

#[test]
fn no_node_outlives_the_simulator_however_it_ends() {
    for signal in ["-INT", "-KILL"] {
        let run = Run::new("events = [{ at = '0s', do = 'pause', target = 'backend' }]");
        let mut sim = run.start("sim scenario.toml --dir work");
        let stderr = std::io::BufReader::new(sim.stderr.as_mut().unwrap());
        assert!(std::io::BufRead::lines(stderr).any(|line| line.unwrap().contains("is paused")));
        assert_eq!(processes_in(&run.path("work")), 7);
        let kill = format!("kill {signal} {}", sim.id());
        assert!(
            Command::new("sh")
                .args(["-c", &kill])
                .status()
                .unwrap()
                .success()
        );
        assert!(!sim.wait().unwrap().success());
        wait_until("the nodes end", || processes_in(&run.path("work")) == 0);
    }
}

#[test]
fn a_node_that_cannot_start_is_quoted() {
    let output = Run::new("")
        .start("sim scenario.toml --set fleet.colour=red")
        .wait_with_output()
        .unwrap();
    assert_eq!(output.status.code(), Some(2));
    assert!(String::from_utf8_lossy(&output.stderr).contains("colour"));
}
