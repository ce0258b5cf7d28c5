//! A service refuses a request that was signed by a wrong clock. Such requests are signed again, by the service's own.
//!
//! `object_store` takes no time to sign with, so this repeats the last steps of Signature Version 4.

use std::sync::Arc;
use std::sync::atomic::{AtomicI64, Ordering::Relaxed};
use std::time::{Duration, SystemTime, UNIX_EPOCH};

use aws_lc_rs::{digest, hmac};
use http::header::{AUTHORIZATION, DATE, HOST};
use object_store::aws::AwsCredentialProvider;
use object_store::client::{HttpRequest, HttpResponse};
use percent_encoding::{AsciiSet, NON_ALPHANUMERIC, utf8_percent_encode};

use crate::tools::micros;

const RESERVED: &AsciiSet = &NON_ALPHANUMERIC
    .remove(b'-')
    .remove(b'.')
    .remove(b'_')
    .remove(b'~');
/// Services allow 15 minutes.
const HARMLESS_S: i64 = 300;

#[derive(Clone, Debug)]
pub(crate) struct Skew {
    credentials: AwsCredentialProvider,
    /// How far the service's clock is ahead.
    seconds: Arc<AtomicI64>,
}

impl Skew {
    pub fn new(credentials: AwsCredentialProvider) -> Self {
        let seconds = Arc::default();
        Self {
            credentials,
            seconds,
        }
    }

    pub fn current(&self) -> i64 {
        self.seconds.load(Relaxed)
    }

    pub fn adopt(&self, skew: i64) {
        self.seconds.store(skew, Relaxed);
    }

    pub async fn correct(&self, request: &mut HttpRequest, skew: i64) {
        if skew != 0
            && let Ok(keys) = self.credentials.get_credential().await
        {
            let now = (seconds(SystemTime::now()) + skew).clamp(0, u32::MAX.into());
            sign(
                request,
                &keys.secret_key,
                UNIX_EPOCH + Duration::from_secs(now.cast_unsigned()),
            );
        }
    }
}

pub(crate) fn is_refusal(response: &HttpResponse) -> bool {
    matches!(response.status().as_u16(), 400 | 403)
}

/// The skew to try after a refusal of the one that was `used`. A front may have written the date, by a wrong clock of its own.
pub(crate) fn next_guess(response: &HttpResponse, used: i64) -> Option<i64> {
    let date = is_refusal(response).then(|| response.headers().get(DATE))?;
    let date = date.and_then(|it| httpdate::parse_http_date(it.to_str().ok()?).ok());
    let told = date.map(|it| seconds(it) - seconds(SystemTime::now()));
    let told = told.filter(|it| (it - used).abs() > HARMLESS_S);
    told.or((used != 0).then_some(0))
}

fn seconds(time: SystemTime) -> i64 {
    (micros(time) / 1_000_000).cast_signed()
}

fn sign(request: &mut HttpRequest, secret: &str, time: SystemTime) -> Option<()> {
    let old = request
        .headers()
        .get(AUTHORIZATION)?
        .to_str()
        .ok()?
        .to_owned();
    let field = |name| old.split_once(name)?.1.split(',').next();
    let names = field("SignedHeaders=")?;
    let [_, service, region, _, id] = Vec::from_iter(field("Credential=")?.rsplitn(5, '/'))[..]
    else {
        return None;
    };
    let stamp = humantime::format_rfc3339_seconds(time)
        .to_string()
        .replace(['-', ':'], "");
    request
        .headers_mut()
        .insert("x-amz-date", stamp.parse().ok()?);

    let host = request.uri().authority()?.as_str().parse().ok()?;
    request.headers_mut().insert(HOST, host);
    let url = reqwest::Url::parse(&request.uri().to_string()).ok()?;
    let escape = |text: &str| utf8_percent_encode(text, RESERVED).to_string();
    let mut query = Vec::from_iter(
        url.query_pairs()
            .map(|(key, it)| [escape(&key), escape(&it)]),
    );
    query.sort();
    let query = Vec::from_iter(query.iter().map(|it| it.join("="))).join("&");
    let header = |name| {
        Some(
            Vec::from_iter(
                str::from_utf8(request.headers().get(name)?.as_bytes())
                    .ok()?
                    .split_whitespace(),
            )
            .join(" "),
        )
    };
    let headers = names
        .split(';')
        .map(|it| Some(format!("{it}:{}\n", header(it)?)));
    let (headers, body) = (
        headers.collect::<Option<String>>()?,
        header("x-amz-content-sha256")?,
    );
    let canonical = [
        request.method().as_str(),
        url.path(),
        &query,
        &headers,
        names,
        &body,
    ]
    .join("\n");

    let scope = format!("{}/{region}/{service}/aws4_request", &stamp[..8]);
    let hash = hex::encode(digest::digest(&digest::SHA256, canonical.as_bytes()));
    let text = format!("AWS4-HMAC-SHA256\n{stamp}\n{scope}\n{hash}");
    let mac = |key: Vec<u8>, text: &str| {
        hmac::sign(&hmac::Key::new(hmac::HMAC_SHA256, &key), text.as_bytes())
            .as_ref()
            .to_vec()
    };
    let signature = hex::encode(
        scope
            .split('/')
            .chain([&*text])
            .fold(format!("AWS4{secret}").into(), mac),
    );
    let new = format!(
        "AWS4-HMAC-SHA256 Credential={id}/{scope}, SignedHeaders={names}, Signature={signature}"
    );
    request
        .headers_mut()
        .insert(AUTHORIZATION, new.parse().ok()?);
    Some(())
}
