//! What the phones and the dispatchers saw, in Unix time, and the messages that they check.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::atomic::Ordering::{Relaxed, SeqCst};
use std::sync::atomic::{AtomicU64, AtomicUsize};
use std::sync::{Mutex, OnceLock};
use std::time::{Duration, Instant, UNIX_EPOCH};

use crate::counts::Counts;
use crate::photos::Photos;
use crate::updates::{Driver, Kind};

pub const UPDATE_BYTES: usize = 1000;
pub const TOPIC_UPDATE: [u8; UPDATE_BYTES] = [0xff; UPDATE_BYTES];
pub const TOPIC: &str = "members";
pub const UPDATE_EVERY_US: u64 = 6_000_000;
pub const PING_BYTES: usize = 200;
pub const PING_EVERY_US: u64 = 10_000_000;
pub const PHOTO_EVERY_US: u64 = 240_000_000;
/// In a depot, one driver in the first number is revoked, and one in the second has a fifth of all traffic.
const REVOKED: usize = 1000;
const BUSY: usize = 100;
/// Four times the capacity, of which the usual load is four fifths.
const SURGE: u64 = 5;

/// Phase 0 warms up, and after the last measured one nothing new is sent.
pub const STEADY: usize = 1;

type Cells = Vec<AtomicU64>;
/// Puts another record's value into a cell.
pub type Merge = fn(&AtomicU64, u64, std::sync::atomic::Ordering) -> u64;

pub fn cells(count: usize) -> Cells {
    (0..count).map(|_| AtomicU64::new(0)).collect()
}

pub struct Plan {
    pub phones: usize,
    /// Those that this process plays.
    pub own: Range<usize>,
    pub dial_gap_us: u64,
    pub depot: Option<Depot>,
    /// What the phones add to each round trip.
    pub delay_us: u64,
    /// Each phone adds up to this much more.
    pub spread_us: u64,
    pub ping_every_us: u64,
    /// Updates do not wait for each other, so a phone may miss some. Pings need not be saved.
    pub is_open_loop: bool,
    /// One phone in this many has [`TOPIC`] in its token, or none if it is 0.
    pub members: usize,
    /// How long a dispatcher waits for an answer before it tries again.
    pub patience: Duration,
    /// The names of the measured phases.
    pub periods: Vec<String>,
}

/// There are photos and revocations too, the traffic is uneven, and a judge reads the pings from their streams.
#[derive(Clone, clap::Args)]
pub struct Depot {
    /// The drivers in 100 whose updates are kept
    #[arg(long)]
    pub kept: usize,
    /// Those whose updates are kept under a key
    #[arg(long)]
    pub keyed: usize,
    /// Send each update through NATS when it is due, and try again at once, whatever the answers are
    #[arg(long)]
    pub heedless: bool,
    /// For how many seconds of the second period there is five times the traffic
    #[arg(long, default_value_t = 0)]
    pub surge: u64,
}

impl Plan {
    pub fn is_depot(&self) -> bool {
        self.depot.is_some()
    }

    pub fn is_heedless(&self) -> bool {
        self.depot.as_ref().is_some_and(|it| it.heedless)
    }

    /// Each kind has its part of the busy phones, and of every thread's.
    pub fn kind(&self, phone: usize) -> Kind {
        let place = (phone + phone / BUSY * 37) % 100;
        match &self.depot {
            Some(it) if place < it.keyed => Kind::Keyed,
            Some(it) if place < it.keyed + it.kept => Kind::Kept,
            _ => Kind::Plain,
        }
    }

    /// The time between this phone's messages, where the mean rate is one in `mean_us`.
    pub fn every_us(&self, phone: usize, mean_us: u64) -> u64 {
        match (self.is_depot(), phone % BUSY == 1) {
            (false, _) => mean_us,
            (true, true) => mean_us * 5 / BUSY as u64,
            (true, false) => mean_us * 5 / 4 * (BUSY as u64 - 1) / BUSY as u64,
        }
    }

    pub fn round_trip_us(&self, phone: usize) -> u64 {
        self.delay_us
            + (phone as u64 * 7919)
                .checked_rem(self.spread_us)
                .unwrap_or(0)
    }
}

pub struct Record {
    pub plan: Plan,
    started: Instant,
    pub started_us: u64,
    /// When the first period begins, and the length of each.
    pub periods_us: OnceLock<(u64, u64)>,
    /// When the load ends, if that is before the last period does.
    pub ends_us: AtomicU64,
    pub counts: Counts,
    pub welcomed: AtomicUsize,
    /// How often a topic's update has been read, and when last.
    pub topic_read: [AtomicU64; 2],
    drivers: Vec<Driver>,
    /// In an open loop, the last update that each phone has read.
    pub read: Cells,
    /// A bit for each of the last 64 numbers that it has read, at that number's remainder.
    read_lately: Cells,
    /// A bit for each of its pings that has come, or in a depot their count.
    pub pinged: Cells,
    /// When it was first welcomed, or 0.
    pub welcomed_us: Cells,
    /// How many of a topic's updates it has read.
    pub topics_read: Cells,
    pub photos: Photos,
    /// When the last request was sent that got `offline`, and when its last arrival was heard.
    pub offline_us: Cells,
    pub arrived_us: Cells,
    /// When `revoked` came, or 0. The second stays 0 if the answer named a lapsed backend.
    pub revoked_us: Cells,
    pub closed_us: Cells,
    /// A message counts in the phase in which it was due.
    pub tallies: Vec<Tally>,
    pub faults: Mutex<BTreeMap<String, u64>>,
    /// The answers that led to a retry.
    pub retries: Mutex<BTreeMap<String, u64>>,
}

#[derive(Default)]
pub struct Tally {
    /// For each phone, a bit for each ping that it sent.
    pub pings: Cells,
    pub update_read: Times,
    pub update_answered: Times,
    pub kept_shown: Times,
    pub ping_heard: Times,
    pub ping_repeated: Times,
    pub ping_out_of_turn: Times,
    pub probe_echoed: Times,
    pub photo_stored: Times,
    pub photo_read_back: Times,
    pub topic_answered: Times,
    pub absent_denied: Times,
    pub revoked: Times,
}

impl Tally {
    pub fn rows(&self) -> [(&'static str, &Times); 12] {
        [
            ("echo, with no NATS", &self.probe_echoed),
            ("update, until its answer", &self.update_answered),
            ("update, until it is read", &self.update_read),
            ("kept, until it is read", &self.kept_shown),
            ("ping, until it is heard", &self.ping_heard),
            ("ping, heard again", &self.ping_repeated),
            ("ping, after a later one", &self.ping_out_of_turn),
            ("photo, until its receipt", &self.photo_stored),
            ("photo, until read back", &self.photo_read_back),
            ("topic, until its answer", &self.topic_answered),
            ("no driver, until offline", &self.absent_denied),
            ("revocation, until revoked", &self.revoked),
        ]
    }
}

/// A histogram of waits, in steps of 1%.
pub struct Times {
    /// How many must end before the run does.
    pub owed: AtomicU64,
    by_length: Cells,
}

impl Default for Times {
    fn default() -> Self {
        Self {
            owed: 0.into(),
            by_length: cells(2400),
        }
    }
}

impl Times {
    pub fn add(&self, sent_us: u64, now_us: u64) {
        let step = (now_us.saturating_sub(sent_us) as f64).ln() * 100.0;
        self.by_length[step.round() as usize].fetch_add(1, Relaxed);
    }

    pub fn count(&self) -> u64 {
        self.by_length.iter().map(|it| it.load(Relaxed)).sum()
    }

    pub fn left_over(&self) -> u64 {
        self.owed.load(Relaxed).saturating_sub(self.count())
    }

    pub fn quantile_ms(&self, share: f64) -> f64 {
        let (rank, mut seen) = ((self.count().saturating_sub(1) as f64 * share) as u64, 0);
        let step = self.by_length.iter().position(|it| {
            seen += it.load(Relaxed);
            seen > rank
        });
        step.map_or(f64::NAN, |step| (step as f64 / 100.0).exp() / 1000.0)
    }
}

impl Record {
    pub fn new(plan: Plan) -> &'static Self {
        let each = || cells(plan.phones);
        let tally = |_| Tally {
            pings: if plan.is_depot() { Vec::new() } else { each() },
            ..Tally::default()
        };
        Box::leak(Box::new(Self {
            started: Instant::now(),
            started_us: UNIX_EPOCH.elapsed().expect("1970 is past").as_micros() as u64,
            periods_us: OnceLock::new(),
            ends_us: u64::MAX.into(),
            counts: Counts::default(),
            welcomed: 0.into(),
            topic_read: Default::default(),
            read: each(),
            drivers: plan.own.clone().map(|_| Driver::default()).collect(),
            read_lately: each(),
            pinged: each(),
            welcomed_us: each(),
            topics_read: each(),
            photos: Photos::default(),
            offline_us: each(),
            arrived_us: each(),
            revoked_us: each(),
            closed_us: each(),
            tallies: (0..=plan.periods.len()).map(tally).collect(),
            faults: Mutex::default(),
            retries: Mutex::default(),
            plan,
        }))
    }

    pub fn now_us(&self) -> u64 {
        self.started_us + self.started.elapsed().as_micros() as u64
    }

    pub fn until(&self, at_us: u64) -> Duration {
        Duration::from_micros(at_us.saturating_sub(self.now_us()))
    }

    /// `None` once it is time to stop sending.
    pub fn phase(&self, at_us: u64) -> Option<usize> {
        let phase = match self.periods_us.get() {
            Some(&(from_us, each_us)) if at_us >= from_us => (at_us - from_us) / each_us + 1,
            _ => 0,
        };
        let goes_on = at_us < self.ends_us.load(Relaxed);
        Some(phase as usize).filter(|&phase| goes_on && phase < self.tallies.len())
    }

    /// Gives the phase at that time, or `None` as soon as the load is known to end before it.
    pub async fn wait_for(&self, at_us: u64) -> Option<usize> {
        while self.now_us() < at_us.min(self.ends_us.load(Relaxed)) {
            tokio::time::sleep(self.until(at_us).min(Duration::from_secs(10))).await;
        }
        self.phase(at_us)
    }

    pub fn surge_us(&self) -> Range<u64> {
        match (&self.plan.depot, self.periods_us.get()) {
            (Some(it), Some(&(from_us, each_us))) => {
                from_us + each_us..from_us + each_us + it.surge * 1_000_000
            }
            _ => 0..0,
        }
    }

    /// When a message is due that follows another by `gap_us` of usual traffic.
    pub fn after(&self, last_us: u64, gap_us: u64) -> u64 {
        let Range { start, end } = self.surge_us();
        let gained_us = |at_us: u64| (at_us.clamp(start, end) - start) * (SURGE - 1);
        let due_us = last_us + gained_us(last_us) + gap_us;
        let surged_us = due_us.clamp(start, end + gained_us(end)) - start;
        due_us - surged_us + surged_us / SURGE
    }

    pub fn driver(&self, phone: usize) -> &Driver {
        &self.drivers[phone - self.plan.own.start]
    }

    pub fn measured_us(&self) -> Range<u64> {
        let &(from_us, each_us) = self.periods_us.wait();
        let end_us = from_us + each_us * self.plan.periods.len() as u64;
        from_us..end_us.min(self.ends_us.load(Relaxed))
    }

    pub fn dials_at_us(&self, phone: usize) -> u64 {
        self.started_us + (phone - self.plan.own.start) as u64 * self.plan.dial_gap_us
    }

    /// Such a phone sends a photo in place of each ping, and gets no updates.
    pub fn will_be_revoked(&self, phone: usize) -> bool {
        self.plan.is_depot() && phone.is_multiple_of(REVOKED)
    }

    pub fn note_read(&self, phone: usize, number: u64) {
        let bit = |number: u64| 1_u64 << (number % 64);
        let missed = (self.read[phone].load(Relaxed) + 1..number).take(64);
        let bits = missed.fold(self.read_lately[phone].load(Relaxed), |bits, it| {
            bits & !bit(it)
        });
        self.read_lately[phone].store(bits | bit(number), SeqCst);
        self.read[phone].store(number, SeqCst);
    }

    /// `None` if it is too long ago to tell.
    pub fn has_read(&self, phone: usize, number: u64) -> Option<bool> {
        let has_passed = self.read[phone].load(SeqCst) >= number;
        let has_bit = self.read_lately[phone].load(SeqCst) >> (number % 64) & 1 == 1;
        (self.read[phone].load(SeqCst) < number + 32).then_some(has_passed && has_bit)
    }

    /// How many waits that must end have not.
    pub fn left_over(&self) -> u64 {
        let rows = self.tallies.iter().flat_map(|it| it.rows());
        rows.map(|(_, times)| times.left_over()).sum()
    }

    pub fn fault(&self, what: impl Into<String>) {
        self.add_faults(what, 1);
    }

    pub fn add_faults(&self, what: impl Into<String>, count: u64) {
        if count > 0 {
            *self.faults.lock().unwrap().entry(what.into()).or_default() += count;
        }
    }

    /// All that the judge of several processes needs from each, but for `faults` and `retries`.
    pub fn columns(&self) -> Vec<(&[AtomicU64], Merge)> {
        let mut columns: Vec<(&[AtomicU64], Merge)> = vec![
            (&self.topics_read, AtomicU64::fetch_add),
            (&self.offline_us, AtomicU64::fetch_max),
        ];
        for tally in &self.tallies {
            for (_, it) in tally.rows() {
                let counts = [std::slice::from_ref(&it.owed), &it.by_length];
                columns.extend(counts.map(|it| (it, AtomicU64::fetch_add as Merge)));
            }
        }
        columns
    }
}

/// The head of an update or a ping, whose rest follows from this. A photo has its label beside it.
#[derive(Clone, Copy, Default)]
pub struct Label {
    pub phone: usize,
    pub number: u64,
    pub phase: usize,
    pub sent_us: u64,
    /// How often a dispatcher has sent it before.
    pub tries: u64,
}

impl Label {
    pub fn message(self, len: usize) -> Vec<u8> {
        let words = [
            self.phone as u64,
            self.number,
            self.phase as u64,
            self.sent_us,
            self.tries,
        ];
        let mut message = vec![0; len];
        message[..40].copy_from_slice(words.map(u64::to_le_bytes).as_flattened());
        let seed = words
            .iter()
            .fold(0_u64, |seed, word| seed.rotate_left(20) ^ word);
        fastrand::Rng::with_seed(seed).fill(&mut message[40..]);
        message
    }

    /// `None` unless every byte is right, and the message is this phone's.
    pub fn check(message: &[u8], phone: usize, len: usize) -> Option<Self> {
        let label = Self {
            phone,
            ..Self::read(message)?
        };
        (label.message(len) == message).then_some(label)
    }

    fn read(message: &[u8]) -> Option<Self> {
        let words: &[_; 5] = message.as_chunks().0.first_chunk()?;
        let [phone, number, phase, sent_us, tries] = words.map(u64::from_le_bytes);
        Some(Self {
            phone: phone as usize,
            number,
            phase: phase as usize,
            sent_us,
            tries,
        })
    }
}
