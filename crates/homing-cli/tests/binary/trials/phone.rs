//! A client that notes every ID and reset token that it is given.

use std::collections::BTreeMap;
use std::time::{Duration, Instant};

use homing::quic::frame::{Frame, Frames};
use homing::quic::{
    ClientConfig, Connection, Direction, Ecn, MAX_DATAGRAM, ResetToken, Route, Time,
    TransportConfig,
};
use homing_route::ID_LEN;
use rustls::pki_types::CertificateDer;
use rustls::pki_types::pem::PemObject;
use tokio::net::UdpSocket;

use crate::support::{Fleet, stock, within};

pub struct Phone {
    pub session: Connection,
    /// By sequence number. The handshake's ID is not among them.
    pub ids: BTreeMap<u64, ([u8; ID_LEN], ResetToken)>,
    socket: UdpSocket,
    route: Route,
    origin: Instant,
}

impl Phone {
    /// Returns once it holds a full pool of IDs.
    pub async fn connect(fleet: &Fleet) -> Self {
        let (server, root) = (fleet.manifest.public, &fleet.manifest.ca);
        let root = CertificateDer::from_pem_file(root).unwrap();
        let config: ClientConfig =
            homing::tls::client_config(server, "localhost", [root], stock::ALPN).unwrap();
        let seed = std::array::from_fn(|_| fastrand::u8(..));
        let mut phone = Self {
            session: Connection::connect(Time::ZERO, &config, 0, seed).unwrap(),
            ids: BTreeMap::new(),
            socket: super::socket().await,
            route: Route {
                remote: server,
                local: 0,
            },
            origin: Instant::now(),
        };
        let pool = TransportConfig::default().id_pool as usize;
        within("a pool of IDs", async {
            while phone.ids.len() + 1 < pool {
                assert_eq!(phone.session.close_reason(), None);
                phone.turn().await;
            }
        })
        .await;
        phone
    }

    /// Sends what is due, and takes at most one datagram.
    async fn turn(&mut self) {
        let mut buffer = [0; MAX_DATAGRAM];
        self.session.handle_timeout(self.now());
        while let Some(sent) = self.session.poll_transmit(self.now(), &mut buffer) {
            let _ = self
                .socket
                .send_to(&buffer[..sent.len], sent.route.remote)
                .await;
        }
        let wait = tokio::time::timeout(Duration::from_millis(10), self.socket.recv(&mut buffer));
        let Ok(Ok(len)) = wait.await else { return };
        let mut copy = buffer;
        let _ = (self.session).receive(self.now(), self.route, Ecn::NotEct, &mut copy[..len]);
        let packet = self
            .session
            .inspect(Direction::Received, &mut buffer[..len]);
        for frame in packet.iter().flat_map(|it| Frames::new(it.payload)) {
            if let Ok(Frame::NewConnectionId {
                sequence,
                id,
                token,
                ..
            }) = frame
            {
                self.ids
                    .insert(sequence, (id[..].try_into().unwrap(), token));
            }
        }
    }

    fn now(&self) -> Time {
        Time::ZERO + self.origin.elapsed()
    }
}
