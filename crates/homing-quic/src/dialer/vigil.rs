//! The watch over a silent session, which closes it if its backend is gone.
//!
//! Silence alone cannot tell a dead backend from lost coverage. It can while the fleet is heard, in
//! balancers' doubts or in a newer session's answers on the same port, once it has outlasted any
//! pause that a backend may take (P3). The fault may also be one balancer's, so every check goes
//! by other ports too. The wait is counted in rounds in which the fleet was heard, and not by the
//! clock. See `journal/doubts.md` and `journal/liveness.md`.

use std::time::Duration;

use super::tally::Tally;
use crate::ways::Ways;
use crate::{CloseReason, Connection, Time};

/// The gap between challenges. A backend that is awake for a second is sure to get one.
const CHECK_EVERY: Duration = Duration::from_millis(900);
/// The longest that a living backend may be silent, and a margin.
const LONGEST_PAUSE: Duration = Duration::from_millis(8300);
/// After that, the fleet must be heard this many times while the session's backend is not.
const STRIKES: u8 = 3;
/// A move waits this long for the old path to bring it an ID.
const ID_PATIENCE: Duration = Duration::from_secs(10);
/// A check that is later than this may have missed a backend's waking.
const LATE_CHECK: Duration = Duration::from_millis(300);
/// An answer that takes two round trips and this was probably drawn by a repeat.
const ACK_MARGIN: Duration = Duration::from_millis(30);

#[derive(Clone, Copy)]
pub(super) struct Vigil {
    pub due: Time,
    round: Option<Round>,
    /// The rounds of the present count.
    rounds: u32,
    /// The last so many of them have had a move waiting for an ID.
    rounds_without_id: u32,
    /// One of them may have missed a waking.
    has_missed_a_round: bool,
    strikes: u8,
    last_doubt: Option<Time>,
    /// The port that it came to.
    doubting_port: u32,
    tally: Tally,
}

/// The time from one check to the next.
#[derive(Clone, Copy)]
struct Round {
    began: Time,
    /// The witness was asked on a port that the silent session used too.
    is_paired: bool,
    /// Once the witness has answered: whether it did so with no loss.
    was_prompt: Option<bool>,
}

impl Vigil {
    pub fn new(now: Time) -> Self {
        Self {
            due: now + CHECK_EVERY,
            round: None,
            rounds: 0,
            rounds_without_id: 0,
            has_missed_a_round: false,
            strikes: 0,
            last_doubt: None,
            doubting_port: 0,
            tally: Tally::default(),
        }
    }

    pub fn on_doubt(&mut self, now: Time, port: u32) {
        (self.last_doubt, self.doubting_port) = (Some(now), port);
        self.tally.on_doubt(port);
    }

    /// The doubt that a later packet draws may come in the next round.
    pub fn on_sent(&mut self, now: Time, port: u32) {
        if self.round.is_some_and(|it| now < it.began + LATE_CHECK) {
            self.tally.on_check(port);
        }
    }

    /// Notes what has been heard, and makes the check if it is due. `witness` is the newer session, if that is open.
    pub fn keep(
        &mut self,
        now: Time,
        silent: &mut Connection,
        witness: Option<&mut Connection>,
        ways: &mut Ways,
    ) {
        if let Some((round, witness)) = self.round.as_mut().zip(witness.as_deref())
            && round.was_prompt.is_none()
            && witness.last_answer() > round.began
        {
            let took = witness.last_answer() - round.began;
            round.was_prompt = Some(took < 2 * witness.stats().rtt + ACK_MARGIN);
        }
        if self.due <= now {
            self.check(now, silent, witness, ways);
        }
    }

    /// Counts the round that has ended, and says whether it is a strike.
    ///
    /// A round in which the fleet was not heard, or the process stood still, may hide a backend's
    /// waking between two silences. A count forgives one, since a balancer may have caused it,
    /// unless the path has lost checks before. Any round may hide one on a path that loses many, so
    /// a count over such a path begins again.
    fn count_round(&mut self, now: Time, is_path_sound: bool) -> bool {
        let round = self.round.take();
        let was_lossy = !is_path_sound && self.tally.has_lost();
        let have_doubts_failed = self.tally.end_round();
        let is_doubted =
            round.is_some_and(|it| self.last_doubt > Some(it.began)) && !have_doubts_failed;
        // Where doubts have stopped and the witness needs repeats, the path is losing packets.
        let is_witnessed =
            |it: Round| (it.was_prompt).is_some_and(|prompt| prompt || self.last_doubt.is_none());
        let is_heard = is_doubted || round.is_none_or(is_witnessed);
        let is_missed = !is_heard || now > self.due + LATE_CHECK;
        let is_forgiven = self.rounds > 0 && !self.has_missed_a_round && !was_lossy;
        let is_ripe = CHECK_EVERY * self.rounds >= LONGEST_PAUSE;
        if (is_missed && !is_forgiven)
            || now > self.due + CHECK_EVERY
            || (is_ripe && !is_path_sound && self.tally.take_loss())
        {
            (self.rounds, self.strikes, self.has_missed_a_round) = (0, 0, false);
            return false;
        }
        let is_strike = is_ripe && is_heard && (is_doubted || round.is_some_and(|it| it.is_paired));
        self.has_missed_a_round |= is_missed;
        self.rounds += 1;
        self.strikes += u8::from(is_strike);
        is_strike
    }

    /// Challenges `silent` again or closes it.
    fn check(
        &mut self,
        now: Time,
        silent: &mut Connection,
        witness: Option<&mut Connection>,
        ways: &mut Ways,
    ) {
        // Balancers may stop doubting, so a witness that loses next to nothing speaks for the path.
        let is_path_sound = witness.as_ref().is_some_and(|it| {
            let stats = it.stats();
            !it.is_silent() && 10 * stats.packets_lost < stats.packets_sent
        });
        let is_strike = self.count_round(now, is_path_sound);
        self.due = now + CHECK_EVERY;
        if self.strikes == STRIKES {
            return silent.give_up(now, CloseReason::Superseded);
        }
        self.rounds_without_id = match silent.is_out_of_ids() {
            true => self.rounds.min(self.rounds_without_id + 1),
            false => 0,
        };
        if CHECK_EVERY * self.rounds_without_id >= ID_PATIENCE {
            return silent.give_up(now, CloseReason::OutOfIds);
        }
        let is_doubted = self.last_doubt.is_some_and(|at| now < at + 2 * CHECK_EVERY);
        // A full fleet sheds padded challenges and passes the witness's pings, so none may be padded.
        if let Some(witness) = &witness {
            silent.learn_load(now, witness);
        }
        let shared = witness.as_ref().and_then(|it| it.answered_port());
        // With no ID for that port, its own are all that it can ever be answered on.
        let is_spent = shared.is_some() && silent.stats().spare_ids == 0;
        let shared = shared.filter(|&port| silent.check_by(now, port));
        let own = silent.active_port().filter(|_| shared.is_none());
        if let Some(port) = own {
            silent.check_by(now, port);
        }
        // Its own port may lead to a balancer that has hung, so with no witness it returns to one that doubts.
        if is_doubted
            && witness.is_none()
            && own.is_none_or(|(_, port)| !self.tally.draws_doubts(port))
            && let Some(way) = ways.of_port(self.doubting_port)
        {
            silent.check_by(now, (way.path, self.doubting_port));
        }
        if let Some((path, _)) = shared.or(own).filter(|_| is_doubted || witness.is_some()) {
            let last_rounds = is_strike.then_some(STRIKES - self.strikes);
            silent.check_ports(now, (path, last_rounds), ways);
        }
        self.round = Some(Round {
            began: now,
            is_paired: shared.is_some() || is_spent,
            was_prompt: None,
        });
        // One that is silent itself has timers of its own, which back off.
        if let Some(witness) = witness.filter(|it| !it.is_silent()) {
            witness.ping();
        }
    }
}
