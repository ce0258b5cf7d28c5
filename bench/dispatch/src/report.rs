//! Prints the figures, and judges the checks.

use std::sync::atomic::Ordering::Relaxed;

use anyhow::{Result, ensure};

use crate::Args;
use crate::processes::Usage;
use crate::record::{Record, STEADY};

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

/// Prints each period.
pub fn traffic(record: &Record) {
    let periods = record.plan.periods.iter().zip(&record.tallies[STEADY..]);
    for (title, tally) in periods.filter(|it| it.1.update_answered.count() > 0) {
        println!(
            "{title:<27}{:>9}{:>8}{:>8}{:>8}{:>8}",
            "count", "p50 ms", "p99", "p99.9", "max"
        );
        for (name, times) in tally.rows() {
            let [p50, p99, p999, max] = [0.5, 0.99, 0.999, 1.0].map(|it| times.quantile_ms(it));
            if let count @ 1.. = times.count() {
                println!("  {name:<25}{count:>9}{p50:>8.1}{p99:>8.1}{p999:>8.1}{max:>8.0}");
            }
        }
    }
    for (name, times) in record.tallies.iter().flat_map(|it| it.rows()) {
        record.add_faults(format!("left over: {name}"), times.left_over());
    }
    println!(
        "Retries, by their answer: {:?}",
        record.retries.lock().unwrap()
    );
}

/// In the first `lossless` periods no ping may be lost, and in the first `orderly` none may come out of turn.
pub fn heard_pings(record: &Record, lossless: usize, orderly: usize) {
    let periods = record.plan.periods.iter().zip(&record.tallies[STEADY..]);
    for (period, (title, tally)) in periods.enumerate() {
        let (mut lost, mut came) = (0, 0);
        for (sent, heard) in tally.pings.iter().zip(&record.pinged) {
            lost += u64::from((sent.load(Relaxed) & !heard.load(Relaxed)).count_ones());
            came += u64::from((sent.load(Relaxed) & heard.load(Relaxed)).count_ones());
        }
        // A ping that goes to two shares is new to each.
        let twice = tally.ping_heard.count().saturating_sub(came);
        let added = tally.update_answered.quantile_ms(0.99) - tally.probe_echoed.quantile_ms(0.99);
        println!(
            "{title}: NATS adds {added:.1} ms at p99; {lost} pings lost, and {twice} heard twice"
        );
        if period < lossless {
            record.add_faults("pings lost", lost);
        }
        if period < orderly {
            record.add_faults("pings out of order", tally.ping_out_of_turn.count());
        }
    }
}

pub fn verdict(record: &Record) -> Result<()> {
    let faults = record.faults.lock().unwrap();
    ensure!(faults.is_empty(), "{faults:?}");
    println!("Every update was read once and in order, and every answer and byte was right.");
    Ok(())
}
