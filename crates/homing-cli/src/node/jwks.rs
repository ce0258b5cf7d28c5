//! Keeps the public keys of a company's JWTs fresh.

use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use homing_courier::JwtVerifier;
use http_body_util::{BodyExt, Limited};
use reqwest::Url;
use tokio::task::AbortHandle;
use tokio::time::{sleep, timeout};

use super::Role;
use crate::config::Config;
use crate::files;

const REFRESH: Duration = Duration::from_secs(300);
/// However many tokens name unknown keys, fetches are this far apart.
const LEAST_GAP: Duration = Duration::from_secs(5);
const FETCH_LIMIT: Duration = Duration::from_secs(5);
const MAX_BYTES: usize = 1 << 20;

/// The table `[courier.jwt]`.
#[derive(Clone, Debug, PartialEq, serde::Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Jwt {
    jwks: String,
    issuer: String,
    audience: String,
    claim: Option<String>,
}

enum Source {
    Url(reqwest::Client, Url),
    File(PathBuf),
}

/// It fetches until it is dropped.
pub struct Fetcher {
    table: Jwt,
    pub verifier: Arc<JwtVerifier>,
    task: AbortHandle,
}

/// A [`Fetcher`] that has yet to change anything, since its settings may still be refused.
pub struct Prepared {
    table: Jwt,
    pub verifier: Arc<JwtVerifier>,
    source: Source,
    /// The state directory keeps the last keys, for a backend that starts in an outage.
    copy: PathBuf,
    /// The file's contents, if a reload has read them.
    read: Option<Vec<u8>>,
}

impl Jwt {
    fn open(&self, config: &Config) -> Result<(Source, JwtVerifier)> {
        let source = Source::new(config, &self.jwks);
        let claim = self.claim.as_deref().unwrap_or("sub");
        Ok((
            source.with_context(|| config.origin.at("courier.jwt.jwks"))?,
            JwtVerifier::new(&self.issuer, &self.audience, claim),
        ))
    }

    /// Fetches the keys once.
    pub async fn check(&self, config: &Config) -> Result<()> {
        let (source, verifier) = self.open(config)?;
        let at = || config.origin.at("courier.jwt.jwks");
        let (_, count) = source.fetch_for(&verifier).await.with_context(at)?;
        ensure!(
            count > 0,
            "{}: its list `keys` has no RSA, EC or Ed25519 key for signatures",
            at()
        );
        Ok(())
    }

    /// A reload reads a file as it does every other. The keys in force stay until a URL has answered.
    pub fn prepare(
        &self,
        config: &Config,
        running: Option<&Fetcher>,
        is_reload: bool,
    ) -> Result<Prepared> {
        let (source, fresh) = self.open(config)?;
        let read = match &source {
            Source::File(path) if is_reload => {
                let jwks = files::read(path).and_then(|it| take(&fresh, &it));
                Some(
                    jwks.with_context(|| config.origin.at("courier.jwt.jwks"))?
                        .0,
                )
            }
            _ => None,
        };
        let place = aws_lc_rs::digest::digest(&aws_lc_rs::digest::SHA256, self.jwks.as_bytes());
        let name = format!("jwks-{}.json", hex::encode(&place.as_ref()[..8]));
        let running = running.filter(|it| it.table == *self);
        Ok(Prepared {
            table: self.clone(),
            verifier: running.map_or_else(|| Arc::new(fresh), |it| it.verifier.clone()),
            source,
            copy: config.state_dir(Role::Backend)?.join(name),
            read,
        })
    }
}

/// Gives the verifier a set. Returns the set as it is to be saved, and how many of its keys are of use.
fn take(verifier: &JwtVerifier, jwks: &[u8]) -> Result<(Vec<u8>, usize)> {
    let jwks = files::unmarked(jwks);
    let count = verifier.set_keys(jwks);
    Ok((
        jwks.into(),
        count.context("it is not JSON with a list `keys`")?,
    ))
}

impl Source {
    fn new(config: &Config, jwks: &str) -> Result<Self> {
        if !jwks.contains("://") {
            return Ok(Self::File(config.origin.path(jwks)));
        }
        let url = Url::parse(jwks)?;
        let host = url.host_str().unwrap_or_default().trim_matches(['[', ']']);
        let is_local = host == "localhost"
            || host
                .parse()
                .is_ok_and(|it: std::net::IpAddr| it.is_loopback());
        let builder = reqwest::Client::builder()
            .user_agent("homing")
            .timeout(FETCH_LIMIT);
        let builder = match url.scheme() {
            "https" => builder.https_only(true),
            "http" if is_local => builder
                .no_proxy()
                .tls_certs_only([])
                .redirect(reqwest::redirect::Policy::none()),
            _ => bail!(
                "expected an https:// URL or a file, since anyone on the way could replace keys that come by http://"
            ),
        };
        Ok(Self::Url(builder.build()?, url))
    }

    async fn fetch_for(&self, verifier: &JwtVerifier) -> Result<(Vec<u8>, usize)> {
        verifier.begin_fetch();
        let jwks = match self {
            Self::File(path) => tokio::fs::read(path)
                .await
                .with_context(|| path.display().to_string())?,
            Self::Url(client, url) => {
                let response = client.get(url.clone()).send().await?.error_for_status()?;
                let body = Limited::new(reqwest::Body::from(response), MAX_BYTES);
                body.collect()
                    .await
                    .map_err(anyhow::Error::from_boxed)?
                    .to_bytes()
                    .into()
            }
        };
        take(verifier, &jwks)
    }
}

impl Prepared {
    /// Calls `review` whenever the keys have changed.
    pub fn start(self, review: impl Fn() + Send + 'static) -> Fetcher {
        if let Some(jwks) = self.read {
            self.verifier.set_keys(&jwks).expect("it has been tried");
        }
        let task = tokio::spawn(follow(
            self.source,
            self.verifier.clone(),
            self.copy,
            review,
        ));
        Fetcher {
            table: self.table,
            verifier: self.verifier,
            task: task.abort_handle(),
        }
    }
}

impl Drop for Fetcher {
    fn drop(&mut self) {
        self.task.abort();
    }
}

async fn follow(source: Source, verifier: Arc<JwtVerifier>, copy: PathBuf, review: impl Fn()) {
    let mut saved = tokio::fs::read(&copy).await.unwrap_or_default();
    let mut in_force = Vec::new();
    loop {
        let fetched = source.fetch_for(&verifier).await;
        match &fetched {
            Ok((jwks, count)) => {
                if std::mem::replace(&mut in_force, jwks.clone()) != *jwks {
                    review();
                    if *count == 0 {
                        tracing::warn!(
                            "courier.jwt.jwks has no usable key, so every JWT is refused"
                        );
                    }
                }
                if *jwks != saved && save(copy.clone(), jwks.clone()).await {
                    saved.clone_from(jwks);
                }
            }
            Err(error) => {
                if !verifier.has_keys() && verifier.set_keys(&saved).is_ok() {
                    review();
                }
                verifier.fail_fetch();
                tracing::warn!(
                    error = format!("{error:#}"),
                    has_keys = verifier.has_keys(),
                    "cannot fetch courier.jwt.jwks"
                );
            }
        }
        sleep(LEAST_GAP).await;
        if fetched.is_ok() {
            _ = timeout(REFRESH, verifier.wants_keys()).await;
        }
    }
}

/// A copy that cannot be replaced is removed, since it may hold a key that has been withdrawn.
async fn save(copy: PathBuf, jwks: Vec<u8>) -> bool {
    let save = move || {
        let saved = files::write(&copy, jwks, files::Readers::Anyone);
        saved.inspect_err(|error| {
            let is_removed = std::fs::remove_file(&copy).is_ok();
            tracing::warn!(
                error = format!("{error:#}"),
                is_removed,
                "cannot save the keys of JWTs"
            );
        })
    };
    matches!(tokio::task::spawn_blocking(save).await, Ok(Ok(())))
}
