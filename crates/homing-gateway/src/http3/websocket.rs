//! A WebSocket, which is a `CONNECT` to its client (RFC 9220) and an upgrade to its service (RFC 6455 §4.1).

use std::future::pending;
use std::sync::atomic::Ordering::Relaxed;

use aws_lc_rs::digest::{SHA1_FOR_LEGACY_USE_ONLY, digest};
use base64::Engine;
use base64::engine::general_purpose::STANDARD as BASE64;
use h3::error::Code;

use super::frames::{DATA, Frames};
use super::head::Head;
use super::response::{Ending, Link, Reply};
use super::{Client, Failure};
use crate::tab::Tab;

/// The key that a service is sent.
pub(super) struct Key(pub String);

impl Key {
    pub fn new() -> Self {
        let mut bytes = [0; 16];
        aws_lc_rs::rand::fill(&mut bytes).expect("the system has a source of randomness");
        Self(BASE64.encode(bytes))
    }

    pub fn is_answered_by(&self, accept: &[u8]) -> bool {
        let text = [&self.0, "258EAFA5-E914-47DA-95CA-C5AB0DC85B11"].concat();
        BASE64
            .encode(digest(&SHA1_FOR_LEGACY_USE_ONLY, text.as_bytes()))
            .as_bytes()
            == accept
    }
}

/// Ends with the service's side, or at the client's failure.
pub(super) async fn carry(
    client: &Client,
    head: &Head,
    link: &Link,
    (frames, reply): (&mut Frames, &mut Reply),
) -> Result<Ending, Failure> {
    let (socket, id) = (&link.socket, frames.stream.id());
    let inbound = async {
        let mut written = socket.write_chunk(id, &head.text).await;
        // A service that has not agreed would take the client's bytes for requests.
        link.is_upgraded.wait().await;
        link.awaits_client.store(true, Relaxed);
        while written.is_ok() {
            match frames.next(Tab::chunk_bytes).await? {
                Some((DATA, piece)) => written = socket.write_chunk(id, &piece).await,
                Some(_) => return Err(Failure::Session(Code::H3_FRAME_UNEXPECTED)),
                None => {
                    socket.half_close();
                    socket.note_written();
                    break;
                }
            }
        }
        if let Err(error) = written {
            link.note_failed_write(&error)?;
        }
        link.awaits_client.store(false, Relaxed);
        pending().await
    };
    let ending = tokio::select! {
        biased;
        failure = inbound => failure,
        ending = reply.pass_on(client, head, link) => ending,
    }?;
    socket.note_written();
    Ok(Ending {
        keeps_alive: false,
        ..ending
    })
}
