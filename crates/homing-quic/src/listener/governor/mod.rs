//! What a worker that is short of CPU holds back, serves and refuses (P11).
//!
//! It reads every datagram, since refusing one costs a small part of serving it. One figure decides
//! all: a datagram's [age](pace). A little of it puts uploads on credit. With more, new clients and
//! then sessions are told [when to return](diary). So the queue stays short, no phone takes the
//! worker for dead, and the worker never idles. See `journal/one-governor.md`.

mod diary;
mod pace;
mod quota;
mod shares;

use std::net::SocketAddr;
use std::time::Duration;

use self::diary::Diary;
pub use self::pace::Pace;
pub use self::shares::Admitted;
use self::shares::Share;
use super::Listener;
use super::runs::short_id;
use crate::{DropReason, IdIssuer, Route, Time, notice};

/// A datagram this long belongs to an upload or a handshake.
const LARGE: usize = 1000;
/// The ages from which a worker that is behind refuses each kind of datagram.
const MESSAGES: Duration = Duration::from_millis(30);
const NEWCOMERS: Duration = Duration::from_millis(50);
const UPLOADS: Duration = Duration::from_millis(60);
const MOVES: Duration = Duration::from_millis(70);
/// A session that returns at its time may be this much older.
const RETURNED: Duration = Duration::from_millis(20);
/// With this share of uploads' datagrams, no session is refused. Credit holds those, and they take their queue with them.
const MOSTLY_UPLOADS: f32 = 0.2;
/// A session that is let in stays in for this long, so that its exchange finishes.
const PASS: Duration = Duration::from_millis(500);
/// One address is not told again sooner.
const RETOLD: Duration = Duration::from_millis(20);
/// A worker whose queue outgrows all those ages answers only so many packets for each session that it
/// lets in, once it has answered the second figure. Otherwise it could do nothing but refuse.
const NOTICES: u32 = 3;
const MOST_DEBT: u32 = 256;
/// The worker counts as refusing for this long after it last did.
const REFUSING: Duration = Duration::from_millis(200);
/// A worker under a CPU quota empties its socket between pauses, so only they show its shortage. Credit takes
/// this part of their wait for a queue.
const QUOTAS_PART: u32 = 7;
/// Stalls can keep a quota's time by chance. A worker spends one only if it gets so many datagrams in so long,
/// so many times in a row.
const SPENDING: (u64, Duration, u8) = (20, Duration::from_millis(90), 3);

/// Where one session stands with a worker that is behind.
#[derive(Clone, Copy, Debug, Default)]
pub(super) struct Pass {
    /// When its pass ends, or else when it is to return.
    until: Time,
    /// `None` if it was let in.
    refusal: Option<Refusal>,
}

#[derive(Clone, Copy, Debug)]
struct Refusal {
    /// The low bits of the packet's number, of the time of the notice in microseconds, and the port that it went to.
    number: u32,
    told: u32,
    port: u16,
    /// A move is not held to the time that a message was given.
    is_move: bool,
}

/// What a worker has refused for lack of CPU.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Refusals {
    /// Notices that told a session when to return.
    pub messages: u64,
    pub moves: u64,
    /// Datagrams that were dropped for their age, with no notice.
    pub newcomers: u64,
    pub uploads: u64,
    /// Datagrams that were dropped unread, because even refusals could not keep up.
    pub unread: u64,
}

impl std::ops::AddAssign for Refusals {
    fn add_assign(&mut self, other: Self) {
        self.messages += other.messages;
        self.moves += other.moves;
        self.newcomers += other.newcomers;
        self.uploads += other.uploads;
        self.unread += other.unread;
    }
}

#[derive(Default)]
pub(super) struct Governor {
    pace: Pace,
    /// When the count of datagrams was last read, what it was, and how many times in a row it had risen enough.
    spending: (Time, u64, u8),
    diary: Diary,
    sessions: Share,
    newcomers: Share,
    /// The refusals that it has made since it last let so many in, less their allowance.
    debt: u32,
    refusing_until: Time,
    /// Of the recent runs.
    upload_share: f32,
    pub refusals: Refusals,
}

impl Governor {
    #[inline]
    pub fn is_skipping(&self) -> bool {
        self.pace.is_skipping()
    }

    fn is_spending(&mut self, now: Time, received: u64) -> bool {
        let (since, before, times) = self.spending;
        if now - since >= SPENDING.1 {
            let is_enough = received - before >= SPENDING.0;
            self.spending = (now, received, u8::from(is_enough) * times.saturating_add(1));
        }
        self.spending.2 >= SPENDING.2
    }

    pub fn on_handshake_begun(&mut self) {
        self.newcomers.begun += 1;
    }

    /// A client has had a Retry, because the lobby has more than the worker can serve.
    pub fn on_put_off(&mut self) {
        self.newcomers.put_off += 1;
    }

    /// Whether sessions are being refused, or soon would be.
    pub fn is_crowded(&self, now: Time) -> bool {
        now < self.refusing_until || (self.pace.is_behind(now) && self.pace.age() > MESSAGES)
    }
}

impl<I: IdIssuer + ?Sized> Listener<I> {
    /// Call it before each batch of datagrams, even an empty one, with how long they may have waited.
    pub fn begin_turn(&mut self, now: Time, wait: Duration) {
        let governor = &mut self.governor;
        governor.pace.on_turn(now, wait);
        let age = governor.pace.is_behind(now).then(|| governor.pace.age());
        governor.sessions.review(now, age);
        governor.newcomers.review(now, age);
        let is_spending = governor.is_spending(now, self.stats.datagrams_received);
        let paused = governor.pace.wait_for_quota(now) / QUOTAS_PART * u32::from(is_spending);
        let queue = governor.pace.queue(now).max(paused);
        let is_refusing = now < governor.refusing_until;
        self.on_own_queue(now, queue, is_refusing);
    }

    /// Call it between other long pieces of work, so that they do not pass for a stall.
    pub fn on_step(&mut self, now: Time) {
        self.governor.pace.on_step(now);
    }

    /// The worker has nothing at all to do.
    pub fn on_rest(&mut self) {
        self.governor.pace.on_rest();
    }

    /// Whether the worker has lately had more to do than it could.
    pub fn is_behind(&self, now: Time) -> bool {
        self.governor.pace.is_behind(now)
    }

    /// Whose datagrams the worker wants its balancers to let through.
    pub fn admitted(&self) -> Admitted {
        Admitted {
            sessions: self.governor.sessions.get(),
            newcomers: self.governor.newcomers.get(),
        }
    }

    pub(super) fn withheld_percent(&self) -> u8 {
        let admitted = self.admitted();
        (100.0 * (1.0 - admitted.sessions.min(admitted.newcomers))).ceil() as u8
    }

    /// How long this turn's datagrams have waited for work, and whether that is too long to read them.
    pub fn age(&self) -> (Duration, bool) {
        (self.governor.pace.age(), self.governor.is_skipping())
    }

    /// Whether to serve a run of datagrams. Otherwise they have been counted, and perhaps answered.
    #[inline]
    pub(super) fn lets_in(&mut self, now: Time, route: Route, run: &[&mut [u8]]) -> bool {
        let (true, Some(last)) = (self.is_behind(now), run.last()) else {
            return true;
        };
        let is_served = self.judge(now, route, last, run.len() as u64);
        if !is_served {
            self.stats.datagrams_received += run.len() as u64;
            self.stats.dropped[DropReason::Overloaded as usize] += run.len() as u64;
            run.iter().for_each(|it| self.gauge.on_arrival(it));
        }
        is_served
    }

    fn judge(&mut self, now: Time, route: Route, datagram: &[u8], count: u64) -> bool {
        let governor = &mut self.governor;
        let age = governor.pace.age();
        let Some(id) = short_id(datagram) else {
            let is_refused = age >= NEWCOMERS && is_newcomer(datagram);
            governor.newcomers.refused += u32::from(is_refused);
            governor.newcomers.let_in += u32::from(!is_refused);
            governor.refusals.newcomers += count * u64::from(is_refused);
            return !is_refused;
        };
        if governor.is_skipping() {
            governor.sessions.refused += u32::from(datagram.len() < LARGE);
            governor.refusals.unread += count;
            return false;
        }
        let Some((key, serial)) = self.directory.find(id) else {
            return true;
        };
        let slot = &mut self.slots[key as usize];
        let is_move = slot.session.route().remote != route.remote;
        let is_upload = !is_move && datagram.len() >= LARGE;
        governor.upload_share += (f32::from(is_upload) - governor.upload_share) / 128.0;
        let Pass { until, refusal } = slot.pass;
        if (refusal.is_none() && now < until) || slot.handshake.is_some() {
            return true;
        }
        if is_upload {
            governor.refusals.uploads += count * u64::from(age >= UPLOADS);
            return age < UPLOADS;
        }
        let is_back = refusal.is_some() && now >= until;
        let most = if is_move { MOVES } else { MESSAGES } + RETURNED * u32::from(is_back);
        if age < most || governor.upload_share > MOSTLY_UPLOADS {
            (slot.pass.until, slot.pass.refusal) = (now + PASS, None);
            governor.diary.on_let_in(now);
            governor.sessions.let_in += 1;
            governor.debt = governor.debt.saturating_sub(NOTICES);
            return true;
        }
        governor.sessions.refused += 1;
        if governor.debt >= MOST_DEBT && age >= MOVES + RETURNED {
            governor.refusals.unread += count;
            return false;
        }
        governor.debt = (governor.debt + 1).min(MOST_DEBT);

        // Only the phone's own newest packet can earn it a wait, so a forgery or a replay hushes nobody.
        let Some((number, asks)) = slot.session.look_into(now, datagram) else {
            return false;
        };
        if !asks {
            return true;
        }
        let (number, told) = (number as u32, now.as_micros() as u32);
        let is_new = refusal.is_none_or(|it| number.wrapping_sub(it.number) as i32 > 0);
        let standing = refusal.filter(|it| now < until && (it.is_move || !is_move || !is_new));
        match standing {
            Some(it) if it.is_fresh(told, route.remote) => return false,
            Some(_) => {}
            None if is_new => slot.pass.until = governor.diary.book(now, is_move),
            None => return false,
        }
        slot.pass.refusal = Some(Refusal {
            number: refusal.filter(|_| !is_new).map_or(number, |it| it.number),
            told,
            port: route.remote.port(),
            is_move: standing.map_or(is_move, |it| it.is_move),
        });
        governor.pace.on_refusal(now);
        governor.refusing_until = now + REFUSING;
        match is_move {
            true => governor.refusals.moves += 1,
            false => governor.refusals.messages += 1,
        }
        let wait = slot.pass.until - now;
        if let Some((_, token)) = self.directory.issuer.mint(serial) {
            let notice = notice::refuse(&token, datagram, wait, notice::By::Owner);
            self.reply(route, notice.into());
        }
        false
    }
}

impl Refusal {
    fn is_fresh(self, now_micros: u32, to: SocketAddr) -> bool {
        let since = Duration::from_micros(now_micros.wrapping_sub(self.told).into());
        self.port == to.port() && since < RETOLD
    }
}

/// Whether a long header's ID is none of ours, so that no work has been spent on its sender.
fn is_newcomer(datagram: &[u8]) -> bool {
    datagram.get(5) != Some(&(crate::SERVER_ID_LEN as u8))
}
