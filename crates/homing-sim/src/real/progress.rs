//! The lines that show a run as it goes.

use std::ops::Range;
use std::time::Duration;

use derive_more::{Add, Sum};

use super::schedule::Notice;
use crate::check::{Fault, Results};
use crate::scenario::{EventKind, Scenario};

#[derive(Clone, Copy, Default, Add, Sum)]
pub struct Progress {
    sessions: u64,
    handovers: u64,
    attack_packets: u64,
    violations: u64,
}

impl Progress {
    pub fn of(results: &Results) -> Self {
        Self {
            sessions: results.sessions(),
            handovers: results.handovers(),
            attack_packets: results.attack_packets(),
            violations: results.violations(),
        }
    }

    pub fn show(&self, now: Duration) {
        let Self {
            sessions,
            handovers,
            attack_packets,
            violations,
        } = self;
        say(
            now,
            &format!(
                "{sessions:>8} sessions {handovers:>8} handovers {attack_packets:>8} attack packets {violations:>4} violations"
            ),
        );
    }
}

/// Announces the events, other than faults, that start within `span`.
pub fn show_events(scenario: &Scenario, span: Range<Duration>) {
    for event in scenario
        .events
        .iter()
        .filter(|event| span.contains(&event.at))
    {
        let text = match &event.kind {
            EventKind::Storm(storm) => {
                let group = &scenario.groups[storm.group];
                let phones = (f64::from(group.count) * storm.share).round();
                format!("storm: {phones} phones move within {:?}", storm.over)
            }
            EventKind::Burst(burst) => format!(
                "burst: extra traffic for {}",
                scenario.groups[burst.group].name
            ),
            EventKind::Network(change) => format!(
                "network: {} changes",
                scenario.networks[change.network].name
            ),
            EventKind::Attack(attack) => format!(
                "attack: {} {:?} packets a second from {} forged addresses",
                attack.rate, attack.kind, attack.addresses
            )
            .to_lowercase(),
            EventKind::Add { role, count } => {
                format!("the fleet grows: {count} × {role:?}").to_lowercase()
            }
            EventKind::RotateKey => "an operator asks for a new key".into(),
            EventKind::Fault(_) | EventKind::ReplaceSecret(_) => continue,
        };
        say(event.at, &text);
    }
}

pub fn show_notice(notice: &Notice) {
    let state = match (notice.fault, notice.began) {
        (Fault::Stopping, false) => return,
        (_, false) => "is back".into(),
        (Fault::Dead, _) => "is dead".into(),
        (Fault::Stopping, _) => "is asked to stop".into(),
        (Fault::Paused, _) => "is paused".into(),
        (Fault::Cut, _) => "is cut off".into(),
        (Fault::Apart, _) => "is cut off from other nodes".into(),
        (Fault::Degraded, _) => "is slow or lossy".into(),
        (Fault::CutFromConfig, _) => "is cut off from keys and membership".into(),
        (Fault::CutFromBalancer(number), _) => format!("is cut off from balancer {number}"),
    };
    say(notice.at, &format!("{} {state}", notice.node));
}

fn say(at: Duration, text: &str) {
    eprintln!("{:>6.1} s  {text}", at.as_secs_f64());
}
