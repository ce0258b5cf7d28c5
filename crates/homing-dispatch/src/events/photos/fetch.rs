//! Answers `homing.photos`, by which a program fetches the photos' events that it has missed.

use futures_util::StreamExt;
use homing_ledger::{
    Error, EventPage, Head, NumberEvents, ReadEpochEnd, ReadEvents, ReadHead, WasSkipped,
};
use serde::Deserialize;
use serde_json::{Value, json};

use super::{PAGE, Parts, body};
use crate::events::Events;
use crate::nats::Outgoing;

const MOST_EVENTS: u64 = 1000;
/// Receipts share the backend's connection to the ledger.
const AT_ONCE: usize = 2;
/// Room in an answer for all but its events.
const FRAME_BYTES: usize = 256;

#[derive(Default, Deserialize)]
#[serde(default, deny_unknown_fields)]
struct Request {
    part: usize,
    /// The `seq` and `epoch` of the last event that the program has.
    after: Option<u64>,
    epoch: Option<u64>,
    limit: Option<u64>,
}

pub async fn serve(events: &Events, ledger: &impl Parts) {
    let client = &events.client;
    let requests = client.subscribe(&events.prefix.join("photos"), Some("backends"));
    let serve = |request: crate::nats::Message| async move {
        if let Some(reply) = &request.reply {
            let answer = answer(ledger, &request.payload, client.server().max_payload).await;
            let answer = answer.to_string();
            (client.publish(Outgoing::new(reply, answer.as_bytes()))).await;
        }
    };
    requests.for_each_concurrent(AT_ONCE, serve).await;
}

pub async fn answer(ledger: &impl Parts, request: &[u8], max_bytes: usize) -> Value {
    let request = match request.trim_ascii() {
        [] => Ok(Request::default()),
        text => serde_json::from_slice::<Request>(text),
    };
    let invalid = |error: String| json!({"result": "invalid", "error": error});
    let unknown = |error: Error| json!({"result": "unknown", "error": error.to_string()});
    let parts = ledger.parts();
    match request {
        Err(error) => invalid(error.to_string()),
        // A ledger that has been split refuses a backend that has the old setting.
        Ok(request) if request.part >= parts => match ledger.run_on(0, &ReadHead).await {
            Ok(_) => invalid(format!("part must be below {parts}")),
            Err(error) => unknown(error),
        },
        Ok(request) if request.after > Some(i64::MAX as u64 / 2) => {
            invalid("after is beyond any seq".into())
        }
        Ok(request) => (fetch(ledger, &request, max_bytes).await).unwrap_or_else(unknown),
    }
}

async fn fetch(ledger: &impl Parts, request: &Request, max_bytes: usize) -> Result<Value, Error> {
    let part = request.part;
    let mut after = request.after;
    if let (Some(seen), Some(epoch)) = (after, request.epoch) {
        after = Some(last_in_common(ledger, part, seen, epoch).await?);
    }
    let limit = request.limit.map_or(MOST_EVENTS, |it| it.min(MOST_EVENTS));
    let read = ReadEvents {
        after: after.unwrap_or(0),
        limit,
    }
    .within(max_bytes as u64);
    let mut page = ledger.run_on(part, &read).await?;
    // Nobody has caught up while an earlier receipt's event waits for its number.
    if page.cursor.pending && !page.has_more() {
        page = ledger
            .run_on(part, &(NumberEvents { limit: PAGE }, read))
            .await?
            .1;
    }
    let EventPage { mut events, cursor } = page;
    super::split::complete(ledger, part, &mut events).await?;
    let mut answer = json!({"result": "events", "parts": ledger.parts(), "last": cursor.numbered});
    let (mut after, mut epoch) = (after.unwrap_or(cursor.trimmed), request.epoch);
    if after > cursor.numbered {
        let error = format!("the last seq of this part is {}", cursor.numbered);
        return Ok(json!({"result": "invalid", "error": error}));
    } else if after < cursor.trimmed {
        answer["result"] = "trimmed".into();
        after = cursor.trimmed;
    }
    let (mut bodies, mut bytes) = (Vec::new(), FRAME_BYTES);
    for event in &events {
        let body = json!(body(part, event));
        bytes += body.to_string().len() + 1;
        if bytes > max_bytes {
            break;
        }
        bodies.push(body);
        after = event.number;
    }
    // All up to `after` is as the present epoch has it, so that is what a later restore must match.
    epoch = epoch.max(Some(cursor.epoch));
    answer["events"] = bodies.into();
    answer["next"] = json!({"part": part, "after": after, "epoch": epoch});
    Ok(answer)
}

/// A restored ledger gives its lost numbers again, in a later epoch. This finds the last event up
/// to `seen` that it had in `epoch` too.
async fn last_in_common(
    ledger: &impl Parts,
    part: usize,
    seen: u64,
    epoch: u64,
) -> Result<u64, Error> {
    let (mut common, mut highest, mut tried) = (0, seen, seen);
    while common < highest {
        let read = ReadEvents {
            after: tried - 1,
            limit: 1,
        };
        let EventPage { events, cursor } = ledger.run_on(part, &read).await?;
        // That epoch began from another backup, and nothing shows how far back that went.
        if tried == seen && cursor.epoch > epoch && ledger.run_on(part, &WasSkipped(epoch)).await? {
            return Ok(0);
        }
        // An event that has been trimmed is no newer than the first that is kept.
        if cursor.epoch <= epoch || events.first().is_some_and(|it| it.epoch <= epoch) {
            common = tried;
        } else {
            highest = tried - 1;
        }
        tried = common + (highest - common).div_ceil(2);
    }
    // No event may be left to show its epoch.
    if common < seen {
        let head = ledger.run_on(part, &ReadHead).await?;
        let end = ledger
            .run_on(part, &ReadEpochEnd(Head { epoch, ..head }))
            .await?;
        common = end.clamp(common, seen);
    }
    Ok(common)
}
