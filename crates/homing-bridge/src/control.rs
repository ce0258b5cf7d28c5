//! The thread that talks to balancers and operators.

use std::io;
use std::sync::atomic::Ordering::Relaxed;

use homing_fleet::{Event, State};
use homing_udp::{Envelope, RecvBatch, SendBatch, Socket};
use rustix::event::{PollFd, PollFlags, poll};
use rustix::io::retry_on_intr;

use crate::shared::Shared;

pub(crate) fn run(shared: &Shared, socket: &Socket) -> io::Result<()> {
    let (mut received, mut batch) = (RecvBatch::new(64), SendBatch::new());
    while !shared.is_stopped.load(Relaxed) {
        let (mut core, now) = (shared.core(), shared.now());
        if socket.recv(&mut received).is_ok() {
            (received.iter_mut()).for_each(|it| core.handle_datagram(now, it.from, it.bytes));
        }
        core.handle_timeout(now);
        shared.view.store(core.view().clone());
        while let Some((to, datagram)) = core.poll_transmit() {
            batch.push(Envelope::to(to), &[&datagram]);
        }
        while let Some(event) = core.poll_event() {
            match event.is_warning() {
                true => tracing::warn!("{event}"),
                false => tracing::info!("{event}"),
            }
            (shared.drain_requested).fetch_or(event == Event::DrainRequested, Relaxed);
        }
        socket.send(&mut batch);
        (shared.has_drained).store(core.state() == State::Stopped, Relaxed);
        let wait = (core.next_timeout() - now).try_into();
        drop(core);
        let wait = wait.map_err(io::Error::other)?;
        retry_on_intr(|| poll(&mut [PollFd::new(socket, PollFlags::IN)], Some(&wait)))?;
    }
    Ok(())
}
