//! Why a session ended, and why a packet was dropped.

use std::borrow::Cow;
use std::fmt;

/// A transport error code (RFC 9000 §20.1).
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct ErrorCode(pub u64);

impl ErrorCode {
    pub const NO_ERROR: Self = Self(0x00);
    pub const INTERNAL_ERROR: Self = Self(0x01);
    pub const CONNECTION_REFUSED: Self = Self(0x02);
    pub const FLOW_CONTROL_ERROR: Self = Self(0x03);
    pub const STREAM_LIMIT_ERROR: Self = Self(0x04);
    pub const STREAM_STATE_ERROR: Self = Self(0x05);
    pub const FINAL_SIZE_ERROR: Self = Self(0x06);
    pub const FRAME_ENCODING_ERROR: Self = Self(0x07);
    pub const TRANSPORT_PARAMETER_ERROR: Self = Self(0x08);
    pub const CONNECTION_ID_LIMIT_ERROR: Self = Self(0x09);
    pub const PROTOCOL_VIOLATION: Self = Self(0x0a);
    pub const INVALID_TOKEN: Self = Self(0x0b);
    pub const APPLICATION_ERROR: Self = Self(0x0c);
    pub const CRYPTO_BUFFER_EXCEEDED: Self = Self(0x0d);
    pub const KEY_UPDATE_ERROR: Self = Self(0x0e);
    pub const AEAD_LIMIT_REACHED: Self = Self(0x0f);

    /// The code that carries a TLS alert (RFC 9001 §4.8).
    pub const fn tls_alert(alert: u8) -> Self {
        Self(0x100 | alert as u64)
    }

    pub(crate) fn because(self, reason: impl Into<Cow<'static, str>>) -> TransportError {
        TransportError {
            code: self,
            reason: reason.into(),
        }
    }
}

impl fmt::Display for ErrorCode {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self.0 {
            0x100..=0x1ff => write!(f, "TLS alert {}", self.0 & 0xff),
            code => write!(f, "transport error {code:#x}"),
        }
    }
}

/// A breach of the protocol, or a failed handshake.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[error("{code}: {reason:?}")]
pub struct TransportError {
    pub code: ErrorCode,
    pub reason: Cow<'static, str>,
}

/// Why a session ended.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum CloseReason {
    /// This end's application closed it.
    #[error("closed here with code {code}")]
    Local { code: u64 },
    /// The peer's application closed it.
    #[error("closed by the peer with code {code}: {reason:?}")]
    Application { code: u64, reason: String },
    /// This end found an error.
    #[error("{0}")]
    Transport(TransportError),
    /// The peer reported an error.
    #[error("the peer reported {0}")]
    PeerTransport(TransportError),
    /// A stateless reset: the backend that owned the session is gone.
    #[error("the session's backend is gone")]
    Reset,
    /// The balancers said that none of them had reached its backend for longer than one may pause.
    #[error("the session's backend stayed silent while the fleet answered")]
    Superseded,
    #[error("nothing was heard for the idle timeout")]
    IdleTimeout,
    #[error("the handshake did not finish in time")]
    HandshakeTimeout,
    /// Every connection ID was spent on paths that never answered.
    #[error("no connection ID is left for a new path")]
    OutOfIds,
    #[error("the server does not speak QUIC version 1")]
    VersionMismatch,
}

impl CloseReason {
    /// Whether either end sent a TLS alert, as it does for a certificate that it does not trust.
    pub fn is_tls_failure(&self) -> bool {
        matches!(self, Self::Transport(error) | Self::PeerTransport(error) if error.code.0 >> 8 == 1)
    }
}

/// Why a datagram had no effect.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum DropReason {
    Malformed,
    /// It failed decryption, or its keys are gone or not yet here.
    Unauthentic,
    Duplicate,
    /// Its session has ended.
    Closed,
    /// It came by a path that the session may not use.
    WrongPath,
    /// It names no session.
    UnknownId,
    /// A first packet, while new sessions are not being taken.
    NotAccepting,
    /// A first packet, past the limit on handshakes or sessions, or streams' bytes that there is no memory for.
    Overloaded,
}

impl DropReason {
    pub const ALL: [Self; 8] = [
        Self::Malformed,
        Self::Unauthentic,
        Self::Duplicate,
        Self::Closed,
        Self::WrongPath,
        Self::UnknownId,
        Self::NotAccepting,
        Self::Overloaded,
    ];

    /// A label for metrics.
    pub const fn name(self) -> &'static str {
        match self {
            Self::Malformed => "malformed",
            Self::Unauthentic => "unauthentic",
            Self::Duplicate => "duplicate",
            Self::Closed => "closed",
            Self::WrongPath => "wrong_path",
            Self::UnknownId => "unknown_id",
            Self::NotAccepting => "not_accepting",
            Self::Overloaded => "overloaded",
        }
    }
}

/// Why a stream gave no bytes.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum ReadError {
    /// `Event::Readable` follows when that changes.
    #[error("no data yet")]
    Blocked,
    /// Reported after every byte that arrived in order has been read.
    #[error("the peer reset the stream with code {0}")]
    Reset(u64),
    /// Reported after every byte that arrived in order has been read.
    #[error("the session has ended")]
    Closed,
    /// Never opened, stopped, or its end or reset has been reported already.
    #[error("no such stream")]
    UnknownStream,
}

/// Why a stream took no bytes.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum WriteError {
    /// `Event::Writable` follows when that changes.
    #[error("no room yet")]
    Blocked,
    #[error("the peer stopped the stream with code {0}")]
    Stopped(u64),
    #[error("the session has ended")]
    Closed,
    /// Never opened, or finished or reset already.
    #[error("no such stream")]
    UnknownStream,
}
