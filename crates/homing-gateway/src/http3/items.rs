//! `PUT /v1/items/DELIVERY/NAME`, which stores an item as a courier's stream does.

use h3::qpack::HeaderField;
use homing_courier::protocol::Heading;
use homing_courier::{Headers, ItemId, Name, Refusal};
use http::{HeaderMap, Method, StatusCode, header};
use percent_encoding::percent_decode_str;
use tokio::sync::mpsc;

use super::body::RequestBody;
use super::digests::Digests;
use super::drivers::Driver;
use super::frames::Frames;
use super::head::Request;
use super::response::{Reply, Unanswered};
use super::{Client, Failure};
use crate::relay::CHUNK_BYTES;

const PREFIX: &str = "/v1/items/";
/// What follows it in a header's name is the name of one of the item's.
const HEADER_PREFIX: &str = "homing-item-";

const BAD_REQUEST: Failure = Failure::Status(StatusCode::BAD_REQUEST);

/// Other methods are the service's, so that it can answer a browser's preflight, or serve the items.
pub(super) fn is_for_item(request: &Request) -> bool {
    request.method == Method::PUT && request.path.starts_with(PREFIX)
}

pub(super) async fn put(
    client: &Client,
    driver: &dyn Driver,
    request: &Request,
    (frames, reply): (&mut Frames, &mut Reply),
) -> Result<(), Failure> {
    // A client that resumes sends only the rest, which would get the whole item's receipt (RFC 9110 §14.5).
    if request.headers.contains_key(header::CONTENT_RANGE) {
        return Err(BAD_REQUEST);
    }
    // The receipt would be for the encoded bytes, and no reader would know to decode them.
    let mut encodings = request.headers.get_all(header::CONTENT_ENCODING).iter();
    if encodings.any(|it| !it.is_empty() && !it.as_bytes().eq_ignore_ascii_case(b"identity")) {
        return Err(Failure::Status(StatusCode::UNSUPPORTED_MEDIA_TYPE));
    }
    let mut digests = Digests::of(&request.headers).ok_or(BAD_REQUEST)?;
    let heading = Heading {
        id: id(&request.path).ok_or(BAD_REQUEST)?,
        // A receipt covers the size, which also decides where an item is kept.
        size: (request.length()?).ok_or(Failure::Status(StatusCode::LENGTH_REQUIRED))?,
        headers: headers(&request.headers)?,
        passes: Vec::new(),
        resumption: None,
        follows: Vec::new(),
    };
    let _unanswered = Unanswered::new(client);
    let _charge = (client.tab).charge(heading.size.min(2 * CHUNK_BYTES as u64) as usize);
    let mut body = RequestBody::new(frames, Some(heading.size));
    let (pieces, taken) = mpsc::channel(1);
    let mut pieces = Some(pieces);
    let reading = async {
        if request.expects_100() {
            reply.go_ahead().await?;
        }
        // The store has the item whole only once this has ended well.
        while !body.has_ended
            && let Some(pieces) = &pieces
            && let Ok(room) = pieces.reserve().await
        {
            let piece = body.next().await?;
            digests.add(&piece);
            if body.has_ended && !digests.agree() {
                return Err(BAD_REQUEST);
            }
            room.send(piece);
        }
        pieces = None;
        Ok::<_, Failure>(())
    };
    // An item that is too large is refused before its body is asked for.
    let outcome = tokio::select! {
        biased;
        outcome = driver.store(client.tab.session().id(), heading, taken) => outcome,
        Err(failure) = reading => return Err(failure),
    };
    let (status, text) = match outcome {
        Ok(receipt) => (
            StatusCode::OK,
            format!("{{\"receipt\":\"{}\"}}\n", hex::encode(receipt)),
        ),
        Err(refusal) => (status(refusal), format!("{{\"error\":\"{refusal}\"}}\n")),
    };
    let mut fields = vec![
        HeaderField::new("content-type", "application/json"),
        // No browser sends a token of its own accord, so any page that has one may read the answer.
        HeaderField::new("access-control-allow-origin", "*"),
    ];
    fields.extend(
        (status == StatusCode::SERVICE_UNAVAILABLE).then(|| HeaderField::new("retry-after", "5")),
    );
    client.lull.pass().await;
    reply.answer(status, fields, text.as_bytes()).await
}

fn status(refusal: Refusal) -> StatusCode {
    match refusal {
        Refusal::Malformed | Refusal::WrongByte => StatusCode::BAD_REQUEST,
        Refusal::TooLarge => StatusCode::PAYLOAD_TOO_LARGE,
        Refusal::Conflict => StatusCode::CONFLICT,
        Refusal::DiskFull => StatusCode::INSUFFICIENT_STORAGE,
        _ => StatusCode::SERVICE_UNAVAILABLE,
    }
}

/// With no name, the item is the delivery's photo.
fn id(target: &str) -> Option<ItemId> {
    let path = target.split('?').next()?.strip_prefix(PREFIX)?;
    let name = |it| {
        percent_decode_str(it)
            .decode_utf8()
            .ok()?
            .parse::<Name>()
            .ok()
    };
    match Vec::from_iter(path.splitn(3, '/'))[..] {
        [delivery] => Some(name(delivery)?.into()),
        [delivery, item] => Some((name(delivery)?, name(item)?).into()),
        _ => None,
    }
}

fn headers(all: &HeaderMap) -> Result<Headers, Failure> {
    let mut own = std::collections::BTreeMap::new();
    for (name, value) in all {
        let name = match name.as_str() {
            name @ "content-type" => name,
            name => match name.strip_prefix(HEADER_PREFIX) {
                Some(name) => name,
                None => continue,
            },
        };
        let value = str::from_utf8(value.as_bytes()).or(Err(BAD_REQUEST))?;
        if own.insert(name, value).is_some() {
            return Err(BAD_REQUEST);
        }
    }
    Headers::new(own).or(Err(Failure::Status(
        StatusCode::REQUEST_HEADER_FIELDS_TOO_LARGE,
    )))
}

#[cfg(test)]
mod tests {
    use percent_encoding::{NON_ALPHANUMERIC, utf8_percent_encode};

    use super::*;

    #[test]
    fn any_two_names_come_back_from_their_path() {
        let mut random = fastrand::Rng::with_seed(1);
        let mut name = || {
            let marks = ['/', '?', '%', '.', '#', ' ', 'é', '2', 'f', '\0'];
            String::from_iter((0..random.usize(1..20)).map(|_| marks[random.usize(..marks.len())]))
        };
        for _ in 0..1000 {
            let names = [name(), name()];
            let [delivery, item] = names
                .each_ref()
                .map(|it| utf8_percent_encode(it, NON_ALPHANUMERIC));
            let [first, second] = names.each_ref().map(|it| it.parse::<Name>().unwrap());
            assert_eq!(
                id(&format!("{PREFIX}{delivery}?a/b")),
                Some(first.clone().into())
            );
            assert_eq!(
                id(&format!("{PREFIX}{delivery}/{item}")),
                Some((first, second).into())
            );
        }
        for bad in ["", "a/", "/a", "a/b/", "a/b/c", "%ff", &"a".repeat(65)] {
            assert_eq!(id(&format!("{PREFIX}{bad}")), None, "{bad}");
        }
    }
}
