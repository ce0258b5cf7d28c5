//! What a balancer's threads have in common.

use std::io;
use std::os::fd::OwnedFd;
use std::sync::atomic::Ordering::{Acquire, Relaxed, Release};
use std::sync::atomic::{AtomicBool, AtomicU64};
use std::sync::{Arc, OnceLock};
use std::time::Instant;

use homing_fleet::{Report, State, Time, View};
use homing_xdp::Xdp;
use parking_lot::Mutex;
use rustix::event::{EventfdFlags, eventfd};

use crate::counters::ThreadCounts;
use crate::narrowing::Narrowing;
use crate::sockets::Sockets;
use crate::steering::Cores;

/// The clock's first reading. Other balancers say how long ago they reached a worker, and no time precedes zero.
/// From zero, a balancer would date an older sighting at its own start, and so restart the fleet's count of that silence.
pub(crate) const START: Time = Time::from_micros(60_000_000);

pub(crate) struct Shared {
    pub view: Mutex<Arc<View>>,
    pub sockets: Mutex<Sockets>,
    pub xdp: Option<Mutex<Xdp>>,
    /// With the grade that is announced.
    pub report: Mutex<(Report, State)>,
    pub drain_requested: AtomicBool,
    pub failure: OnceLock<String>,
    /// One for each packet thread.
    pub lanes: Box<[Lane]>,
    pub cores: Cores,
    pub narrowing: Option<Mutex<Narrowing>>,
    pinned: AtomicBool,
    /// Rises when `view`, `sockets` or `pinned` has changed, so that packet threads take no lock otherwise.
    generation: AtomicU64,
    stopped: AtomicBool,
    origin: Instant,
}

pub(crate) struct Lane {
    pub counts: ThreadCounts,
    /// An eventfd that interrupts the thread's sleep.
    pub waker: OwnedFd,
}

impl crate::Balancer {
    /// What its packet threads route by.
    pub fn view(&self) -> Arc<View> {
        self.shared.view.lock().clone()
    }
}

impl Shared {
    pub fn new(
        core: &homing_fleet::Balancer,
        sockets: Sockets,
        xdp: Option<Xdp>,
        cores: Cores,
    ) -> io::Result<Self> {
        let threads = sockets.public.sockets.len();
        let lane = |_| {
            let waker = eventfd(0, EventfdFlags::CLOEXEC | EventfdFlags::NONBLOCK)?;
            Ok(Lane {
                counts: ThreadCounts::default(),
                waker,
            })
        };
        Ok(Self {
            view: Mutex::new(core.view().clone()),
            narrowing: (sockets.may_narrow).then(|| Mutex::new(Narrowing::new(START, threads))),
            sockets: Mutex::new(sockets),
            xdp: xdp.map(Mutex::new),
            report: Mutex::new((core.report(), core.announced())),
            drain_requested: AtomicBool::new(false),
            failure: OnceLock::new(),
            lanes: (0..threads).map(lane).collect::<io::Result<_>>()?,
            cores,
            pinned: AtomicBool::new(false),
            generation: AtomicU64::new(0),
            stopped: AtomicBool::new(false),
            origin: Instant::now(),
        })
    }

    pub fn now(&self) -> Time {
        START + self.origin.elapsed()
    }

    pub fn generation(&self) -> u64 {
        self.generation.load(Acquire)
    }

    /// Packet threads take up the change before their next packet.
    pub fn announce_change(&self) {
        self.generation.fetch_add(1, Release);
    }

    pub fn is_pinned(&self) -> bool {
        self.pinned.load(Relaxed)
    }

    pub fn set_pinned(&self, pinned: bool) {
        if self.pinned.swap(pinned, Relaxed) != pinned {
            self.announce_change();
            self.wake_all();
        }
    }

    pub fn wake_all(&self) {
        for lane in &self.lanes {
            // Writing fails only if the thread has a wake-up pending.
            let _ = rustix::io::write(&lane.waker, &1u64.to_ne_bytes());
        }
    }

    pub fn stop(&self) {
        self.stopped.store(true, Relaxed);
        self.wake_all();
    }

    pub fn is_stopped(&self) -> bool {
        self.stopped.load(Relaxed)
    }
}
