//! The errors that Kotlin and Swift see.

use std::fmt::Display;

use homing::{CloseReason, StreamError};
use homing_courier::{ClientError, Fault, Refusal};

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error, uniffi::Error)]
pub enum HomingError {
    /// A setting or an argument is wrong, and trying again will not help.
    #[error("{reason}")]
    InvalidInput { reason: String },
    /// The session ended, or none could be opened. The next call opens another.
    #[error("no session: {ending:?}")]
    NoSession { ending: Ending },
    /// The fleet does not take the driver's token, and the provider will be asked for another.
    #[error("the token was refused")]
    TokenRefused { expired: bool },
    #[error("{}", homing_courier::ClientError::MalformedToken)]
    MalformedToken,
    #[error("the photo was refused: {refusal:?}")]
    PhotoRefused { refusal: PhotoRefusal },
    /// The ping was not queued. There is room again once the fleet has taken earlier ones.
    #[error("too many pings are waiting for the fleet")]
    PingBacklog,
    #[error("the fleet cannot pass this ping on")]
    PingRefused,
    /// The courier's folder cannot be used, another courier has it, or it is another driver's.
    #[error("{reason}")]
    Storage { reason: String },
    /// The backend reset or stopped the stream.
    #[error("the backend aborted the stream with code {code}")]
    StreamAborted { code: u64 },
    #[error("the stream was already finished or aborted at this end")]
    StreamEnded,
    /// The operator has named no such service, or the backend cannot connect to it.
    #[error("{reason}")]
    ServiceRefused { reason: String },
    #[error("the call timed out")]
    TimedOut,
    /// One of the application's callbacks threw.
    #[error("{reason}")]
    Callback { reason: String },
    #[error("the client has been shut down")]
    ShutDown,
}

/// Why a session ended, or could not be opened.
#[derive(Clone, Debug, PartialEq, Eq, uniffi::Enum)]
pub enum Ending {
    /// The name did not resolve, there is no route, or nothing answered.
    Unreachable {
        reason: String,
    },
    /// The fleet's certificate is not trusted, or the fleet does not take this client's.
    Tls {
        reason: String,
    },
    /// The session's backend is gone.
    BackendGone,
    ClosedByBackend {
        code: u64,
        reason: String,
    },
    ClosedHere,
    /// The fleet turned the session away, or one end broke the protocol.
    Failed {
        reason: String,
    },
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, uniffi::Enum)]
pub enum PhotoRefusal {
    TooLarge,
    /// A different photo is already stored for the delivery.
    Conflict,
    /// The upload or the queued file was damaged.
    Malformed,
    /// The store failed or is full. A queued photo is sent again instead.
    StoreFailed,
}

impl HomingError {
    pub(crate) fn invalid(reason: impl Display) -> Self {
        let reason = reason.to_string();
        Self::InvalidInput { reason }
    }
}

impl From<CloseReason> for Ending {
    fn from(cause: CloseReason) -> Self {
        let reason = cause.to_string();
        match cause {
            CloseReason::Local { .. } => Self::ClosedHere,
            CloseReason::Application { code, reason } => Self::ClosedByBackend { code, reason },
            CloseReason::Reset | CloseReason::Superseded => Self::BackendGone,
            CloseReason::IdleTimeout | CloseReason::HandshakeTimeout | CloseReason::OutOfIds => {
                Self::Unreachable { reason }
            }
            _ if cause.is_tls_failure() => Self::Tls { reason },
            _ => Self::Failed { reason },
        }
    }
}

impl From<Ending> for HomingError {
    fn from(ending: Ending) -> Self {
        Self::NoSession { ending }
    }
}

impl From<StreamError> for HomingError {
    fn from(error: StreamError) -> Self {
        match error {
            StreamError::Reset(code) | StreamError::Stopped(code) => Self::StreamAborted { code },
            StreamError::Closed(reason) => Ending::from(reason).into(),
            StreamError::Ended => Self::StreamEnded,
        }
    }
}

impl From<Refusal> for PhotoRefusal {
    fn from(refusal: Refusal) -> Self {
        match refusal {
            Refusal::TooLarge => Self::TooLarge,
            Refusal::Conflict => Self::Conflict,
            Refusal::Malformed | Refusal::WrongByte => Self::Malformed,
            Refusal::DiskFull | Refusal::StoreFailed | Refusal::PiecesLost | Refusal::Deferred => {
                Self::StoreFailed
            }
        }
    }
}

impl From<ClientError> for HomingError {
    fn from(error: ClientError) -> Self {
        match error {
            ClientError::Refused(refusal) => Self::PhotoRefused {
                refusal: refusal.into(),
            },
            ClientError::Rejected(Fault::InvalidToken) => Self::TokenRefused { expired: false },
            ClientError::Rejected(Fault::ExpiredToken) => Self::TokenRefused { expired: true },
            ClientError::Rejected(fault) => Ending::Failed {
                reason: fault.to_string(),
            }
            .into(),
            ClientError::MalformedToken => Self::MalformedToken,
            ClientError::Handshake(reason) => Ending::from(reason).into(),
            ClientError::PingTooLarge | ClientError::Latest(_) | ClientError::OtherClaim { .. } => {
                Self::invalid(error)
            }
            ClientError::PingBacklog(_) => Self::PingBacklog,
            ClientError::PingRefused => Self::PingRefused,
            ClientError::Queue(reason) => Self::Storage { reason },
            ClientError::ShutDown => Self::ShutDown,
        }
    }
}

impl From<uniffi::UnexpectedUniFFICallbackError> for HomingError {
    fn from(error: uniffi::UnexpectedUniFFICallbackError) -> Self {
        Self::Callback {
            reason: error.reason,
        }
    }
}
