//! The idle timeout, and the packets that a client sends into silence (RFC 9000 §10.1).

use std::time::Duration;

use crate::config::USUAL_KEEP_ALIVE;
use crate::parameters::Parameters;
use crate::paths::Questions;
use crate::recovery::SentLog;
use crate::{Load, Time, TransportConfig};

/// A dead backend's reset needs a packet to answer once the balancers have reached their verdict.
/// If a client has sent none between these two times after an unacknowledged one, it sends one.
const RESET_WINDOW: (Duration, Duration) = (Duration::from_millis(650), Duration::from_millis(900));
/// The verdict on a silent backend takes 12 s, and its reset is due within 15 s. So from this long
/// after an unacknowledged packet, a client is never quiet for longer than an outage.
const SILENT_VERDICT: Duration = Duration::from_secs(13);
/// A silence longer than this is an outage, and is left to the probe timeouts.
pub(super) const OUTAGE: Duration = Duration::from_secs(2);
/// How often a client that awaits an answer pings: as a rule, and while the fleet is busy or full.
const AWAITING_GAP: Duration = Duration::from_secs(1);
const LOADED_AWAITING_GAP: Duration = Duration::from_secs(5);
/// How often a client that has urgent data asks whether an outage has ended.
const URGENT_GAP: Duration = Duration::from_millis(400);
/// The quiet before each ping while a lasting stream's question has no reply. None may be due, so
/// these soon end, and let the phone's radio sleep.
const REPLY_GAPS_S: [u64; 3] = [1, 2, 4];
/// A session that has been asked to move pings more often this many times, and then costs what an idle one does.
const HURRIED_PINGS: u8 = 20;

#[derive(Debug)]
pub(super) struct Idle {
    timeout: Duration,
    keep_alive: Duration,
    /// A shorter keep-alive in milliseconds, and how many more times it applies.
    hurry: (u16, u8),
    since: Time,
    sent_since_receive: bool,
    pub awaits_answer: bool,
    pub is_urgent: bool,
    /// How many of the `REPLY_GAPS_S` have begun, while a reply is awaited. The question begins the first.
    pub reply_gaps: Option<u8>,
    last_sent: Time,
    /// When it last sent from any other port than the active one.
    pub last_probe: Time,
    /// When a download that has stopped short is asked after.
    stall_check: Time,
    /// When the last watch left that a balancer has answered.
    pub watch_answered: Time,
}

impl Idle {
    pub fn new(now: Time, config: &TransportConfig, is_client: bool) -> Self {
        Self {
            timeout: if config.idle_timeout.is_zero() {
                Duration::MAX
            } else {
                config.idle_timeout
            },
            keep_alive: config
                .keep_alive
                .filter(|_| is_client)
                .unwrap_or(Duration::MAX),
            hurry: (0, 0),
            since: now,
            sent_since_receive: false,
            awaits_answer: false,
            is_urgent: false,
            reply_gaps: None,
            last_sent: now,
            last_probe: now,
            stall_check: Time::NEVER,
            watch_answered: Time::ZERO,
        }
    }

    /// A keep-alive is longer than usual only by what both ends add to the timeout, so that P3 holds.
    pub fn agree(&mut self, own_extra: Duration, peer: &Parameters) {
        if peer.idle_timeout_ms > 0 {
            self.timeout = (self.timeout).min(Duration::from_millis(peer.idle_timeout_ms));
        }
        let extra = own_extra.min(Duration::from_millis(peer.extra_idle_ms));
        if self.keep_alive != Duration::MAX {
            let usual = match peer.homing {
                true => USUAL_KEEP_ALIVE.min(self.timeout / 2),
                false => self.timeout / 2,
            };
            self.keep_alive = self.keep_alive.min(usual + extra);
        }
        self.timeout = self.timeout.saturating_add(extra);
    }

    pub fn ping_at_least_every(&mut self, gap: Duration) {
        self.hurry = (gap.as_millis() as u16, HURRIED_PINGS);
    }

    fn keep_alive(&self) -> Duration {
        match self.hurry {
            (millis, 1..) => self.keep_alive.min(Duration::from_millis(millis.into())),
            _ => self.keep_alive,
        }
    }

    pub fn keep_alive_at(&self) -> Time {
        self.last_sent + self.keep_alive()
    }

    /// When the way to the fleet was last known to work. Only what is heard shows that.
    pub fn way_shown(&self) -> Time {
        self.last_sent.min(self.since).max(self.watch_answered)
    }

    pub fn since(&self) -> Time {
        self.since
    }

    pub fn timeout(&self) -> Duration {
        self.timeout
    }

    pub fn on_received(&mut self, now: Time) {
        (self.since, self.sent_since_receive) = (now, false);
    }

    /// A full packet promises another. If none comes by `deadline`, a NAT may have rebound, and
    /// only a packet from the client can tell the server where it is.
    pub fn expect_more_by(&mut self, deadline: Time) {
        self.stall_check = deadline;
    }

    fn reply_gap(&self) -> Duration {
        let gap_s =
            (self.reply_gaps).and_then(|it| REPLY_GAPS_S.get(usize::from(it).checked_sub(1)?));
        gap_s.map_or(Duration::MAX, |&it| Duration::from_secs(it))
    }

    pub fn on_sent(&mut self, now: Time, eliciting: bool) {
        if let Some(begun) = self.reply_gaps
            && (begun == 0 || now >= self.last_sent + self.reply_gap())
        {
            self.reply_gaps = Some(begun + 1);
        }
        if now >= self.keep_alive_at() {
            self.hurry.1 = self.hurry.1.saturating_sub(1);
        }
        // An acknowledgement keeps a NAT binding too, and shows that the peer was just heard.
        self.last_sent = now;
        if eliciting {
            self.stall_check = Time::NEVER;
        }
        if eliciting && !std::mem::replace(&mut self.sent_since_receive, true) {
            self.since = now;
        }
    }

    pub fn deadline(&self, probe_timeout: Duration) -> Time {
        self.since + self.timeout.max(3 * probe_timeout)
    }

    /// `load` gives what was known of the fleet's load at a time. A `quick` keep-alive yields to a full fleet,
    /// and to a busy one until `spared_until`.
    pub fn ping_at(
        &self,
        quick: Option<Duration>,
        spared_until: Time,
        load: impl Fn(Time) -> Load,
    ) -> Time {
        // A packet that is unanswered has timers of its own, which back off.
        let gap = match self.awaits_answer && !self.sent_since_receive {
            true if load(self.last_sent) == Load::Normal => AWAITING_GAP,
            true => LOADED_AWAITING_GAP,
            false if self.reply_gaps.is_none() || self.sent_since_receive => Duration::MAX,
            false if load(self.last_sent) == Load::Normal => self.reply_gap(),
            false => Duration::MAX,
        };
        let is_wanted = self.keep_alive != Duration::MAX && !self.sent_since_receive;
        let quick = quick.filter(|_| is_wanted && load(self.last_sent) < Load::Full);
        let quick_at = self.way_shown() + quick.unwrap_or(Duration::MAX);
        let quick_at = match load(self.last_sent) {
            Load::Normal => quick_at,
            _ => quick_at.max(spared_until),
        };
        let urgent_at = match self.is_urgent && self.sent_since_receive {
            true if load(self.last_sent) == Load::Normal => {
                (self.last_sent + URGENT_GAP).max(self.since + OUTAGE)
            }
            _ => Time::NEVER,
        };
        let asked_at = self.stall_check.min(quick_at).min(urgent_at);
        (self.last_sent + self.keep_alive().min(gap)).min(asked_at)
    }

    /// When a packet must leave for a dead backend's reset to answer. It need hold only padding:
    /// one that asked for an answer would need following up in its turn, and on a path that has
    /// grown slow those would breed until they kept it so.
    ///
    /// Any unanswered packet or challenge, on any path, may be the first that a dead backend missed:
    /// what was heard since may have left the backend before it died.
    pub fn follow_up_at(&self, log: &SentLog, challenges: &Questions) -> Time {
        let packets = &log.packets;
        let first = packets.partition_point(|packet| self.is_followed_up(packet.time));
        let challenge =
            (challenges.unacknowledged(log.largest_acked)).find(|&sent| !self.is_followed_up(sent));
        let questions = packets
            .get(first)
            .map(|it| it.time)
            .into_iter()
            .chain(challenge);
        questions
            .min()
            .map_or(Time::NEVER, |sent| sent + RESET_WINDOW.1)
    }

    /// The same for a backend that has vanished. Probe timeouts send that often by themselves,
    /// unless the fleet is full.
    pub fn late_follow_up_at(&self, log: &SentLog) -> Time {
        let quiet_until = self.last_sent.max(self.last_probe) + OUTAGE;
        (log.packets.first()).map_or(Time::NEVER, |oldest| {
            quiet_until.max(oldest.time + SILENT_VERDICT)
        })
    }

    /// No timeout watches a challenge that no leg will repeat, so a ping follows it.
    pub fn ping_after_challenge(&self, sent: Option<Time>) -> Time {
        let waiting = sent.filter(|&sent| !self.is_followed_up(sent));
        waiting.map_or(Time::NEVER, |sent| sent + RESET_WINDOW.1)
    }

    fn is_followed_up(&self, question: Time) -> bool {
        question + RESET_WINDOW.0 <= self.last_sent.max(self.last_probe)
    }
}

impl super::Connection {
    pub(crate) fn is_keep_alive_due(&self, now: Time) -> bool {
        self.close_reason().is_none() && now >= self.idle.keep_alive_at()
    }

    /// Sends its keep-alive now, if that is at least half due.
    pub(crate) fn keep_alive_early(&mut self, now: Time) {
        if self.close_reason().is_none() && now >= self.idle.last_sent + self.idle.keep_alive() / 2
        {
            self.ping();
        }
    }

    /// When it first asked for an answer, if it has heard nothing since.
    pub(crate) fn unanswered_since(&self) -> Option<Time> {
        self.idle.sent_since_receive.then_some(self.idle.since)
    }
}
