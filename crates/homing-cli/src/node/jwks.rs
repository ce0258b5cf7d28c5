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
    pub table: Jwt,
    pub verifier: Arc<JwtVerifier>,
    task: AbortHandle,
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
        let fetched = source.fetch_for(&verifier).await;
        (fetched.map(drop)).with_context(|| config.origin.at("courier.jwt.jwks"))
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

    async fn fetch_for(&self, verifier: &JwtVerifier) -> Result<Vec<u8>> {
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
        let jwks = files::unmarked(&jwks);
        let count = verifier.set_keys(jwks).context("it is not JSON")?;
        ensure!(
            count > 0,
            "its list `keys` has no RSA, EC or Ed25519 key for signatures"
        );
        Ok(jwks.into())
    }
}

impl Fetcher {
    /// The state directory keeps the last keys, for a backend that starts in an outage.
    pub fn start(config: &Config, table: &Jwt) -> Result<Self> {
        let (source, verifier) = table.open(config)?;
        let place = aws_lc_rs::digest::digest(&aws_lc_rs::digest::SHA256, table.jwks.as_bytes());
        let name = format!("jwks-{}.json", hex::encode(&place.as_ref()[..8]));
        let (verifier, copy) = (
            Arc::new(verifier),
            config.state_dir(Role::Backend)?.join(name),
        );
        Ok(Self {
            table: table.clone(),
            task: tokio::spawn(follow(source, verifier.clone(), copy)).abort_handle(),
            verifier,
        })
    }
}

impl Drop for Fetcher {
    fn drop(&mut self) {
        self.task.abort();
    }
}

async fn follow(source: Source, verifier: Arc<JwtVerifier>, copy: PathBuf) {
    let mut saved = tokio::fs::read(&copy).await.unwrap_or_default();
    loop {
        match source.fetch_for(&verifier).await {
            Ok(jwks) if jwks == saved => {}
            Ok(jwks) => match tokio::fs::write(&copy, &jwks).await {
                Ok(()) => saved = jwks,
                Err(error) => tracing::warn!(%error, "cannot save the keys of JWTs"),
            },
            Err(error) => {
                let has_keys = verifier.has_keys() || verifier.set_keys(&saved).is_ok();
                tracing::warn!(
                    error = format!("{error:#}"),
                    has_keys,
                    "cannot fetch courier.jwt.jwks"
                );
            }
        }
        sleep(LEAST_GAP).await;
        if verifier.has_keys() {
            _ = timeout(REFRESH, verifier.wants_keys()).await;
        }
    }
}
