//! Starting a session, and the steps by which its handshake completes.

use std::sync::Arc;
use std::time::Duration;

use rustls::quic::{self, Keys, Version};
use rustls::{HandshakeKind, Side};

use super::idle::Idle;
use super::{Connection, Identity};
use crate::handshake::{Handshake, HandshakeIds, head_start, id_limit, local_parameters};
use crate::ids::{IssuedIds, PeerIds};
use crate::paths::{ClientPaths, Gate, Paths, SessionKey};
use crate::protection::initial_keys;
use crate::recovery::{Delivery, PacketSpace, Recovery};
use crate::streams::Streams;
use crate::{
    ClientConfig, ConnectionId, ErrorCode, Event, Path, Route, Space, Time, TransportConfig,
    TransportError,
};

/// A handshake may be prolonged by this many round trips, of at most this length. A server that lacks
/// places still gives its place to another.
const SLOW_HANDSHAKE_RTTS: u32 = 4;
const SLOWEST_RTT: Duration = Duration::from_secs(20);

impl Connection {
    /// Starts a handshake on `path`. Streams open after
    /// `Event::Connected`. The client's own connection ID is empty. `seed` must be unpredictable.
    pub fn connect(
        now: Time,
        config: &ClientConfig,
        path: impl Into<Path>,
        seed: [u8; 32],
    ) -> Result<Self, rustls::Error> {
        let path = path.into();
        Self::dial(now, config, (path, path.name), seed, (false, None))
    }

    /// Starts a handshake from port `local`. Both ends send the first datagrams of an `urgent` session twice,
    /// and allow for a `slow_rtt`.
    pub(crate) fn dial(
        now: Time,
        config: &ClientConfig,
        (path, local): (Path, u32),
        seed: [u8; 32],
        (urgent, slow_rtt): (bool, Option<Duration>),
    ) -> Result<Self, rustls::Error> {
        let (key, original) = seed.split_first_chunk().expect("32 bytes hold 16");
        let original = ConnectionId::new(original).expect("16 bytes make an ID");
        let ids = HandshakeIds {
            original,
            ..HandshakeIds::default()
        };
        let mut parameters = local_parameters(Side::Client, &config.transport, ids.local);
        parameters.urgent = urgent;
        parameters.slow_rtt_ms = slow_rtt.map_or(0, |it| it.as_millis() as u64);
        let parameters = parameters.encode();
        let name = config.server_name.clone();
        let tls = quic::ClientConnection::new(config.tls.clone(), Version::V1, name, parameters)?;
        let route = Route {
            remote: config.server,
            local,
        };
        let paths = ClientPaths::new(now, (path, route), config.transport.standby_refresh);
        let start = (tls.into(), initial_keys(&original, Side::Client), ids);
        let mut session = Self::new(
            now,
            &config.transport,
            SessionKey(*key),
            Paths::Client(Box::new(paths)),
            start,
        );
        slow_rtt.inspect(|&rtt| session.allow_for(rtt));
        if urgent {
            session.gate.begin_urgent_start();
        }
        Ok(session)
    }

    /// A server's end, for a first packet that `keys` have been seen to open.
    #[cfg(feature = "server")]
    pub(crate) fn accept_handshake(
        now: Time,
        config: &crate::ServerConfig,
        route: Route,
        (keys, ids): (Keys, HandshakeIds),
        (serial, token): (crate::Serial, crate::ResetToken),
        key: [u8; 16],
    ) -> Result<Self, rustls::Error> {
        let mut parameters = local_parameters(Side::Server, &config.transport, ids.local);
        parameters.original_destination_id = Some(ids.original);
        parameters.retry_source_id = ids.retry;
        parameters.reset_token = Some(token);
        let tls =
            quic::ServerConnection::new(config.tls.clone(), Version::V1, parameters.encode())?;
        let paths = Paths::Server(crate::paths::ServerPaths::new(route));
        let mut session = Self::new(
            now,
            &config.transport,
            SessionKey(key),
            paths,
            (tls.into(), keys, ids),
        );
        session.issued_ids = IssuedIds::new(serial);
        Ok(session)
    }

    fn new(
        now: Time,
        config: &Arc<TransportConfig>,
        key: SessionKey,
        paths: Paths,
        (tls, keys, ids): (quic::Connection, Keys, HandshakeIds),
    ) -> Self {
        let is_server = paths.is_server();
        let side = if is_server {
            Side::Server
        } else {
            Side::Client
        };
        let deadline = now + config.handshake_timeout;
        Self {
            config: config.clone(),
            key,
            confirmed: false,
            homing: false,
            handshake: Some(Box::new(Handshake::new(now, tls, keys, ids, deadline))),
            keys: None,
            data: PacketSpace::default(),
            recovery: Recovery::new(is_server),
            paths,
            gate: Gate::default(),
            issued_ids: IssuedIds::default(),
            peer_ids: PeerIds::new(ids.peer.unwrap_or(ids.original), id_limit(side, config)),
            streams: Streams::new(is_server, config),
            idle: Idle::new(now, config, !is_server),
            closing: None,
            ping_owed: false,
            handshake_done: None,
            drain: super::Drain::new(),
            load: Default::default(),
            #[cfg(feature = "server")]
            holdings: Default::default(),
            #[cfg(feature = "server")]
            valve: None,
            alarm: Time::NEVER,
            next_skipped_number: 32 + key.hash("first skip") % 256,
            moves: 0,
            bytes_received: 0,
            identity: Identity {
                first_id: ids.local,
                began: now,
                ..Identity::default()
            },
            observer: None,
        }
    }

    pub(super) fn on_crypto(
        &mut self,
        now: Time,
        space: Space,
        offset: u64,
        data: &[u8],
    ) -> Result<(), TransportError> {
        const UNEXPECTED_MESSAGE: u8 = 10;
        if space == Space::Data && self.paths.is_server() {
            // RFC 9001 §4.4 and §6 leave a client nothing to say.
            return Err(
                ErrorCode::tls_alert(UNEXPECTED_MESSAGE).because("TLS data after the handshake")
            );
        }
        // Tickets beyond the first are not needed.
        let Some(handshake) = &mut self.handshake else {
            return Ok(());
        };
        let was_handshaking = handshake.is_handshaking();
        let had_parameters = handshake.peer.is_some();
        handshake.on_crypto(space, (offset, data), &mut self.keys)?;
        let is_urgent = handshake.peer.as_ref().is_some_and(|peer| peer.urgent);
        let slow_rtt_ms = handshake.peer.as_ref().map_or(0, |peer| peer.slow_rtt_ms);
        let is_complete = was_handshaking && !handshake.is_handshaking();
        if !had_parameters && self.config.extensions {
            if is_urgent {
                self.gate.begin_urgent_start();
            }
            if slow_rtt_ms > 0 && self.paths.is_server() {
                self.allow_for(Duration::from_millis(slow_rtt_ms));
            }
        }
        if is_complete {
            self.on_tls_complete(now);
        }
        Ok(())
    }

    /// Gives a handshake on a very slow or very long path more time, and repeats its packets less soon.
    fn allow_for(&mut self, rtt: Duration) {
        let rtt = rtt.min(SLOWEST_RTT);
        self.recovery.on_path_timed(rtt);
        if let Some(handshake) = &mut self.handshake {
            handshake.deadline += rtt * SLOW_HANDSHAKE_RTTS;
        }
    }

    /// Whether 1-RTT packets may be read and written (RFC 9001 §5.7).
    pub(super) fn is_tls_complete(&self) -> bool {
        self.confirmed
            || self
                .handshake
                .as_ref()
                .is_some_and(|handshake| !handshake.is_handshaking())
    }

    pub(super) fn confirm(&mut self, now: Time) {
        let Some(handshake) = self.handshake.as_mut().filter(|_| !self.confirmed) else {
            return;
        };
        handshake.spaces = [None, None];
        #[cfg(feature = "server")]
        if let Some(paths) = self.paths.server() {
            paths.on_confirmed();
            handshake.drop_tls();
        }
        let may_move = handshake
            .peer
            .as_ref()
            .is_some_and(|peer| !peer.migration_disabled);
        if let Some(paths) = self.paths.client() {
            paths.on_confirmed(may_move);
        }
        self.confirmed = true;
        self.recovery.clear_backoff();
        self.streams.events.push_first(Event::Connected);
        self.review_paths(now);
    }

    pub(super) fn drop_spent_handshake(&mut self) {
        let confirmed = self.confirmed;
        self.handshake
            .take_if(|handshake| confirmed && handshake.is_spent());
    }

    fn on_tls_complete(&mut self, now: Time) {
        let Some(handshake) = &self.handshake else {
            return;
        };
        let (Some(tls), Some(peer)) = (handshake.tls(), &handshake.peer) else {
            return;
        };
        self.homing = peer.homing && self.config.extensions;
        self.streams.set_peer_limits(peer);
        let head_start = peer.head_start.min(head_start(&self.config).into());
        self.streams.set_head_start(head_start as u32);
        self.load.is_understood = head_start > 0;
        self.recovery.set_peer_limits(peer, &self.config);
        (self.idle).agree(self.config.extra_idle(self.paths.is_server()), peer);
        self.peer_ids.set_first_token(peer.reset_token);
        self.identity.alpn = tls.alpn_protocol().unwrap_or_default().into();
        self.identity.resumed = tls.handshake_kind() == Some(HandshakeKind::Resumed);
        if self.paths.is_server() {
            self.identity.client_chain = tls.peer_certificates().map(|it| Box::new(it.into()));
            self.issued_ids
                .set_pool(peer.id_limit.min(self.config.id_pool.max(2).into()) as u32);
            self.handshake_done = Some(Delivery::Unsent);
            self.confirm(now);
        }
    }
}
