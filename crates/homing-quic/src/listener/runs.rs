//! Datagrams that come together for one session, which is then looked up once.

use super::Listener;
use crate::wire::header::Header;
use crate::{DropReason, Ecn, IdIssuer, Route, SERVER_ID_LEN, Time};

impl<I: IdIssuer> Listener<I> {
    /// Takes several short-header datagrams under one ID of an established session, for much less
    /// than `receive` would cost. Given anything else, it changes nothing and returns false.
    pub fn receive_run(
        &mut self,
        now: Time,
        route: Route,
        ecn: Ecn,
        run: &mut [&mut [u8]],
    ) -> bool {
        let Some((key, id)) = shared_id(run).and_then(|id| self.owner(id)) else {
            return false;
        };
        let slot = &mut self.slots[key as usize];
        if slot.handshake.is_some() {
            return false;
        }
        self.stats.datagrams_received += run.len() as u64;
        let dropped = |reason: DropReason| self.stats.dropped[reason as usize] += 1;
        slot.session.receive_run(now, route, ecn, id, run, dropped);
        self.stats.new_addresses += u64::from(slot.session.take_address_claims());
        self.touch(key);
        true
    }
}

fn shared_id<'a>(run: &'a [&mut [u8]]) -> Option<&'a [u8; SERVER_ID_LEN]> {
    let [first, rest @ ..] = run else { return None };
    let id = short_id(first).filter(|_| !rest.is_empty())?;
    (rest.iter().all(|other| short_id(other) == Some(id))).then_some(id)
}

/// The ID that a datagram with a short header is addressed to.
#[inline]
pub fn short_id(datagram: &[u8]) -> Option<&[u8; SERVER_ID_LEN]> {
    let id = datagram.get(1..)?.first_chunk();
    id.filter(|_| matches!(Header::parse(datagram), Some(Header::Short)))
}
