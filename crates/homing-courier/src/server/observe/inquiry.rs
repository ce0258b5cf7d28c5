//! An operator's question about one driver, and a backend's answer.

use std::fmt;
use std::net::SocketAddr;
use std::path::Path;
use std::time::Duration;

use homing::Session;
use serde::{Deserialize, Serialize};

pub use super::drops::{DropView, Witness};
use crate::{Courier, Name};

pub const LONGEST_TRACE: Duration = Duration::from_secs(3600);
/// What one trace may write on one backend.
pub const TRACE_BYTES: u64 = 32 << 20;
/// An answer shows this many sessions, the newest first, and this many uploads of each.
const MOST_SHOWN: usize = 8;

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Inquiry {
    pub driver: String,
    /// Traces the driver's sessions for this long from now, later ones included. Zero ends a trace.
    pub trace_for: Option<Duration>,
}

/// What an operator sends. The answer is a list of [`Finding`]s.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Question {
    #[serde(flatten)]
    pub inquiry: Inquiry,
    /// cf46680e neither asks for them nor gives them.
    #[serde(default)]
    pub with_drops: bool,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(untagged)]
pub enum Finding {
    Session(SessionView),
    Drop(DropView),
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct SessionView {
    pub session: String,
    pub application: String,
    pub age_s: Option<u64>,
    pub heard_ms_ago: u64,
    pub network: Option<String>,
    /// The one in use is first.
    pub paths: Vec<PathView>,
    pub moves: u32,
    pub packets_in: u64,
    pub packets_in_lost: u64,
    pub packets_out: u64,
    pub packets_out_lost: u64,
    pub uploads: Vec<UploadView>,
    /// The file that it is being traced to.
    pub qlog: Option<String>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct PathView {
    pub peer: SocketAddr,
    pub tcp: bool,
    /// The latest that the backend has measured.
    pub rtt_ms: u64,
}

/// Packets and moves are the session's, since the upload began.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct UploadView {
    pub delivery: String,
    pub name: Option<String>,
    pub bytes: u64,
    pub received: u64,
    pub resumed_at: Option<u64>,
    pub waiting_for: String,
    pub network_ms: u64,
    pub backend_ms: u64,
    pub store_ms: u64,
    pub longest_gap_ms: u64,
    pub packets: u64,
    pub packets_lost: u64,
    pub moves: u32,
}

impl Courier {
    /// Like [`Self::answer`], and adds what this backend knows of the driver's earlier sessions if that is asked.
    pub fn findings(
        &self,
        question: &Question,
        traces: Option<&Path>,
    ) -> Result<Vec<Finding>, String> {
        let sessions = self.answer(&question.inquiry, traces)?;
        let driver = question
            .inquiry
            .driver
            .parse()
            .ok()
            .filter(|_| question.with_drops);
        let drops = driver.into_iter().flat_map(|it| self.drops(&it));
        let sessions = sessions.into_iter().map(Finding::Session);
        Ok(sessions.chain(drops.map(Finding::Drop)).collect())
    }

    fn drops(&self, driver: &Name) -> Vec<DropView> {
        let lines = self.0.roster.lock().sessions(driver).to_vec();
        let mut drops = self.0.records.drops.of(driver);
        for (_, line) in lines.iter().rev().take(MOST_SHOWN) {
            let protocol = &line.state.lock().protocol;
            let age_s = protocol.age_s(line.clock.now_us());
            drops.extend(DropView::of_history(protocol.history(), age_s));
        }
        drops
    }

    /// Gives the driver's sessions here. A trace gets a folder in `traces`, so this may block on the disk.
    /// Give none if every session is traced anyway.
    pub fn answer(
        &self,
        inquiry: &Inquiry,
        traces: Option<&Path>,
    ) -> Result<Vec<SessionView>, String> {
        let driver: Name = inquiry.driver.parse().map_err(|it| format!("{it}"))?;
        let records = &self.0.records;
        let is_new_trace = match (inquiry.trace_for, traces) {
            (None, _) => false,
            (Some(_), None) => return Err("it traces every session already".into()),
            (Some(time), Some(root)) => (records.traces.set(&driver, time, root))
                .map_err(|error| format!("cannot trace in {}: {error}", root.display()))?,
        };

        let roster = self.0.roster.lock();
        let (lines, tunnels) = (
            roster.sessions(&driver).to_vec(),
            roster.tunnels.covered(&driver, u64::MAX),
        );
        drop(roster);
        let trace = records.traces.running(&driver);
        let view = |session: &Session| {
            trace
                .iter()
                .filter(|_| is_new_trace)
                .for_each(|it| it.follow(session));
            let qlog = trace
                .as_ref()
                .map(|it| it.file_of(session.id()).display().to_string());
            SessionView {
                qlog,
                ..SessionView::new(session)
            }
        };
        let own = lines.iter().rev().map(|(visit, line)| {
            let state = &mut *line.state.lock();
            records.follow_uploads(line, state);
            let uploads = state.timed.iter().take(MOST_SHOWN);
            SessionView {
                age_s: Some((line.clock.now_us() - visit.since_us) / 1_000_000),
                network: state.protocol.network().map(|it| it.as_str().into()),
                uploads: uploads.map(|it| it.describe(&line.session)).collect(),
                ..view(&line.session)
            }
        });
        let others = tunnels.iter().rev().map(|it| view(&it.session));
        Ok(own.chain(others).take(MOST_SHOWN).collect())
    }
}

impl SessionView {
    fn new(session: &Session) -> Self {
        session.look(|it, now| {
            let (stats, active) = (it.stats(), it.recovery_figures());
            let routes = [(it.route(), active.latest_rtt)]
                .into_iter()
                .chain(it.standby_routes(now));
            let paths = routes.map(|(route, rtt)| PathView {
                peer: route.peer(),
                tcp: route.is_reliable(),
                rtt_ms: rtt.as_millis() as u64,
            });
            Self {
                session: format!("{:?}", it.first_id()),
                application: String::from_utf8_lossy(it.alpn()).into(),
                age_s: None,
                heard_ms_ago: it.heard_ago(now).as_millis() as u64,
                network: None,
                paths: paths.take(MOST_SHOWN).collect(),
                moves: stats.moves,
                packets_in: active.peer_packets,
                packets_in_lost: active.peer_packets_lost,
                packets_out: stats.packets_sent,
                packets_out_lost: stats.packets_lost,
                uploads: Vec::new(),
                qlog: None,
            }
        })
    }
}

/// What the phone chose is quoted, so that it cannot pass for other output.
impl fmt::Display for SessionView {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "session   {} ({})", self.session, self.application)?;
        self.age_s
            .iter()
            .try_for_each(|it| write!(f, ", {it} s old"))?;
        writeln!(f, ", heard {} ms ago", self.heard_ms_ago)?;
        (self.network.iter()).try_for_each(|it| writeln!(f, "network   {it:?}"))?;
        for (index, PathView { peer, tcp, rtt_ms }) in self.paths.iter().enumerate() {
            let role = if index == 0 { "path" } else { "standby" };
            let kind = if *tcp { "TCP" } else { "UDP" };
            writeln!(f, "{role:9} {peer} by {kind}, round trip {rtt_ms} ms")?;
        }
        writeln!(f, "moves     {}", self.moves)?;
        writeln!(
            f,
            "lost      {} of {} packets from the phone, {} of {} to it",
            self.packets_in_lost, self.packets_in, self.packets_out_lost, self.packets_out
        )?;
        for it in &self.uploads {
            write!(f, "upload    {:?}", it.delivery)?;
            it.name.iter().try_for_each(|it| write!(f, " {it:?}"))?;
            let ms = it.network_ms + it.backend_ms + it.store_ms;
            writeln!(
                f,
                ": {} of {} bytes in {ms} ms, waiting for the {}",
                it.received, it.bytes, it.waiting_for
            )?;
        }
        (self.qlog.iter()).try_for_each(|it| writeln!(f, "qlog      {it}"))
    }
}
