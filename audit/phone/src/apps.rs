//! What a phone sends: an echoed stream, photos, or more than its service will read.

use std::time::Duration;

use anyhow::Result;
use homing::{RecvStream, SendStream, Session};
use homing_courier::CourierClient;
use serde_json::json;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::time::{sleep, timeout};

use crate::{Phone, now, stopping};

pub fn random_bytes(length: usize) -> Vec<u8> {
    let mut bytes = vec![0; length];
    fastrand::fill(&mut bytes);
    bytes
}

/// Keeps one echoed stream going on each session in turn.
pub async fn echo(phone: &Phone) -> Result<()> {
    for serial in 1.. {
        if stopping() {
            break;
        }
        let Ok(session) = phone.client.session().await else {
            continue;
        };
        let Ok((send, recv)) = session.open_bi().await else {
            continue;
        };
        let stream = format!("echo{:04}.{serial:07}", phone.plan.number);
        let watch = async {
            let reason = format!("{:?}", session.closed().await);
            phone.note("ended", json!({"stream": stream, "reason": reason}));
            std::future::pending::<()>().await;
        };
        let talk = async {
            tokio::join!(
                write(phone, &session, &stream, send),
                read(phone, &stream, recv)
            )
        };
        tokio::select! { biased; _ = watch => {}, _ = talk => {} }
        session.close(0, "");
    }
    Ok(())
}

async fn write(phone: &Phone, session: &Session, stream: &str, mut send: SendStream) {
    let until = now() + phone.plan.lifetime;
    let mut message = stream.as_bytes().to_vec();
    if phone.plan.listens {
        message.extend(random_bytes(4000));
    }
    loop {
        let data = hex::encode(&message);
        phone.note("wrote", json!({"stream": stream, "data": data}));
        if send.write_all(&message).await.is_err() {
            return;
        }
        let next = now() + phone.plan.interval;
        let over = || stopping() || now() > until || session.is_draining();
        while now() < next && !over() && session.close_reason().is_none() {
            let moved = timeout(Duration::from_millis(100), phone.moved.notified());
            if moved.await.is_ok() {
                break;
            }
        }
        if over() {
            break;
        }
        message = phone.payload(100);
    }
    if send.finish().is_ok() {
        phone.note("finished", json!({"stream": stream}));
    }
}

async fn read(phone: &Phone, stream: &str, mut recv: RecvStream) {
    let mut buffer = vec![0; 65_536];
    loop {
        if phone.plan.lazy {
            sleep(Duration::from_millis(700)).await;
        }
        match recv.read(&mut buffer).await {
            Ok(0) => return phone.note("eof", json!({"stream": stream})),
            Ok(length) => {
                let data = hex::encode(&buffer[..length]);
                phone.note("read", json!({"stream": stream, "data": data}));
            }
            Err(error) => {
                let error = error.to_string();
                return phone.note("broke", json!({"stream": stream, "error": error}));
            }
        }
    }
}

/// Uploads one photo after another. The courier client resends across sessions by itself.
pub async fn photos(phone: &Phone) -> Result<()> {
    let driver = format!("driver-{}", phone.plan.number);
    let token = std::fs::read_to_string(format!("tokens/{driver}"))?;
    let (courier, _updates) = CourierClient::new(phone.client.clone(), token.trim());
    for serial in 1.. {
        if stopping() {
            break;
        }
        let (delivery, file) = (
            format!("parcel-{serial}"),
            format!("sent/{driver}-{serial}"),
        );
        let photo = phone.payload(60_000);
        std::fs::write(&file, &photo)?;
        let mut event = json!({"driver": driver, "delivery": delivery, "file": file});
        match courier.upload(delivery.parse()?, photo).await {
            Ok(_) => {
                event["receipt"] = json!(null);
                phone.note("receipt", event);
            }
            Err(error) => {
                event["error"] = error.to_string().into();
                phone.note("refused", event);
            }
        }
        sleep(Duration::from_millis(300)).await;
    }
    Ok(())
}

/// Writes on eight streams that the service never reads, and notes how much the fleet took.
pub async fn hoard(phone: &Phone) -> Result<()> {
    let session = phone.client.session().await?;
    let mut streams = Vec::new();
    for _ in 0..8 {
        let (mut send, recv) = session.open_bi().await?;
        send.write_all(b"hoard...........").await?;
        streams.push((send, recv));
    }
    let (block, mut total) = (random_bytes(8192), 0);
    while !stopping() && session.close_reason().is_none() {
        for (send, _) in &mut streams {
            if let Ok(Ok(length)) = timeout(Duration::ZERO, send.write(&block)).await {
                total += length;
            }
        }
        sleep(Duration::from_millis(100)).await;
    }
    phone.note("hoarded", json!({"total": total}));
    Ok(())
}
