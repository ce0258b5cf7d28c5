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
        Self::dial(now, config, (path, path.name), seed, false)
    }

    /// Starts a handshake from port `local`. Both ends send the first datagrams of an `urgent` session twice.
    pub(crate) fn dial(
        now: Time,
        config: &ClientConfig,
        (path, local): (Path, u32),
        seed: [u8; 32],
        urgent: bool,
    ) -> Result<Self, rustls::Error> {
        let (key, original) = seed.split_first_chunk().expect("32 bytes hold 16");
        let original = ConnectionId::new(original).expect("16 bytes make an ID");
        let ids = HandshakeIds {
            original,
            ..HandshakeIds::default()
        };
        let mut parameters = local_parameters(Side::Client, &config.transport, ids.local);
        parameters.urgent = urgent;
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
        if is_urgent && !had_parameters && self.config.extensions {
            self.gate.begin_urgent_start();
        }
        if was_handshaking && !handshake.is_handshaking() {
            self.on_tls_complete(now);
        }
        Ok(())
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
        if self.paths.is_server() {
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
        self.idle
            .set_peer_timeout(Duration::from_millis(peer.idle_timeout_ms));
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
