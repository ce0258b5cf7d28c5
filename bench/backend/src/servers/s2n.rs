//! s2n-quic with s2n-tls, on a single-threaded tokio runtime.

use std::time::{Duration, SystemTime};

use anyhow::Result;
use s2n_quic::provider::{io, limits::Limits, tls};

use crate::identity::Identity;
use crate::work;

pub async fn serve(identity: &Identity) -> Result<()> {
    let mut tls = tls::default::Server::builder()
        .with_certificate(identity.certificate.as_str(), identity.key.as_str())?
        .with_application_protocols([work::ALPN])?;
    let since = SystemTime::now() - Duration::from_secs(60);
    let tickets = tls.config_mut().enable_session_tickets(true)?;
    tickets.add_session_ticket_key(b"bench", &rand::random::<[u8; 32]>(), since)?;
    let limits = Limits::new()
        .with_max_idle_timeout(work::IDLE_TIMEOUT)?
        .with_bidirectional_remote_data_window(work::STREAM_WINDOW.into())?
        .with_data_window(work::SESSION_WINDOW.into())?
        .with_max_open_remote_bidirectional_streams(work::STREAMS.into())?
        .with_max_open_remote_unidirectional_streams(0)?;
    let io = io::Default::builder()
        .with_rx_socket(super::bind_std()?)?
        .build()?;
    let mut server = s2n_quic::Server::builder()
        .with_tls(tls.build()?)?
        .with_limits(limits)?
        .with_io(io)?
        .start()?;
    super::announce(&[server.local_addr()?]);
    while let Some(mut connection) = server.accept().await {
        tokio::spawn(async move {
            while let Ok(Some(stream)) = connection.accept_bidirectional_stream().await {
                let (recv, send) = stream.split();
                tokio::spawn(work::serve_stream(send, recv));
            }
        });
    }
    Ok(())
}
