//! The HTTP client that talks to a bucket's service.

use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use async_trait::async_trait;
use base64::prelude::{BASE64_STANDARD, Engine};
use futures_util::{StreamExt, TryStreamExt, stream};
use homing_ledger::Digest;
use http_body_util::{BodyDataStream, BodyExt};
use object_store::ClientOptions;
use object_store::client::{
    HttpClient, HttpConnector, HttpError, HttpErrorKind, HttpRequest, HttpResponse, HttpService,
};
use reqwest::dns::{Addrs, Name, Resolve, Resolving};
use reqwest::{Body, Client, ClientBuilder, redirect};
use tokio::sync::Notify;
use tokio::time::timeout;

use crate::answer::Asked;
use crate::skew::{self, Skew};

/// A request that makes no progress for this long has failed.
const STALL: Duration = Duration::from_secs(30);
/// A larger request may need longer than `STALL` just to be sent.
const SMALL_BYTES: usize = 1 << 20;
/// A large request's progress is seen in pieces of this size.
const PIECE_BYTES: usize = 64 << 10;

#[derive(Clone, Debug)]
pub(crate) struct Clients {
    small: Client,
    large: Client,
    skew: Skew,
}

impl Clients {
    pub fn new(endpoint: &str, skew: Skew) -> reqwest::Result<Self> {
        let builder = || {
            builder_for(endpoint)
                .http1_only()
                .dns_resolver(Shuffled)
                // An outage can leave every idle connection dead, and each would then hang a request.
                .pool_idle_timeout(Duration::from_secs(3))
        };
        Ok(Self {
            small: builder().read_timeout(STALL).build()?,
            large: builder().build()?,
            skew,
        })
    }

    async fn send(&self, mut request: HttpRequest, skew: i64) -> Result<HttpResponse, HttpError> {
        self.skew.correct(&mut request, skew).await;
        match request.body().content_length() {
            ..=SMALL_BYTES => self.small.call(request).await,
            _ => self.send_large(request).await,
        }
    }

    /// The client's own timeouts would count the time that the body takes to be sent.
    async fn send_large(&self, request: HttpRequest) -> Result<HttpResponse, HttpError> {
        let progress = Arc::new(Notify::new());
        let request = request.map(|body| {
            let progress = progress.clone();
            let pieces = BodyDataStream::new(body).map_ok(|bytes| {
                let pieces = bytes.chunks(PIECE_BYTES).map(|it| Ok(bytes.slice_ref(it)));
                stream::iter(Vec::<Result<_, HttpError>>::from_iter(pieces))
            });
            Body::wrap_stream(pieces.try_flatten().inspect(move |_| progress.notify_one()))
        });
        let exchange = async {
            let response = http::Response::from(self.large.execute(request.try_into()?).await?);
            let (head, body) = response.into_parts();
            let body = body.collect().await?.to_bytes();
            reqwest::Result::Ok(HttpResponse::from_parts(head, body.into()))
        };
        let outcome = until_it_stalls(exchange, &progress).await?;
        outcome.map_err(|error| match error.is_connect() {
            true => HttpError::new(HttpErrorKind::Connect, error),
            false => HttpError::new(HttpErrorKind::Interrupted, error),
        })
    }
}

async fn until_it_stalls<T>(
    work: impl Future<Output = T>,
    progress: &Notify,
) -> Result<T, HttpError> {
    let mut work = pin!(work);
    loop {
        tokio::select! {
            outcome = &mut work => return Ok(outcome),
            moved = timeout(STALL, progress.notified()) => {
                moved.map_err(|late| HttpError::new(HttpErrorKind::Timeout, late))?;
            }
        }
    }
}

impl HttpConnector for Clients {
    fn connect(&self, _: &ClientOptions) -> object_store::Result<HttpClient> {
        Ok(HttpClient::new(self.clone()))
    }
}

#[async_trait]
impl HttpService for Clients {
    async fn call(&self, request: HttpRequest) -> Result<HttpResponse, HttpError> {
        let asked = Asked::by(&request);
        let checksum = request.headers().get("x-amz-checksum-sha256");
        let digest =
            checksum.and_then(|it| Digest::try_from(BASE64_STANDARD.decode(it).ok()?).ok());
        let used = self.skew.current();
        let mut response = self.send(request.clone(), used).await?;
        if let Some(guess) = skew::next_guess(&response, used) {
            let second = self.send(request, guess).await?;
            if !skew::is_refusal(&second) {
                self.skew.adopt(guess);
                response = second;
            }
        }
        // `object_store` has hashed the body, and its writer need not do so again.
        response.extensions_mut().insert(digest);
        asked.vet(response).await
    }
}

pub(crate) fn builder_for(endpoint: &str) -> ClientBuilder {
    let builder = ClientBuilder::new()
        .user_agent("homing")
        // The page that a redirect leads to would pass for a stored photo, or for a write.
        .redirect(redirect::Policy::none())
        .connect_timeout(Duration::from_secs(5));
    match endpoint.to_ascii_lowercase().starts_with("http://") {
        // The machine may have no roots to load.
        true => builder.tls_certs_only([]),
        false => builder,
    }
}

/// Spreads connections over the nodes that one name stands for.
struct Shuffled;

impl Resolve for Shuffled {
    fn resolve(&self, name: Name) -> Resolving {
        Box::pin(async move {
            let mut addresses = homing_host::look_up(name.as_str(), 0).await?;
            fastrand::shuffle(&mut addresses);
            Ok(Box::new(addresses.into_iter()) as Addrs)
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test(start_paused = true)]
    async fn a_request_lasts_as_long_as_it_makes_progress() {
        let progress = Notify::new();
        let slow = async {
            for _ in 0..100 {
                tokio::time::sleep(STALL / 2).await;
                progress.notify_one();
            }
        };
        until_it_stalls(slow, &progress).await.unwrap();
    }
}
