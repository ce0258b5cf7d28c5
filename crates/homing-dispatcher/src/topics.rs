//! One update for a topic, which goes through NATS since every backend must hear it.

use std::collections::HashMap;
use std::time::Duration;

use async_nats::HeaderMap;
use bytes::Bytes;
use futures_util::StreamExt;
use percent_encoding::{NON_ALPHANUMERIC, utf8_percent_encode};
use tokio::time::timeout;

use crate::{Cause, Dispatcher, Error, Verdict};

/// A backend answers within 10 s.
const PATIENCE: Duration = Duration::from_secs(12);

/// What came of an update for a topic.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Reached {
    /// Push under it again, to the topic or to single drivers, and no phone shows the update twice.
    pub sequence: u64,
    /// The members who were connected.
    pub drivers: HashMap<String, Verdict>,
    /// Every backend has reported. If not, `drivers` may lack some, who may have read it or not.
    pub is_whole: bool,
}

#[derive(Default, serde::Deserialize)]
#[serde(default)]
struct Page {
    result: String,
    error: String,
    whole: bool,
    pages: usize,
    drivers: HashMap<String, Vec<String>>,
}

impl Dispatcher {
    /// Makes one try for every connected driver whose token names the topic. By default the sequence is the time.
    pub async fn push_topic(
        &self,
        topic: &str,
        body: impl Into<Bytes>,
        sequence: Option<u64>,
    ) -> Result<Reached, Error> {
        let mut reached = Reached {
            sequence: sequence.unwrap_or_else(|| self.next_sequence()),
            ..Reached::default()
        };
        let asked = timeout(PATIENCE, self.ask(topic, body.into(), &mut reached)).await;
        asked.unwrap_or(Ok(())).map_err(Error::Nats)?;
        Ok(reached)
    }

    async fn ask(&self, topic: &str, body: Bytes, reached: &mut Reached) -> Result<(), Cause> {
        let (nats, settings) = (&self.0.directory.nats, &self.0.directory.settings);
        let mut headers = HeaderMap::new();
        headers.insert("Homing-Sequence", reached.sequence.to_string());
        if !settings.sender.is_empty() {
            headers.insert(
                "Homing-Sender",
                settings.sender.parse::<async_nats::HeaderValue>()?,
            );
        }
        let topic = utf8_percent_encode(topic, NON_ALPHANUMERIC);
        let (subject, inbox) = (
            format!("{}.topic.{topic}", settings.prefix),
            nats.new_inbox(),
        );
        let mut pages = nats.subscribe(inbox.clone()).await?;
        nats.publish_with_reply_and_headers(subject, inbox, headers, body)
            .await?;
        for count in 1.. {
            let page = pages.next().await.ok_or("NATS is closed")?.payload;
            // NATS's own answer, that nobody listens, is empty.
            let page: Page = serde_json::from_slice(&page).unwrap_or_default();
            if page.result == "invalid" {
                return Err(page.error.into());
            }
            for (result, drivers) in page.drivers {
                let verdict = match &*result {
                    "read" => Verdict::Read,
                    "superseded" => Verdict::Superseded,
                    "backed-up" => Verdict::BackedUp,
                    _ => Verdict::Unknown,
                };
                reached
                    .drivers
                    .extend(drivers.into_iter().map(|it| (it, verdict)));
            }
            if count >= page.pages {
                reached.is_whole = page.whole;
                break;
            }
        }
        Ok(())
    }
}
