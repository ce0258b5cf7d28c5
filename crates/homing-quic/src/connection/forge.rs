//! Lets a test play a peer that breaks the rules.

use super::Connection;
use super::packet_writer::{Contents, Datagram};
use crate::wire::header::MIN_DATAGRAM;
use crate::{ConnectionId, MAX_DATAGRAM, Space, Time};

impl Connection {
    /// An authentic 1-RTT packet for the active path, holding `payload`.
    pub(crate) fn forge(&mut self, now: Time, payload: &[u8]) -> Vec<u8> {
        self.forge_under(now, self.paths.active().unwrap().id, payload)
    }

    /// The same, under the peer's ID with this sequence number.
    pub(crate) fn forge_under(&mut self, now: Time, sequence: u64, payload: &[u8]) -> Vec<u8> {
        let id = self.peer_ids.get(sequence).unwrap();
        let mut buffer = [0; MAX_DATAGRAM];
        let mut datagram = Datagram::new(&mut buffer, MAX_DATAGRAM);
        self.draft(&mut datagram, Space::Data, &id, |_, out| {
            out.bytes(payload);
            Contents::default()
        });
        let len = self.seal(now, self.route(), true, datagram).unwrap();
        buffer[..len].to_vec()
    }

    /// A full datagram with a packet of the handshake, if the session has that space's keys.
    pub(crate) fn forge_long(
        &mut self,
        now: Time,
        space: Space,
        payload: &[u8],
    ) -> Option<Vec<u8>> {
        let id = self.peer_ids.get(0)?;
        let mut buffer = [0; MIN_DATAGRAM];
        let mut datagram = Datagram::new(&mut buffer, MIN_DATAGRAM);
        datagram.pad_to = MIN_DATAGRAM;
        self.draft(&mut datagram, space, &id, |_, out| {
            out.bytes(payload);
            Contents::default()
        });
        self.seal(now, self.route(), true, datagram)?;
        Some(buffer.to_vec())
    }

    /// Takes the peer to have an ID of its own, as a stock client has, so that it may issue more.
    pub(crate) fn assume_peer_id(&mut self, id: &[u8]) {
        self.peer_ids.set_first(ConnectionId::new(id).unwrap());
    }

    /// How many 1-RTT packets await an acknowledgement.
    pub(crate) fn tracked_packets(&self) -> usize {
        self.data.sent.packets.len()
    }
}
