//! A packet thread: it accepts connections, and serves those that it has accepted.
//!
//! Sockets are polled by level and read once a turn, so no client can keep a thread to itself.
//! Newcomers wait in a queue of their own, of which a turn takes only a few, so that a flood of
//! handshakes delays other handshakes and not the phones that are connected.

use std::io;
use std::io::ErrorKind::{ConnectionAborted, WouldBlock};
use std::os::fd::{AsFd, OwnedFd};
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use homing_fleet::Time;
use homing_fleet::bridge::Reply;
use homing_udp::RecvBatch;
use rustix::buffer::spare_capacity;
use rustix::event::epoll::{self, CreateFlags, Event, EventData, EventFlags};
use rustix::io::Errno;
use slab::Slab;
use socket2::Socket;
use tokio::sync::mpsc::UnboundedSender;

use crate::connection::{Buffers, Connection};
use crate::shared::Shared;
use crate::stream::WRITE_LEN;
use crate::tunnel::Tunnel;
use crate::web::Visitor;
use crate::wire::{self, Ending, MAX_DATAGRAM};

const PHONES_A_TURN: usize = 64;
const NEWCOMERS_A_TURN: usize = 8;
const RECV_SLOTS: usize = 64;
/// Replies are lost if they wait, unlike what comes by TCP, so a turn takes more of them.
const RECVS_A_TURN: usize = 16;

/// Each tick looks at the timers of a share of the connections.
const TICK: Duration = Duration::from_millis(100);
const TICKS_A_ROUND: usize = 10;

/// While a thread's slow phones hold this much that the kernel had no room for, it writes one datagram
/// at a time, so that no other can come to hold more than that.
const UNSENT_POOL: usize = 8 << 20;

/// What else is polled, beside connections under their keys.
const TUNNEL: usize = usize::MAX;
const NEWCOMERS: usize = usize::MAX - 1;
const LISTENER: usize = usize::MAX - 2;

pub(crate) struct PacketThread<'a> {
    shared: &'a Shared,
    listener: Option<Socket>,
    /// It listens on every address of its machine, of which some may be other pools'.
    is_wildcard: bool,
    /// The listener has failed, as for lack of descriptors, and is not polled until the next tick.
    is_resting: bool,
    /// The epoll sets of the WebSockets, and of the connections that are not yet.
    phones: OwnedFd,
    newcomers: OwnedFd,
    connections: Slab<Connection>,
    unsent: usize,
    tunnel: Tunnel,
    buffers: Buffers,
    /// Each that waits there holds a place, so the queue has a bound.
    web: UnboundedSender<Visitor>,
}

impl<'a> PacketThread<'a> {
    pub fn new(
        shared: &'a Shared,
        listener: Socket,
        tunnel: homing_udp::Socket,
        web: UnboundedSender<Visitor>,
    ) -> io::Result<Self> {
        let phones = epoll::create(CreateFlags::CLOEXEC)?;
        let newcomers = epoll::create(CreateFlags::CLOEXEC)?;
        watch(&phones, &tunnel, TUNNEL)?;
        watch(&phones, &newcomers, NEWCOMERS)?;
        watch(&newcomers, &listener, LISTENER)?;
        Ok(Self {
            shared,
            is_wildcard: local_ip(&listener).is_some_and(|it| it.is_unspecified()),
            listener: Some(listener),
            is_resting: false,
            phones,
            newcomers,
            connections: Slab::new(),
            unsent: 0,
            tunnel: Tunnel::new(tunnel, shared.view.load_full()),
            buffers: Buffers::default(),
            web,
        })
    }

    pub fn run(mut self, index: usize) -> io::Result<()> {
        let mut phones = Vec::with_capacity(PHONES_A_TURN);
        let mut newcomers = Vec::with_capacity(NEWCOMERS_A_TURN);
        let mut received = RecvBatch::new(RECV_SLOTS);
        let (mut ticks, mut next_tick) = (0, Time::ZERO);
        while !self.shared.is_stopped.load(Relaxed) {
            wait(&self.phones, &mut phones, TICK)?;
            let now = self.shared.now();
            self.tunnel.view = self.shared.view.load_full();
            // Neither need wait for its turn behind thousands of phones.
            let is_due =
                |key| phones.len() == PHONES_A_TURN || phones.iter().any(|it| key_of(it) == key);
            if is_due(TUNNEL) {
                self.pass_replies(now, &mut received);
            }
            if is_due(NEWCOMERS) {
                wait(&self.newcomers, &mut newcomers, Duration::ZERO)?;
            }
            for event in phones.drain(..).chain(newcomers.drain(..)) {
                self.handle(now, event);
            }
            self.tunnel.flush();
            if now >= next_tick {
                (ticks, next_tick) = (ticks + 1, now + TICK);
                self.tick(now, ticks % TICKS_A_ROUND)?;
                self.shared.ran_at.lock()[index] = now;
            }
        }
        Ok(())
    }

    fn handle(&mut self, now: Time, event: Event) {
        let (key, flags, shared) = (key_of(&event), event.flags, self.shared);
        if key == LISTENER {
            return self.accept(now);
        }
        self.serve(key, |connection, tunnel, buffers| {
            if flags.contains(EventFlags::OUT) {
                connection.stream.flush()?;
            }
            match flags == EventFlags::OUT {
                true => Ok(()),
                false => connection.receive(now, shared, (tunnel, key), buffers),
            }
        });
    }

    fn accept(&mut self, now: Time) {
        let next = || {
            let listener = self.listener.as_ref()?;
            let accepted = listener.accept();
            let is_passing = |it: &io::Error| matches!(it.kind(), WouldBlock | ConnectionAborted);
            if accepted.as_ref().is_err_and(|it| !is_passing(it)) {
                self.is_resting |= epoll::delete(&self.newcomers, listener).is_ok();
            }
            accepted.ok()
        };
        for (socket, peer) in std::iter::from_fn(next).take(NEWCOMERS_A_TURN) {
            let (entry, peer) = (self.connections.vacant_entry(), peer.as_socket());
            let watched = (socket.set_nonblocking(true))
                .and_then(|()| watch(&self.newcomers, &socket, entry.key()));
            let peer = peer.filter(|_| watched.is_ok()).ok_or(Ending::Full);
            let local = self.is_wildcard.then(|| local_ip(&socket)).flatten();
            let peer = match local.is_some_and(|it| self.tunnel.view.is_another_pools(it)) {
                true => Err(Ending::OtherPool),
                false => peer,
            };
            match peer.and_then(|peer| Connection::new(now, self.shared, socket, peer)) {
                Ok(connection) => _ = entry.insert(connection),
                Err(ending) => *self.tunnel.counts.closed.entry(ending).or_default() += 1,
            }
        }
    }

    fn pass_replies(&mut self, now: Time, received: &mut RecvBatch) {
        for _ in 0..RECVS_A_TURN {
            for replies in self.tunnel.receive(received).chunk_by(|a, b| a.0 == b.0) {
                self.pass_to_phone(now, replies);
            }
            if !received.is_full() {
                break;
            }
        }
    }

    fn pass_to_phone(&mut self, now: Time, replies: &[(usize, Reply<'_>)]) {
        let at_once = match self.unsent < UNSENT_POOL {
            true => WRITE_LEN / MAX_DATAGRAM,
            false => 1,
        };
        self.serve(replies[0].0, |connection, tunnel, buffers| {
            if let Some(phone) = &mut connection.phone {
                replies.iter().for_each(|it| phone.on_reply(now, &it.1));
            }
            for some in replies.chunks(at_once) {
                if connection.stream.unsent_len() > 0 {
                    tunnel.counts.queue_full += some.len() as u64;
                    continue;
                }
                (some.iter()).for_each(|it| wire::write_datagram(it.1.datagram, &mut buffers.text));
                (tunnel.counts.to_phones).add(some.len() as u64, buffers.text.len() as u64);
                connection.send(buffers)?;
            }
            Ok(())
        });
    }

    fn tick(&mut self, now: Time, share: usize) -> io::Result<()> {
        for key in (share..self.connections.capacity()).step_by(TICKS_A_ROUND) {
            self.serve(key, |it, tunnel, buffers| {
                it.poll(now, &tunnel.view, buffers)
            });
        }
        if let Some(listener) = &self.listener
            && self.is_resting
        {
            if share == 0 {
                tracing::warn!("cannot accept connections: check the limits on open files");
            }
            watch(&self.newcomers, listener, LISTENER)?;
            self.is_resting = false;
        }
        if let Some(listener) = self.listener.take_if(|_| !self.tunnel.view.accepts(now)) {
            epoll::delete(&self.newcomers, listener)?;
            self.shared.listeners.fetch_sub(1, Relaxed);
        }
        let counts = std::mem::take(&mut self.tunnel.counts);
        self.shared.counts.lock().add(counts);
        Ok(())
    }

    /// Runs `step` on a connection, if it is still there. Then polls it for what it now needs, or closes it.
    #[inline]
    fn serve(
        &mut self,
        key: usize,
        step: impl FnOnce(&mut Connection, &mut Tunnel, &mut Buffers) -> Result<(), Ending>,
    ) {
        let Some(connection) = self.connections.get_mut(key) else {
            return;
        };
        let needs = |it: &Connection| (it.phone.is_some(), it.stream.unsent_len() > 0);
        let before = needs(connection);
        self.unsent -= connection.stream.unsent_len();
        let outcome = step(connection, &mut self.tunnel, &mut self.buffers).and_then(|()| {
            let (is_phone, is_blocked) = needs(connection);
            if (is_phone, is_blocked) == before {
                return Ok(());
            }
            let set = |is_phone| {
                if is_phone {
                    &self.phones
                } else {
                    &self.newcomers
                }
            };
            let (data, mut flags) = (EventData::new_u64(key as u64), EventFlags::IN);
            flags.set(EventFlags::OUT, is_blocked);
            epoll::delete(set(before.0), &connection.stream)
                .and_then(|()| epoll::add(set(is_phone), &connection.stream, data, flags))
                .or(Err(Ending::Full))
        });
        if outcome.is_ok() && connection.is_for_web() {
            _ = epoll::delete(&self.newcomers, &connection.stream);
            return drop(self.web.send(self.connections.remove(key).into_visitor()));
        }
        let Err(ending) = outcome else {
            return self.unsent += connection.stream.unsent_len();
        };
        connection
            .phone
            .iter()
            .for_each(|it| self.tunnel.forget(it));
        self.connections
            .remove(key)
            .close(ending, &mut self.buffers);
        *self.tunnel.counts.closed.entry(ending).or_default() += 1;
    }
}

fn local_ip(socket: &Socket) -> Option<std::net::IpAddr> {
    Some(socket.local_addr().ok()?.as_socket()?.ip())
}

fn watch(set: &OwnedFd, source: impl AsFd, key: usize) -> io::Result<()> {
    Ok(epoll::add(
        set,
        source,
        EventData::new_u64(key as u64),
        EventFlags::IN,
    )?)
}

fn wait(set: &OwnedFd, events: &mut Vec<Event>, limit: Duration) -> io::Result<()> {
    let limit = limit.try_into().map_err(io::Error::other)?;
    match epoll::wait(set, spare_capacity(events), Some(&limit)) {
        Ok(_) | Err(Errno::INTR) => Ok(()),
        Err(error) => Err(error.into()),
    }
}

fn key_of(event: &Event) -> usize {
    event.data.u64() as usize
}
