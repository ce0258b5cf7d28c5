//! One session's upload speed, with each stack's own client.

use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use quinn::crypto::rustls::QuicClientConfig;
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt};

use crate::identity::Identity;
use crate::measure::Options;
use crate::process::Process;
use crate::servers::{self, Stack};
use crate::table::Row;
use crate::work::{self, NOISE, Receipt};

pub fn run(
    stack: Stack,
    identity: &Identity,
    options: &Options,
    record: &mut dyn FnMut(Row, f64),
) -> Result<()> {
    if !matches!(stack, Stack::Homing | Stack::HomingFleet | Stack::Quinn) {
        return Ok(());
    }
    let server = Process::start(stack, identity, 1)?;
    let suite = match stack {
        Stack::Quinn => rustls::crypto::ring::cipher_suite::TLS13_AES_128_GCM_SHA256,
        _ => homing::tls::provider().cipher_suites[0],
    };
    let (tls, lasts) = (
        Arc::new(identity.client_tls_on(suite)?),
        options.phase_length(),
    );
    let runtime = tokio::runtime::Builder::new_current_thread()
        .enable_all()
        .build()?;
    let speed = runtime.block_on(async {
        if stack == Stack::Quinn {
            let mut config = quinn::ClientConfig::new(Arc::new(QuicClientConfig::try_from(tls)?));
            let mut transport = servers::quinn::transport()?;
            transport.initial_mtu(work::DATAGRAM);
            config.transport_config(Arc::new(transport));
            let endpoint = quinn::Endpoint::client(([127, 0, 0, 1], 0).into())?;
            let session = endpoint
                .connect_with(config, server.address, "localhost")?
                .await?;
            let (send, recv) = session.open_bi().await?;
            return tokio::spawn(upload(send, recv, lasts)).await?;
        }
        let transport = homing::TransportConfig {
            max_datagram: work::DATAGRAM,
            ..Default::default()
        };
        let client = homing::Client::new(homing::ClientConfig {
            tls,
            transport: Arc::new(transport),
            server_name: "localhost".try_into()?,
            server: server.address,
        })?;
        let (send, recv) = client.session().await?.open_bi().await?;
        tokio::spawn(upload(send, recv, lasts)).await?
    })?;
    record(Row::Rate("One session's upload, MB/s".into()), speed / 1e6);
    Ok(())
}

/// Bytes a second, up to the receipt.
async fn upload(
    mut send: impl AsyncWrite + Unpin,
    mut recv: impl AsyncRead + Unpin,
    lasts: Duration,
) -> Result<f64> {
    let (start, mut expected, mut bytes) = (Instant::now(), Receipt::default(), 0);
    send.write_u8(work::UPLOAD).await?;
    while start.elapsed() < lasts {
        send.write_all(&NOISE).await?;
        expected.add(&NOISE);
        bytes += NOISE.len();
    }
    send.shutdown().await?;
    let mut receipt = Vec::new();
    recv.read_to_end(&mut receipt).await?;
    ensure!(receipt == expected.to_bytes(), "wrong receipt");
    Ok(bytes as f64 / start.elapsed().as_secs_f64())
}
