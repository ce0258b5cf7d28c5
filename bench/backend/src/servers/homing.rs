//! Homing, through its public API.

use std::net::SocketAddr;
use std::sync::Arc;

use anyhow::Result;
use homing::fleet::{BackendRange, WorkerConfig};
use homing::{FleetConfig, ServerBuilder, Session, TransportConfig};

use crate::identity::Identity;
use crate::work;

pub fn range() -> BackendRange {
    BackendRange::new([127, 0, 0, 1].into(), 32, 1..=u16::MAX).expect("the range is valid")
}

pub async fn serve(identity: &Identity, workers: u16, balancer: Option<SocketAddr>) -> Result<()> {
    let mut config = identity.server_config()?;
    config.transport = Arc::new(TransportConfig {
        idle_timeout: work::IDLE_TIMEOUT,
        stream_window: work::STREAM_WINDOW,
        session_window: work::SESSION_WINDOW,
        max_bidi_streams: work::STREAMS,
        max_uni_streams: 0,
        max_datagram: 1200,
        ..TransportConfig::default()
    });
    let address = ([127, 0, 0, 1], 0).into();
    let builder = ServerBuilder::new(config, serve_session);
    let server = match balancer {
        None => builder.bind(address)?,
        Some(balancer) => {
            let worker = WorkerConfig::new(address, range(), vec![balancer]);
            let mut fleet = FleetConfig::new(worker, identity.secrets.clone());
            fleet.workers = workers.try_into()?;
            builder.join(fleet)?
        }
    };
    server.ready().await;
    super::announce(server.worker_addresses());
    Ok(server.stopped().await?)
}

async fn serve_session(session: Session) {
    while let Ok((send, recv)) = session.accept_bi().await {
        tokio::spawn(work::serve_stream(send, recv));
    }
}
