//! A thread's side towards the fleet.

use std::collections::HashMap;
use std::net::SocketAddr;
use std::sync::Arc;

use homing_fleet::Time;
use homing_fleet::bridge::{Phone, Reply, View};
use homing_route::tunnel::HEADER_LEN;
use homing_udp::{Envelope, RecvBatch, Room, SendBatch, Socket};

use crate::Counts;
use crate::wire::{Ending, MAX_DATAGRAM};

/// Small enough to stay in a core's cache.
const BATCH: Room = Room {
    bytes: 192 << 10,
    datagrams: 1024,
    runs: 256,
};
/// Clients behind proxies can show one address and port. So many ports are tried to tell them apart.
const PORTS_TRIED: u16 = 64;
const PORT_STEP: u16 = 1021;

pub(crate) struct Tunnel {
    pub socket: Socket,
    pub view: Arc<View>,
    /// Since they were last taken.
    pub counts: Counts,
    batch: SendBatch,
    /// Each phone's connection. Clients choose the addresses, so the hash is a keyed one.
    keys: HashMap<SocketAddr, usize>,
}

impl Tunnel {
    pub fn new(socket: Socket, view: Arc<View>) -> Self {
        Self {
            socket,
            view,
            counts: Counts::default(),
            batch: SendBatch::with_room(BATCH),
            keys: HashMap::new(),
        }
    }

    pub fn enrol(
        &mut self,
        accepted: Time,
        client: SocketAddr,
        key: usize,
    ) -> Result<Phone, Ending> {
        let ports = (0..PORTS_TRIED).map(|it| client.port().wrapping_add(it * PORT_STEP));
        let mut names = ports.map(|port| SocketAddr::new(client.ip(), port));
        let client = names
            .find(|it| !self.keys.contains_key(it))
            .ok_or(Ending::Full)?;
        self.keys.insert(client, key);
        Ok(Phone::new(accepted, client, self.socket.local_addr()))
    }

    pub fn forget(&mut self, phone: &Phone) {
        self.keys.remove(&phone.client());
    }

    pub fn key_of(&self, client: SocketAddr) -> Option<usize> {
        self.keys.get(&client).copied()
    }

    /// `write` is given room for a datagram, and gives its length. False if it has none.
    #[inline]
    pub fn push(
        &mut self,
        now: Time,
        phone: &mut Phone,
        write: impl FnOnce(&mut [u8]) -> Option<usize>,
    ) -> bool {
        if self.batch.is_full() {
            self.flush();
        }
        let (front, rest) = (self.batch.space(HEADER_LEN + MAX_DATAGRAM)).split_at_mut(HEADER_LEN);
        let Some(len) = write(rest) else {
            return false;
        };
        match phone.forward(now, &self.view, &rest[..len]) {
            Some((balancer, header)) => {
                front.copy_from_slice(&header);
                self.batch.commit(Envelope::to(balancer), HEADER_LEN + len);
            }
            None => self.counts.unsent += 1,
        }
        true
    }

    pub fn flush(&mut self) {
        let sent = self.socket.send(&mut self.batch);
        self.counts.to_fleet.add(sent.datagrams, sent.bytes);
        self.counts.unsent += sent.failed;
    }

    /// The replies that are waiting, each with its connection. Those for one are together, and in order.
    pub fn receive<'a>(&mut self, batch: &'a mut RecvBatch) -> Vec<(usize, Reply<'a>)> {
        let mut replies: Vec<(usize, Reply<'_>)> = Vec::new();
        if self.socket.recv(batch).is_err() {
            return replies;
        }
        for datagram in batch.iter_mut() {
            let found = self
                .view
                .open(datagram.bytes)
                .and_then(|reply| match replies.last() {
                    Some((key, last)) if last.client == reply.client => Some((*key, reply)),
                    _ => Some((*self.keys.get(&reply.client)?, reply)),
                });
            self.counts.no_phone += u64::from(found.is_none());
            replies.extend(found);
        }
        replies.sort_by_key(|it| it.0);
        replies
    }
}
