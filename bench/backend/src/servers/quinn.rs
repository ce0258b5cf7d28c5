//! quinn, on a single-threaded tokio runtime.

use std::sync::Arc;

use anyhow::Result;
use quinn::crypto::rustls::QuicServerConfig;
use quinn::{Endpoint, EndpointConfig, ServerConfig, TokioRuntime, TransportConfig};

use crate::identity::Identity;
use crate::work;

/// The load's clients use these settings too.
pub fn transport() -> Result<TransportConfig> {
    let mut transport = TransportConfig::default();
    transport
        .max_idle_timeout(Some(work::IDLE_TIMEOUT.try_into()?))
        .stream_receive_window(work::STREAM_WINDOW.into())
        .receive_window(work::SESSION_WINDOW.into())
        .max_concurrent_bidi_streams(work::STREAMS.into())
        .max_concurrent_uni_streams(0u32.into())
        .mtu_discovery_config(None);
    Ok(transport)
}

pub async fn serve(identity: &Identity) -> Result<()> {
    let tls = QuicServerConfig::try_from(identity.stock_server_tls()?)?;
    let mut config = ServerConfig::with_crypto(Arc::new(tls));
    config.transport_config(Arc::new(transport()?));
    let (socket, runtime) = (super::bind_std()?, Arc::new(TokioRuntime));
    let endpoint = Endpoint::new(EndpointConfig::default(), Some(config), socket, runtime)?;
    super::announce(&[endpoint.local_addr()?]);
    while let Some(incoming) = endpoint.accept().await {
        // Accepted outside the task, which would otherwise keep the room for an `Incoming`.
        let connecting = incoming.accept()?;
        tokio::spawn(async move {
            let Ok(connection) = connecting.await else {
                return;
            };
            while let Ok((send, recv)) = connection.accept_bi().await {
                tokio::spawn(work::serve_stream(send, recv));
            }
        });
    }
    Ok(())
}
