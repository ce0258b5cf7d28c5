//! The public addresses that a backend serves. The backends of one address are its *pool*.

use std::net::SocketAddr;
use std::sync::Arc;

use serde::{Deserialize, Serialize};

use crate::can_send_from;

/// Some public addresses, or by default all. `0.0.0.0` stands for every IPv4 address at its port, and
/// `[::]` for every address of either family.
#[derive(Clone, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
#[serde(try_from = "Vec<SocketAddr>", into = "Vec<SocketAddr>")]
pub struct Serves(Option<Arc<[SocketAddr]>>);

#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum ServesError {
    #[error("a backend may name {} addresses at most", Serves::MOST)]
    TooMany,
    #[error("{0} needs the port that clients dial")]
    NoPort(SocketAddr),
}

impl Serves {
    /// So many fit in a heartbeat.
    pub const MOST: usize = 8;
    /// The most addresses that a fleet's backends may name in all. Any other has no pool of its own.
    pub const MOST_IN_A_FLEET: usize = 256;

    /// With no address, it serves all.
    pub fn new(addresses: impl IntoIterator<Item = SocketAddr>) -> Result<Self, ServesError> {
        let mut named = Vec::from_iter(addresses.into_iter().map(canonical));
        named.sort_unstable();
        named.dedup();
        match named.iter().find(|it| it.port() == 0) {
            Some(address) => Err(ServesError::NoPort(*address)),
            None if named.len() > Self::MOST => Err(ServesError::TooMany),
            None => Ok(Self((!named.is_empty()).then(|| named.into()))),
        }
    }

    /// In order. There are none if it serves all.
    pub fn named(&self) -> &[SocketAddr] {
        self.0.as_deref().unwrap_or_default()
    }

    pub fn is_all(&self) -> bool {
        self.0.is_none()
    }

    /// Whether it is in the pool of this address. `None` stands for those that no backend names.
    pub fn has(&self, public: Option<SocketAddr>) -> bool {
        let names = |public| (self.named().iter()).any(|it| can_send_from(*it, public));
        self.is_all() || public.map(canonical).is_some_and(names)
    }

    /// Whether it could take any new session that the other could.
    pub fn covers(&self, other: &Self) -> bool {
        match other.named() {
            [] => self.is_all(),
            named => named.iter().all(|it| self.has(Some(*it))),
        }
    }
}

/// As a tunnel header has it: never IPv4-mapped, and with no scope.
pub(crate) fn canonical(address: SocketAddr) -> SocketAddr {
    (address.ip().to_canonical(), address.port()).into()
}

impl TryFrom<Vec<SocketAddr>> for Serves {
    type Error = ServesError;

    fn try_from(addresses: Vec<SocketAddr>) -> Result<Self, ServesError> {
        Self::new(addresses)
    }
}

impl From<Serves> for Vec<SocketAddr> {
    fn from(serves: Serves) -> Self {
        serves.named().to_vec()
    }
}
