//! What a balancer and a worker that are short of CPU tell each other.

use std::net::SocketAddr;
use std::sync::atomic::{AtomicU8, Ordering::Relaxed};

use homing_quic::Time;
use homing_route::tunnel::HEADER_LEN;

use crate::balancer::admissions::Admissions;
use crate::probe::Probe;

/// A pressure is told in steps of this size, after the codes of the other states.
const STEP: f32 = 1.0 / 64.0;
const FIRST_STEP: u8 = 4;
/// From this pressure on a balancer says only that it is far past its room, which workers of every release heed.
const FAR_PAST: f32 = 1.5;

/// How short of room a balancer is.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub enum Shed {
    #[default]
    Nothing,
    /// Uploads ask so many [`STEP`]s of the room that it has for them.
    Pressed(u8),
    /// It lets everything in, but a CPU quota stands it still for most of the time.
    OutOfQuota,
    /// Uploads ask far more than their room.
    Large,
    /// It turns moves and small messages away too.
    Small,
}

impl Shed {
    /// `pressure` is what uploads ask over their room, or 0 if it has plenty.
    pub fn of(refuses_small: bool, pressure: f32) -> Self {
        match pressure {
            _ if refuses_small => Self::Small,
            FAR_PAST.. => Self::Large,
            0.0 => Self::Nothing,
            _ => Self::Pressed((pressure / STEP) as u8),
        }
    }

    pub fn code(self) -> u8 {
        match self {
            Self::Nothing => 0,
            Self::Large => 1,
            Self::Small => 2,
            Self::OutOfQuota => 3,
            Self::Pressed(steps) => FIRST_STEP.saturating_add(steps),
        }
    }

    pub fn from_code(code: u8) -> Self {
        match code {
            0 => Self::Nothing,
            2 => Self::Small,
            1 => Self::Large,
            3 => Self::OutOfQuota,
            _ => Self::Pressed(code - FIRST_STEP),
        }
    }

    /// The same for a thread that has spent its CPU quota, whatever room it seems to have.
    pub fn out_of_quota(self) -> Self {
        match self.lets_all_in() {
            true => Self::OutOfQuota,
            false => self.max(Self::Large),
        }
    }

    pub(crate) fn lets_all_in(self) -> bool {
        self <= Self::of(false, 1.0) || self == Self::OutOfQuota
    }

    /// That of uploads. It is endless if they have no room at all.
    pub(crate) fn pressure(self) -> Option<f32> {
        match self {
            Self::Nothing => None,
            Self::Pressed(steps) => Some(f32::from(steps) * STEP),
            Self::OutOfQuota | Self::Large => Some(2.0),
            Self::Small => Some(f32::INFINITY),
        }
    }
}

/// Shared by a balancer's control part and its packet threads.
#[derive(Default)]
pub(crate) struct SharedShed {
    own: AtomicU8,
    pub workers: Admissions,
}

impl SharedShed {
    pub fn set(&self, shed: Shed) {
        self.own.store(shed.code(), Relaxed);
    }

    /// Takes whom a worker admits from an authentic probe, and gives what to tell it in return.
    pub fn on_probe(&self, now: Time, own: SocketAddr, datagram: &[u8]) -> Shed {
        if let Some((probe, admitted)) = Probe::admitted(&datagram[HEADER_LEN..], own) {
            self.workers.set(now, probe.path[0], probe.stamp, admitted);
        }
        self.get()
    }

    pub fn get(&self) -> Shed {
        Shed::from_code(self.own.load(Relaxed))
    }
}
