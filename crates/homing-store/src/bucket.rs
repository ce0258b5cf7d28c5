//! A store that is an S3 bucket. No error reads as "absent".

use std::io;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures_util::stream::{self, BoxStream};
use futures_util::{StreamExt, TryStreamExt, future};
use homing_ledger::Digest;
use object_store::aws::{AmazonS3Builder, Checksum};
use object_store::path::Path;
use object_store::prefix::PrefixStore;
use object_store::{
    Attribute, Attributes, GetResult, ObjectMeta, ObjectStore, ObjectStoreExt, RetryConfig,
};

use crate::Credentials;
use crate::answer::{Doubtful, Expiry, not_the_services};
use crate::client::Clients;
use crate::label::{self, Written};
use crate::layout::LABEL;
use crate::shelf::Object;
use crate::skew::Skew;

#[derive(Clone, Debug)]
pub struct Bucket {
    /// `s3://BUCKET` or `s3://BUCKET/PREFIX`.
    pub url: String,
    /// The service's address, such as `https://s3.eu-west-1.amazonaws.com`.
    pub endpoint: String,
    pub region: String,
    pub credentials: Credentials,
}

/// Two are equal if they name one place, whatever signs their requests.
impl PartialEq for Bucket {
    fn eq(&self, other: &Self) -> bool {
        (&self.url, &self.endpoint, &self.region) == (&other.url, &other.endpoint, &other.region)
    }
}

#[derive(Clone, Debug)]
pub(crate) struct Service {
    repeating: Arc<dyn ObjectStore>,
    /// Never repeats a request, since on Garage an interrupted write erases what its key held.
    once: Arc<dyn ObjectStore>,
}

impl Service {
    /// Touches no network.
    pub fn new(bucket: &Bucket) -> io::Result<Self> {
        let invalid = |text: String| io::Error::new(io::ErrorKind::InvalidInput, text);
        let Bucket { url, endpoint, .. } = bucket;
        let place = url.strip_prefix("s3://").unwrap_or_default();
        let (name, prefix) = place.split_once('/').unwrap_or((place, ""));
        let is_plain = |c: char| c.is_ascii_alphanumeric() || "-._".contains(c);
        if name.is_empty() || !name.chars().all(is_plain) {
            return Err(invalid(format!("{url:?} is not s3://BUCKET/PREFIX")));
        }
        let uri = endpoint.parse::<http::Uri>().ok();
        if !uri.is_some_and(|uri| matches!(uri.scheme_str(), Some("http" | "https"))) {
            return Err(invalid(format!("{endpoint:?} is not an HTTP URL")));
        }
        // It goes into a header, where the client would panic at a control character.
        if !bucket.region.chars().all(|c| c.is_ascii_graphic()) {
            return Err(invalid("the region is not plain text".into()));
        }
        let credentials = bucket.credentials.provider(&bucket.region)?;
        let skew = Skew::new(credentials.clone());
        let builder = AmazonS3Builder::new()
            .with_http_connector(Clients::new(endpoint, skew).map_err(io::Error::other)?)
            .with_endpoint(endpoint)
            .with_region(&bucket.region)
            .with_bucket_name(name)
            .with_credentials(credentials)
            // A bucket with Object Lock takes no write without one.
            .with_checksum_algorithm(Checksum::SHA256)
            .with_disable_bulk_delete(true);
        let client = |max_retries| {
            // A backend whose store is away does better to say so than to insist.
            let retry = RetryConfig {
                max_retries,
                retry_timeout: Duration::from_secs(5),
                ..RetryConfig::default()
            };
            let client = builder.clone().with_retry(retry).build()?;
            io::Result::Ok(Arc::new(PrefixStore::new(client, path(prefix)?)))
        };
        Ok(Self {
            repeating: client(3)?,
            once: client(0)?,
        })
    }

    /// Makes one request, and gives the checksum that it carried.
    pub async fn put(
        &self,
        key: &str,
        pieces: &[Bytes],
        content_type: Option<&str>,
    ) -> io::Result<Digest> {
        let (path, payload) = (path(key)?, pieces.iter().cloned().collect());
        let typed = content_type.map(|it| (Attribute::ContentType, it.to_owned()));
        let options = Attributes::from_iter(typed).into();
        let mut written = self.once.put_opts(&path, payload, options).await?;
        let digest = written.extensions.remove::<Option<Digest>>().flatten();
        Ok(digest.expect("every write has a checksum"))
    }

    pub async fn read_label(&self) -> io::Result<Option<(Bytes, Written)>> {
        let Some(object) = self.get(LABEL).await? else {
            return Ok(None);
        };
        let doubted = (object.extensions.get::<Doubtful>()).map(|_| object.meta.clone());
        let written = Written::at(object.meta.last_modified.into());
        let found = Some((object.bytes().await?, written));
        // No front's page reads as a label of this release.
        if let Some(read) = doubted.filter(|_| label::read(found.clone()).is_err()) {
            self.expect_listed(LABEL, &read).await?;
        }
        Ok(found)
    }

    /// Fails if a rule of the bucket's will delete the label. It is written once, so it would go before any photo.
    pub async fn expect_lasting_label(&self) -> io::Result<()> {
        let label = self.get(LABEL).await?;
        match label.and_then(|mut it| it.extensions.remove()) {
            Some(Expiry(rule)) => Err(io::Error::other(format!(
                "a rule of the bucket's will delete {LABEL} ({rule}), and no photo will then get a receipt: remove that rule, and erase old photos with `homing photos delete --before`"
            ))),
            None => Ok(()),
        }
    }

    /// Begins to read an object.
    pub async fn open(&self, key: &str) -> io::Result<Option<GetResult>> {
        let Some(object) = self.get(key).await? else {
            return Ok(None);
        };
        if object.extensions.get::<Doubtful>().is_some() {
            self.expect_listed(key, &object.meta).await?;
        }
        Ok(Some(object))
    }

    /// Only where the answer to a `HEAD` leaves doubt is the object opened.
    pub async fn holds(&self, key: &str, bytes: u64) -> io::Result<bool> {
        let path = path(key)?;
        if bytes > 0 && self.once.head(&path).await.is_ok_and(|it| it.size == bytes) {
            return Ok(true);
        }
        Ok(self
            .open(key)
            .await?
            .is_some_and(|it| it.meta.size == bytes))
    }

    /// A missing bucket or a proxy also answers 404, so only the service's own word for a missing key
    /// is believed. The answer to a `HEAD` would have no words.
    async fn get(&self, key: &str) -> io::Result<Option<GetResult>> {
        match self.repeating.get(&path(key)?).await {
            Err(object_store::Error::NotFound { source, .. })
                if source.to_string().contains("<Code>NoSuchKey<") =>
            {
                Ok(None)
            }
            opened => Ok(Some(opened?)),
        }
    }

    /// Fails unless the service lists `key` with the size and tag of what was read.
    async fn expect_listed(&self, key: &str, read: &ObjectMeta) -> io::Result<()> {
        let parent = path(key.rsplit_once('/').map_or("", |it| it.0))?;
        let mut before = key.to_owned();
        before.pop();
        let listing = match path(&before) {
            Ok(before) => self.repeating.list_with_offset(Some(&parent), &before),
            Err(_) => self.repeating.list(Some(&parent)),
        };
        let mut found = listing.try_filter(|it| future::ready(it.location.as_ref() == key));
        let tag = |it: &ObjectMeta| {
            let tag = it.e_tag.as_deref()?.trim_start_matches("W/");
            Some(tag.trim_matches('"').to_owned())
        };
        let is_listed = found.try_next().await?.is_some_and(|listed| {
            listed.size == read.size && tag(&listed).zip(tag(read)).is_none_or(|(a, b)| a == b)
        });
        let is_a_page = || io::Error::other(not_the_services(http::StatusCode::OK));
        is_listed.then_some(()).ok_or_else(is_a_page)
    }

    pub async fn delete(&self, key: &str) -> io::Result<()> {
        match self.repeating.delete(&path(key)?).await {
            Err(object_store::Error::NotFound { source, .. })
                if source.to_string().contains("<Code>NoSuchKey<") =>
            {
                Ok(())
            }
            deleted => Ok(deleted?),
        }
    }

    pub fn list(&self, parent: &str) -> BoxStream<'static, io::Result<Object>> {
        match path(parent) {
            Ok(parent) => {
                let objects = self.repeating.list(Some(&parent));
                objects.map_ok(Object::from).err_into().boxed()
            }
            Err(error) => stream::once(future::err(error)).boxed(),
        }
    }
}

impl From<ObjectMeta> for Object {
    fn from(object: ObjectMeta) -> Self {
        Self {
            key: object.location.into(),
            bytes: object.size,
            stored: object.last_modified.into(),
        }
    }
}

/// Services throttle each prefix apart, and that says nothing of an object. MinIO's code for a damaged one is `SlowDownRead`.
pub(crate) fn is_throttled(error: &io::Error) -> bool {
    let text = error.to_string();
    text.contains("<Code>SlowDown<") || text.contains("429 Too Many Requests")
}

/// A key as `object_store` takes it, with no further escaping.
fn path(key: &str) -> io::Result<Path> {
    Path::parse(key).map_err(io::Error::other)
}

#[cfg(test)]
mod tests;
