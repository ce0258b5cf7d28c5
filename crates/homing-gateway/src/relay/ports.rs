//! Whoever closes a connection first, in good order, holds its port for a minute.
//!
//! A reset holds none, but a proxy that gets one drops what it has yet to pass on.
//! So connections are closed in good order while the machine has ports to spare.

use std::collections::VecDeque;
use std::sync::LazyLock;
use std::time::{Duration, Instant};

use parking_lot::Mutex;

const TIME_WAIT: Duration = Duration::from_secs(60);
const USUAL_PORTS: usize = 28_232;
/// A proxy passes so much on in one write, so a reset seldom costs any of it.
const SMALL_BYTES: u64 = 16 << 10;

static PORTS: LazyLock<Mutex<Ports>> =
    LazyLock::new(|| Ports::new(local_ports().unwrap_or(USUAL_PORTS)).into());

/// Counts the port of a connection that was written so many bytes, if it can be spared.
pub(super) fn hold(written: u64) -> bool {
    PORTS.lock().hold(Instant::now(), written)
}

struct Ports {
    total: usize,
    freed_at: VecDeque<Instant>,
}

impl Ports {
    fn new(total: usize) -> Self {
        let freed_at = VecDeque::new();
        Self { total, freed_at }
    }

    /// Open connections and other programs need most of the ports.
    fn hold(&mut self, now: Instant, written: u64) -> bool {
        while self.freed_at.pop_front_if(|it| *it <= now).is_some() {}
        let share = if written > SMALL_BYTES { 4 } else { 8 };
        let is_spare = self.freed_at.len() < self.total / share;
        self.freed_at.extend(is_spare.then_some(now + TIME_WAIT));
        is_spare
    }
}

fn local_ports() -> Option<usize> {
    let range = std::fs::read_to_string("/proc/sys/net/ipv4/ip_local_port_range").ok()?;
    let (first, last) = range.trim().split_once('\t')?;
    Some((first.parse::<u16>().ok()?..=last.parse().ok()?).count())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn small_requests_leave_ports_for_large_ones_and_all_return() {
        let (mut ports, start) = (Ports::new(80), Instant::now());
        let mut held = |now, written| (0..80).filter(|_| ports.hold(now, written)).count();
        assert_eq!(held(start, SMALL_BYTES), 10);
        assert_eq!(held(start, SMALL_BYTES + 1), 10);
        assert_eq!(held(start + TIME_WAIT / 2, u64::MAX), 0);
        assert_eq!(held(start + TIME_WAIT, u64::MAX), 20);
    }
}
