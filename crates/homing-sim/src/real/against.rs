//! Plays a scenario's phones against a fleet that someone else runs.

use std::sync::{Arc, Mutex};
use std::thread::{self, ScopedJoinHandle};
use std::time::{Duration, Instant};

use anyhow::{Context, ensure};
use nix::sys::resource::{Resource, getrlimit, setrlimit};

use super::clock::{Clock, TICK};
use super::install::PUBLIC;
use super::nat::Nat;
use super::progress::Progress;
use super::{Verdict, join, spawn};
use crate::check::Results;
use crate::report::{FleetResults, Report};
use crate::scenario::{EventKind, Scenario};
use crate::world::{Shard, ShardConfig};

const SECOND: Duration = Duration::from_secs(1);

/// `client` names the fleet's real address.
pub fn against(
    title: &str,
    mut scenario: Scenario,
    mut client: homing_quic::ClientConfig,
    token_key: &[u8],
    shards: u32,
) -> anyhow::Result<Verdict> {
    use EventKind::{Burst, Network, Storm};
    ensure!(
        (scenario.events.iter()).all(|it| matches!(it.kind, Storm(_) | Burst(_) | Network(_))),
        "against a running fleet, the only events are `storm`, `burst` and `network`"
    );
    let (_, most_files) = getrlimit(Resource::RLIMIT_NOFILE)?;
    setrlimit(Resource::RLIMIT_NOFILE, most_files, most_files)?;
    let fleet = std::mem::replace(&mut client.server, PUBLIC.into());
    scenario.driver_prefix = format!("sim-{:08x}-", rand::random::<u32>());
    let scenario = Arc::new(scenario);
    let shard = |index| {
        let shard = Shard::new(ShardConfig {
            scenario: scenario.clone(),
            index,
            shards,
            client: client.clone(),
            token_key: token_key.to_vec(),
        })?;
        anyhow::Ok((shard, Nat::new(fleet)?))
    };
    let shards: Vec<_> = (0..shards).map(shard).collect::<Result<_, _>>()?;
    let progress = Vec::from_iter(shards.iter().map(|_| Mutex::default()));
    let (clock, mut results) = (&Clock::default(), Results::default());
    eprintln!(
        "Playing {} phones against {fleet}, as drivers {}0 and up.",
        scenario.phones(),
        scenario.driver_prefix
    );
    clock.start(Instant::now());
    thread::scope(|scope| {
        let threads = Vec::from_iter(shards.into_iter().zip(&progress).map(
            |((shard, nat), progress)| {
                spawn(scope, "phones", move || {
                    run(shard, nat, clock, progress).inspect_err(|_| clock.stop())
                })
            },
        ));
        while !threads.iter().all(ScopedJoinHandle::is_finished) {
            thread::sleep(SECOND);
            let all = progress
                .iter()
                .map(|it| *it.lock().expect("no holder panics"));
            all.sum::<Progress>().show(clock.now());
        }
        threads
            .into_iter()
            .try_for_each(|it| join(it)?.map(|played| results.merge(played)))
    })?;
    let report = Report::new(title, &scenario, results, FleetResults::default());
    ensure!(
        report.sessions.started > 0,
        "no phone was welcomed: check the address, --name, --ca and --token-key, and that the backends have `[courier.load]`"
    );
    let exit_code = report.exit_code();
    Ok(Verdict { report, exit_code })
}

fn run(
    mut shard: Shard,
    mut nat: Nat,
    clock: &Clock,
    progress: &Mutex<Progress>,
) -> anyhow::Result<Results> {
    let mut chores_due = Duration::ZERO;
    while !clock.is_stopped() && !shard.is_done(clock.now()) {
        let (now, mut failure) = (clock.now(), None);
        nat.receive(|to, datagram| shard.receive(now, to, datagram))?;
        shard.advance(now, &mut |from, datagram| {
            failure = nat.send(now, from, datagram).err().or(failure.take());
            Some(0)
        });
        (failure.map_or(Ok(()), Err))
            .context("each address takes a socket: play fewer phones or moves on this machine")?;
        if now >= chores_due {
            chores_due = now + SECOND;
            nat.close_idle(now);
            *progress.lock().expect("no holder panics") = Progress::of(&shard.judge().progress());
        }
        thread::sleep(TICK.saturating_sub(clock.now() - now));
    }
    Ok(shard.finish(clock.now()))
}
