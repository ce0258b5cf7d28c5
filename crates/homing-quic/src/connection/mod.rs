//! A session. It owns its parts and passes things between them; the decisions are theirs.

mod closing;
mod delivery;
mod drain;
mod establish;
#[cfg(all(test, feature = "server"))]
mod forge;
#[cfg(feature = "server")]
mod holdings;
mod idle;
#[cfg(feature = "server")]
mod intake;
mod load;
mod long_packets;
mod migration;
mod observing;
mod packet_writer;
mod receive;
mod repeats;
mod silence;
#[cfg(feature = "server")]
mod streak;
mod stream_calls;
mod timers;
mod transmit;
#[cfg(feature = "server")]
mod valve;
mod watching;

use std::sync::Arc;

use rustls::pki_types::CertificateDer;
use smallvec::SmallVec;

use self::closing::Closing;
use self::drain::Drain;
#[cfg(feature = "server")]
pub use self::holdings::Account;
use self::idle::Idle;
pub use self::load::Load;
#[cfg(feature = "server")]
pub use self::valve::Valve;
#[cfg(feature = "server")]
pub(crate) use self::{holdings::Restraint, intake::Intake};
use crate::handshake::Handshake;
use crate::ids::{IssuedIds, PeerIds};
use crate::paths::{Gate, Paths, SessionKey};
use crate::protection::DataKeys;
use crate::recovery::{Delivery, PacketSpace, Recovery};
use crate::streams::Streams;
use crate::wire::header::Header;
use crate::{
    CloseReason, ConnectionId, Direction, Event, Observer, Plaintext, Route, SessionStats, Space,
    Time, TransportConfig,
};

/// One session, at either end. Over 1 kB inline, so box it.
///
/// A client's driver calls `receive` and `handle_timeout` as things happen, then `poll_event` and
/// the stream methods, then `poll_transmit` until it gives `None`, then reads `next_timeout`.
/// Sending can raise events too. On a server the `Listener` does the driving, and the application
/// uses only the other methods.
pub struct Connection {
    config: Arc<TransportConfig>,
    key: SessionKey,
    /// RFC 9001 §4.1.2.
    confirmed: bool,
    /// Both ends follow Homing's extensions.
    homing: bool,
    handshake: Option<Box<Handshake>>,
    keys: Option<DataKeys>,
    data: PacketSpace,
    recovery: Recovery,
    paths: Paths,
    gate: Gate,
    pub(crate) issued_ids: IssuedIds,
    peer_ids: PeerIds,
    pub(crate) streams: Streams,
    idle: Idle,
    closing: Option<Box<Closing>>,
    /// The next packet on the active path must be ack-eliciting and non-probing.
    ping_owed: bool,
    handshake_done: Option<Delivery>,
    drain: Drain,
    load: load::LoadNews,
    #[cfg(feature = "server")]
    holdings: holdings::Holdings,
    #[cfg(feature = "server")]
    valve: Option<Arc<Valve>>,
    next_skipped_number: u64,
    /// When the application wants an `Event::Alarm`.
    alarm: Time,
    moves: u32,
    bytes_received: u64,
    identity: Identity,
    observer: Option<Box<dyn Observer>>,
}

/// What is kept of the handshake.
#[derive(Default)]
struct Identity {
    first_id: ConnectionId,
    began: Time,
    resumed: bool,
    alpn: SmallVec<[u8; 16]>,
    /// A thin pointer, since few sessions have one.
    client_chain: Option<Box<Box<[CertificateDer<'static>]>>>,
}

impl Connection {
    pub fn poll_event(&mut self) -> Option<Event> {
        // Nothing comes ahead of `Connected`, though data can arrive before the confirmation.
        if self.confirmed || self.closing.is_some() {
            self.streams.events.pop()
        } else {
            None
        }
    }

    /// The validated path that the session runs on, or last ran on.
    pub fn route(&self) -> Route {
        self.paths.route()
    }

    pub fn close_reason(&self) -> Option<&CloseReason> {
        self.closing.as_ref().map(|closing| &closing.reason)
    }

    /// Connected and not closed.
    pub fn is_established(&self) -> bool {
        self.confirmed && self.closing.is_none()
    }

    /// `Event::Connected` has been raised, whether or not the session has closed since.
    pub fn is_confirmed(&self) -> bool {
        self.confirmed
    }

    /// Starts loading what every packet needs and lies outside the session: its keys and any further streams.
    #[cfg(feature = "server")]
    pub(crate) fn prefetch_parts(&self) {
        self.streams.prefetch();
        self.keys.iter().for_each(DataKeys::prefetch);
    }

    /// Changes the packet keys as soon as RFC 9001 §6.1 allows.
    pub fn update_keys(&mut self) {
        if let Some(keys) = &mut self.keys {
            keys.request_update();
        }
    }

    pub fn alpn(&self) -> &[u8] {
        &self.identity.alpn
    }

    /// On a server, the client's own certificate, if it showed one.
    pub fn client_certificate(&self) -> Option<&CertificateDer<'static>> {
        self.client_chain().first()
    }

    /// On a server, all the certificates that the client showed, its own first. Its verifier may
    /// not have needed every one.
    pub fn client_chain(&self) -> &[CertificateDer<'static>] {
        self.identity.client_chain.as_deref().map_or(&[], |it| it)
    }

    pub fn is_resumed(&self) -> bool {
        self.identity.resumed
    }

    /// The first ID that the server issued. Both ends know it, so it names the session in logs.
    pub fn first_id(&self) -> ConnectionId {
        self.identity.first_id
    }

    /// How long ago the handshake began. A peer that has completed it has run since then.
    pub fn age(&self, now: Time) -> std::time::Duration {
        now - self.identity.began
    }

    /// How long ago the peer's last packet came.
    pub fn heard_ago(&self, now: Time) -> std::time::Duration {
        std::time::Duration::from_micros(self.data.received.silence(now))
    }

    /// Whether a client's session runs through a bridge.
    pub fn goes_by_tcp(&self) -> bool {
        (self.active_port()).is_some_and(|(_, port)| crate::Kind::of(port) == crate::Kind::Tcp)
    }

    pub fn stats(&self) -> SessionStats {
        let (spare_ids, id_waits) = match &self.paths {
            Paths::Client(paths) => (self.peer_ids.spare(), paths.id_waits),
            #[cfg(feature = "server")]
            Paths::Server(_) => (self.issued_ids.spare(), 0),
        };
        SessionStats {
            rtt: self.recovery.rtt(),
            congestion_window: self.recovery.window(),
            mtu: self.recovery.mtu() as u16,
            packets_sent: self.data.sent.next_number,
            packets_lost: self.recovery.packets_lost,
            bytes_sent: self.gate.bytes_sent,
            bytes_received: self.bytes_received,
            moves: self.moves,
            spare_ids,
            id_waits,
            ports_tried: self.paths.as_client().map_or(0, |paths| paths.ports_tried),
        }
    }

    /// Decrypts, in place, the 1-RTT packet of a datagram that this session sent or would receive,
    /// without changing the session. `None` if there is none, or it is not under the current keys.
    pub fn inspect<'a>(
        &self,
        direction: Direction,
        datagram: &'a mut [u8],
    ) -> Option<Plaintext<'a>> {
        let mut packet = datagram;
        loop {
            match Header::parse(packet)? {
                Header::Short => break,
                Header::Long(header) => packet = &mut packet[header.len..],
                _ => return None,
            }
        }
        let (id_len, expected) = match direction {
            Direction::Sent => (self.peer_ids.id_len(), self.data.sent.next_number),
            Direction::Received => (self.local_id_len(), self.data.received.expected()),
        };
        let opened = self
            .keys
            .as_ref()?
            .inspect(direction, packet, 1 + id_len, expected)?;
        Some(Plaintext {
            space: Space::Data,
            number: opened.number,
            payload: &packet[opened.payload],
        })
    }

    fn local_id_len(&self) -> usize {
        if self.paths.is_server() {
            crate::SERVER_ID_LEN
        } else {
            0
        }
    }

    #[cfg(feature = "server")]
    pub(crate) fn take_address_claims(&mut self) -> u32 {
        match &mut self.paths {
            Paths::Server(paths) => std::mem::take(&mut paths.claims),
            Paths::Client(_) => 0,
        }
    }

    #[cfg(feature = "server")]
    pub(crate) fn has_events(&self) -> bool {
        self.confirmed && !self.streams.events.is_empty()
    }
}
