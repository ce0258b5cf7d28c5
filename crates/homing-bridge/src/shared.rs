//! What a bridge's threads share.

use std::collections::BTreeMap;
use std::net::SocketAddr;
use std::sync::atomic::AtomicBool;
use std::time::Instant;

use arc_swap::ArcSwap;
use homing_fleet::Time;
use homing_fleet::bridge::{Bridge, View};
use homing_quic::shares::{Origin, Shares, is_spent};
use parking_lot::{Mutex, MutexGuard};

use crate::Admission;
use crate::wire::Ending;

pub(crate) struct Shared {
    started: Instant,
    core: Mutex<Bridge>,
    pub view: ArcSwap<View>,
    pub admission: ArcSwap<Admission>,
    /// The connections from each origin, and from all.
    places: Mutex<(Shares, usize)>,
    pub counts: Mutex<Counts>,
    /// For each packet thread.
    pub ran_at: Mutex<Vec<Time>>,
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
}

#[derive(Clone, Copy, Debug, Default)]
pub struct Traffic {
    pub packets: u64,
    pub bytes: u64,
}

/// One connection's share of `max_phones`, until it is dropped.
pub(crate) struct Place<'a> {
    shared: &'a Shared,
    origin: Origin,
}

impl Shared {
    pub fn new(started: Instant, core: Bridge, threads: usize) -> Self {
        Self {
            started,
            view: core.view().clone().into(),
            core: core.into(),
            admission: ArcSwap::default(),
            places: Mutex::default(),
            counts: Mutex::default(),
            ran_at: vec![Time::ZERO; threads].into(),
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
        core.set_phones(self.places.lock().1 as u32);
        core
    }

    pub fn take_place(&self, client: SocketAddr) -> Result<Place<'_>, Ending> {
        let (origin, (shares, taken)) = (client.into(), &mut *self.places.lock());
        if is_spent(
            shares.held(origin),
            *taken,
            self.admission.load().max_phones,
        ) {
            return Err(Ending::Full);
        }
        shares.add(origin, 1);
        *taken += 1;
        Ok(Place {
            shared: self,
            origin,
        })
    }
}

impl Place<'_> {
    /// A proxy has named the client, whose share the place now comes from.
    pub fn pass_to(&mut self, client: SocketAddr) -> Result<(), Ending> {
        *self = self.shared.take_place(client)?;
        Ok(())
    }
}

impl Drop for Place<'_> {
    fn drop(&mut self) {
        let (shares, taken) = &mut *self.shared.places.lock();
        shares.remove(self.origin, 1);
        *taken -= 1;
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
