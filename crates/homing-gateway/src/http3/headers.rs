//! Turns the head of an HTTP/3 request into one for an HTTP/1.1 service.

use homing::Session;
use http::header::{self, HeaderMap, HeaderName, HeaderValue};
use http::request::Parts;
use http::{Method, Request, StatusCode, Uri, Version};

use crate::Service;
use crate::caller::{self, Vouched};

/// RFC 9110 §7.6.1.
pub(super) const HOP_BY_HOP: [&str; 6] = [
    "connection",
    "keep-alive",
    "proxy-connection",
    "te",
    "transfer-encoding",
    "upgrade",
];

/// Returns the content length, if the client gave one.
pub(super) fn translate_request(
    head: &mut Parts,
    service: &Service,
    session: &Session,
) -> Result<Option<u64>, StatusCode> {
    if head.method == Method::CONNECT {
        return Err(StatusCode::NOT_IMPLEMENTED);
    }
    let headers = &mut head.headers;
    remove_hop_by_hop(headers);
    caller::vouch(headers, Vouched::new(session, None).headers(session));
    join_cookies(headers)?;
    let length = content_length(headers)?;

    let host = head.uri.authority().ok_or(StatusCode::BAD_REQUEST)?;
    headers.insert(header::HOST, value(host.as_str())?);
    headers.insert("x-forwarded-proto", HeaderValue::from_static("https"));
    headers.append(header::VIA, HeaderValue::from_static("3 homing"));

    let path = head.uri.path_and_query().filter(|path| {
        path.as_str().starts_with('/') || (*path == "*" && head.method == Method::OPTIONS)
    });
    let uri = Uri::builder()
        .scheme("http")
        .authority(service.0.clone())
        .path_and_query(path.ok_or(StatusCode::BAD_REQUEST)?.clone());
    head.uri = uri.build().map_err(|_| StatusCode::BAD_REQUEST)?;
    head.version = Version::HTTP_11;
    Ok(length)
}

/// Says how a body whose length the client left open is framed.
pub(super) fn frame_body(head: &mut Parts, is_empty: bool) {
    if !is_empty {
        // Left to itself, hyper would drop the body of a GET.
        let chunked = HeaderValue::from_static("chunked");
        head.headers.insert(header::TRANSFER_ENCODING, chunked);
    } else if matches!(head.method, Method::POST | Method::PUT | Method::PATCH) {
        // RFC 9110 §8.6.
        head.headers.insert(header::CONTENT_LENGTH, 0.into());
    }
}

/// About how much memory the headers take.
pub(super) fn footprint(headers: &HeaderMap) -> usize {
    const ENTRY_BYTES: usize = 128;
    let text = |(name, value): (&HeaderName, &HeaderValue)| name.as_str().len() + value.len();
    headers.iter().map(text).sum::<usize>() + headers.len() * ENTRY_BYTES
}

/// The length of the method, the authority and the path.
pub(super) fn target_bytes(request: &Request<()>) -> usize {
    let uri = request.uri();
    request.method().as_str().len()
        + uri.authority().map_or(0, |it| it.as_str().len())
        + uri.path_and_query().map_or(0, |it| it.as_str().len())
}

/// Returns the names that `connection` listed, which are to be removed from trailers too.
pub(super) fn remove_hop_by_hop(headers: &mut HeaderMap) -> String {
    let listed = headers.get_all(header::CONNECTION).iter();
    let listed: Vec<_> = listed.filter_map(|names| names.to_str().ok()).collect();
    let listed = listed.join(",");
    if headers.contains_key(header::TRANSFER_ENCODING) {
        // RFC 9112 §6.3.
        headers.remove(header::CONTENT_LENGTH);
    }
    remove_listed(headers, &listed);
    for name in HOP_BY_HOP {
        headers.remove(name);
    }
    listed
}

pub(super) fn remove_listed(headers: &mut HeaderMap, listed: &str) {
    for name in listed.split(',') {
        headers.remove(name.trim());
    }
}

/// hyper accepts lengths that RFC 9110 §8.6 forbids passing on, and that end some clients' sessions.
pub(super) fn remove_odd_length(status: StatusCode, headers: &mut HeaderMap) {
    if status == StatusCode::NO_CONTENT || content_length(headers).is_err() {
        headers.remove(header::CONTENT_LENGTH);
    }
}

/// Whether a body has a transfer coding that hyper has not undone, for which HTTP/3 has no label.
pub(super) fn is_coded(headers: &HeaderMap) -> bool {
    let mut values = headers.get_all(header::TRANSFER_ENCODING).iter();
    let is_plain = |value: &HeaderValue| {
        [&b"chunked"[..], b"identity"]
            .iter()
            .any(|it| value.as_bytes().eq_ignore_ascii_case(it))
    };
    !values.next().is_none_or(is_plain) || values.next().is_some()
}

/// RFC 9114 §4.2.1.
fn join_cookies(headers: &mut HeaderMap) -> Result<(), StatusCode> {
    let crumbs: Vec<_> = headers
        .get_all(header::COOKIE)
        .iter()
        .map(HeaderValue::as_bytes)
        .collect();
    if crumbs.len() > 1 {
        headers.insert(header::COOKIE, value(crumbs.join(b"; ".as_slice()))?);
    }
    Ok(())
}

/// Anything but one plain number is refused, since the service might read it differently.
fn content_length(headers: &HeaderMap) -> Result<Option<u64>, StatusCode> {
    let mut values = headers.get_all(header::CONTENT_LENGTH).iter();
    let Some(first) = values.next() else {
        return Ok(None);
    };
    let is_plain = values.next().is_none() && first.as_bytes().iter().all(u8::is_ascii_digit);
    let length = first.to_str().ok().and_then(|text| text.parse().ok());
    length
        .filter(|_| is_plain)
        .map(Some)
        .ok_or(StatusCode::BAD_REQUEST)
}

fn value(text: impl TryInto<HeaderValue>) -> Result<HeaderValue, StatusCode> {
    text.try_into().map_err(|_| StatusCode::BAD_REQUEST)
}
