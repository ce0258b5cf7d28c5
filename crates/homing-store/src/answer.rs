//! No answer counts as the service's unless it shows that it is.
//!
//! A front that has lost its service may give a page of its own, with any status. That would pass
//! for a finished write, a stored photo, an empty listing or a missing key.

use http::header::{CONTENT_TYPE, ETAG};
use http::{HeaderMap, Method, StatusCode};
use object_store::client::{HttpError, HttpRequest, HttpResponse};

use crate::layout::HIDING_SUFFIX;

/// Is put on an object that may be a front's page. Any bytes can be a photo, so only a listing can tell.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Doubtful;

/// Is put on an object that a rule of the bucket's will delete. It says when, and by which rule.
#[derive(Clone, Debug)]
pub(crate) struct Expiry(pub String);

#[derive(Clone, Copy, Debug)]
pub(crate) enum Asked {
    Read,
    List,
    Write,
    Delete,
}

impl Asked {
    pub fn by(request: &HttpRequest) -> Self {
        let query = request.uri().query().unwrap_or_default();
        match *request.method() {
            Method::PUT => Self::Write,
            Method::DELETE => Self::Delete,
            _ if query.contains("list-type=") => Self::List,
            _ => Self::Read,
        }
    }

    /// Turns an answer that is not the service's into the 502 that its front should have given.
    /// Other failures pass, since none settles anything.
    pub async fn vet(self, mut response: HttpResponse) -> Result<HttpResponse, HttpError> {
        let status = response.status();
        if !status.is_success() && !matches!(status.as_u16(), 304 | 404) {
            return Ok(response);
        }
        if status.is_success() && matches!(self, Self::Read) {
            if !has_s3_marks(response.headers()) || is_typed_as_a_page(response.headers()) {
                response.extensions_mut().insert(Doubtful);
            }
            if let Some(text) = response.headers().get("x-amz-expiration") {
                let expiry = Expiry(text.as_bytes().escape_ascii().to_string().replace('\\', ""));
                response.extensions_mut().insert(expiry);
            }
            return Ok(response);
        }
        let (mut head, body) = response.into_parts();
        let body = body.bytes().await?;
        let text = String::from_utf8_lossy(&body);
        let is_bare = text.trim().is_empty();
        let is_the_services = match self {
            _ if status == StatusCode::NOT_FOUND => text.contains("<Code>"),
            Self::List => text.contains("<ListBucketResult") || text.contains("<IsTruncated>"),
            Self::Delete if status == StatusCode::NO_CONTENT => true,
            Self::Read | Self::Write | Self::Delete => is_bare && has_s3_marks(&head.headers),
        };
        if is_the_services && matches!(self, Self::List) {
            if cannot_go_on(&text) {
                head.status = StatusCode::BAD_REQUEST;
                return Ok(HttpResponse::from_parts(head, CUT_SHORT.to_owned().into()));
            }
            // MinIO lists that suffix as a slash, which `object_store` would drop.
            let text = text.replace("/</Key>", &format!("{HIDING_SUFFIX}</Key>"));
            return Ok(HttpResponse::from_parts(head, text.into()));
        }
        if is_the_services {
            return Ok(HttpResponse::from_parts(head, body.into()));
        }
        head.status = StatusCode::BAD_GATEWAY;
        Ok(HttpResponse::from_parts(
            head,
            not_the_services(status).into(),
        ))
    }
}

const CUT_SHORT: &str = "the service cuts a listing short, and gives no continuation token: it must support ListObjectsV2";

/// `object_store` would take such a page for the last. Markup in a key is escaped, so no key passes for an element.
fn cannot_go_on(page: &str) -> bool {
    let value = |start| Some(page.split_once(start)?.1.split_once('<')?.0.trim());
    value("<IsTruncated>").is_some_and(|it| it.eq_ignore_ascii_case("true") || it == "1")
        && value("<NextContinuationToken>").is_none_or(str::is_empty)
}

pub(crate) fn not_the_services(status: StatusCode) -> String {
    format!(
        "the answer ({status}) is not an S3 service's: see that the endpoint, and any proxy there, leads to the service"
    )
}

/// A web server tags a file with its size and time, where S3 gives a digest. Garage sends no header of S3's with a read.
fn has_s3_marks(headers: &HeaderMap) -> bool {
    let tag = headers.get(ETAG).and_then(|it| it.to_str().ok());
    let digest = tag.and_then(|it| it.trim_matches('"').split('-').next());
    digest.is_some_and(|it| it.len() == 32 && it.bytes().all(|it| it.is_ascii_hexdigit()))
        || headers.keys().any(|it| it.as_str().starts_with("x-amz-"))
}

/// A front may take its page from another bucket. Few items have such a type.
fn is_typed_as_a_page(headers: &HeaderMap) -> bool {
    let kind = headers.get(CONTENT_TYPE).and_then(|it| it.to_str().ok());
    kind.is_some_and(|kind| ["text/", "xml", "json"].iter().any(|it| kind.contains(it)))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_page_is_refused_just_if_it_is_truncated_and_has_no_token() {
        let mut random = fastrand::Rng::with_seed(1);
        let ends = [
            ("", false),
            ("<IsTruncated>false</IsTruncated>", false),
            ("<IsTruncated>true</IsTruncated>", true),
            ("<IsTruncated>\n True </IsTruncated>", true),
        ];
        let tokens = [
            ("", false),
            ("<NextContinuationToken/>", false),
            ("<NextContinuationToken></NextContinuationToken>", false),
            ("<NextContinuationToken>a</NextContinuationToken>", true),
        ];
        for _ in 0..2000 {
            let (end, is_cut) = random.choice(ends).unwrap();
            let (token, has_token) = random.choice(tokens).unwrap();
            let key = String::from_iter((0..9).map(|_| random.char(..))).replace('<', "&lt;");
            let mut parts = [end, token, "<Key>&lt;IsTruncated>true</Key>", &key];
            random.shuffle(&mut parts);
            let page = parts.concat();
            assert_eq!(cannot_go_on(&page), is_cut && !has_token, "{page}");
            cannot_go_on(&String::from_iter(page.chars().take(random.usize(..99))));
        }
    }
}
