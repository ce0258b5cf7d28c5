//! Traces of sessions in qlog 0.3, as JSON text sequences (RFC 7464).

mod packets;
mod recovery;
mod writer;

use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::{Duration, Instant, UNIX_EPOCH};

use homing_quic::{
    ConnectionId, Direction, Observer, Observers, Plaintext, RecoveryFigures, Route, Space, Time,
};
use parking_lot::Mutex;
use serde_json::{Value, json};

use self::recovery::RecoveryEvents;
use self::writer::TraceFile;
use crate::Session;

/// Each file counts as this much more than it holds, so that a limit on bytes bounds the files too.
const FILE_BYTES: u64 = 64 << 10;

/// A name, and its data.
type Event = (&'static str, Value);

/// Writes `ID.sqlog` for each session that it is given, until its time or its bytes are spent.
/// Clones share those.
#[derive(Clone)]
pub struct Trace {
    directory: Arc<Path>,
    title: Arc<str>,
    left: Arc<Mutex<Allowance>>,
}

struct Allowance {
    bytes: u64,
    until: Option<Instant>,
}

impl Trace {
    /// The directory must exist. Each file's header has the title.
    pub fn new(directory: &Path, title: &str, bytes: u64) -> Self {
        Self {
            directory: directory.into(),
            title: title.into(),
            left: Arc::new(Mutex::new(Allowance { bytes, until: None })),
        }
    }

    /// Replaces any earlier limit on its time.
    pub fn end_after(&self, time: Duration) {
        self.left.lock().until = Some(Instant::now() + time);
    }

    pub fn has_ended(&self) -> bool {
        !self.spend(0)
    }

    pub fn directory(&self) -> &Path {
        &self.directory
    }

    pub fn file_of(&self, session: ConnectionId) -> PathBuf {
        self.directory.join(format!("{session:?}.sqlog"))
    }

    /// Follows a server's session from now on, in place of any trace that did.
    pub fn follow(&self, session: &Session) {
        let observer = self.observer(session.id());
        session.with_connection(|it| it.set_observer(observer));
    }

    fn observer(&self, session: ConnectionId) -> Box<dyn Observer> {
        Box::new(SessionTrace {
            trace: self.clone(),
            session,
            file: (self.spend(FILE_BYTES)).then(|| TraceFile::new(&self.file_of(session))),
            began: None,
            recovery: RecoveryEvents::default(),
        })
    }

    fn spend(&self, bytes: u64) -> bool {
        let mut left = self.left.lock();
        left.bytes = left.bytes.saturating_sub(bytes);
        left.bytes > 0 && left.until.is_none_or(|it| Instant::now() < it)
    }
}

/// Traces every session from its first packet, with no limit.
pub(super) fn observers(directory: &Path) -> Observers {
    let trace = Trace::new(directory, "homing", u64::MAX);
    Box::new(move |id| Some(trace.observer(id)))
}

struct SessionTrace {
    trace: Trace,
    session: ConnectionId,
    /// `None` once the trace has ended.
    file: Option<Arc<TraceFile>>,
    began: Option<Time>,
    recovery: RecoveryEvents,
}

impl SessionTrace {
    fn note(&mut self, now: Time, (name, data): Event) {
        if self.began.is_none() {
            self.write(json!({
                "qlog_version": "0.3",
                "qlog_format": "JSON-SEQ",
                "title": *self.trace.title,
                "trace": {
                    "vantage_point": {"type": "server"},
                    "common_fields": {
                        "group_id": format!("{:?}", self.session),
                        "time_format": "relative",
                        "reference_time": millis(UNIX_EPOCH.elapsed().unwrap_or_default()),
                    },
                },
            }));
        }
        let time = millis(now - *self.began.get_or_insert(now));
        self.write(json!({"time": time, "name": name, "data": data}));
    }

    fn write(&mut self, record: Value) {
        let record = format!("\x1e{record}\n");
        (self.file).take_if(|file| !(self.trace.spend(record.len() as u64) && file.queue(record)));
    }
}

impl Observer for SessionTrace {
    fn packet(&mut self, now: Time, direction: Direction, route: Route, packet: Plaintext<'_>) {
        if (direction, packet.space) == (Direction::Received, Space::Data) {
            self.recovery.on_received(packet.payload);
        }
        self.note(now, packets::event(direction, route, packet));
    }

    fn recovery(&mut self, now: Time, figures: &RecoveryFigures) -> bool {
        for event in self.recovery.compare(figures) {
            self.note(now, event);
        }
        self.file.is_some()
    }
}

fn millis(time: Duration) -> f64 {
    time.as_micros() as f64 / 1000.0
}
