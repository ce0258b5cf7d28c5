//! Joins the backends' accounts of a driver's earlier sessions, and says what became of each one's backend.

use std::collections::HashSet;
use std::fmt;
use std::net::SocketAddr;

use anyhow::Result;
use homing_courier::inquiry::DropView;
use homing_fleet::admin::{NodeStatus, decode_id};
use homing_fleet::{Role, State};

use crate::config::Config;

const MOST_SHOWN: usize = 16;

#[derive(serde::Serialize)]
pub struct Dropped {
    #[serde(flatten)]
    view: DropView,
    /// The worker that the session's ID names, unless its key is too old.
    backend: Option<SocketAddr>,
    backend_now: Option<&'static str>,
}

/// The newest is first.
pub fn join(
    mut views: Vec<DropView>,
    config: &Config,
    epoch: u32,
    nodes: &[NodeStatus],
) -> Result<Vec<Dropped>> {
    let (secrets, range, mut seen) = (config.secrets()?, config.range()?, HashSet::new());
    views.sort_by_key(|it| it.ago_s);
    // A phone tells each new session of the same ends.
    views.retain(|it| it.resumed || seen.insert((it.session.clone(), it.seen_by)));
    let place = |view: DropView| {
        let id = hex::decode(&view.session).ok();
        let issuer = id.and_then(|id| decode_id(&secrets, &range, epoch, &id));
        Dropped {
            view,
            backend: issuer.as_ref().map(|it| it.worker),
            backend_now: issuer.map(|it| fate(nodes, it.worker, it.incarnation)),
        }
    };
    Ok(views.into_iter().take(MOST_SHOWN).map(place).collect())
}

fn fate(nodes: &[NodeStatus], worker: SocketAddr, of: u32) -> &'static str {
    let Some(node) = nodes.iter().find(|it| it.address == worker) else {
        return "gone";
    };
    match node.report.role {
        Role::Worker { incarnation, .. } if incarnation != of => "restarted",
        _ if node.report.state == State::Stopped => "gone",
        _ if node.suspect => "silent",
        _ => "running",
    }
}

impl fmt::Display for Dropped {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let DropView { session, ago_s, .. } = &self.view;
        writeln!(f, "dropped   {session}, {ago_s} s ago")?;
        if let Some((backend, now)) = self.backend.zip(self.backend_now) {
            writeln!(f, "was on    {backend}, now {now}")?;
        }
        self.view.fmt(f)
    }
}
