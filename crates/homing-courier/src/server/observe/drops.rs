//! What a backend remembers of its drivers' ended and interrupted sessions, for an operator who asks later.

use std::collections::VecDeque;
use std::fmt;
use std::net::SocketAddr;

use homing::quic::ConnectionId;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tokio::time::Instant;

use crate::Name;
use crate::protocol::{BackendSession, PastSession, Reason, Wait};
use crate::server::line::Line;

/// Of all drivers together. They take about 3 MB.
const MOST_KEPT: usize = 8192;
const MOST_SHOWN: usize = 32;
/// A cause may quote the phone's own words.
const MOST_CAUSE_BYTES: usize = 200;

/// One end's account of why a session ended, or did not work for a while.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct DropView {
    pub session: String,
    pub ago_s: u64,
    pub seen_by: Witness,
    pub cause: String,
    /// It was not an end.
    pub resumed: bool,
    pub lasted_s: Option<u64>,
    /// How long the phone had no session that worked.
    pub gap_ms: Option<u32>,
    pub peer: Option<SocketAddr>,
    pub network: Option<String>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum Witness {
    Phone,
    Backend,
}

#[derive(Default)]
pub(super) struct Drops(Mutex<VecDeque<Kept>>);

struct Kept {
    driver: Name,
    at: Instant,
    view: DropView,
    /// What its phone said as it began.
    history: Box<[PastSession]>,
}

impl Drops {
    pub fn note_end(&self, line: &Line, protocol: &BackendSession, mut cause: String) {
        cause.truncate(cause.floor_char_boundary(MOST_CAUSE_BYTES));
        let view = DropView {
            lasted_s: Some(protocol.age_s(line.clock.now_us())),
            ..DropView::new(line.session.id(), Witness::Backend, cause)
        };
        self.keep(line, protocol, view, protocol.history().into());
    }

    pub fn note_silence(&self, line: &Line, protocol: &BackendSession, wait: &Wait) {
        let cause = "it went unanswered, and was then heard again".into();
        let view = DropView {
            ago_s: u64::from(wait.ago_s) + u64::from(wait.millis / 1000),
            resumed: true,
            gap_ms: Some(wait.millis),
            ..DropView::new(line.session.id(), Witness::Phone, cause)
        };
        self.keep(line, protocol, view, Box::default());
    }

    /// The newest are first.
    pub fn of(&self, driver: &Name) -> Vec<DropView> {
        let kept = self.0.lock();
        let own = kept.iter().rev().filter(|it| it.driver == *driver);
        let views = own.flat_map(|it| {
            let ago_s = it.view.ago_s + it.at.elapsed().as_secs();
            let view = DropView {
                ago_s,
                ..it.view.clone()
            };
            let earlier = DropView::of_history(&it.history, ago_s + view.lasted_s.unwrap_or(0));
            std::iter::once(view).chain(earlier)
        });
        views.take(MOST_SHOWN).collect()
    }

    fn keep(
        &self,
        line: &Line,
        protocol: &BackendSession,
        mut view: DropView,
        history: Box<[PastSession]>,
    ) {
        let Some(driver) = protocol.driver().cloned() else {
            return;
        };
        view.peer = Some(line.session.peer_address());
        view.network = protocol.network().map(|it| it.as_str().into());
        let (mut kept, at) = (self.0.lock(), Instant::now());
        if kept.len() == MOST_KEPT {
            kept.pop_front();
        }
        kept.push_back(Kept {
            driver,
            at,
            view,
            history,
        });
    }
}

impl DropView {
    fn new(session: ConnectionId, seen_by: Witness, cause: String) -> Self {
        Self {
            session: format!("{session:?}"),
            ago_s: 0,
            seen_by,
            cause,
            resumed: false,
            lasted_s: None,
            gap_ms: None,
            peer: None,
            network: None,
        }
    }

    /// The phone sent it `age_s` ago.
    pub(super) fn of_history(history: &[PastSession], age_s: u64) -> impl Iterator<Item = Self> {
        history.iter().map(move |it| Self {
            ago_s: age_s + u64::from(it.ago_s),
            lasted_s: Some(it.lasted_s.into()),
            gap_ms: Some(it.gap_ms),
            ..Self::new(it.id, Witness::Phone, explain(it.reason).into())
        })
    }
}

fn explain(reason: Reason) -> &'static str {
    match reason {
        Reason::Drain => "its backend asked it to move",
        Reason::Silence => "its backend fell silent, and a new session answered first",
        Reason::Reset => "the fleet reset it, since its backend had died or forgotten it",
        Reason::Idle => "nothing was heard until its idle timeout",
        Reason::OutOfIds => "it ran out of connection IDs",
        Reason::Closed => "one end closed it",
        Reason::Start | Reason::Error => "it failed",
    }
}

impl fmt::Display for DropView {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let witness = match self.seen_by {
            Witness::Phone => "phone",
            Witness::Backend => "backend",
        };
        writeln!(f, "cause     {}, says the {witness}", self.cause)?;
        (self.lasted_s.iter()).try_for_each(|it| writeln!(f, "lasted    {it} s"))?;
        (self.gap_ms.iter()).try_for_each(|it| writeln!(f, "gap       {it} ms"))?;
        (self.network.iter()).try_for_each(|it| writeln!(f, "network   {it:?}"))?;
        (self.peer.iter()).try_for_each(|it| writeln!(f, "path      {it}"))
    }
}
