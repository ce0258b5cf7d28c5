//! Reads what a dispatcher asks for.

use std::collections::BTreeSet;

use homing_courier::Name;
use homing_door::{MAX_BODY_BYTES, Update};
use homing_ledger::Revoke;

use crate::message::{Purpose, Push, hash};
use crate::nats::Message;
use crate::subject::unescape;

const MAX_KEEP_S: u32 = 30 * 24 * 3600;
const MAX_LISTED: usize = 2000;
/// A reply subject is repeated inside a longer one, and NATS closes a connection whose line is too long.
const MAX_REPLY_BYTES: usize = 512;

/// `name` is the subject's last part.
pub fn update(name: &str, message: &Message) -> Result<Push, String> {
    Ok(Push {
        driver: unescape(name)?.as_str().to_owned(),
        ..unaddressed(message)?
    })
}

/// An update, and the drivers that it is for.
pub fn list(message: &Message) -> Result<(Push, Vec<String>), String> {
    let names = message.headers("Homing-Drivers").join(",");
    let names = names.split([' ', ',']).filter(|it| !it.is_empty());
    let names = names.map(|it| Ok(unescape(it)?.as_str().to_owned()));
    let drivers: BTreeSet<_> = names.collect::<Result<_, String>>()?;
    if !(1..=MAX_LISTED).contains(&drivers.len()) {
        return Err(format!(
            "Homing-Drivers must name 1 to {MAX_LISTED} drivers"
        ));
    }
    Ok((unaddressed(message)?, Vec::from_iter(drivers)))
}

/// An update, and the topic that the subject's last part names.
pub fn topic(name: &str, message: &Message) -> Result<(String, Push), String> {
    let (topic, push) = (unescape(name)?.as_str().to_owned(), unaddressed(message)?);
    if push.purpose != Purpose::Update {
        return Err(
            "a topic's update cannot be kept, since only connected members are known".into(),
        );
    }
    match push.is_ordered() {
        true => Ok((topic, push)),
        false => Err("a topic needs a Homing-Sequence of your own, so that a retry is safe".into()),
    }
}

/// An update that has come through the door, with the parts of a request's headers in its fields.
pub fn at_door(update: Update) -> Result<Push, String> {
    (update.driver.parse::<Name>()).map_err(|error| error.to_string())?;
    check_size(&update.body)?;
    let hashed = |text: &str| (!text.is_empty()).then(|| hash(text.as_bytes()));
    let purpose = match (update.keep_seconds, hashed(&update.key)) {
        (0, None) => Purpose::Update,
        (0, Some(_)) => return Err("a key needs keep_seconds".into()),
        (seconds @ ..=MAX_KEEP_S, key) => Purpose::KeptUpdate { seconds, key },
        _ => return Err(format!("keep_seconds must be at most {MAX_KEEP_S}")),
    };
    let push = Push {
        driver: update.driver,
        purpose,
        sender: hashed(&update.sender).unwrap_or(0),
        sequence: Some(update.sequence).filter(|&it| it > 0),
        body: update.body,
        ..Push::default()
    };
    // Nothing tells a door how long an update has waited for credit, so only its order makes a late one harmless.
    match push.is_ordered() {
        true => Ok(push),
        false => Err("the sequence must be from 1, and not from 7 × 2^50 up to 2^53".into()),
    }
}

fn check_size(body: &[u8]) -> Result<(), String> {
    match body.len() {
        ..=MAX_BODY_BYTES => Ok(()),
        _ => Err(format!("an update holds at most {MAX_BODY_BYTES} bytes")),
    }
}

fn unaddressed(message: &Message) -> Result<Push, String> {
    let sequence = sequence(message)?;
    check_size(&message.payload)?;
    let reply = message.reply.as_deref();
    if reply.is_some_and(|reply| reply.len() > MAX_REPLY_BYTES) {
        return Err(format!("the reply subject is over {MAX_REPLY_BYTES} bytes"));
    }
    let push = Push {
        purpose: purpose(message)?,
        sender: (message.header("Homing-Sender")).map_or(0, |sender| hash(sender.as_bytes())),
        sequence,
        body: message.payload.clone(),
        reply: reply.map(str::to_owned),
        ..Push::default()
    };
    match push.purpose == Purpose::Update || push.is_ordered() {
        true => Ok(push),
        false => {
            Err("Homing-Keep needs a Homing-Sequence of your own, so that a retry is safe".into())
        }
    }
}

fn purpose(message: &Message) -> Result<Purpose, String> {
    let key = message.header("Homing-Key").map(|it| hash(it.as_bytes()));
    match (message.header("Homing-Keep").map(|it| it.parse()), key) {
        (None, None) => Ok(Purpose::Update),
        (None, Some(_)) => Err("Homing-Key needs Homing-Keep".into()),
        (Some(Ok(seconds @ 1..=MAX_KEEP_S)), _) => Ok(Purpose::KeptUpdate { seconds, key }),
        _ => Err(format!(
            "Homing-Keep must be a number of seconds, from 1 to {MAX_KEEP_S}"
        )),
    }
}

/// A smaller number is a duration, given by mistake. No clock may judge that, since any can be wrong.
const EARLIEST_TIME_S: u64 = 1_000_000_000;

pub fn revocation(name: &str, message: &Message) -> Result<Revoke, String> {
    let until_s = match String::from_utf8_lossy(&message.payload).trim() {
        "" => u64::MAX,
        text => (text.parse().ok())
            .filter(|&until_s| until_s == 0 || until_s >= EARLIEST_TIME_S)
            .ok_or("the body must be empty, 0, or a Unix time in seconds, and not a duration")?,
    };
    let sequence = sequence(message)?;
    // A revocation is kept for ever, so there must be room for those that follow it.
    if sequence >= Some(1 << 63) {
        return Err("a revocation's Homing-Sequence must be below 2^63".into());
    }
    if until_s == 0 && sequence.is_none() {
        let remedy = "a lift needs the header Homing-Sequence, such as Unix time in microseconds";
        return Err(format!(
            "{remedy}, so that a late one cannot undo a later revocation"
        ));
    }
    Ok(Revoke {
        driver: unescape(name)?.as_str().to_owned(),
        until_s,
        sequence,
    })
}

fn sequence(message: &Message) -> Result<Option<u64>, String> {
    let parse = |text: String| {
        text.parse().map_err(|_| {
            // The whole of a long header would make the answer too large for NATS.
            let shown = String::from_iter(text.chars().take(40));
            format!("Homing-Sequence must be a whole number, but is {shown:?}")
        })
    };
    message.header("Homing-Sequence").map(parse).transpose()
}
