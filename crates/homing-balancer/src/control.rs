//! The control thread: heartbeats, timers, and publishing what the packet threads route by.

use std::io;
use std::net::SocketAddr;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::mpsc::Receiver;
use std::time::Duration;

use homing_fleet::{Event, Secrets, Shed, Sightings, Time};
use homing_udp::{Envelope, SendBatch, Socket};

use crate::Grading;
use crate::pinning::{self, Pinning};
use crate::shared::Shared;
use crate::state_file::StateFile;
use crate::uplink::Uplink;

/// Inputs to take before the timers get a turn.
const INPUTS_PER_TURN: usize = 1024;
/// A message that has waited this long shows that the balancer is behind with its work.
const BACKLOG: Duration = Duration::from_millis(100);
/// In a fleet of this many workers, heartbeats gather for this long after a turn that has taken them all.
/// A wake-up costs more than several of them.
const GATHER: (u32, Duration) = (4000, Duration::from_millis(4));
/// The handle's owner ends a drain, by dropping the handle.
const UNTIL_DROPPED: Duration = Duration::from_secs(u32::MAX as u64);

pub(crate) enum Input {
    Datagram {
        from: SocketAddr,
        bytes: Vec<u8>,
        came: Time,
    },
    PortClosed(SocketAddr),
    Sightings(Box<Sightings>),
    Reload {
        secrets: Box<Secrets>,
        seeds: Vec<SocketAddr>,
    },
    Grading(Grading),
    Drain,
    Stop,
}

pub(crate) struct Control {
    core: homing_fleet::Balancer,
    shared: Arc<Shared>,
    state_file: StateFile,
    tunnel: Arc<Socket>,
    outgoing: SendBatch,
    pinning: Option<Pinning>,
    uplink: Uplink,
}

impl Control {
    pub fn new(
        mut core: homing_fleet::Balancer,
        shared: Arc<Shared>,
        state_file: StateFile,
        pinning: Option<Pinning>,
        grading: Grading,
    ) -> Self {
        let tunnel = shared.sockets.lock().tunnel.sockets[0].clone();
        core.set_quorum(grading.quorum);
        let mut uplink = Uplink::default();
        uplink.routes_to = grading.routes_to;
        Self {
            uplink,
            core,
            shared,
            state_file,
            tunnel,
            outgoing: SendBatch::new(),
            pinning,
        }
    }

    pub fn run(mut self, queue: &Receiver<Input>) -> io::Result<()> {
        loop {
            let next_look = self.pinning.iter().map(Pinning::next_look);
            let due = next_look.fold(self.core.next_timeout(), Ord::min);
            let first = queue.recv_timeout(due - self.shared.now());
            let sheds = (self.shared.lanes.iter()).map(|it| it.counts.told.load(Relaxed));
            (self.core).set_shedding(sheds.map(Shed::from_code).max().unwrap_or_default());
            let mut taken = 0;
            for input in first
                .into_iter()
                .chain(queue.try_iter().take(INPUTS_PER_TURN))
            {
                taken += 1;
                let now = self.shared.now();
                match input {
                    Input::Datagram { from, bytes, came } => {
                        if now - came >= BACKLOG {
                            self.core.note_backlog(now);
                        }
                        self.core.handle_datagram(now, from, &bytes);
                    }
                    Input::Grading(grading) => {
                        self.core.set_quorum(grading.quorum);
                        self.uplink.routes_to = grading.routes_to;
                    }
                    Input::PortClosed(address) => self.core.port_closed(now, address),
                    Input::Sightings(sightings) => self.core.absorb(now, *sightings),
                    Input::Reload { secrets, seeds } => {
                        self.core.set_secrets(now, *secrets);
                        self.core.set_seeds(now, seeds);
                    }
                    Input::Drain => self.core.drain(now, UNTIL_DROPPED),
                    Input::Stop => {
                        self.state_file.close();
                        return Ok(());
                    }
                }
            }
            self.core.set_lacks_route(self.uplink.is_lost(&self.shared));
            self.core.handle_timeout(self.shared.now());
            // Nobody is told that this balancer is ready before it routes by the latest view.
            self.publish()?;
            self.flush();
            self.review_pinning();
            if taken < INPUTS_PER_TURN && self.core.workers_heard() >= GATHER.0 {
                std::thread::sleep(GATHER.1);
            }
        }
    }

    fn review_pinning(&mut self) {
        let (shared, now) = (&self.shared, self.shared.now());
        if let Some(pinning) = &mut self.pinning
            && now >= pinning.next_look()
        {
            let forwarded = shared.lanes.iter().map(|lane| lane.counts.forwarded());
            let received = || pinning::received_by(shared.cores.numbers());
            let pinned = pinning.look(now, forwarded.collect(), received);
            match (shared.is_pinned(), pinned) {
                (false, true) => tracing::info!("pinning each packet thread to a core"),
                (true, false) => tracing::info!("unpinning the packet threads"),
                _ => {}
            }
            shared.set_pinned(pinned);
        }
    }

    fn publish(&mut self) -> io::Result<()> {
        let view = self.core.view();
        if !Arc::ptr_eq(&self.shared.view.lock(), view) {
            *self.shared.view.lock() = view.clone();
            self.shared.announce_change();
            // The packets that a thread holds may be waiting for this view.
            self.shared.wake_all();
            if let Some(xdp) = &self.shared.xdp {
                xdp.lock().update(view).map_err(io::Error::other)?;
            }
        }
        // Balancers on one machine are unfit together, and must still reset the phones of dead backends.
        let has_grade = self.core.state().grade().is_some();
        if self.shared.sockets.lock().set_ready(has_grade)? {
            self.shared.announce_change();
            self.shared.wake_all();
        }
        *self.shared.report.lock() = (self.core.report(), self.core.announced());
        Ok(())
    }

    fn flush(&mut self) {
        while let Some((to, datagram)) = self.core.poll_transmit() {
            self.outgoing.push(Envelope::to(to), &[&datagram]);
        }
        self.tunnel.send(&mut self.outgoing);
        if let Some(contents) = self.core.take_stored() {
            self.state_file.write(contents);
        }
        while let Some(event) = self.core.poll_event() {
            if event.is_warning() {
                tracing::warn!("{event}");
            } else {
                tracing::info!("{event}");
            }
            if event == Event::DrainRequested {
                self.shared.drain_requested.store(true, Relaxed);
            }
        }
    }
}
