//! Reads what a dispatcher asks for.

use async_nats::Message;

use crate::message::{Push, hash};
use crate::subject::unescape;

const MAX_UPDATE_BYTES: usize = 65_536;
/// A reply subject is repeated inside a longer one, and NATS closes a connection whose line is too long.
const MAX_REPLY_BYTES: usize = 512;

/// `name` is the subject's last part. An update with no sequence takes `now_us`.
pub fn update(name: &str, message: &Message, now_us: u64) -> Result<Push, String> {
    // Clients differ on the case of a header's name, and a missed sequence would mean a repeat.
    let header = |wanted: &str| {
        let mut headers = message.headers.iter().flat_map(|headers| headers.iter());
        let (_, values) = headers.find(|(name, _)| wanted.eq_ignore_ascii_case(name.as_ref()))?;
        Some(values.first()?.as_str())
    };
    let sequence = header("Homing-Sequence").map_or(Ok(now_us), |text| {
        // The whole of a long header would make the answer too large for NATS.
        let shown = || text.chars().take(40).collect::<String>();
        let error = |_| {
            format!(
                "Homing-Sequence must be a whole number, but is {:?}",
                shown()
            )
        };
        text.trim().parse().map_err(error)
    })?;
    if message.payload.len() > MAX_UPDATE_BYTES {
        return Err(format!("an update holds at most {MAX_UPDATE_BYTES} bytes"));
    }
    let reply = message.reply.as_deref();
    if reply.is_some_and(|reply| reply.len() > MAX_REPLY_BYTES) {
        return Err(format!("the reply subject is over {MAX_REPLY_BYTES} bytes"));
    }
    Ok(Push {
        driver: unescape(name)?.as_str().to_owned(),
        sender: header("Homing-Sender").map_or(0, |sender| hash(sender.as_bytes())),
        sequence,
        body: message.payload.clone(),
        reply: reply.map(str::to_owned),
        others: Vec::new(),
        misses: 0,
        sent: false,
    })
}

/// The driver, and the latest expiry that is refused.
pub fn revocation(name: &str, body: &[u8], now_s: u64) -> Result<(String, u64), String> {
    let until_s = match String::from_utf8_lossy(body).trim() {
        "" => u64::MAX,
        text => (text.parse().ok())
            // A time in the past refuses nothing, so it is more likely a duration.
            .filter(|&until_s| until_s == 0 || until_s >= now_s)
            .ok_or("the body must be empty, 0, or a Unix time in seconds that is yet to come")?,
    };
    Ok((unescape(name)?.as_str().to_owned(), until_s))
}
