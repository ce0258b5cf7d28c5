//! A client's unidirectional streams (RFC 9114 §6.2).
//!
//! `h3` gets only the control stream, since it would neither read nor judge the others.

use std::task::{Context, Poll, ready};

use h3::error::Code;
use homing::{RecvStream, StreamError};

use super::frames::varints;

/// With no dynamic table, the only thing that an encoder may say is that it wants none.
const NO_TABLE: u8 = 0x20;

#[derive(Default)]
pub(super) struct OneWayStreams(Vec<(RecvStream, Kind)>);

#[derive(PartialEq)]
enum Kind {
    /// It holds what has come of the stream's type.
    Unknown(Vec<u8>),
    Encoder,
    Decoder,
}

/// What a stream has turned out to be.
enum Outcome {
    Control,
    Qpack(Kind),
    Ignored,
}

impl OneWayStreams {
    pub fn add(&mut self, stream: RecvStream) {
        self.0.reserve_exact(1);
        self.0.push((stream, Kind::Unknown(Vec::new())));
    }

    /// Reads them all. Gives a control stream, past its type, or the code to close the session with.
    pub fn poll_control(&mut self, cx: &mut Context<'_>) -> Poll<Result<RecvStream, Code>> {
        let mut index = 0;
        while let Some((stream, kind)) = self.0.get_mut(index) {
            match poll_stream(stream, kind, cx)? {
                Poll::Pending => index += 1,
                Poll::Ready(Outcome::Control) => return Poll::Ready(Ok(self.0.remove(index).0)),
                Poll::Ready(Outcome::Qpack(kind)) => {
                    if self.0.iter().any(|(_, other)| *other == kind) {
                        return Poll::Ready(Err(Code::H3_STREAM_CREATION_ERROR));
                    }
                    self.0[index].1 = kind;
                }
                Poll::Ready(Outcome::Ignored) => {
                    (self.0.remove(index).0).stop(Code::H3_STREAM_CREATION_ERROR.value());
                }
            }
        }
        Poll::Pending
    }
}

fn poll_stream(
    stream: &mut RecvStream,
    kind: &mut Kind,
    cx: &mut Context<'_>,
) -> Poll<Result<Outcome, Code>> {
    loop {
        let mut wants_table = false;
        let read = ready!(stream.poll_read_with(cx, |piece| match kind {
            Kind::Unknown(start) => {
                start.extend(piece.first());
                piece.len().min(1)
            }
            Kind::Encoder => {
                wants_table |= piece.iter().any(|&byte| byte != NO_TABLE);
                piece.len()
            }
            Kind::Decoder => piece.len(),
        }));
        return Poll::Ready(match (read, &*kind) {
            _ if wants_table => Err(Code::QPACK_ENCODER_STREAM_ERROR),
            (Ok(Some(_)), Kind::Unknown(start)) => match varints(start).next() {
                None => continue,
                Some(0) => Ok(Outcome::Control),
                // Only a server may push.
                Some(1) => Err(Code::H3_STREAM_CREATION_ERROR),
                Some(2) => Ok(Outcome::Qpack(Kind::Encoder)),
                Some(3) => Ok(Outcome::Qpack(Kind::Decoder)),
                Some(_) => Ok(Outcome::Ignored),
            },
            (Ok(Some(_)), _) => continue,
            (Err(StreamError::Closed(_)), _) | (_, Kind::Unknown(_)) => Ok(Outcome::Ignored),
            _ => Err(Code::H3_CLOSED_CRITICAL_STREAM),
        });
    }
}
