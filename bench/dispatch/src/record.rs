//! What the phones and the dispatchers saw, on one clock, and the messages that they check.

use std::collections::BTreeMap;
use std::sync::Mutex;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicU64, AtomicUsize};
use std::time::Instant;

pub const UPDATE_BYTES: usize = 1000;
pub const UPDATE_EVERY_US: u64 = 6_000_000;
pub const PING_BYTES: usize = 200;
pub const PING_EVERY_US: u64 = 10_000_000;

/// Phase 0 warms up, and after the last measured one nothing new is sent.
pub const STEADY: usize = 1;
pub const KILLED: usize = 2;

pub struct Record {
    started: Instant,
    phase: AtomicUsize,
    pub welcomed: AtomicUsize,
    /// For each phone, how many updates it has read, and a bit for each of its pings that has come.
    pub read: Vec<AtomicU64>,
    pub pinged: Vec<AtomicU64>,
    /// The backend that each phone's last answer named, or 0.
    pub via: Vec<AtomicU64>,
    /// A message counts in the phase in which it was first sent.
    pub tallies: [Tally; KILLED + 1],
    pub faults: Mutex<BTreeMap<String, u64>>,
}

#[derive(Default)]
pub struct Tally {
    pub updates: AtomicU64,
    pub pings: AtomicU64,
    pub retries: AtomicU64,
    pub update_read: Times,
    pub update_answered: Times,
    pub ping_heard: Times,
    pub probe_echoed: Times,
}

#[derive(Default)]
pub struct Times(pub Mutex<Vec<u32>>);

impl Times {
    pub fn add(&self, micros: u64) {
        self.0.lock().unwrap().push(micros as u32);
    }
}

impl Record {
    pub fn new(phones: usize) -> Self {
        let counters = || (0..phones).map(|_| AtomicU64::new(0)).collect();
        Self {
            started: Instant::now(),
            phase: 0.into(),
            welcomed: 0.into(),
            read: counters(),
            pinged: counters(),
            via: counters(),
            tallies: Default::default(),
            faults: Mutex::default(),
        }
    }

    pub fn now_us(&self) -> u64 {
        self.started.elapsed().as_micros() as u64
    }

    /// `None` once it is time to stop sending.
    pub fn phase(&self) -> Option<usize> {
        Some(self.phase.load(Relaxed)).filter(|&phase| phase <= KILLED)
    }

    pub fn next_phase(&self) {
        self.phase.fetch_add(1, Relaxed);
    }

    pub fn fault(&self, what: impl Into<String>) {
        *self.faults.lock().unwrap().entry(what.into()).or_default() += 1;
    }
}

/// The head of an update or a ping. The rest of it follows from this.
#[derive(Clone, Copy)]
pub struct Label {
    pub phone: usize,
    pub number: u64,
    pub phase: usize,
    pub sent_us: u64,
}

impl Label {
    pub fn message(self, len: usize) -> Vec<u8> {
        let words = [
            self.phone as u64,
            self.number,
            self.phase as u64,
            self.sent_us,
        ];
        let mut message = vec![0; len];
        message[..32].copy_from_slice(words.map(u64::to_le_bytes).as_flattened());
        let seed = words
            .iter()
            .fold(0_u64, |seed, word| seed.rotate_left(20) ^ word);
        fastrand::Rng::with_seed(seed).fill(&mut message[32..]);
        message
    }

    /// `None` unless every byte is right, and the message is this phone's.
    pub fn check(message: &[u8], phone: usize, len: usize) -> Option<Self> {
        let &[_, number, phase, sent_us] = message.as_chunks().0.first_chunk()?;
        let label = Self {
            phone,
            number: u64::from_le_bytes(number),
            phase: u64::from_le_bytes(phase) as usize,
            sent_us: u64::from_le_bytes(sent_us),
        };
        (label.message(len) == message).then_some(label)
    }
}
