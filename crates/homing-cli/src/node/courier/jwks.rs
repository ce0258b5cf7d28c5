//! Keeps the public keys of a company's JWTs fresh.

use std::path::PathBuf;
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail, ensure};
use homing_courier::JwtVerifier;
use http_body_util::{BodyExt, Limited};
use reqwest::Url;
use tokio::task::AbortHandle;
use tokio::time::sleep;

use super::addresses::Addresses;
use super::key_sets::{KeySet, LedgerLink, in_one_order};
use super::last_fetch::{self, LastFetch};
use crate::config::Config;
use crate::files;
use crate::node::Role;

const REFRESH: Duration = Duration::from_secs(300);
/// However many tokens name unknown keys, fetches are this far apart.
const LEAST_GAP: Duration = Duration::from_secs(5);
const FETCH_LIMIT: Duration = Duration::from_secs(5);
const MAX_BYTES: usize = 1 << 20;
const NOT_A_SET: &str = "it is not JSON with a list `keys`";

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
    Url(reqwest::Client, Url, Arc<Addresses>),
    File(PathBuf),
}

/// It fetches until it is dropped.
pub struct Fetcher {
    table: Jwt,
    pub keys: Arc<KeySet>,
    task: AbortHandle,
}

/// A [`Fetcher`] that has yet to change anything, since its settings may still be refused.
pub struct Prepared {
    table: Jwt,
    pub keys: Arc<KeySet>,
    source: Source,
    /// The file's contents, if a reload has read them.
    read: Option<Vec<u8>>,
    last_fetch: PathBuf,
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

    /// Fetches the keys once, and gives the `kid` and the fingerprint of each.
    pub async fn check(&self, config: &Config) -> Result<Vec<(Option<String>, u64)>> {
        let (source, verifier) = self.open(config)?;
        let at = || config.origin.at("courier.jwt.jwks");
        let jwks = source.fetch().await.with_context(at)?;
        let count = verifier
            .set_keys(&jwks)
            .context(NOT_A_SET)
            .with_context(at)?;
        ensure!(
            count > 0,
            "{}: its list `keys` has no RSA, EC or Ed25519 key for signatures",
            at()
        );
        Ok(verifier.fingerprints())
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
                let at = || config.origin.at("courier.jwt.jwks");
                let jwks = files::unmarked(&files::read(path).with_context(at)?).to_vec();
                fresh.set_keys(&jwks).context(NOT_A_SET).with_context(at)?;
                Some(jwks)
            }
            _ => None,
        };
        let running = running.filter(|it| it.table == *self);
        Ok(Prepared {
            table: self.clone(),
            keys: running.map_or_else(|| Arc::new(KeySet::new(fresh)), |it| it.keys.clone()),
            source,
            read,
            last_fetch: config.state_dir(Role::Backend)?.join(last_fetch::FILE),
        })
    }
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
        let addresses = Arc::new(Addresses::new());
        let builder = reqwest::Client::builder()
            .user_agent("homing")
            .dns_resolver(addresses.clone())
            // The addresses share this time, so a silent one leaves some to the others.
            .connect_timeout(FETCH_LIMIT)
            // A connection that is kept may be dead, or lead where the name no longer does.
            .pool_max_idle_per_host(0)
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
        Ok(Self::Url(builder.build()?, url, addresses))
    }

    async fn fetch(&self) -> Result<Vec<u8>> {
        let jwks = match self {
            Self::File(path) => tokio::fs::read(path)
                .await
                .with_context(|| path.display().to_string())?,
            Self::Url(client, url, _) => {
                let response = client.get(url.clone()).send().await?.error_for_status()?;
                let body = Limited::new(reqwest::Body::from(response), MAX_BYTES);
                body.collect()
                    .await
                    .map_err(anyhow::Error::from_boxed)?
                    .to_bytes()
                    .into()
            }
        };
        Ok(files::unmarked(&jwks).into())
    }
}

impl Prepared {
    /// Calls `review` whenever the keys have changed.
    pub fn start(self, link: LedgerLink, review: impl Fn() + Send + Sync + 'static) -> Fetcher {
        let (keys, source, path) = (self.keys.clone(), self.source, self.last_fetch);
        if let Some(jwks) = self.read {
            (keys.take(&jwks, Instant::now())).expect("it has been tried");
        }
        // From now on its keys are not final, though the task has yet to run.
        keys.verifier.begin_fetch();
        let task = tokio::spawn(async move {
            // A file is each backend's own, and one on an old disk must not reach the others.
            let Source::Url(_, url, _) = &source else {
                return follow(&source, &keys, async |_, _| {}, &review).await;
            };
            let last = LastFetch::load(&path).await.unwrap_or_else(|error| {
                tracing::warn!(%error, path = %path.display(), "cannot read the last set of JWT keys");
                None
            });
            let save = async |jwks: String, began: Instant| {
                let Some(now_us) = link.now_us() else { return };
                let fetch = LastFetch {
                    url: url.to_string(),
                    fetched_us: now_us.saturating_sub(began.elapsed().as_micros() as u64),
                    jwks,
                };
                if let Err(error) = fetch.save(path.clone()).await {
                    tracing::warn!(error = format!("{error:#}"), "cannot save the JWT keys");
                }
            };
            tokio::join!(
                follow(&source, &keys, save, &review),
                keys.share(url.as_str(), link.clone(), last, &review)
            );
        });
        Fetcher {
            table: self.table,
            keys: self.keys,
            task: task.abort_handle(),
        }
    }
}

impl Drop for Fetcher {
    fn drop(&mut self) {
        self.task.abort();
    }
}

/// Each set is saved before it counts.
async fn follow<F: Future>(
    source: &Source,
    keys: &KeySet,
    save: impl Fn(String, Instant) -> F,
    review: impl Fn(),
) {
    loop {
        let began = Instant::now();
        keys.verifier.begin_fetch();
        let fetched = source.fetch().await;
        if let Ok(Ok(jwks)) = fetched.as_deref().map(in_one_order) {
            save(jwks, began).await;
        }
        let taken = fetched.and_then(|it| keys.take(&it, began).context(NOT_A_SET));
        match &taken {
            Ok(None) => {}
            Ok(Some(count)) => {
                review();
                if *count == 0 {
                    tracing::warn!("courier.jwt.jwks has no usable key, so every JWT is refused");
                }
            }
            Err(error) => {
                keys.fail_fetch();
                if let Source::Url(.., addresses) = source {
                    addresses.pass_the_first();
                }
                tracing::warn!(
                    error = format!("{error:#}"),
                    has_keys = keys.verifier.has_keys(),
                    "cannot fetch courier.jwt.jwks"
                );
            }
        }
        sleep(LEAST_GAP).await;
        if taken.is_ok() {
            tokio::select! {
                () = sleep(REFRESH) => {}
                () = keys.verifier.wants_keys() => {}
                () = keys.outdated.notified() => {}
            }
        }
    }
}
