//! The few lines on which `homing demo` ends, for a reader who knows none of the report's terms.

use super::summary::grouped;
use super::{Percentiles, Report};
use crate::check::Distribution;

impl Report {
    /// It is worded for a run that kills a backend and a balancer, and breaks no promise.
    pub(crate) fn digest(&self) -> String {
        let (sessions, moves, attack) = (&self.sessions, &self.handover.all, &self.attack);
        let verdict = if self.offered.overloaded {
            "No promise was seen to break, but this machine was too busy to play all the phones."
        } else if self.offered.late {
            "No promise was seen to break, but this machine was too busy to check those about time."
        } else {
            "No promise was broken."
        };
        format!(
            "
Moves     Phones changed their network or address {} times. Sessions broken: {}.
          A message got its answer on the new path {}.
Updates   A server's update reached its phone {}.
Crashes   A backend and a balancer were killed. The backend's {} sessions ended with it,
          and their phones had new ones {}.
Photos    {} have their receipts, and {} were still on their way at the end.
Attack    An attacker sent {} copied packets, and got {:.2} bytes back for each byte.

{verdict}
`homing demo --details` gives the whole report.",
            grouped(moves.count),
            grouped(sessions.broken),
            wait(&moves.stall_ms),
            wait(&self.update_delay_ms),
            grouped(sessions.ended_with_owner),
            wait(&self.orphaned_ms),
            grouped(self.photos.confirmed),
            grouped(self.photos.unfinished),
            grouped(attack.sent),
            attack.bytes_out as f64 / attack.bytes_in.max(1) as f64,
        )
    }
}

fn wait(times: &Percentiles) -> String {
    let time = |ms: f64| match ms {
        Distribution::INFINITE_MS.. => "not before the run ended".to_owned(),
        1000.0.. => format!("in {:.1} s", ms / 1000.0),
        _ => format!("in {ms:.0} ms"),
    };
    match times.count {
        0 => "in no case".to_owned(),
        _ => format!("{} (slowest 1%: {})", time(times.p50), time(times.p99)),
    }
}

#[cfg(test)]
mod tests {
    use crate::deterministic::play;
    use crate::scenario::Scenario;

    #[test]
    fn the_demo_lasts_until_its_slowest_waits_have_ended() {
        let demo = Scenario::parse("demo.toml", include_str!("../real/demo.toml")).unwrap();
        let digest = play(&demo).unwrap().digest();
        assert_eq!(digest.matches("(slowest 1%: in ").count(), 3, "{digest}");
        assert!(digest.contains("Sessions broken: 0."), "{digest}");
        assert!(digest.contains("No promise was broken."), "{digest}");
    }
}
