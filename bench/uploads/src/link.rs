//! A link between a phone and a server. Times are in microseconds.

use rand::prelude::*;

const IP_AND_UDP_HEADERS: u64 = 28;
const MTU: u64 = 1500;

/// What a link does to packets, the same in both directions.
#[derive(Clone, Copy, Debug)]
pub struct Link {
    pub rtt_ms: u64,
    pub kbit: u64,
    pub queue_ms: u64,
    /// Each packet is delayed by up to this much more, and keeps its order.
    pub jitter_ms: u64,
    pub loss_percent: f64,
    /// The loss comes in dark spells of this mean length. At 0 each packet is lost by itself.
    pub burst_ms: u64,
    /// The link alternates between its own rate and this one, and keeps each for this many ms.
    pub swing: Option<(u64, u64)>,
    /// Nothing is queued, and what exceeds the rate by a burst of this many bytes is dropped.
    pub policer: Option<u64>,
    /// This percentage of the packets is held for this many ms more, and overtaken.
    pub held: Option<(u64, u64)>,
    /// The round trip until shortly before the photo that is measured.
    pub former_rtt_ms: Option<u64>,
}

impl Link {
    pub fn new(rtt_ms: u64, kbit: u64) -> Self {
        Self {
            rtt_ms,
            kbit,
            queue_ms: 200,
            jitter_ms: 0,
            loss_percent: 0.0,
            burst_ms: 0,
            swing: None,
            policer: None,
            held: None,
            former_rtt_ms: None,
        }
    }

    pub fn queue(self, queue_ms: u64) -> Self {
        Self { queue_ms, ..self }
    }

    pub fn jitter(self, jitter_ms: u64) -> Self {
        Self { jitter_ms, ..self }
    }

    pub fn loss(self, loss_percent: f64) -> Self {
        Self {
            loss_percent,
            ..self
        }
    }

    pub fn bursts(self, burst_ms: u64) -> Self {
        Self { burst_ms, ..self }
    }

    pub fn swing(self, kbit: u64, every_ms: u64) -> Self {
        let swing = Some((kbit, every_ms));
        Self { swing, ..self }
    }

    pub fn policer(self, burst: u64) -> Self {
        let policer = Some(burst);
        Self { policer, ..self }
    }

    pub fn hold(self, percent: u64, ms: u64) -> Self {
        let held = Some((percent, ms));
        Self { held, ..self }
    }

    pub fn after_rtt(self, ms: u64) -> Self {
        Self {
            former_rtt_ms: Some(ms),
            ..self
        }
    }

    pub fn name(&self) -> String {
        let mut name = format!("{} ms, {} Mbit", self.rtt_ms, self.kbit as f64 / 1000.0);
        if let Some((kbit, every_ms)) = self.swing {
            name += &format!(" or {} every {every_ms} ms", kbit as f64 / 1000.0);
        }
        if self.loss_percent > 0.0 {
            name += &format!(", {}%", self.loss_percent);
        }
        if self.burst_ms > 0 {
            name += &format!(" in {} ms bursts", self.burst_ms);
        }
        if self.jitter_ms > 0 {
            name += &format!(", jitter {}", self.jitter_ms);
        }
        if let Some(burst) = self.policer {
            name += &format!(", policed past {burst} B");
        }
        if let Some((percent, ms)) = self.held {
            name += &format!(", {percent}% held {ms} ms");
        }
        if let Some(ms) = self.former_rtt_ms {
            name += &format!(", {ms} ms before");
        }
        if self.queue_ms != 200 {
            name += &format!(", queue {}", self.queue_ms);
        }
        name
    }
}

/// One direction of a link.
pub struct Lane {
    pub link: Link,
    rng: StdRng,
    phase: u64,
    /// When the queue is next empty.
    pub busy_until: u64,
    last_arrival: u64,
    /// The dark spell that is under way or next.
    dark: (u64, u64),
}

impl Lane {
    /// The two directions of a link, which change rate together.
    pub fn pair(link: Link, seed: u64) -> [Self; 2] {
        let phase = StdRng::seed_from_u64(!seed).random_range(0..1 << 30);
        [0, 1].map(|side| Self {
            link,
            rng: StdRng::seed_from_u64(2 * seed + side),
            phase,
            busy_until: 0,
            last_arrival: 0,
            dark: (0, 0),
        })
    }

    /// When a datagram of `len` bytes arrives, if it does. A lost one has used the link.
    pub fn carry(&mut self, now: u64, len: usize) -> Option<u64> {
        let (link, bytes) = (self.link, len as u64 + IP_AND_UDP_HEADERS);
        let start = self.busy_until.max(now);
        let burst_time = link.policer.map(|burst| burst * 8000 / link.kbit);
        if bytes > MTU || start - now > burst_time.unwrap_or(link.queue_ms * 1000) {
            return None;
        }
        let kbit = match link.swing {
            Some((kbit, every_ms)) if (start + self.phase) / (every_ms * 1000) % 2 == 1 => kbit,
            _ => link.kbit,
        };
        self.busy_until = start + bytes * 8000 / kbit;
        if self.is_lost(start) {
            return None;
        }
        let jitter = self.rng.random_range(0..=link.jitter_ms * 1000);
        let left = burst_time.map_or(self.busy_until, |_| now);
        self.last_arrival = self.last_arrival.max(left + link.rtt_ms * 500 + jitter);
        let held = (link.held).filter(|&(percent, _)| self.rng.random_range(0..100) < percent);
        Some(self.last_arrival + held.map_or(0, |(_, ms)| ms * 1000))
    }

    fn is_lost(&mut self, at: u64) -> bool {
        let share = self.link.loss_percent / 100.0;
        if self.link.burst_ms == 0 {
            return self.rng.random_bool(share);
        }
        let mean = self.link.burst_ms as f64 * 1000.0;
        while self.dark.1 <= at {
            let mut draw = |mean: f64| (-mean * (1.0 - self.rng.random::<f64>()).ln()) as u64;
            let start = self.dark.1 + draw(mean * (1.0 - share) / share);
            self.dark = (start, start + draw(mean));
        }
        self.dark.0 <= at
    }
}
