//! Prints the figures, and judges the checks.

use std::sync::atomic::Ordering::Relaxed;

use anyhow::{Result, ensure};

use crate::Args;
use crate::processes::Usage;
use crate::record::{KILLED, Record, STEADY, Times};

pub fn usage(args: &Args, [before, after, end]: &[Usage; 3]) {
    let seconds = (after.at - before.at).as_secs_f64();
    let scale = 2e6 / args.phones as f64;
    let cpu = |processes: &[(f64, f64)]| processes.iter().map(|it| it.0).sum::<f64>();
    let most = |processes: &[(f64, f64)]| processes.iter().map(|it| it.1).fold(0.0, f64::max);
    let via = if args.via { ", with --via" } else { "" };
    println!("{} phones, {} backends{via}", args.phones, args.backends);
    for (name, used_s, memory) in [
        (
            "NATS servers",
            cpu(&after.nats) - cpu(&before.nats),
            Some(most(&after.nats)),
        ),
        (
            "backends",
            cpu(&after.backends) - cpu(&before.backends),
            Some(most(&after.backends)),
        ),
        (
            "  dispatch threads",
            after.dispatch_threads_s - before.dispatch_threads_s,
            None,
        ),
        ("this program", after.own_s - before.own_s, None),
    ] {
        let (cores, memory) = (
            used_s / seconds,
            memory.map(|mb| format!(", largest {mb:.0} MB")),
        );
        println!(
            "{name:<19}{cores:5.2} cores ({:.0} for 2 million){}",
            cores * scale,
            memory.unwrap_or_default()
        );
    }
    println!(
        "The host withheld {:.2} cores. Backends held back {} sends, and {} after the kill.",
        (after.stolen_s - before.stolen_s) / seconds,
        after.deferred - before.deferred,
        end.deferred - after.deferred
    );
}

pub fn traffic(record: &Record) -> Result<()> {
    for (phase, title) in [(STEADY, "steady"), (KILLED, "one server killed")] {
        let tally = &record.tallies[phase];
        println!(
            "{title:<27}{:>9}{:>8}{:>8}{:>8}{:>8}",
            "count", "p50 ms", "p99", "p99.9", "max"
        );
        let echo = row("echo, with no NATS", &tally.probe_echoed);
        let answered = row("update, until its answer", &tally.update_answered);
        let read = row("update, until it is read", &tally.update_read);
        let heard = row("ping, until it is heard", &tally.ping_heard);
        let updates = tally.updates.load(Relaxed);
        let lost = tally.pings.load(Relaxed) - heard.0;
        println!(
            "  NATS adds {:.1} ms at p99; {} retries; {lost} pings lost",
            answered.1 - echo.1,
            tally.retries.load(Relaxed)
        );
        if answered.0 != updates || read.0 != updates {
            record.fault(format!("periods with updates left over ({title})"));
        }
        if phase == STEADY && lost > 0 {
            record.fault("steady periods with pings lost");
        }
    }
    let faults = record.faults.lock().unwrap();
    ensure!(faults.is_empty(), "{faults:?}");
    println!("Every update was read once and in order, and every answer and byte was right.");
    Ok(())
}

/// Gives the count and the p99.
fn row(name: &str, times: &Times) -> (u64, f64) {
    let mut times = times.0.lock().unwrap();
    times.sort_unstable();
    let [p50, p99, p999, max] = [0.5, 0.99, 0.999, 1.0].map(|share| {
        let index = (times.len().saturating_sub(1) as f64 * share) as usize;
        times
            .get(index)
            .map_or(f64::NAN, |&micros| f64::from(micros) / 1000.0)
    });
    println!(
        "  {name:<25}{:>9}{p50:>8.1}{p99:>8.1}{p999:>8.1}{max:>8.0}",
        times.len()
    );
    (times.len() as u64, p99)
}
