//! Nodes that restart with an old disk, or an old clock.

use std::collections::BTreeSet;
use std::fs::{self, File};
use std::path::{Path, PathBuf};
use std::process::Stdio;
use std::time::{Duration, Instant};

use nix::sys::signal::Signal;
use tokio::process::Command;

use super::load::{self, ANY_BALANCER, Load, Traffic};
use super::phone::Phone;
use crate::support::fleet::Node;
use crate::support::{Fleet, Role, stock, until, within};

/// Debian's `libfaketime`. The loader fills in `$LIB`.
const FAKETIME: &str = "/usr/$LIB/faketime/libfaketimeMT.so.1";

#[tokio::test]
async fn ten_restarts_from_one_disk_repeat_no_id_or_token() {
    restart(10, false, Traffic::None).await;
}

#[tokio::test]
#[ignore = "needs libfaketime: run scenarios/fleet/run"]
async fn a_thousand_restarts_from_one_disk_with_a_frozen_clock_repeat_no_id_or_token() {
    restart(1000, true, Traffic::Standard).await;
}

async fn restart(times: usize, frozen: bool, traffic: Traffic) {
    let fleet = load::fleet(1, 2, 1).await;
    let backend = &fleet.nodes(Role::Backend)[0];
    let state = state_of(&fleet, backend);
    until("the state file", async || !files(&state).is_empty()).await;
    fleet.kill(backend).await;
    let old_disk = files(&state);
    assert!(!old_disk.is_empty());
    until("the verdict", async || fleet.log().contains("is gone")).await;
    // The load is on the other backend, since one whose clock stands still cannot serve.
    let load = Load::start(&fleet, traffic, 1).await;
    let keys = super::keys(&fleet, super::secrets(&fleet));
    let is_its = |phone: &Phone| {
        let decoded = keys
            .id_keys()
            .decode(&phone.session.first_id(), keys.range());
        super::tunnel(backend) == decoded.unwrap().id.owner.worker.into()
    };

    let today = time::OffsetDateTime::now_utc().date();
    let (mut ids, mut tokens, mut readings) = (BTreeSet::new(), BTreeSet::new(), BTreeSet::new());
    for _ in 0..times {
        restore(&state, &old_disk);
        let mut command = Command::new(&backend.argv[0]);
        command.args(&backend.argv[1..]).kill_on_drop(true);
        if frozen {
            // With no `@`, every clock stands still, the monotonic one too.
            command.env("LD_PRELOAD", FAKETIME).env("TZ", "UTC");
            command.env("FAKETIME", format!("{today} 23:59:59"));
        }
        let log = File::create(fleet.dir().join("restart.log")).unwrap();
        let mut process = command.stdout(Stdio::null()).stderr(log).spawn().unwrap();
        until("the restarted node", async || backend.is_ready().await).await;
        let started = backend.metric("homing_config_loaded_timestamp_seconds");
        readings.insert(started.await.to_bits());

        let phone = within("a session with it", async {
            loop {
                let phone = Phone::connect(&fleet).await;
                if is_its(&phone) {
                    break phone;
                }
            }
        })
        .await;
        assert!(ids.insert(phone.session.first_id().to_vec()));
        for (id, token) in phone.ids.into_values() {
            assert!(ids.insert(id.to_vec()) && tokens.insert(token));
        }
        process.kill().await.unwrap();
    }
    assert!(!frozen || readings.len() == 1, "the clock was not frozen");
    println!(
        "{times} restarts: {} IDs and {} tokens, none twice",
        ids.len(),
        tokens.len()
    );
    load.assert_unharmed().await;
}

#[tokio::test]
#[ignore = "is timed: run scenarios/fleet/run"]
async fn balancers_serve_within_a_second_whatever_their_disk() {
    let mut fleet = load::fleet(2, 2, 1).await;
    let (mut balancers, session) = (fleet.nodes(Role::Balancer), stock::session(&fleet).await);
    let states: Vec<_> = balancers.iter().map(|it| state_of(&fleet, it)).collect();
    until("a state file", async || !files(&states[0]).is_empty()).await;
    let old_disk = files(&states[0]);
    for _ in 0..3 {
        super::ids::rotate(&fleet).await;
    }
    let load = Load::start(&fleet, Traffic::Standard, 2).await;
    let mut slowest = Duration::ZERO;
    for disk in [None, Some(old_disk), Some(Disk::new())] {
        for count in [1, 2] {
            load.killing(ANY_BALANCER);
            for (balancer, state) in balancers[..count].iter().zip(&states) {
                balancer.signal(Signal::SIGKILL);
                until("its death", async || balancer.get("/ready").await.is_none()).await;
                disk.iter().for_each(|disk| restore(state, disk));
            }
            let began = Instant::now();
            for balancer in &mut balancers[..count] {
                balancer.pid = fleet.spawn(balancer);
            }
            for balancer in &balancers {
                until("its return", async || balancer.is_ready().await).await;
            }
            slowest = slowest.max(began.elapsed());
            load.is_back(ANY_BALANCER);
            stock::echo(&session, 1000).await;
            // Long enough for the checkers to hold the balancers to account.
            tokio::time::sleep(Duration::from_secs(3)).await;
        }
    }
    println!("the slowest of six restarts served after {slowest:.0?}");
    assert!(slowest < Duration::from_secs(1));
    load.assert_unharmed().await;
}

type Disk = Vec<(std::ffi::OsString, Vec<u8>)>;

fn state_of(fleet: &Fleet, node: &Node) -> PathBuf {
    let (role, address) = (&node.argv[1], super::tunnel(node));
    let name = format!("state/{role}-{}-{}", address.ip(), address.port());
    fleet.dir().join(name)
}

fn restore(directory: &Path, disk: &Disk) {
    fs::remove_dir_all(directory).unwrap();
    fs::create_dir(directory).unwrap();
    for (name, contents) in disk {
        fs::write(directory.join(name), contents).unwrap();
    }
}

fn files(directory: &Path) -> Disk {
    let entries = fs::read_dir(directory).into_iter().flatten().flatten();
    let whole = entries.filter(|entry| !entry.file_name().as_encoded_bytes().starts_with(b"."));
    whole
        .filter_map(|entry| Some((entry.file_name(), fs::read(entry.path()).ok()?)))
        .collect()
}
