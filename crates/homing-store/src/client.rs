//! The HTTP client that talks to a bucket's service.

use std::time::Duration;

use async_trait::async_trait;
use object_store::ClientOptions;
use object_store::client::{
    HttpClient, HttpConnector, HttpError, HttpErrorKind, HttpRequest, HttpResponse, HttpService,
};
use reqwest::dns::{Addrs, Name, Resolve, Resolving};
use reqwest::{Client, ClientBuilder, redirect};

/// A request that makes no progress for this long has failed.
const STALL: Duration = Duration::from_secs(30);
/// A larger request may need longer than `STALL` just to be sent.
const SMALL_BYTES: usize = 1 << 20;
/// A large request is given the time that it takes at this rate, and `STALL` more.
const LEAST_BYTES_A_SECOND: usize = 64 << 10;

#[derive(Clone, Debug)]
pub(crate) struct Clients {
    small: Client,
    large: Client,
}

impl Clients {
    pub fn new() -> reqwest::Result<Self> {
        let builder = || {
            ClientBuilder::new()
                .user_agent("homing")
                // The page that a redirect leads to would pass for a stored photo, or for a write.
                .redirect(redirect::Policy::none())
                .http1_only()
                .dns_resolver(Shuffled)
                .connect_timeout(Duration::from_secs(5))
                .tcp_user_timeout(STALL)
                // An outage can leave every idle connection dead, and each would then hang a request.
                .pool_idle_timeout(Duration::from_secs(3))
        };
        Ok(Self {
            small: builder().read_timeout(STALL).build()?,
            large: builder().timeout(time_for(64 << 20)).build()?,
        })
    }
}

fn time_for(bytes: usize) -> Duration {
    STALL + Duration::from_secs((bytes / LEAST_BYTES_A_SECOND) as u64)
}

impl HttpConnector for Clients {
    fn connect(&self, _: &ClientOptions) -> object_store::Result<HttpClient> {
        Ok(HttpClient::new(self.clone()))
    }
}

#[async_trait]
impl HttpService for Clients {
    async fn call(&self, request: HttpRequest) -> Result<HttpResponse, HttpError> {
        match request.body().content_length() {
            ..=SMALL_BYTES => self.small.call(request).await,
            bytes => tokio::time::timeout(time_for(bytes), self.large.call(request))
                .await
                .map_err(|late| HttpError::new(HttpErrorKind::Timeout, late))?,
        }
    }
}

/// Spreads connections over the nodes that one name stands for.
struct Shuffled;

impl Resolve for Shuffled {
    fn resolve(&self, name: Name) -> Resolving {
        Box::pin(async move {
            let mut addresses = Vec::from_iter(tokio::net::lookup_host((name.as_str(), 0)).await?);
            fastrand::shuffle(&mut addresses);
            Ok(Box::new(addresses.into_iter()) as Addrs)
        })
    }
}
