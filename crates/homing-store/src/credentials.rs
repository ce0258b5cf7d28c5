//! What signs a bucket's requests: keys, or a role that the machine or its container has.

use std::sync::Arc;
use std::time::{Duration, Instant};
use std::{env, fmt, io};

use async_trait::async_trait;
use object_store::aws::{AmazonS3Builder, AmazonS3ConfigKey, AwsCredential, AwsCredentialProvider};
use object_store::client::{HttpClient, HttpConnector};
use object_store::{ClientOptions, CredentialProvider, RetryConfig};
use parking_lot::Mutex;

use crate::client::builder_for;
use crate::threads::blocking;

/// Keys are read again after this long, since another program renews those of a session.
const KEYS_LAST: Duration = Duration::from_secs(2);

/// The variables by which Amazon's own tools find a role. Each of the first four shows that there is one.
const VARIABLES: [(&str, AmazonS3ConfigKey); 8] = {
    use AmazonS3ConfigKey::*;
    [
        ("AWS_WEB_IDENTITY_TOKEN_FILE", WebIdentityTokenFile),
        (
            "AWS_CONTAINER_CREDENTIALS_RELATIVE_URI",
            ContainerCredentialsRelativeUri,
        ),
        (
            "AWS_CONTAINER_CREDENTIALS_FULL_URI",
            ContainerCredentialsFullUri,
        ),
        ("AWS_EC2_METADATA_SERVICE_ENDPOINT", MetadataEndpoint),
        ("AWS_ROLE_ARN", RoleArn),
        ("AWS_ROLE_SESSION_NAME", RoleSessionName),
        ("AWS_ENDPOINT_URL_STS", StsEndpoint),
        (
            "AWS_CONTAINER_AUTHORIZATION_TOKEN_FILE",
            ContainerAuthorizationTokenFile,
        ),
    ]
};

#[derive(Clone)]
pub enum Credentials {
    /// Gives the present keys. It may block.
    Keys(Arc<dyn Fn() -> io::Result<Keys> + Send + Sync>),
    /// The web identity or container's role that the environment names, or else the instance's role.
    Role,
}

#[derive(Clone)]
pub struct Keys {
    pub id: String,
    pub secret: String,
    pub session_token: Option<String>,
}

impl fmt::Debug for Credentials {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(match self {
            Self::Keys(_) => "keys",
            Self::Role => "a role",
        })
    }
}

impl From<Keys> for Credentials {
    fn from(keys: Keys) -> Self {
        Self::Keys(Arc::new(move || Ok(keys.clone())))
    }
}

impl Credentials {
    /// Whether the environment says where a role's keys come from.
    pub fn environment_names_a_role() -> bool {
        VARIABLES[..4].iter().any(|it| variable(it.0).is_some())
    }

    pub(crate) fn provider(&self, region: &str) -> io::Result<AwsCredentialProvider> {
        match self {
            Self::Keys(read) => Ok(Arc::new(Renewed {
                held: Mutex::new((checked(read()?)?, Instant::now())),
                read: read.clone(),
            })),
            Self::Role => role(region),
        }
    }
}

fn variable(name: &str) -> Option<String> {
    env::var(name).ok().filter(|it| !it.is_empty())
}

fn role(region: &str) -> io::Result<AwsCredentialProvider> {
    // Without the second of a pair, the client would quietly ask for the instance's role instead.
    for (named, needed) in [(0, 4), (2, 7)].map(|it| (VARIABLES[it.0].0, VARIABLES[it.1].0)) {
        if variable(named).is_some() && variable(needed).is_none() {
            return Err(io::Error::other(format!("{named} needs {needed}")));
        }
    }
    let client = match variable("AWS_WEB_IDENTITY_TOKEN_FILE") {
        Some(_) => builder_for(&variable("AWS_ENDPOINT_URL_STS").unwrap_or_default()),
        // These services are on the machine's own link, where no proxy reaches.
        None => builder_for("http://").no_proxy(),
    };
    let client = client.timeout(Duration::from_secs(5)).build();
    let mut builder = AmazonS3Builder::new()
        .with_http_connector(Plain(client.map_err(io::Error::other)?))
        .with_retry(RetryConfig {
            max_retries: 2,
            ..RetryConfig::default()
        })
        .with_bucket_name("none")
        .with_region(region);
    for (name, key) in VARIABLES {
        if let Some(value) = variable(name) {
            builder = builder.with_config(key, value.trim_end_matches('/'));
        }
    }
    Ok(builder.build()?.credentials().clone())
}

#[derive(Debug)]
struct Plain(reqwest::Client);

impl HttpConnector for Plain {
    fn connect(&self, _: &ClientOptions) -> object_store::Result<HttpClient> {
        Ok(HttpClient::new(self.0.clone()))
    }
}

/// These go into headers, where the client would panic at a control character.
fn checked(keys: Keys) -> io::Result<Arc<AwsCredential>> {
    let is_plain = |text: &String| text.chars().all(|c| c.is_ascii_graphic());
    if !(is_plain(&keys.id) && keys.session_token.iter().all(is_plain)) {
        let fault = "the key's ID or session token is not plain text";
        return Err(io::Error::new(io::ErrorKind::InvalidInput, fault));
    }
    Ok(Arc::new(AwsCredential {
        key_id: keys.id,
        secret_key: keys.secret,
        token: keys.session_token,
    }))
}

struct Renewed {
    read: Arc<dyn Fn() -> io::Result<Keys> + Send + Sync>,
    held: Mutex<(Arc<AwsCredential>, Instant)>,
}

impl fmt::Debug for Renewed {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "the keys of {}", self.held.lock().0.key_id)
    }
}

#[async_trait]
impl CredentialProvider for Renewed {
    type Credential = AwsCredential;

    async fn get_credential(&self) -> object_store::Result<Arc<AwsCredential>> {
        {
            let mut held = self.held.lock();
            if held.1.elapsed() < KEYS_LAST {
                return Ok(held.0.clone());
            }
            held.1 = Instant::now();
        }
        let read = self.read.clone();
        match blocking(move || checked(read()?)).await {
            Ok(keys) => self.held.lock().0 = keys,
            // The file may be half written, and the last keys may still be good.
            Err(error) => tracing::warn!(%error, "cannot read the bucket's keys again"),
        }
        Ok(self.held.lock().0.clone())
    }
}
