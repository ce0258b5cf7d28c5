//! Streams from a driver's phone to the services that the operator has named.

use homing::{RecvStream, SendStream};

use crate::Name;

/// One connection from a driver's app, as a backend gets it.
#[derive(Debug)]
pub struct ServiceStream {
    /// Proven by the session's token.
    pub driver: Name,
    pub service: Name,
    pub send: SendStream,
    pub recv: RecvStream,
}

/// Why a stream to a service was reset or stopped.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum ServiceCode {
    /// The service has seen none of the stream.
    #[error(
        "the backend could not connect to the service, or had no memory for another connection"
    )]
    Unreachable = 1,
    #[error("the connection at the other end was reset, or takes no more")]
    Broken = 2,
    #[error("the service takes plain HTTP, and a request or a response broke its rules")]
    NotHttp = 3,
    /// It is also how a backend that knows of no services refuses an item.
    #[error("the backend has no service of this name")]
    Unknown = 0x10,
}

impl ServiceCode {
    pub fn from_code(code: u64) -> Option<Self> {
        use ServiceCode::*;
        [Unreachable, Broken, NotHttp, Unknown]
            .into_iter()
            .find(|it| *it as u64 == code)
    }

    /// Ends each half that has not ended.
    pub fn abort(self, send: &mut SendStream, recv: &mut RecvStream) {
        send.reset(self as u64);
        recv.stop(self as u64);
    }
}
