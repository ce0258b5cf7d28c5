//! Carries out what the [watcher](crate::watch) decides for the current session.

use homing_route::watch::LEN;

use super::{Dialer, Role, SessionNumber};
use crate::watch::{Post, Step};
use crate::{Route, Time, Transmit, Watching};

/// A session that is being watched, as it stood when [`Dialer::timeouts`] was called. It holds until the
/// next call that changes the dialer or a session, other than [`Dialer::poll_watch`].
#[derive(Clone, Copy, Debug)]
pub struct Watched {
    pub session: SessionNumber,
    post: Post,
}

impl Watched {
    /// The port that its watches leave by.
    pub fn port(&self) -> u32 {
        self.post.port
    }
}

impl Dialer {
    /// When the watch on this session next needs the dialer.
    pub fn watch_timeout(&self, watched: &Watched) -> Time {
        self.watcher.deadline(&watched.post)
    }

    /// The watch that is due, if that is all that the watch needs now. This touches no session, so one who
    /// drives many phones can call it at a [`watch_timeout`](Self::watch_timeout), and do as at any timeout
    /// only if it gives `None`.
    pub fn poll_watch(&mut self, now: Time, Watched { post, .. }: &Watched) -> Option<[u8; LEN]> {
        self.watcher.only_watches(now, post).then_some(())?;
        match self.watcher.poll(now, Some(post))? {
            Step::Watch(bytes) => Some(bytes),
            Step::Ping => unreachable!("no ping was due"),
        }
    }

    /// Starts loading what those two need into the cache.
    pub fn prefetch_watch(&self) {
        crate::prefetch::prefetch(&self.watcher);
        crate::prefetch::prefetch(&self.slots);
    }

    /// Says when a quiet phone checks that the fleet can still reach it.
    pub fn set_watching(&mut self, watching: Watching) {
        self.watcher.watching = watching;
    }

    /// Takes a datagram that a watch drew, unless it is a reset.
    pub(super) fn offer_to_watcher(
        &mut self,
        now: Time,
        route: Route,
        datagram: &[u8],
    ) -> Option<SessionNumber> {
        // A doubt is a byte shorter than the datagram that drew it.
        if !(LEN - 1..=LEN).contains(&datagram.len()) {
            return None;
        }
        let silent = || {
            let slot = self.slots.iter().position(|it| it.role == Role::Current)?;
            let post = self.slots[slot].connection.silent_post(now)?;
            (datagram.len() == LEN).then_some((slot, post))
        };
        let (slot, post) = self.post(now).or_else(silent)?;
        let slot = &mut self.slots[slot];
        if datagram.len() < LEN {
            slot.connection.peek_doubt(datagram)?;
            let jitter = || u16::from_le_bytes(self.dial.backoff.draw());
            if !self.ways.budget.is_spent() && self.watcher.on_doubt(now, jitter) {
                self.ways.budget.spend(1);
            }
        } else if route.local == post.port {
            let sent = self.watcher.on_word(now, &post, datagram)?;
            slot.connection.on_way_shown(now, sent);
        } else {
            return None;
        }
        Some(slot.number)
    }

    /// A session has sent a datagram by this port, or been given one.
    pub(super) fn note_traffic(&mut self, now: Time, port: u32, is_sent: bool) {
        let current = self.current().and_then(|number| self.session(number));
        match current.and_then(|it| it.active_port()) {
            Some((_, active)) if active == port && is_sent => self.watcher.on_sent(now, port),
            Some((_, active)) if active == port => self.watcher.on_heard(now),
            _ => {}
        }
    }

    /// The backend has found the current session at a new address.
    pub(super) fn note_rebinding(&mut self) {
        if let Some((_, post)) = self.post(self.last_call) {
            self.watcher.on_rebound(self.last_call, post.network);
        }
    }

    /// Call it when no session has anything to send.
    pub(super) fn transmit_watch(
        &mut self,
        now: Time,
        buffer: &mut [u8],
    ) -> Option<(SessionNumber, Transmit)> {
        let found = self.post(now);
        let step = self.watcher.poll(now, found.as_ref().map(|it| &it.1))?;
        let (slot, post) = found?;
        let slot = &mut self.slots[slot];
        let transmit = match step {
            Step::Ping => {
                slot.connection.ping();
                slot.connection.poll_transmit(now, buffer)?
            }
            Step::Watch(bytes) => {
                buffer[..LEN].copy_from_slice(&bytes);
                let route = Route {
                    remote: self.config.server,
                    local: post.port,
                };
                Transmit { route, len: LEN }
            }
        };
        Some((slot.number, transmit))
    }

    pub(super) fn watched(&self) -> Option<Watched> {
        let (slot, post) = self.post(self.last_call)?;
        let session = self.slots[slot].number;
        Some(Watched { session, post })
    }

    fn post(&self, now: Time) -> Option<(usize, Post)> {
        let slot = self.slots.iter().position(|it| it.role == Role::Current)?;
        let mut post = self.slots[slot].connection.post(now)?;
        post.is_unmetered = self.ways.is_metered(post.network) == Some(false);
        Some((slot, post))
    }
}
