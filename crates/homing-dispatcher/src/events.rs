//! Reads the fleet's events from their stream, in order and each once.

use std::time::{Duration, SystemTime, UNIX_EPOCH};

use async_nats::jetstream::consumer::{AckPolicy, DeliverPolicy, pull};
use async_nats::jetstream::{self, Context};
use bytes::Bytes;
use futures_util::StreamExt;
use homing_packs::{DecodeError, Pack, Ping, Reader};
use percent_encoding::percent_decode_str;
use serde_json::json;
use tokio::time::sleep;

use crate::{Cause, Dispatcher, Error};

/// A consumer lives on one server. Once two of its heartbeats are missed, another is made.
const HEARTBEAT: Duration = Duration::from_secs(1);
/// The message at a position is another than the one that was read, if it was saved so much later.
const LATER_US: u64 = 1000;
/// NATS drops a client for which it holds 64 MB, or that it cannot write to in time. A thousand packs are more.
const PULL_BYTES: usize = 4 << 20;
const RETRY: Duration = Duration::from_millis(250);

/// What follows the prefix in an event's subject. `docs/events.md` says what each means.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Kind {
    Ping,
    Arrived,
    Departed,
    Photo,
    Quiet,
    Gone,
    /// No subject has this. The stream has dropped messages that this reader had yet to get, as by their age.
    /// The name is the stream's, and the body is `{"messages": COUNT}`, or has null if the stream was lost,
    /// or has gone back to a backup. It is then read from its start.
    Missed,
}

impl Kind {
    const PUBLISHED: [Self; 6] = [
        Self::Ping,
        Self::Arrived,
        Self::Departed,
        Self::Photo,
        Self::Quiet,
        Self::Gone,
    ];

    pub fn name(self) -> &'static str {
        match self {
            Self::Ping => "ping",
            Self::Arrived => "arrived",
            Self::Departed => "departed",
            Self::Photo => "photo",
            Self::Quiet => "quiet",
            Self::Gone => "gone",
            Self::Missed => "missed",
        }
    }
}

/// A place in a stream. Save both numbers.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Position {
    pub sequence: u64,
    /// In Unix microseconds. A stream that was made later is another than the one that `sequence` counts in.
    pub existed_us: u64,
}

impl Position {
    /// Before the first event of any stream.
    pub const START: Self = Self {
        sequence: 0,
        existed_us: 0,
    };
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Event {
    pub kind: Kind,
    /// The driver's name, with no escapes, or with `Gone` the backend's ID.
    pub name: String,
    /// A ping's bytes, or JSON.
    pub body: Bytes,
    /// When a ping reached its backend, in Unix milliseconds.
    pub time_ms: Option<u64>,
    /// Set for a ping of a pack, if one of a run that connected later has been given. It is not the driver's latest.
    pub is_outdated: bool,
    /// Save it with what the event has caused, and give it to [`Dispatcher::events`] after a restart.
    pub position: Position,
}

pub struct Events {
    context: Context,
    stream: String,
    /// With its dot.
    prefix: String,
    created_us: u64,
    position: Position,
    /// The messages of a consumer, and how many it has given.
    consumer: Option<(pull::Stream, u64)>,
    /// It came after a gap, which is given first.
    held: Option<jetstream::Message>,
    /// The rest of the last pack.
    packed: std::vec::IntoIter<Ping>,
    reader: Reader,
}

impl Dispatcher {
    /// The events that this stream holds after a position, or else all from now on. The usual stream is `HOMING`.
    /// What it has lost since that position is given as [`Kind::Missed`].
    pub async fn events(&self, stream: &str, after: Option<Position>) -> Result<Events, Error> {
        let directory = &self.0.directory;
        let context = jetstream::ContextBuilder::new().timeout(2 * HEARTBEAT);
        let context = context.build(directory.nats.clone());
        let found = context.get_stream(stream).await;
        let found = found.map_err(|it| Error::Nats(it.into()))?;
        let info = found.cached_info();
        let at = |sequence| Position {
            sequence,
            existed_us: unix_us(info.created),
        };
        Ok(Events {
            context,
            stream: stream.into(),
            prefix: format!("{}.", directory.settings.prefix),
            created_us: unix_us(info.created),
            position: match after {
                // As if it had read the last message, so that it can tell another at that place.
                None => Position {
                    sequence: info.state.last_sequence,
                    existed_us: unix_us(info.created).max(unix_us(info.state.last_timestamp)),
                },
                Some(Position::START) => at(info.state.first_sequence.saturating_sub(1)),
                Some(saved) => saved,
            },
            consumer: None,
            held: None,
            packed: Default::default(),
            reader: Reader::default(),
        })
    }
}

impl Events {
    /// Waits through any outage of NATS. It is cancel-safe.
    pub async fn next(&mut self) -> Event {
        loop {
            if let Some(event) = self.next_packed() {
                return event;
            }
            match self.advance().await {
                Ok(Some(event)) => return event,
                Ok(None) => continue,
                Err(cause) => tracing::warn!(%cause, "cannot read events; trying again"),
            }
            self.consumer = None;
            sleep(RETRY).await;
        }
    }

    /// Which pings of packs have been given. Save it with the last event's position, or some come again after a restart.
    pub fn memory(&self) -> Bytes {
        self.reader.memory()
    }

    /// Takes what [`Self::memory`] gave.
    pub fn recall(&mut self, memory: Bytes) -> Result<(), DecodeError> {
        self.reader.read(memory).map(drop)
    }

    fn next_packed(&mut self) -> Option<Event> {
        let fresh = self.packed.find_map(|it| self.reader.take(it))?;
        Some(Event {
            kind: Kind::Ping,
            name: fresh.ping.driver,
            body: fresh.ping.body,
            time_ms: Some(fresh.ping.time_ms),
            is_outdated: fresh.is_outdated,
            position: Position {
                // A reader that goes on from here must get the rest of the pack.
                sequence: self.position.sequence - u64::from(self.packed.len() > 0),
                ..self.position
            },
        })
    }

    async fn advance(&mut self) -> Result<Option<Event>, Cause> {
        let Some((messages, count)) = &mut self.consumer else {
            return self.reopen().await;
        };
        let message = match self.held.take() {
            Some(message) => message,
            None => {
                let message = messages.next().await.ok_or("the consumer has ended")??;
                *count += 1;
                message
            }
        };
        let info = message.info()?;
        let (sequence, saved_us) = (info.stream_sequence, unix_us(info.published));
        if info.consumer_sequence != *count || sequence < self.position.sequence {
            return Err("a message was lost on its way".into());
        }
        // A consumer begins with the last message that was read.
        if sequence == self.position.sequence {
            let has_time = self.position.existed_us > self.created_us;
            let is_another = has_time && saved_us > self.position.existed_us + LATER_US;
            return Ok(is_another.then(|| self.start_over()));
        }
        if let Some(missed) = self.skip_to(sequence) {
            self.held = Some(message);
            return Ok(Some(missed));
        }
        self.position.sequence = sequence;
        self.position.existed_us = self.position.existed_us.max(saved_us);
        Ok(self.read(message.message))
    }

    async fn reopen(&mut self) -> Result<Option<Event>, Cause> {
        let messages = consume(&self.context, &self.stream, self.position.sequence).await?;
        let stream = self.context.get_stream(&self.stream).await?;
        let info = stream.cached_info();
        self.created_us = unix_us(info.created);
        // While there is no leader, a replica that is behind may answer.
        let is_led = (info.cluster.as_ref()).is_none_or(|it| it.leader.is_some());
        if self.created_us > self.position.existed_us
            || is_led && info.state.last_sequence < self.position.sequence
        {
            return Ok(Some(self.start_over()));
        }
        // A stream that has dropped everything gives no message that would show the gap.
        let missed = self.skip_to(info.state.first_sequence);
        if missed.is_none() {
            self.consumer = Some((messages, 0));
        }
        Ok(missed)
    }

    fn start_over(&mut self) -> Event {
        (self.position.sequence, self.position.existed_us) = (0, self.created_us);
        self.consumer = None;
        self.missed(None)
    }

    /// Gives word of the messages before this one that have not been read.
    fn skip_to(&mut self, sequence: u64) -> Option<Event> {
        let count = sequence.saturating_sub(self.position.sequence + 1);
        self.position.sequence += count;
        (count > 0).then(|| self.missed(Some(count)))
    }

    fn missed(&self, messages: Option<u64>) -> Event {
        let stream = &self.stream;
        tracing::warn!(stream, messages, "the stream has lost unread events");
        Event {
            kind: Kind::Missed,
            name: stream.clone(),
            body: json!({ "messages": messages }).to_string().into(),
            time_ms: None,
            is_outdated: false,
            position: self.position,
        }
    }

    /// Gives `None` for a pack, and for whatever else the stream holds.
    fn read(&mut self, message: async_nats::Message) -> Option<Event> {
        let (kind, name) = message
            .subject
            .strip_prefix(&self.prefix)?
            .split_once('.')?;
        if kind == "pings" {
            let pack = Pack::read(message.payload);
            let pack = pack.inspect_err(|cause| tracing::warn!(%cause, "cannot read a pack"));
            self.packed = pack.ok()?.pings.into_iter();
            return None;
        }
        let time_ms = (message.headers.as_ref()).and_then(|it| it.get("Homing-Time-Ms"));
        Some(Event {
            kind: Kind::PUBLISHED.into_iter().find(|it| it.name() == kind)?,
            name: percent_decode_str(name).decode_utf8().ok()?.into(),
            time_ms: time_ms.and_then(|it| it.as_str().parse().ok()),
            body: message.payload,
            is_outdated: false,
            position: self.position,
        })
    }
}

fn unix_us(time: impl Into<SystemTime>) -> u64 {
    (time.into().duration_since(UNIX_EPOCH)).map_or(0, |it| it.as_micros() as u64)
}

async fn consume(context: &Context, stream: &str, from: u64) -> Result<pull::Stream, Cause> {
    let config = pull::Config {
        deliver_policy: DeliverPolicy::ByStartSequence {
            start_sequence: from.max(1),
        },
        ack_policy: AckPolicy::None,
        inactive_threshold: 30 * HEARTBEAT,
        num_replicas: 1,
        memory_storage: true,
        ..Default::default()
    };
    let consumer = context.create_consumer_on_stream(config, stream).await?;
    let messages = consumer.stream().max_messages_per_batch(1000);
    Ok(messages
        .max_bytes_per_batch(PULL_BYTES)
        .heartbeat(HEARTBEAT)
        .expires(10 * HEARTBEAT)
        .messages()
        .await?)
}
