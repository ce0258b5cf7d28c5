//! The packet thread: datagrams between the tunnel and the device.

use std::io;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use homing_fleet::round::{TURN, TURN_BYTES};
use homing_fleet::worker::Leg;
use homing_fleet::{Event, MAX_DATAGRAM, State, Time};
use homing_route::tunnel::HEADER_LEN;
use homing_udp::{Envelope, RecvBatch, SendBatch};
use rustix::event::{PollFd, PollFlags, poll};

use crate::checks::{self, Checks, checker};
use crate::device::Device;
use crate::frame::{Frame, LONGEST_HEAD};
use crate::{Core, Shared};

/// Replies are sent once there are this many, while they are still in the cache.
const REPLIES_A_TURN: usize = 128;

pub struct Pump {
    shared: Arc<Shared>,
    device: Device,
    checks: Checks,
    joins: bool,
    received: RecvBatch,
    frame: Box<[u8]>,
    to_fleet: SendBatch,
}

impl Pump {
    pub fn new(shared: Arc<Shared>, device: Device, checks: Checks) -> Self {
        Self {
            shared,
            device,
            checks,
            joins: false,
            received: RecvBatch::new(TURN),
            frame: vec![0; LONGEST_HEAD + (1 << 16)].into(),
            to_fleet: SendBatch::new(),
        }
    }

    /// Until the worker has drained.
    pub fn run(mut self) -> io::Result<()> {
        let shared = self.shared.clone();
        loop {
            let (mut core, now) = (shared.core.lock(), shared.now());
            let has_more = self.pass_in(&mut core, now) | self.pass_out(&mut core)?;
            self.keep_in_touch(&mut core, now);
            core.counts.unsent += shared.socket.send(&mut self.to_fleet).failed;
            if core.worker.state() == State::Stopped {
                return Ok(());
            }
            let deadline = core.worker.next_timeout().min(self.checks.next);
            drop(core);
            if !has_more {
                self.wait(deadline - now);
            }
        }
    }

    /// True if there may be more.
    fn pass_in(&mut self, core: &mut Core, now: Time) -> bool {
        if !self.received.has_untaken() && self.shared.socket.recv(&mut self.received).is_err() {
            return false;
        }
        let turn = self.received.take(TURN, TURN_BYTES).into_iter_mut();
        let (Core { worker, counts, .. }, device) = (core, &mut self.device);
        worker.receive_for_guest(now, turn.map(|(way, it)| (way.from, it)), |leg, run| {
            counts.to_server += run.len() as u64;
            counts.unwritten += device.write(leg, run, self.joins) as u64;
        });
        self.received.has_untaken() || self.received.is_full()
    }

    /// True if there may be more.
    fn pass_out(&mut self, core: &mut Core) -> io::Result<bool> {
        let mut room = REPLIES_A_TURN;
        while room > 0 {
            let Some(frame) = self.device.read(&mut self.frame)? else {
                return Ok(false);
            };
            let mut count = 1;
            match Frame::read(frame) {
                Some(Frame::Replies { leg, each, bytes })
                    if leg.client.ip() == checker(leg.public) =>
                {
                    self.checks.hear(leg, bytes.len().div_ceil(each))
                }
                Some(Frame::Replies { leg, each, bytes }) => {
                    count = bytes.len().div_ceil(each).max(1);
                    send_back(core, leg, bytes.chunks(each), &mut self.to_fleet);
                }
                Some(Frame::Closed { leg, quote }) => {
                    self.checks.hear_of_closed_port(leg.public);
                    core.worker.guest_was_closed(leg, quote);
                }
                None => {}
            }
            room = room.saturating_sub(count);
        }
        Ok(true)
    }

    fn keep_in_touch(&mut self, core: &mut Core, now: Time) {
        let worker = &mut core.worker;
        self.checks.run(now, |leg, count| {
            self.device.write(leg, &[&checks::PACKET; 2][..count], true);
        });
        if std::mem::replace(&mut self.joins, self.checks.takes_runs()) != self.joins {
            tracing::debug!(
                joins = self.joins,
                "whether the server takes joined datagrams"
            );
        }
        core.is_server_down = self.checks.is_down();
        let has_keys = self.shared.has_published.load(Relaxed);
        worker.set_holding(core.is_server_down);
        worker.set_impaired(now, core.is_server_down || !has_keys);
        if now >= worker.next_timeout() {
            worker.handle_timeout(now);
        }
        while let Some(event) = worker.poll_event() {
            match event.is_warning() {
                true => tracing::warn!("{event}"),
                false => tracing::info!("{event}"),
            }
            core.is_dismissed |= event == Event::DrainRequested;
        }
        while let Some(it) = worker.poll_transmit(now, self.to_fleet.space(MAX_DATAGRAM)) {
            self.to_fleet.commit(Envelope::to(it.to), it.len);
        }
    }

    fn wait(&self, longest: Duration) {
        let (socket, readable) = (&self.shared.socket, PollFlags::IN);
        let mut both = [
            PollFd::new(socket, readable),
            PollFd::new(&self.device, readable),
        ];
        _ = poll(&mut both, longest.try_into().ok().as_ref());
    }
}

fn send_back(core: &mut Core, leg: Leg, datagrams: std::slice::Chunks<u8>, batch: &mut SendBatch) {
    core.counts.to_phones += datagrams.len() as u64;
    let Some(reply) = core.worker.reply_for_guest(leg) else {
        return core.counts.unsent += datagrams.len() as u64;
    };
    for datagram in datagrams {
        let len = HEADER_LEN + datagram.len();
        let (header, payload) = batch.space(len).split_at_mut(HEADER_LEN);
        header.copy_from_slice(&reply.seal(datagram));
        payload.copy_from_slice(datagram);
        match reply.may_bundle {
            true => batch.commit_bundled(reply.balancer, len),
            false => batch.commit(Envelope::to(reply.balancer), len),
        }
    }
}
