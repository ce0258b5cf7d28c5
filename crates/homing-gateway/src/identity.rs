//! What an HTTP service is told about its callers, as its operator has chosen.

use std::io;
use std::sync::Arc;
use std::time::Duration;

use crate::probe::{Probe, ProbeTarget, Status, Via};
use crate::{Service, SigningKey};

/// Bodies pass unread, and some servers take a body that they have not read for the next request.
/// So a service can believe a header only if it checks a signature, or reads every body.
#[derive(Clone, Debug, Default)]
pub enum Identity {
    /// The service is told nothing. A client's own headers of those names are still removed.
    #[default]
    None,
    /// The headers are not signed. Choose it only for a service that reads every body or closes its connection.
    Plain,
    /// Each request is signed. None is passed on until the service has accepted a right signature
    /// at this target, and refused a wrong one. That is checked again for as long as the gateway lasts.
    Signed(SigningKey, ProbeTarget),
}

/// A service, with what it is told.
#[derive(Clone, Debug)]
pub(crate) struct Destination {
    pub service: Service,
    told: Told,
}

#[derive(Clone, Debug)]
enum Told {
    Nothing,
    Plain,
    Signed(Arc<Probe>),
}

impl Destination {
    pub fn new(service: Service, identity: Identity, via: Via) -> Self {
        let told = match identity {
            Identity::None => Told::Nothing,
            Identity::Plain => Told::Plain,
            Identity::Signed(key, target) => Told::Signed(Probe::of(&service, key, target, via)),
        };
        Self { service, told }
    }

    pub fn is_told(&self) -> bool {
        !matches!(self.told, Told::Nothing)
    }

    pub fn key(&self) -> Option<&SigningKey> {
        self.probe().map(|it| it.key())
    }

    pub fn probe(&self) -> Option<&Arc<Probe>> {
        match &self.told {
            Told::Signed(probe) => Some(probe),
            Told::Nothing | Told::Plain => None,
        }
    }

    pub fn status(&self) -> Status {
        self.probe().map_or(Status::Open, |it| it.status())
    }

    /// Whether requests may go there. It waits for a first probe that is under way.
    pub async fn is_open(&self) -> bool {
        if let Some(probe) = self.probe().filter(|it| it.status() == Status::Awaited) {
            Box::pin(probe.first_verdict()).await;
        }
        self.status() == Status::Open
    }

    /// Comes just before each new connection. `PermissionDenied` says that the service has not shown that it still checks.
    pub async fn vouch(&self, silence: Duration) -> io::Result<()> {
        match self.probe() {
            Some(probe) => Box::pin(probe.vouch(silence)).await,
            None => Ok(()),
        }
    }
}
