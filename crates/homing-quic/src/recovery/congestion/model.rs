//! The model of a link that bulk data is using.
//!
//! The rate rises until the link looks full, by a queue or by heavy loss. The acknowledgements then
//! come at the link's own rate, which becomes ours, and the window drains the queue. A queue that
//! outlasts three drains is others', and is competed for.

use super::contest::Contest;
use super::delay::Bulk;
use super::narrow::{Finding, Policer, Spacing, Train};
use super::plateau::Plateau;
use super::stretch::Stretch;
use super::*;
use crate::wire::header::MIN_DATAGRAM;

/// Cuts in a row that leave the queue standing, after which it is taken to be others'.
const CONTESTED: u8 = 3;
/// A wait that our window would cause only on a link slower than this, 80 kbit/s, is others' too.
const SLOW_LINK: u64 = 10_000;
/// A path seldom grows longer twice within this long, and the queue of others often does.
const LENGTHENED: u64 = 30 * SECOND;
/// Packets that are sent within this long are one burst.
const BURST: u64 = 1000;

#[derive(Clone, Copy, Debug)]
enum Phase {
    /// The first window is under way, and no rate is known.
    Opening,
    Searching,
    /// The rate has been cut to `most` or less. Packets from before the cut still measure the link.
    Draining {
        most: u64,
    },
    Competing(Contest),
}

/// What the last cut changed, in case its cause proves false.
#[derive(Clone, Copy, Debug)]
struct Undo {
    search: Search,
    window: u64,
    was_for_loss: bool,
}

#[derive(Debug)]
pub(super) struct Model {
    phase: Phase,
    search: Search,
    window: u64,
    stretch: Option<Stretch>,
    /// Packets sent before this belong to a rate that has been cut already.
    cut_at: Time,
    /// Cuts since the queue was last short, and the window and the search before them.
    cuts: u8,
    uncut_window: u64,
    uncut_search: Search,
    train: Train,
    pub spacing: Spacing,
    /// Packets sent before this were too many for a narrow link, so their loss says nothing more.
    overran_until: Time,
    policer: Policer,
    plateau: Plateau,
    /// When the path was last found to have grown longer, and its base before that.
    lengthened: Option<(Time, u64)>,
    undo: Option<Undo>,
    /// When data last had to wait, and when it last did so with half of the rate in use.
    pub busy_at: Time,
    full_at: Time,
    /// The rate at that time. The last acknowledgements of a transfer raise it further.
    tried: u64,
    /// When the last sample came, less the peer's delay.
    sampled_at: Time,
    /// The longest recent time between two samples. Other stacks acknowledge more often than ours.
    sample_gap: u64,
    /// The bytes acknowledged since the last sample that may raise the rate.
    earned: u64,
    /// When the first window's burst had left, and how much of it has arrived while nothing later has.
    opened_at: Time,
    first_flight: u64,
}

impl Model {
    pub fn new(window: u64) -> Self {
        Self {
            phase: Phase::Opening,
            search: Search::starting(0),
            window,
            stretch: None,
            cut_at: Time::ZERO,
            cuts: 0,
            uncut_window: window,
            uncut_search: Search::starting(0),
            train: Train::default(),
            spacing: Spacing::default(),
            overran_until: Time::ZERO,
            policer: Policer::default(),
            plateau: Plateau::default(),
            lengthened: None,
            undo: None,
            busy_at: Time::ZERO,
            full_at: Time::ZERO,
            tried: 0,
            sampled_at: Time::ZERO,
            sample_gap: 0,
            earned: 0,
            opened_at: Time::ZERO,
            first_flight: 0,
        }
    }

    /// The rate is from another path, so the first loss that comes with a queue cuts it.
    pub fn resumed(now: Time, search: Search, signs: &Signs) -> Self {
        let mut model = Self::new(INITIAL_WINDOW);
        model.restart(search, signs);
        (model.busy_at, model.cuts) = (now, 1);
        model
    }

    pub fn restart(&mut self, search: Search, signs: &Signs) {
        (self.phase, self.search, self.cuts) = (Phase::Searching, search, 0);
        (self.stretch, self.undo) = (None, None);
        (self.plateau, self.tried) = (Plateau::new(search.rate()), search.rate());
        self.fit_window(signs);
    }

    pub fn take_back_cuts(&mut self, signs: &Signs) {
        if self.cuts > 0 && self.uncut_search.rate() > self.search.rate() {
            self.restart(self.uncut_search, signs);
        }
    }

    pub fn phase(&self) -> &'static str {
        match self.phase {
            Phase::Opening => "slow_start",
            Phase::Searching => "congestion_avoidance",
            Phase::Draining { .. } => "recovery",
            Phase::Competing(_) => "competing",
        }
    }

    pub fn window(&self) -> u64 {
        match self.policer.loses_whole_windows() {
            true => self.window.min(INITIAL_WINDOW),
            false => self.window,
        }
    }

    pub fn is_cold(&self) -> bool {
        matches!(self.phase, Phase::Opening)
    }

    pub fn is_competing(&self) -> bool {
        matches!(self.phase, Phase::Competing(_))
    }

    pub fn pace(&self, rtt: u64) -> Option<Rate> {
        match self.phase {
            Phase::Opening => None,
            // The pace is a little ahead of the window, so that the window can fill.
            Phase::Competing(_) => Some(Rate::new(self.window * 5 / 4, cycle(rtt), PACKET)),
            _ => Some(Rate::new(self.search.rate(), SECOND, 1)),
        }
    }

    pub fn queue(&self, signs: &Signs) -> Queue {
        match self.phase {
            Phase::Opening | Phase::Competing(_) => Queue::of_window(signs, self.window),
            _ => Queue::of_rate(signs, self.search.rate()),
        }
    }

    /// Where the next transfer may start. A rate that others have squeezed says nothing of the link.
    pub fn proven(&self, signs: &Signs) -> Option<Search> {
        let is_own = !self.is_cold() && !self.is_competing() && self.cuts <= 1;
        is_own.then(|| self.search.proven(self.tried, self.queue(signs), signs))
    }

    pub fn on_limited(&mut self, now: Time, in_flight: u64, signs: &Signs) {
        if self.busy_at == Time::ZERO {
            self.opened_at = now;
        }
        self.busy_at = now;
        let held = self.search.rate() * signs.delay.base() / SECOND;
        let is_paced = matches!(self.phase, Phase::Searching);
        if 2 * in_flight >= self.window || (is_paced && 2 * in_flight >= held) {
            (self.full_at, self.tried) = (now, self.search.rate());
        }
    }

    pub fn on_acked(&mut self, sent: Time, size: u16, signs: &mut Signs) {
        if sent <= self.opened_at && self.opened_at.micros_since(sent) <= BURST {
            self.first_flight += u64::from(size);
        } else if sent > self.opened_at && std::mem::take(&mut self.first_flight) > 0 {
            // The burst's own queue has gone, and that is no jitter.
            signs.delay.forget_trend();
        }
        let is_full = usize::from(size) >= MIN_DATAGRAM;
        // A small packet passes the window, and so waits behind what the cut is draining.
        if is_full && sent >= self.cut_at && matches!(self.phase, Phase::Draining { .. }) {
            (self.phase, self.stretch) = (Phase::Searching, None);
            signs.loss.is_shallow = signs.loss.is_heavy();
            signs.loss.settle();
        }
        self.plateau.on_arrived(size);
        self.train.on_arrived(size);
        self.spacing.on_arrived(size);
        if sent > self.busy_at.after(self.queue(signs).packet_time * 2) {
            self.policer.forget_tally();
        }
        match self.policer.on_arrived(self.busy_at, sent, size) {
            Some(Finding::Rate { rate, is_confirmed }) => {
                self.narrow_to(self.busy_at, rate, signs);
                signs.loss = Loss::default();
                signs.loss.is_shallow = is_confirmed;
            }
            Some(Finding::NoPolicer) => {
                signs.narrow = None;
                let rate = self.search.rate().max(self.queue(signs).least_rate());
                self.restart(Search::from_limit(rate), signs);
            }
            None => {}
        }
        if let Some(stretch) = &mut self.stretch {
            stretch.on_arrived(size);
        }
        // A rate that is not used proves nothing (RFC 9002 §7.8).
        if (self.cut_at..=self.full_at).contains(&sent) {
            self.earned += u64::from(size);
        }
    }

    pub fn on_rtt(&mut self, now: Time, sample: &Sample, signs: &mut Signs) {
        let came = sample.sent.after(sample.rtt);
        let gap = came.micros_since(std::mem::replace(&mut self.sampled_at, came));
        let (elapsed, earned) = (gap.min(sample.rtt), std::mem::take(&mut self.earned));
        self.time(sample, elapsed, signs);
        // One acknowledgement covers at most what the link carried while it was held.
        if self.first_flight > 0 && sample.is_full {
            self.plateau
                .on_rate(earned.saturating_sub(PACKET) * SECOND / ack_interval(u64::MAX));
        }
        let is_before_cut = sample.sent < self.cut_at;
        match self.phase {
            Phase::Draining { most } if is_before_cut && sample.is_full => {
                self.review_cut(came, most, signs)
            }
            Phase::Draining { .. } => {}
            _ if is_before_cut || sample.sent > self.busy_at.after(sample.rtt / 4) => {
                self.stretch = None;
            }
            Phase::Opening if earned == 0 || !sample.is_full => {}
            Phase::Opening | Phase::Searching => {
                if self.is_cold() {
                    self.search = Search::opening(self.window, self.first_flight, signs);
                    (self.phase, self.tried) = (Phase::Searching, self.search.rate());
                }
                self.search.jump(self.first_flight, signs);
                let queue = self.queue(signs);
                // A low rate on a short path leaves more than a round trip between two packets.
                let searched = elapsed.max(gap.min(queue.packet_time));
                self.search.advance(earned, searched, queue, signs);
                self.watch_link(now, came, queue, signs);
            }
            Phase::Competing(contest) => self.compete(now, contest, (earned, elapsed), signs),
        }
        self.watch_width(now, sample, signs);
        if sample.is_full && !self.is_cold() {
            self.watch_plateau(now, sample, signs);
        }
        self.fit_window(signs);
    }

    /// Returns whether the loss was the queue's: one that is long, or that a cut has not drained.
    pub fn on_lost(&mut self, now: Time, sent: Time, size: u16, signs: &mut Signs) -> bool {
        if self.slow_to_spacing(now, signs) {
            return true;
        }
        self.plateau.on_lost(size);
        if signs.delay.excess() <= signs.delay.jitter() + queue::TARGET && !signs.is_pressed {
            self.policer.on_lost(sent, size);
        }
        if let Some(stretch) = &mut self.stretch {
            stretch.on_lost();
        }
        let queue = self.queue(signs);
        if sent < self.cut_at || !(queue.is_crowded() || (self.cuts > 0 && queue.stands())) {
            return false;
        }
        if self.is_cold() {
            self.search = Search::starting(self.window * SECOND / queue.round());
            self.tried = self.search.rate();
        }
        if self.is_competing() {
            signs.loss.settle();
        }
        self.cut(now, self.search.rate() * 7 / 10, true, signs);
        true
    }

    pub fn has_answered_loss(&self, sent: Time) -> bool {
        sent < self.overran_until || self.policer.has_answered(sent)
    }

    pub fn undo_loss(&mut self, signs: &mut Signs) {
        signs.loss.settle();
        if self.undo.is_some_and(|undo| undo.was_for_loss) {
            self.undo_cut();
            self.fit_window(signs);
        }
    }

    fn time(&mut self, sample: &Sample, elapsed: u64, signs: &mut Signs) {
        self.sample_gap = elapsed.max(self.sample_gap - self.sample_gap / 8);
        let bulk = sample.is_full.then(|| Bulk {
            packet_time: self.queue(signs).packet_time,
            elapsed,
        });
        signs.delay.on_sample(sample.rtt, bulk);
    }

    /// Waits until the link has been full for long enough to show its rate, and then acts.
    fn watch_link(&mut self, now: Time, came: Time, queue: Queue, signs: &mut Signs) {
        // No cut of ours drains the queue of bulk data in the other direction.
        if queue.is_drained() || (signs.is_answered_in_full && !queue.stands()) {
            self.cuts = 0;
        }
        self.stretch = Stretch::follow(self.stretch, came, queue, signs.loss);
        let Some(stretch) = self.stretch else { return };
        let is_queued = stretch.shows_queue(came, queue);
        // What a cut has left is too little to explain the wait.
        let own_wait = (self.window * SECOND / SLOW_LINK).max(3 * queue.crowded());
        let is_spent = self.cuts > 0 && queue.wait() > own_wait;
        // No others are on a narrow link that we have most of.
        let is_shared = signs.narrow_rate().is_none_or(|narrow| {
            stretch.has_span(came) && 8 * stretch.rate(came, signs.loss) < 5 * narrow
        });
        if (is_spent || (is_queued && self.cuts >= CONTESTED)) && is_shared && !signs.is_pressed {
            // The plateau was theirs too.
            if let Some((_, base)) = self.lengthened {
                signs.delay.set_base(base.min(signs.delay.base()));
            }
            let queue = self.queue(signs);
            if queue.is_crowded() {
                self.window = self.window.max(self.uncut_window).max(INITIAL_WINDOW);
            }
            self.phase = Phase::Competing(Contest::new(now, queue, self.uncut_window));
            (self.stretch, self.undo) = (None, None);
        } else if (is_queued || signs.loss.is_heavy()) && stretch.has_span(came) {
            // A queue that outlasts two cuts may still be ours.
            let most = self.search.rate() * if self.cuts > 1 { 7 } else { 8 } / 8;
            self.cut(now, most, signs.loss.is_heavy(), signs);
            self.measure(came, most, signs);
            // A pause follows the first flight, so later packets neither measure nor refute this.
            if self.first_flight > 0 {
                self.stretch = None;
            }
        }
    }

    /// A narrow link's rate is kept until the search has left it well behind.
    fn watch_width(&mut self, now: Time, sample: &Sample, signs: &mut Signs) {
        if self.overran_until > Time::ZERO && self.spacing.is_wide() {
            // Jitter had spread the packets, or the link has widened.
            (self.overran_until, signs.narrow) = (Time::ZERO, None);
            self.restart(Search::starting(self.search.rate()), signs);
        }
        let known = signs.narrow_rate();
        let train = self.train.on_sample(sample);
        if let Some(rate) = train.filter(|rate| known.is_none_or(|known| 3 * rate < 2 * known)) {
            self.narrow_to(now, rate, signs);
        } else if matches!(self.phase, Phase::Searching)
            && known.is_some_and(|known| self.search.rate() > 2 * known)
        {
            signs.narrow = None;
        }
    }

    /// Answers a loss on a link whose queue is too short for a train. Once its rate is known, a loss
    /// with no queue is the radio's.
    fn slow_to_spacing(&mut self, now: Time, signs: &mut Signs) -> bool {
        let Some(ceiling) = self.spacing.ceiling() else {
            return false;
        };
        // Jitter has brought the closest two packets closer than the link did.
        let (rate, packet_time) = (ceiling * 7 / 8, MIN_DATAGRAM as u64 * SECOND / ceiling);
        let least_rtt = self.spacing.least_rtt;
        let is_queued = signs.delay.latest() > least_rtt + packet_time / 4;
        let overruns = self.search.rate() > rate && is_queued && !self.is_competing();
        if signs.narrow.is_some() && !overruns {
            return false;
        }
        // A base that only full packets have timed would hide the whole queue.
        if least_rtt > packet_time && least_rtt - packet_time < signs.delay.base() {
            signs.delay.set_base(least_rtt - packet_time);
        }
        self.narrow_to(now, rate, signs);
        self.overran_until = self.cut_at;
        self.policer.forget_tally();
        signs.loss.settle();
        true
    }

    fn narrow_to(&mut self, now: Time, rate: u64, signs: &mut Signs) {
        signs.narrow = u16::try_from(rate).ok().and_then(NonZeroU16::new);
        self.restart(Search::from_limit(rate), signs);
        self.cut_at = now.after(1);
    }

    /// A path that grows longer is first taken for a queue. Once that is refuted, the cuts are taken back.
    fn watch_plateau(&mut self, now: Time, sample: &Sample, signs: &mut Signs) {
        self.lengthened.take_if(|it| now > it.0.after(LENGTHENED));
        let longer = self.plateau.on_sample(sample, self.queue(signs));
        // Bulk data in the other direction has a queue of its own.
        let may_be_queue =
            signs.is_pressed || signs.is_answered_in_full || self.lengthened.is_some();
        if let Some(longer) = longer.filter(|it| self.cuts > 0 || self.cut_at >= it.since)
            && !may_be_queue
            && !signs.loss.is_doubtful()
        {
            self.lengthened = Some((now, signs.delay.base()));
            signs.delay.set_base(longer.base);
            let uncut = if self.cuts > 0 {
                self.uncut_search
            } else {
                self.search
            };
            self.restart(uncut.on_longer_path(longer.rate), signs);
        }
    }

    /// The packets that were in flight at a cut lengthen its measure, or show that it was for jitter.
    fn review_cut(&mut self, came: Time, most: u64, signs: &Signs) {
        let is_false = !self.queue(signs).may_stand() && !signs.loss.is_rising();
        if is_false && self.cuts == 1 && self.stretch.is_some() {
            self.undo_cut();
        } else {
            self.measure(came, most, signs);
        }
    }

    fn measure(&mut self, came: Time, most: u64, signs: &Signs) {
        if let Some(stretch) = self.stretch.filter(|it| it.has_span(came)) {
            let queue = self.queue(signs);
            // With no queue, the rate may not have been in use, and then only the share lost counts.
            let share = stretch.share_of(most, signs.loss);
            let least = match self.undo.is_some_and(|it| it.search.is_starting(queue)) {
                _ if queue.stands() => most / 8,
                true => share * 3 / 4,
                false => share,
            };
            self.set_rate(stretch.rate(came, signs.loss).max(least).min(most), signs);
        }
    }

    fn compete(&mut self, now: Time, mut contest: Contest, acked: (u64, u64), signs: &Signs) {
        let (queue, (earned, elapsed)) = (self.queue(signs), acked);
        contest.follow(queue, elapsed);
        let growth = contest.growth(
            self.window,
            queue,
            signs.loss,
            now.micros_since(self.cut_at),
        );
        self.window = (self.window + earned * growth / self.window).min(MAX_WINDOW);
        self.phase = Phase::Competing(contest);
        if contest.is_over(now, queue) || signs.is_pressed {
            let search = Search::from_limit(self.window * SECOND / cycle(queue.rtt));
            (self.uncut_window, self.phase) = (self.window, Phase::Searching);
            (self.search, self.undo, self.cuts) = (search, None, CONTESTED - 1);
        }
    }

    fn cut(&mut self, now: Time, most: u64, was_for_loss: bool, signs: &Signs) {
        self.undo = Some(Undo {
            search: self.search,
            window: self.window,
            was_for_loss,
        });
        if self.cuts == 0 {
            (self.uncut_window, self.uncut_search) = (self.window, self.search);
        }
        (self.cuts, self.cut_at) = (self.cuts.saturating_add(1), now.after(1));
        if let Phase::Competing(contest) = &mut self.phase {
            contest.has_lost = true;
            self.window = (self.window * 7 / 10).max(MIN_WINDOW);
        } else {
            self.uncut_window = self.uncut_window * if was_for_loss { 7 } else { 10 } / 10;
            self.phase = Phase::Draining { most };
            self.set_rate(most, signs);
            self.fit_window(signs);
        }
    }

    /// No cut goes below the rate of the least window, which would only leave that window unused.
    fn set_rate(&mut self, rate: u64, signs: &Signs) {
        let least = self.queue(signs).least_rate();
        let before = self.undo.map_or(rate, |undo| undo.search.rate());
        let rate = rate.max(least.min(before));
        self.search = match self.undo.is_some_and(|it| !it.was_for_loss) {
            true => Search::from_guess(rate, signs),
            false => Search::from_limit(rate),
        };
    }

    fn undo_cut(&mut self) {
        let Some(undo) = self.undo.take() else { return };
        (self.window, self.cut_at) = (self.window.max(undo.window), Time::ZERO);
        if !self.is_competing() {
            (self.phase, self.search) = (Phase::Searching, undo.search);
            (self.stretch, self.cuts) = (None, self.cuts.saturating_sub(1));
        }
    }

    /// The window is what the path holds at our rate. While searching, it has room for late
    /// acknowledgements, so that the pacer alone sets the rate unless the link slows.
    fn fit_window(&mut self, signs: &Signs) {
        let queue = self.queue(signs);
        let ack_wait = ack_interval(queue.unqueued);
        let time = match self.phase {
            Phase::Opening | Phase::Competing(_) => return,
            Phase::Draining { .. } => queue.usual + ack_wait.min(self.sample_gap),
            Phase::Searching => queue.unqueued + ack_wait + queue.target / 3 + queue.jitter / 6,
        };
        let held = self.search.rate().saturating_mul(time) / SECOND;
        self.window = (held + PACKET * 3 / 4).clamp(MIN_WINDOW, MAX_WINDOW);
    }
}
