//! A store that is an S3 bucket: how to reach it, and how it settles a race for one delivery.

use std::sync::Arc;
use std::time::{Duration, Instant, SystemTime};
use std::{fmt, io};

use object_store::aws::AmazonS3Builder;
use object_store::prefix::PrefixStore;
use object_store::{ObjectStore, PutMode, PutPayload, RetryConfig};

use crate::StoreError;
use crate::claims;
use crate::client::Clients;
use crate::layout::{self, CLAIMS, LABEL};
use crate::listing::renewals::Written;
use crate::shelf::{Confirm, Objects};

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Bucket {
    /// `s3://BUCKET` or `s3://BUCKET/PREFIX`.
    pub url: String,
    /// The service's address, such as `https://s3.eu-west-1.amazonaws.com`.
    pub endpoint: String,
    pub region: String,
    pub credentials: Credentials,
}

/// Static keys. They are required, so that no metadata address is ever asked for any.
#[derive(Clone, PartialEq, Eq)]
pub struct Credentials {
    pub key_id: String,
    pub secret: String,
}

impl fmt::Debug for Credentials {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "the keys of {}", self.key_id)
    }
}

/// How a bucket keeps a delivery to one photo. The two ways are not safe together, so the choice
/// is made when the store is created, and every backend reads it from the label.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Races {
    /// The service refuses a write if the key exists. Claims come first, in case it stops doing so.
    CreateIfAbsent,
    /// Claims alone, which stay, for a service that ignores that condition.
    Claims,
}

impl Bucket {
    pub(crate) fn connect(&self) -> io::Result<Objects> {
        let invalid = |text: String| io::Error::new(io::ErrorKind::InvalidInput, text);
        let place = self.url.strip_prefix("s3://").unwrap_or_default();
        let (name, prefix) = place.split_once('/').unwrap_or((place, ""));
        let is_plain = |c: char| c.is_ascii_alphanumeric() || "-._".contains(c);
        if name.is_empty() || !name.chars().all(is_plain) {
            return Err(invalid(format!("{:?} is not s3://BUCKET/PREFIX", self.url)));
        }
        let endpoint = self.endpoint.parse::<http::Uri>().ok();
        if !endpoint.is_some_and(|uri| matches!(uri.scheme_str(), Some("http" | "https"))) {
            return Err(invalid(format!("{:?} is not an HTTP URL", self.endpoint)));
        }
        // These go into a header, where the client would panic at a control character.
        let mut header = self.region.chars().chain(self.credentials.key_id.chars());
        if !header.all(|c| c.is_ascii_graphic()) {
            return Err(invalid("the region or key ID is not plain text".into()));
        }
        // A backend whose store is away does better to say so than to insist.
        let retry = |max_retries| RetryConfig {
            max_retries,
            retry_timeout: Duration::from_secs(5),
            ..RetryConfig::default()
        };
        let builder = AmazonS3Builder::new()
            .with_http_connector(Clients::new().map_err(io::Error::other)?)
            .with_endpoint(&self.endpoint)
            .with_region(&self.region)
            .with_bucket_name(name)
            .with_access_key_id(&self.credentials.key_id)
            .with_secret_access_key(&self.credentials.secret)
            .with_disable_bulk_delete(true);
        let client = |retries| builder.clone().with_retry(retry(retries)).build();
        let (repeating, prefix) = (client(3)?, layout::path(prefix)?);
        let within = |client| Arc::new(PrefixStore::new(client, prefix.clone()));
        let (objects, once) = (within(repeating.clone()), within(client(0)?));
        Ok(Objects(objects, once, None, Some((repeating, prefix))))
    }
}

impl Races {
    pub(crate) fn label(self) -> &'static str {
        match self {
            Self::CreateIfAbsent => "create-if-absent\n",
            Self::Claims => "claims\n",
        }
    }

    /// Reads the label, and when it was written. A bucket without one is not a store.
    pub(crate) async fn of(objects: &Objects) -> io::Result<(Self, SystemTime)> {
        let (label, written) = objects
            .get_dated(LABEL)
            .await?
            .ok_or(io::ErrorKind::NotFound)?;
        [Self::CreateIfAbsent, Self::Claims]
            .into_iter()
            .find(|races| label == races.label())
            .map(|races| (races, written))
            .ok_or_else(|| {
                let fault = format!("{LABEL} is not a bucket's: run `homing photos create`");
                io::Error::new(io::ErrorKind::InvalidData, fault)
            })
    }

    pub(crate) async fn put(
        self,
        objects: &Objects,
        (driver, delivery): &(String, String),
        photo: PutPayload,
        confirm: Confirm<'_>,
    ) -> Result<Written, StoreError> {
        let key = layout::key(driver, delivery);
        let claims = layout::under(CLAIMS, driver, delivery);
        claims::put(objects, self, &key, &claims, photo, confirm).await
    }
}

impl Objects {
    /// Writes an object unless its key exists, and says whether it did.
    ///
    /// MinIO hangs up after it refuses a write, so the next request on that connection fails at once.
    /// `object_store` does not repeat a conditional write, though that is safe here.
    pub(crate) async fn create(&self, key: &str, payload: PutPayload) -> io::Result<bool> {
        let (path, began) = (layout::path(key)?, Instant::now());
        let mut tries_left = 8;
        loop {
            let create = self
                .0
                .put_opts(&path, payload.clone(), PutMode::Create.into());
            match create.await {
                Ok(_) => return Ok(true),
                Err(object_store::Error::AlreadyExists { .. }) => return Ok(false),
                Err(_) if tries_left > 0 && began.elapsed().as_secs() < 1 => tries_left -= 1,
                Err(error) => return Err(error.into()),
            }
        }
    }
}
