//! What a bridge's threads share.

use std::collections::BTreeMap;
use std::net::SocketAddr;
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering::Relaxed};
use std::time::Instant;

use arc_swap::ArcSwap;
use homing_fleet::bridge::{Bridge, View};
use homing_fleet::{State, Time};
use parking_lot::{Mutex, MutexGuard};

use crate::Admission;
use crate::places::{Place, Places};
use crate::wire::Ending;

pub(crate) struct Shared {
    started: Instant,
    core: Mutex<Bridge>,
    pub view: ArcSwap<View>,
    pub admission: ArcSwap<Admission>,
    /// Of all connections, and of those that are web clients'.
    places: Places,
    pub web_places: Places,
    /// The packet threads that still accept connections.
    pub listeners: AtomicUsize,
    pub counts: Mutex<Counts>,
    /// For each packet thread, and then for each web thread.
    pub ran_at: Mutex<Vec<Time>>,
    /// When a drain enters its last third.
    pub last_call: Mutex<Time>,
    pub drain_requested: AtomicBool,
    pub has_drained: AtomicBool,
    pub is_stopped: AtomicBool,
}

/// What a bridge has done since it started.
#[derive(Clone, Debug, Default)]
pub struct Counts {
    pub to_fleet: Traffic,
    pub to_phones: Traffic,
    /// Datagrams that were dropped since their phone's queue was full.
    pub queue_full: u64,
    /// Those from the fleet that were not authentic, or whose phone had gone.
    pub no_phone: u64,
    /// Those for the fleet that the kernel refused, or that came before any balancer had answered.
    pub unsent: u64,
    /// Connections that became WebSockets.
    pub opened: u64,
    pub closed: BTreeMap<Ending, u64>,
    /// Web clients' answers, by the first digit of their status, from 1.
    pub answers: [u64; 5],
}

#[derive(Clone, Copy, Debug, Default)]
pub struct Traffic {
    pub packets: u64,
    pub bytes: u64,
}

impl Shared {
    pub fn new(started: Instant, core: Bridge, threads: usize) -> Self {
        Self {
            started,
            view: core.view().clone().into(),
            core: core.into(),
            admission: ArcSwap::default(),
            places: Places::default(),
            web_places: Places::default(),
            listeners: threads.into(),
            counts: Mutex::default(),
            ran_at: vec![Time::ZERO; 2 * threads].into(),
            last_call: Time::NEVER.into(),
            drain_requested: false.into(),
            has_drained: false.into(),
            is_stopped: false.into(),
        }
    }

    pub fn now(&self) -> Time {
        Time::ZERO + self.started.elapsed()
    }

    pub fn core(&self) -> MutexGuard<'_, Bridge> {
        let mut core = self.core.lock();
        // A drain ends with its last connection. A phone that came just then would dial again, but a request would fail.
        let expects_requests = core.state() == State::Draining
            && self.listeners.load(Relaxed) > 0
            && self.admission.load().web.is_some();
        core.set_phones(self.places.taken().max(expects_requests.into()) as u32);
        core
    }

    pub fn take_place(&self, client: SocketAddr) -> Result<Place, Ending> {
        self.places.take(client, self.admission.load().max_phones)
    }
}

impl Counts {
    pub(crate) fn add(&mut self, more: Self) {
        self.to_fleet
            .add(more.to_fleet.packets, more.to_fleet.bytes);
        self.to_phones
            .add(more.to_phones.packets, more.to_phones.bytes);
        self.queue_full += more.queue_full;
        self.no_phone += more.no_phone;
        self.unsent += more.unsent;
        self.opened += more.opened;
        (self.answers.iter_mut().zip(more.answers)).for_each(|(sum, more)| *sum += more);
        for (ending, count) in more.closed {
            *self.closed.entry(ending).or_default() += count;
        }
    }
}

impl Traffic {
    pub(crate) fn add(&mut self, packets: u64, bytes: u64) {
        self.packets += packets;
        self.bytes += bytes;
    }
}
