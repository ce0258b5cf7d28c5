//! The courier as the judge of the tokens that come to the HTTP/3 gateway.

use std::sync::{Arc, OnceLock};

use homing::ConnectionId;
use homing::quic::Valve;
use homing_courier::protocol::Heading;
use homing_courier::{Bearer, Fault, Name, Refusal};
use homing_gateway::{Driver, Drivers, Wait};
use tokio::sync::mpsc::Receiver;

use super::{CourierService, CourierSlot};

/// A gateway is made before the courier has started.
struct Judge(Arc<OnceLock<Arc<CourierService>>>);

struct Admitted(Bearer);

impl CourierSlot {
    pub fn drivers(&self) -> Option<Arc<dyn Drivers>> {
        Some(Arc::new(Judge(self.service.clone())))
    }
}

impl Drivers for Judge {
    fn admit<'a>(&'a self, token: &'a str) -> Wait<'a, Result<Arc<dyn Driver>, Fault>> {
        Box::pin(async move {
            let courier = &self.0.get().ok_or(Fault::Busy)?.courier;
            Ok(Arc::new(Admitted(courier.admit_bearer(token).await?)) as _)
        })
    }
}

impl Driver for Admitted {
    fn name(&self) -> &Name {
        self.0.driver()
    }

    fn is_in_force(&self) -> bool {
        self.0.is_in_force()
    }

    fn lapse(&self) -> Wait<'_, Fault> {
        Box::pin(self.0.lapse())
    }

    fn valve(&self) -> Arc<Valve> {
        self.0.valve()
    }

    fn store(
        &self,
        session: ConnectionId,
        heading: Heading,
        body: Receiver<Vec<u8>>,
    ) -> Wait<'_, Result<[u8; 32], Refusal>> {
        Box::pin(self.0.store(session, heading, body))
    }
}
