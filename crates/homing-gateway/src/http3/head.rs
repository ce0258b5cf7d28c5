//! Reads a request's head, and refuses the malformed ones that `h3` would let through.

use std::future::poll_fn;

use bytes::Bytes;
use h3::error::{Code, StreamError};
use h3::proto::frame::Frame;
use h3::qpack::{self, HeaderField};
use h3::quic::SendStream;
use h3::server::{RequestResolver, RequestStream};
use http::Request;

use super::MAX_HEADER_BYTES;
use super::headers::HOP_BY_HOP;
use super::transport::{Bidi, Transport};

#[derive(Debug, thiserror::Error)]
pub(super) enum HeadError {
    #[error("the request has {0}")]
    Malformed(&'static str),
    #[error(transparent)]
    Stream(#[from] StreamError),
}

pub(super) async fn read(
    mut resolver: RequestResolver<Transport, Bytes>,
) -> Result<(Request<()>, RequestStream<Bidi, Bytes>), HeadError> {
    let frame = poll_fn(|cx| resolver.frame_stream.poll_next(cx)).await;
    // `h3` answers a block that cannot be decoded, as it decodes this one again.
    if let Ok(Some(Frame::Headers(block))) = &frame
        && let Ok(decoded) = qpack::decode_stateless(&mut block.clone(), MAX_HEADER_BYTES)
        && let Some(fault) = decoded.fields.iter().find_map(fault)
    {
        resolver.frame_stream.reset(Code::H3_MESSAGE_ERROR.value());
        return Err(HeadError::Malformed(fault));
    }
    Ok(resolver.accept_with_frame(frame)?.resolve().await?)
}

/// RFC 9114 §4.2 and §4.3.
fn fault(HeaderField { name, value }: &HeaderField) -> Option<&'static str> {
    match &**name {
        b":status" => Some("a response's pseudo-header"),
        b":authority" | b"host" if value.contains(&b'@') => Some("a user's name in its authority"),
        b"te" if value.eq_ignore_ascii_case(b"trailers") => None,
        name if HOP_BY_HOP.iter().any(|it| it.as_bytes() == name) => {
            Some("a field that is about the connection")
        }
        _ => None,
    }
}
