//! Stock quinn, as a client of either gateway.

use std::any::Any;
use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Instant;

use quinn::congestion::{Controller, ControllerFactory};
use quinn::crypto::rustls::QuicClientConfig;

use crate::rig::{Rig, soon};

pub async fn connect(rig: &Rig, transport: quinn::TransportConfig) -> quinn::Connection {
    connect_from(rig, transport).await.0
}

/// Also gives the client's address.
pub async fn connect_from(
    rig: &Rig,
    transport: quinn::TransportConfig,
) -> (quinn::Connection, SocketAddr) {
    let tls = QuicClientConfig::try_from(rig.config.tls.clone()).unwrap();
    let mut config = quinn::ClientConfig::new(Arc::new(tls));
    config.transport_config(Arc::new(transport));
    let endpoint = quinn::Endpoint::client(([127, 0, 0, 1], 0).into()).unwrap();
    let connecting = endpoint.connect_with(config, rig.config.server, "localhost");
    (
        soon(connecting.unwrap()).await.unwrap(),
        endpoint.local_addr().unwrap(),
    )
}

/// For a client that closes in the middle of an upload. quinn never sends its close if its
/// congestion window is full then, as it is whenever the server's thread is kept waiting.
pub fn without_congestion_control() -> quinn::TransportConfig {
    let mut transport = quinn::TransportConfig::default();
    transport.congestion_controller_factory(Arc::new(Unlimited));
    transport
}

struct Unlimited;

impl ControllerFactory for Unlimited {
    fn build(self: Arc<Self>, _: Instant, _: u16) -> Box<dyn Controller> {
        Box::new(Self)
    }
}

impl Controller for Unlimited {
    fn on_congestion_event(&mut self, _: Instant, _: Instant, _: bool, _: u64) {}

    fn on_mtu_update(&mut self, _: u16) {}

    /// quinn does not pace so wide a window.
    fn window(&self) -> u64 {
        1 << 33
    }

    fn initial_window(&self) -> u64 {
        self.window()
    }

    fn clone_box(&self) -> Box<dyn Controller> {
        Box::new(Self)
    }

    fn into_any(self: Box<Self>) -> Box<dyn Any> {
        self
    }
}
