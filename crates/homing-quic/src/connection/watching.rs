//! What a client's session shows to its [watcher](crate::watch).

use super::Connection;
use crate::paths::ClientPaths;
use crate::planner::plan::SILENCE;
use crate::watch::Post;
use crate::{Doubt, Kind, Load, Path, Time};

impl Connection {
    /// Client: `None` unless it is open, and answered on a UDP port by one of Homing's servers.
    pub(crate) fn post(&self, now: Time) -> Option<Post> {
        self.post_at(now, self.answered_port()?)
    }

    /// Client: where it stood when it fell silent. A word may yet come there.
    pub(crate) fn silent_post(&self, now: Time) -> Option<Post> {
        self.post_at(now, self.active_port().filter(|_| self.is_silent())?)
    }

    fn post_at(&self, now: Time, (path, port): (Path, u32)) -> Option<Post> {
        let paths = self.paths.as_client()?;
        if !(self.homing && self.is_established() && Kind::of(port) == Kind::Udp) {
            return None;
        }
        let (id, token) = self.peer_ids.with_token(self.paths.active()?.id)?;
        // A keep-alive that is soon due anyway is not worth sparing. Nor is one on a lossy path, where
        // only the backend's answer shows how many of its packets are missing.
        let shown = self.idle.way_shown();
        // Nor is there one to spare while a full fleet has them stopped.
        let load = self.fleet_load(now);
        let is_wanted = load == Load::Normal || load == Load::Busy && now >= self.load.spared_until;
        let gap = (paths.keep_alive().filter(|_| is_wanted))
            .filter(|&gap| shown + 2 * gap < self.idle.keep_alive_at() && !paths.has_gaps());
        let ask_by = gap.map(|gap| shown + gap.saturating_sub(self.recovery.ack_wait()));
        Some(Post {
            port,
            network: path.network,
            id: id[..].try_into().ok()?,
            token,
            is_hushed: self.is_hushed(now),
            is_unmetered: false,
            ask_by: ask_by.unwrap_or(Time::NEVER),
            awaits_answer: !self.data.sent.packets.is_empty(),
        })
    }

    /// Client: a balancer has answered a watch that left at this time. If that is late, and nothing has
    /// answered by any other way, the silence is a queue, which a search would only lengthen.
    pub(crate) fn on_way_shown(&mut self, now: Time, at: Time) {
        self.idle.watch_answered = at;
        if self.is_silent() && now - at >= SILENCE {
            self.load.on_queue_found(now, now - at);
            self.with_client_paths(now, ClientPaths::on_queue_found);
        }
    }

    /// Client: whether the datagram is a doubt about this session's backend. It is not acted on.
    pub(crate) fn peek_doubt(&self, datagram: &[u8]) -> Option<Doubt> {
        self.peer_ids.read_doubt(datagram.last_chunk()?)
    }
}
