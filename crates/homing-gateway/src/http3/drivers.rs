//! Requests that name a driver by `Authorization: Bearer`. The courier judges their tokens, behind these traits.

use std::pin::Pin;
use std::sync::Arc;

use homing::ConnectionId;
use homing::quic::Valve;
use homing_courier::protocol::Heading;
use homing_courier::{Fault, Name, Refusal};
use http::{HeaderMap, StatusCode, header};
use tokio::sync::mpsc::Receiver;

use super::{Client, Failure};

pub type Wait<'a, T> = Pin<Box<dyn Future<Output = T> + Send + 'a>>;

/// The judge of drivers' tokens.
pub trait Drivers: Send + Sync {
    /// [`Fault::Busy`] says that it cannot tell for now.
    fn admit<'a>(&'a self, token: &'a str) -> Wait<'a, Result<Arc<dyn Driver>, Fault>>;
}

/// A driver whose token has been accepted.
pub trait Driver: Send + Sync {
    fn name(&self) -> &Name;

    /// Whether the token would still be accepted.
    fn is_in_force(&self) -> bool;

    /// Ends when the token has expired or is void.
    fn lapse(&self) -> Wait<'_, Fault>;

    /// It is shut while no driver's traffic may pass.
    fn valve(&self) -> Arc<Valve>;

    /// Gives the item's receipt once it is durable.
    fn store(
        &self,
        session: ConnectionId,
        heading: Heading,
        body: Receiver<Vec<u8>>,
    ) -> Wait<'_, Result<[u8; 32], Refusal>>;
}

/// What a gateway does with tokens.
#[derive(Clone)]
pub struct Tokens {
    pub drivers: Arc<dyn Drivers>,
    /// A request for the service that has one is refused unless it is a driver's. It then names that driver.
    pub name_drivers: bool,
    /// `PUT /v1/items/…` is the gateway's own.
    pub take_items: bool,
}

/// A session's latest token, which its next request is likely to have too.
pub(super) type Remembered = Option<(Box<[u8]>, Arc<dyn Driver>)>;

impl Client {
    /// Takes the token out of the headers, so that no service can act as the driver.
    pub(super) async fn driver_of(
        &self,
        tokens: &Tokens,
        headers: &mut HeaderMap,
    ) -> Result<Option<Arc<dyn Driver>>, Failure> {
        let values = headers.get_all(header::AUTHORIZATION);
        let Some(token) = values.iter().find_map(|it| bearer(it.as_bytes())) else {
            return Ok(None);
        };
        if values.iter().nth(1).is_some() {
            return Err(Failure::Status(StatusCode::BAD_REQUEST));
        }
        let known = (self.driver.lock().as_ref())
            .and_then(|(known, driver)| (**known == *token).then(|| driver.clone()));
        let driver = match known.filter(|it| it.is_in_force()) {
            Some(driver) => driver,
            None => {
                let text = str::from_utf8(token).or(Err(Fault::InvalidToken))?;
                let driver = tokens.drivers.admit(text).await?;
                *self.driver.lock() = Some((token.into(), driver.clone()));
                driver
            }
        };
        headers.remove(header::AUTHORIZATION);
        Ok(Some(driver))
    }
}

/// RFC 6750 §2.1.
fn bearer(value: &[u8]) -> Option<&[u8]> {
    let mut words = value.trim_ascii().splitn(2, u8::is_ascii_whitespace);
    let is_bearer = words.next()?.eq_ignore_ascii_case(b"bearer");
    is_bearer.then(|| words.next().unwrap_or_default().trim_ascii())
}

impl From<Fault> for Failure {
    fn from(fault: Fault) -> Self {
        match fault {
            Fault::Busy => Self::Status(StatusCode::SERVICE_UNAVAILABLE),
            Fault::ExpiredToken => Self::Challenge(
                r#"Bearer error="invalid_token", error_description="the token has expired""#,
            ),
            _ => Self::Challenge(r#"Bearer error="invalid_token""#),
        }
    }
}
