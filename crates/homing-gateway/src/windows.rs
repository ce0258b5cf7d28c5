//! Flow control for sessions whose streams are many and long-lived.

use std::sync::atomic::{AtomicU32, Ordering::Relaxed};
use std::time::{Duration, Instant};

use homing::{RecvStream, TransportConfig};

/// What one connection or request may send ahead of its reader, and so in one round trip, without a loan.
const STREAM_WINDOW: u32 = 256 << 10;

/// What a session's streams may borrow, and the unacknowledged bytes that they share when they send.
const SHARED: u32 = 8 << 20;

/// A loan cannot be taken back, and a stream may stall with all of it in use. So this bounds a process's loans.
const MOST_LENT: u32 = 64 << 20;
static LIMIT: AtomicU32 = AtomicU32::new(MOST_LENT);
static LENT: AtomicU32 = AtomicU32::new(0);

/// News of a wider window takes a round trip, in which the sender's pace may more than double.
const GROWTH: u32 = 8;
/// On a shorter path, the first window is enough for 100 Mbit/s.
const LONG_PATH: Duration = Duration::from_millis(20);

/// Transport settings for either end of a gateway's session. Every stream has its whole window from
/// the start and borrows only by its pace, since an idle or stalled connection would keep the loan.
pub fn transport_config() -> TransportConfig {
    let config = TransportConfig::default();
    TransportConfig {
        stream_window: STREAM_WINDOW,
        session_window: STREAM_WINDOW * (config.max_bidi_streams + config.max_uni_streams) + SHARED,
        ..config
    }
}

/// Holds the process's loans to an eighth of its workers' memory. A loan is made while memory is free, and may be filled much later.
pub fn set_memory_budget(bytes: u64) {
    LIMIT.store((bytes / 8).min(MOST_LENT.into()) as u32, Relaxed);
}

/// Widens a stream's window while that is what holds it back: its reader takes half of it within a round trip.
#[derive(Default)]
pub(crate) struct Window {
    loan: u32,
    /// What has been read since then.
    read: u32,
    since: Option<Instant>,
}

impl Window {
    pub fn note_read(&mut self, stream: &RecvStream, bytes: usize) {
        let Some(took) = self.time_for_half(bytes, Instant::now) else {
            return;
        };
        let unlent = LIMIT.load(Relaxed).saturating_sub(LENT.load(Relaxed));
        let loan = stream
            .session()
            .with_connection(|it| it.widen(stream.id(), self.wanted(took, it.base_rtt(), unlent)));
        self.loan += loan;
        LENT.fetch_add(loan, Relaxed);
    }

    /// How long half of the window has taken, each time that so much has been read.
    fn time_for_half(&mut self, bytes: usize, now: impl Fn() -> Instant) -> Option<Duration> {
        if bytes == 0 {
            return None;
        }
        let since = *self.since.get_or_insert_with(&now);
        self.read += bytes as u32;
        (self.read >= (STREAM_WINDOW + self.loan) / 2).then(|| {
            (self.read, self.since) = (0, None);
            now() - since
        })
    }

    fn wanted(&self, took: Duration, round_trip: Duration, unlent: u32) -> u32 {
        let window = STREAM_WINDOW + self.loan;
        match round_trip >= LONG_PATH.max(took) {
            true => (window * GROWTH).min(window + unlent),
            false => window,
        }
    }
}

impl Drop for Window {
    fn drop(&mut self) {
        if self.loan > 0 {
            LENT.fetch_sub(self.loan, Relaxed);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The window that is asked for once half of the first has been read, at 16 KiB in each `gap_ms`.
    fn wanted(gap_ms: u64, round_trip_ms: u64, unlent: u32) -> u32 {
        let (mut window, began) = (Window::default(), Instant::now());
        let at = |chunk| began + Duration::from_millis(chunk * gap_ms);
        let took = (0..8).find_map(|chunk| window.time_for_half(16 << 10, || at(chunk)));
        window.wanted(took.unwrap(), Duration::from_millis(round_trip_ms), unlent)
    }

    #[test]
    fn only_a_fast_reader_on_a_long_path_borrows_and_only_what_is_left() {
        assert_eq!(wanted(20, 150, MOST_LENT), 2 << 20);
        assert_eq!(wanted(22, 150, MOST_LENT), STREAM_WINDOW);
        assert_eq!(wanted(0, 1, MOST_LENT), STREAM_WINDOW);
        assert_eq!(wanted(20, 150, 1000), STREAM_WINDOW + 1000);
    }
}
