//! Telling a node that the newest secret that it holds has been retired.
//!
//! Two such nodes would otherwise form a fleet of their own, and take traffic that they cannot route.

use std::net::SocketAddr;
use std::time::Duration;

use homing_quic::Time;
use homing_route::tunnel::{Header, Kind, TunnelKey, TunnelKeys};

use super::Balancer;
use crate::message::{Body, Message, Stamp};
use crate::secret::Retired;
use crate::{Event, Secrets};

/// Whoever has the old secret can send any number of heartbeats, so few are logged.
const LOG_GAP: Duration = Duration::from_secs(60);

impl Retired {
    fn keys(&self) -> TunnelKeys {
        TunnelKeys {
            current: TunnelKey::new(self.tunnel_key),
            other: None,
        }
    }
}

/// The retired secret that `datagram` is a heartbeat under, if its sender holds no newer one.
#[cold]
pub(super) fn recognise(secrets: &Secrets, datagram: &[u8]) -> Option<Retired> {
    secrets.retired.iter().copied().find(|retired| {
        let Ok((
            Header {
                kind: Kind::Control,
                ..
            },
            payload,
        )) = Header::open(&retired.keys(), datagram)
        else {
            return false;
        };
        Message::parse(payload).is_some_and(|message| match message.body {
            Body::Beat(beat) => beat.report.secrets.newest() == retired.fingerprint,
            _ => false,
        })
    })
}

impl Balancer {
    /// The answer is shorter than the heartbeat, and nothing else follows from that heartbeat.
    pub(super) fn tell_retired(&mut self, now: Time, node: SocketAddr, retired: Retired) {
        (self.node).send_under(retired.keys(), now, node, Stamp::default(), Body::Retired);
        if now >= self.next_retired_log {
            self.next_retired_log = now + LOG_GAP;
            let secret = retired.fingerprint;
            self.node.emit(Event::RetiredSecretSeen { node, secret });
        }
    }
}
