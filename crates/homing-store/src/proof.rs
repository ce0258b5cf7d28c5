//! How a backend shows that its store is the fleet's. Only evidence counts, and nothing is voted on.
//!
//! 1. A backend answers only from a store that has every [step](crate::trail::step) that it knows of,
//!    whether it took the step or heard of it. Only an operator excuses a missing one.
//! 2. It writes a *mark* with a fresh name, and announces the name. A proven backend that finds that
//!    mark in its own store writes a *witness* beside it. No copy, however recent, has the witness.
//! 3. Where no backend is proven, one *founder* goes first without a witness.
//! 4. A write is answered after three rounds, each of which asks the balancers for the latest step
//!    and looks for it. The first takes a later step, the second announces that, and the third sees
//!    it arrive. The answer then waits for the balancers' disks. So whoever writes next is held to
//!    that step, whatever becomes of this backend.
//!
//! A refusal is judged afresh at each look, so it ends when its cause does.

mod doubt;
mod note;

use std::collections::{HashMap, HashSet, VecDeque};
use std::io;
use std::path::Path;
use std::sync::Arc;
use std::time::{Duration, Instant};

use futures_util::future::{OptionFuture, try_join_all};
use parking_lot::Mutex;

use crate::claims::Storage;
use crate::folder::Lineage;
use crate::shelf::{Identity, Shelf};
use crate::threads::blocking;
use crate::trail::Trail;
use crate::trail::acceptance::{Acceptance, Loss};
use crate::trail::memory::{HEARD_FILE, Memory, NOTE_FILE};
use crate::trail::origin::Origin;
use crate::trail::step::Step;
pub(crate) use doubt::Doubt;
pub use note::Peers;
pub(crate) use note::acceptance_beside;
use note::{Note, Others, Standing};

/// A founder waits for longer than a heartbeat, since the balancer may have just started too.
const FOUNDING: Duration = Duration::from_millis(1200);
/// How often a backend that answers nothing posts a step.
const POST_EVERY: Duration = Duration::from_secs(60);
/// How often a busy backend syncs its memory and reads the acceptance, and a doubted fleet posts.
const BUSY_POST_EVERY: Duration = Duration::from_secs(2);
/// A backend that may not found stands aside after this long, by when a starting one has heard the fleet.
const BARRED: Duration = Duration::from_secs(3);
/// A mark stays for this long after its note has given way to another.
const MARK_LINGERS: Duration = Duration::from_secs(10);

/// The store that a backend has found, and its own trail.
#[derive(Clone, Copy)]
pub(crate) struct Site<'a> {
    pub shelf: &'a Shelf,
    pub trail: &'a Trail,
    pub identity: Identity,
    pub lineage: Lineage,
}

/// What a proven backend does for its answers in one round, having just heard from the balancers.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Errand {
    /// It looks for every step again, and then announces the one that it last posted.
    Check,
    /// It also posts one.
    Post,
}

impl Errand {
    /// What lies between a write and its answer.
    pub const ANSWER: [Self; 3] = [Self::Post, Self::Check, Self::Check];
}

#[derive(Debug)]
pub(crate) struct Proof {
    note: Note,
    is_marked: bool,
    /// Earlier notes whose marks are still in the store, and the first look after each gave way.
    /// On a slow store the others hear of that long after the check that decided it began.
    former: VecDeque<(Option<Instant>, Note)>,
    /// The posted step before which all were last removed.
    last_kept: Arc<Mutex<Option<Step>>>,
    /// Its last step was taken at the location that it has now.
    is_at_home: bool,
    /// A step that [may be from before a move](may_precede_a_move). Nobody is told of it until that is settled.
    inherited: Option<Step>,
    /// Another backend's step: one that the store lacks, or else the latest that was heard of.
    heard: Option<Step>,
    memory: Memory,
    lacking: Option<Step>,
    /// The number of the latest step that the store lacks.
    lacks_up_to: u64,
    /// The steps and the peers' marks that have been dealt with since the last look.
    found: HashSet<Step>,
    witnessed: HashSet<String>,
    /// The operator's last acceptance of the store that holds the mark.
    acceptance: Option<u64>,
    /// That acceptance was given while this backend waited, and no step has gone missing since.
    is_accepted: bool,
    founding_since: Option<Instant>,
    /// Since when only a witness or an operator could prove it.
    barred_since: Option<Instant>,
    /// When it last posted a step that its memory keeps through a power loss.
    posted: Option<Instant>,
    /// When this backend last posted a step, or heard of a later one.
    news: Option<Instant>,
    /// Since when it has drawn lots for the next post.
    drawing_since: Option<Instant>,
    /// The note of the last post. It waits for a round, or it could hide a step that came meanwhile.
    unannounced: Option<Note>,
    wants_to_post: bool,
    errand: Option<Errand>,
}

impl Proof {
    /// What a backend says until it has read its memory, so that no other takes itself to be alone.
    pub fn first_note() -> Vec<u8> {
        Note::new(Standing::Founder, None).bytes()
    }

    /// What it says if it cannot read its memory, so that no other waits for its mark.
    pub fn note_without_memory() -> Vec<u8> {
        Note::new(Standing::Doubted, None).bytes()
    }

    pub async fn load(state_dir: Option<&Path>, shelf: &Shelf, trail: &Trail) -> io::Result<Self> {
        let (own_memory, own) = Memory::open(state_dir, NOTE_FILE).await?;
        let (memory, heard) = Memory::open(state_dir, HEARD_FILE).await?;
        let (mut own, location) = own.unzip();
        let is_at_home = location == Some(shelf.location.to_string());
        let inherited = own.take_if(|it| may_precede_a_move(it, is_at_home));
        trail.recall(own_memory, own).await;
        Ok(Self {
            inherited,
            ..Self::new(trail, is_at_home, memory, heard.map(|it| it.0))
        })
    }

    /// Call it once the store is found, before anything else is asked of it.
    pub async fn settle_inheritance(&mut self, site: Site<'_>) -> io::Result<()> {
        if let Some(step) = &self.inherited {
            let has_moved = step.has_later_in(site.shelf).await?;
            let kept = self.inherited.take().filter(|_| !has_moved);
            site.trail.go_on_from(kept);
        }
        Ok(())
    }

    fn new(trail: &Trail, is_at_home: bool, memory: Memory, heard: Option<Step>) -> Self {
        Self {
            note: Note::new(Standing::Founder, trail.last().as_ref()),
            is_marked: false,
            former: VecDeque::new(),
            last_kept: Arc::default(),
            is_at_home,
            inherited: None,
            heard,
            memory,
            lacking: None,
            lacks_up_to: 0,
            found: HashSet::new(),
            witnessed: HashSet::new(),
            acceptance: None,
            is_accepted: false,
            founding_since: None,
            barred_since: None,
            posted: None,
            news: None,
            drawing_since: None,
            unannounced: None,
            wants_to_post: false,
            errand: None,
        }
    }

    /// A backend whose store does not work still says which step the fleet's store must have.
    pub fn note(&self, trail: &Trail, store_works: bool) -> Vec<u8> {
        let mut note = self.note.clone();
        if !store_works && note.is_proven() {
            note.standing = Standing::Ailing;
        } else if !store_works {
            note.standing = Standing::Doubted;
            note.set_step(trail.last().or(self.heard.clone()).as_ref());
        }
        note.bytes()
    }

    /// It was proven, and a write has since found that the store lacks its last step.
    pub fn is_broken(&self, trail: &Trail) -> bool {
        self.note.is_proven() && !trail.is_open()
    }

    /// The store has the latest step that another backend was heard to take.
    pub fn has_found_the_latest_step(&self) -> bool {
        (self.heard.as_ref()).is_some_and(|step| self.found.contains(step))
    }

    /// The step that this backend has announced, and the latest that it has heard of.
    pub fn latest_steps(&self) -> Vec<Step> {
        Vec::from_iter(self.note.step().into_iter().chain(self.heard.clone()))
    }

    /// Remembers the latest step that the others speak of. It asks nothing of the store.
    pub async fn hear(&mut self, peers: Option<&Peers>, now: Instant) {
        let others = Others::of(peers);
        // The balancer also remembers this backend's own posts, which are no news.
        let own = self.note.step().filter(|_| self.note.is_proven());
        let is_own = |step: &Step| own.as_ref().is_some_and(|it| it.trail == step.trail);
        let latest = (others.steps().filter(|it| !is_own(it))).max_by_key(|it| it.number);
        let is_evidence = self.heard.is_some() && self.heard == self.lacking;
        let known = self.heard.as_ref().map_or(0, |it| it.number);
        if let Some(step) = latest.filter(|it| it.number > known && !is_evidence) {
            self.news = Some(now);
            self.remember(step).await;
        }
    }

    async fn remember(&mut self, step: Step) {
        self.memory.keep(&step, "", false).await;
        self.heard = Some(step);
    }

    /// Does what is due, and gives the reason if no receipt may be given now. At a `look`, nothing
    /// that the store said earlier is relied on.
    pub async fn advance(
        &mut self,
        site: Site<'_>,
        peers: Option<&Peers>,
        look: bool,
        now: Instant,
    ) -> io::Result<Result<(), Doubt>> {
        let (Site { shelf, trail, .. }, others) = (site, Others::of(peers));
        let errand = self.errand.take();
        if look || errand.is_some() {
            self.found.clear();
        }
        if look {
            self.witnessed.clear();
            self.tidy(shelf, now);
        }
        if self.note.is_proven() {
            let is_rechecked = look || errand.is_some();
            let is_recent = self.posted.is_some_and(|at| now - at < BUSY_POST_EVERY);
            // A copy can have every step and lack photos. A folder is told from one as the step is taken.
            let may_be_copy = errand == Some(Errand::Post) && shelf.folder.is_none();
            let (is_same, leads_here, lacks, acceptance) = tokio::join!(
                OptionFuture::from(may_be_copy.then(|| shelf.confirm(site.identity))),
                async { io::Result::Ok(!is_rechecked || trail.leads_to(shelf).await?) },
                self.lacks_a_step(site, &others, true),
                OptionFuture::from(
                    (errand == Some(Errand::Post) && !is_recent)
                        .then(|| Acceptance::of(shelf, site.identity))
                ),
            );
            if leads_here? && !lacks? && trail.is_open() {
                is_same.transpose()?;
                if errand.is_some() {
                    self.announce_post();
                }
                if errand == Some(Errand::Post) {
                    self.post(site, acceptance.transpose()?, now).await?;
                }
                let is_doubted = self.witness(site, &others, look).await?;
                self.wants_to_post |= self.is_post_due(is_doubted, peers, now);
                return Ok(Ok(()));
            }
            self.found.clear();
            self.is_accepted = false;
            self.announce(Note::new(Standing::Founder, trail.last().as_ref()));
        }

        trail.close();
        if let (Some(lack), Standing::Doubted, false) = (self.lack(), self.note.standing, look) {
            return Ok(Err(lack));
        }
        let witness = self.note.witness();
        let ((), is_witnessed) = tokio::try_join!(
            self.keep_mark(site, &others, look),
            shelf.objects.exists(&witness)
        )?;
        let is_witnessed = is_witnessed && witness == self.note.witness();
        self.lacks_a_step(site, &others, is_witnessed).await?;
        let mut verdict = match (self.lack(), peers) {
            (Some(lack), _) => Err(lack),
            _ if is_witnessed => Ok(()),
            _ if self.is_copy(site, &others) => Err(Doubt::Copy),
            (_, Some(peers)) if peers.has_greatest => self.may_found(site, &others).await?,
            _ => Err(Doubt::NoFleet),
        };
        let is_barred = matches!(verdict, Err(Doubt::NoWitness | Doubt::NoFleet));
        self.barred_since = is_barred.then(|| self.barred_since.unwrap_or(now));
        let is_founding = matches!(verdict, Ok(()) | Err(Doubt::Founding | Doubt::Split));
        self.founding_since = is_founding.then(|| self.founding_since.unwrap_or(now));
        if !is_witnessed && self.founding_since.is_some_and(|at| now - at < FOUNDING) {
            verdict = Err(Doubt::Founding);
        }
        if verdict.is_ok() && !self.take_store(site, &others, is_witnessed, now).await? {
            verdict = Err(Doubt::Unwitnessed);
        }
        if verdict.is_err() {
            self.stand(site, &others, now).await?;
            // An acceptance that comes from now on is one that this backend has seen appear.
            self.keep_mark(site, &others, false).await?;
        }
        Ok(verdict)
    }

    /// Gives the reason if a folder may be a copy that is still being made. Nothing may be written
    /// there, since a tool gives up on a directory that it finds in its way.
    pub async fn shuns(
        &mut self,
        site @ Site { shelf, trail, .. }: Site<'_>,
        peers: Option<&Peers>,
        now: Instant,
    ) -> io::Result<Option<Doubt>> {
        if shelf.folder.is_none() || trail.is_open() {
            return Ok(None);
        }
        let (others, mut may_be_copy) = (Others::of(peers), site.lineage != Lineage::Original);
        for step in self.steps(trail, &others) {
            may_be_copy = may_be_copy || step.is_foreign(shelf, site.identity).await?;
        }
        if !may_be_copy {
            return Ok(None);
        }
        self.found.clear();
        self.lacks_a_step(site, &others, true).await?;
        let unheard = peers.is_none().then_some(Doubt::NoFleet);
        let doubt = self.lack().or(unheard);
        if doubt.is_some() {
            self.interrupt();
            self.acceptance = None;
            self.stand(site, &others, now).await?;
        }
        Ok(doubt)
    }

    fn lack(&self) -> Option<Doubt> {
        let latest = |step: &Step| step.numbered(self.lacks_up_to);
        self.lacking.as_ref().map(latest).map(Doubt::Lacks)
    }

    /// Whoever takes a step in a folder has labelled it first.
    fn is_copy(&self, site: Site<'_>, others: &Others) -> bool {
        match site.lineage {
            Lineage::Unlabelled => self.steps(site.trail, others).next().is_some(),
            lineage => lineage == Lineage::Copy,
        }
    }

    /// For a store that takes no write: this backend's last step, if that was taken at this location
    /// and the store lacks no step that it knows of. Such a store may be read, and nothing more.
    pub async fn may_read(
        &mut self,
        site: Site<'_>,
        peers: Option<&Peers>,
    ) -> io::Result<Option<Step>> {
        self.found.clear();
        let is_sound = self.is_at_home
            && peers.is_some_and(|it| it.has_greatest)
            && !self.lacks_a_step(site, &Others::of(peers), false).await?;
        Ok(site.trail.last().filter(|_| is_sound))
    }

    /// Chooses the note of a backend that is not proven. It tells what speaks against its store,
    /// unless the proven backends have another. Then it tells what may speak against theirs.
    async fn stand(&mut self, site: Site<'_>, others: &Others, now: Instant) -> io::Result<()> {
        let (own, lacking) = (site.trail.last(), self.lacking.clone());
        let is_barred = self.barred_since.is_some_and(|at| now - at >= BARRED);
        let standing = match self.is_copy(site, others) || is_barred || lacking.is_some() {
            true => Standing::Doubted,
            false => Standing::Founder,
        };
        let proven = others.heard.iter().filter(|it| it.is_proven());
        let step = match proven.filter_map(Note::step).max_by_key(|it| it.number) {
            Some(theirs)
                if lacking.is_some() && theirs.is_lacking(site.shelf, site.identity).await? =>
            {
                own.or(lacking)
            }
            _ => lacking.or(own),
        };
        if (standing, &step) != (self.note.standing, &self.note.step()) {
            self.announce(Note::new(standing, step.as_ref()));
        }
        Ok(())
    }

    fn announce(&mut self, note: Note) {
        // The next mark may go into another store, whose acceptance would seem to be new.
        self.acceptance = None;
        let former = std::mem::replace(&mut self.note, note);
        if std::mem::take(&mut self.is_marked) {
            self.former.push_back((None, former));
        }
    }

    fn announce_post(&mut self) {
        if let Some(note) = self.unannounced.take() {
            self.announce(note);
            self.is_marked = true;
        }
    }

    /// How far an acceptance must reach if the store lacks a step: to the one that was taken beside
    /// the latest post. Any more would excuse receipts that another store has yet to give.
    fn loss(&self, trail: &Trail, others: &Others) -> Loss {
        let known = self.steps(trail, others).map(|it| it.number).max();
        let lost = known.filter(|_| self.lacking.is_some());
        Loss(lost.map_or(0, |it| it.saturating_add(1)))
    }

    async fn write_mark(&mut self, shelf: &Shelf, loss: Loss) -> io::Result<()> {
        shelf.write(&self.note.mark(), loss.bytes()).await?;
        self.is_marked = true;
        Ok(())
    }

    /// Sees that the store holds this backend's mark, which tells of its loss, and whether an
    /// operator has accepted that store.
    async fn keep_mark(
        &mut self,
        site @ Site { shelf, trail, .. }: Site<'_>,
        others: &Others,
        look: bool,
    ) -> io::Result<()> {
        let loss = self.loss(trail, others);
        if !self.is_marked {
            self.write_mark(shelf, loss).await?;
        }
        if !look && self.acceptance.is_some() {
            return Ok(());
        }
        let acceptance = Acceptance::of(shelf, site.identity).await?;
        let Some(told) = Loss::at(shelf, &self.note.mark()).await? else {
            (self.is_accepted, self.founding_since) = (false, None);
            self.announce(Note::new(self.note.standing, self.note.step().as_ref()));
            return self.write_mark(shelf, loss).await;
        };
        if told < loss {
            self.write_mark(shelf, loss).await?;
        }
        self.is_accepted |= self.acceptance.is_some_and(|it| it < acceptance.number())
            && acceptance.has_signed(shelf, &self.note.accepted()).await?;
        self.acceptance = Some(acceptance.number());
        Ok(())
    }

    /// Every step that this backend knows of, but for those of its open trail.
    fn steps(&self, trail: &Trail, others: &Others) -> impl Iterator<Item = Step> + use<> {
        let own = trail.last().filter(|_| !trail.is_open());
        let remembered = own.into_iter().chain(self.heard.clone());
        let open = trail.last().filter(|_| trail.is_open()).map(|it| it.trail);
        let told = others.steps().filter(|it| Some(&it.trail) != open.as_ref());
        Vec::from_iter(remembered.chain(told)).into_iter()
    }

    /// A store that `is_in_use` by a proven backend needs no step that may have been swept away.
    async fn lacks_a_step(
        &mut self,
        site @ Site { shelf, trail, .. }: Site<'_>,
        others: &Others,
        is_in_use: bool,
    ) -> io::Result<bool> {
        // Of a large fleet's proven backends, the latest speaks for all, since all check its step.
        let of_proven = Vec::from_iter(others.with(Standing::Proven).filter_map(Note::step));
        let latest = of_proven.iter().map(|it| it.number).max();
        let mut due = Vec::new();
        for step in self.steps(trail, others) {
            trail.stay_above(step.number);
            let is_passed_over = Some(step.number) < latest
                && of_proven.contains(&step)
                && Some(&step) != self.heard.as_ref();
            let is_spared = is_in_use && (is_passed_over || step.may_be_swept());
            if !is_spared && !self.found.contains(&step) && !due.contains(&step) {
                due.push(step);
            }
        }
        let lacks = try_join_all(due.iter().map(|it| it.is_lacking(shelf, site.identity))).await?;
        let lacked = due.iter().zip(&lacks).filter(|it| *it.1);
        self.lacks_up_to = lacked.map(|it| it.0.number).max().unwrap_or(0);
        for (step, is_lacking) in due.into_iter().zip(lacks) {
            if is_lacking {
                trail.close();
                if Some(&step) != trail.last().as_ref() && Some(&step) != self.heard.as_ref() {
                    self.remember(step.clone()).await;
                }
                (self.lacking, self.is_accepted) = (Some(step), false);
                return Ok(true);
            }
            self.found.insert(step);
        }
        self.lacking = None;
        Ok(false)
    }

    async fn may_found(&self, site: Site<'_>, others: &Others) -> io::Result<Result<(), Doubt>> {
        if others.with(Standing::Proven).next().is_some() {
            return Ok(Err(Doubt::Unwitnessed));
        }
        if self.is_accepted {
            return Ok(Ok(()));
        }
        if (others.silent.is_some() || others.all().any(Note::is_proven)) && !self.is_at_home {
            return Ok(Err(Doubt::NoWitness));
        }
        let marks = Vec::from_iter(others.with(Standing::Founder).map(Note::mark));
        let found = try_join_all(marks.iter().map(|it| site.shelf.objects.exists(it))).await?;
        for (founder, is_here) in others.with(Standing::Founder).zip(found) {
            if !is_here {
                return Ok(Err(Doubt::Split));
            }
            if founder.goes_before(&self.note) {
                return Ok(Err(Doubt::Founding));
            }
        }
        Ok(Ok(()))
    }

    /// Begins a trail, if the store that takes its first step is still the one that was judged.
    async fn take_store(
        &mut self,
        site @ Site { shelf, trail, .. }: Site<'_>,
        others: &Others,
        is_witnessed: bool,
        now: Instant,
    ) -> io::Result<bool> {
        let first = trail.prepare(shelf, site.identity).await?;
        self.found.clear();
        self.founding_since = None;
        let proof = if is_witnessed {
            self.note.witness()
        } else {
            self.note.mark()
        };
        let (acceptance, lacks, has_proof, ()) = tokio::try_join!(
            Acceptance::of(shelf, site.identity),
            self.lacks_a_step(site, others, is_witnessed),
            shelf.objects.exists(&proof),
            shelf.confirm(site.identity),
        )?;
        if lacks || !has_proof || !shelf.objects.exists(&first.key()).await? {
            return Ok(false);
        }
        if let (Some(folder), Lineage::Unlabelled, false) =
            (shelf.folder.clone(), site.lineage, is_witnessed)
        {
            let identity = site.identity;
            if !blocking(move || folder.adopt(identity)).await? {
                return Ok(false);
            }
        }
        trail.open(shelf, site.identity, first).await;
        self.is_at_home = true;
        self.post(site, Some(acceptance), now).await?;
        self.announce_post();
        Ok(true)
    }

    /// Says whether a founder has some other store, of which a new step would tell it.
    async fn witness(&mut self, site: Site<'_>, others: &Others, look: bool) -> io::Result<bool> {
        let (Site { shelf, trail, .. }, mut has_stranger) = (site, false);
        let doubted = others.with(Standing::Doubted).filter(|_| look);
        let mut due = Vec::new();
        for peer in others.with(Standing::Founder).chain(doubted) {
            if !self.witnessed.contains(&peer.name) && !due.contains(&peer) {
                due.push(peer);
            }
        }
        let visits = due.iter().map(|peer| async move {
            let is_here = shelf.objects.exists(&peer.mark()).await?;
            let signs = is_here && trail.leads_to(shelf).await?;
            if signs {
                shelf.sign(site.identity, peer.witness()).await?;
            }
            io::Result::Ok((is_here, signs))
        });
        let visits = try_join_all(Vec::from_iter(visits)).await?;
        for (peer, (is_here, has_signed)) in due.into_iter().zip(visits) {
            has_stranger |= !is_here && peer.standing == Standing::Founder;
            self.witnessed.extend(has_signed.then(|| peer.name.clone()));
        }
        Ok(has_stranger)
    }

    /// The store has failed, so the others take this backend to stand aside. Its wait to found begins anew.
    pub fn interrupt(&mut self) {
        self.founding_since = None;
    }

    /// Even a post that no write waits for is an errand, or it could hide a step that was not checked.
    pub fn errand_of_its_own(&self) -> Option<Errand> {
        let check = self.unannounced.as_ref().map(|_| Errand::Check);
        (self.wants_to_post.then_some(Errand::Post).or(check)).filter(|_| self.note.is_proven())
    }

    /// Sets the errand of the next [`advance`](Self::advance). Call it just after an exchange of notes.
    pub fn set_errand(&mut self, errand: Option<Errand>) {
        self.errand = errand;
    }

    /// Any backend's new step tells a stranger, so they draw lots. The chance doubles each second,
    /// since this may be the only one that has heard of it.
    fn is_post_due(&mut self, is_wanted: bool, peers: Option<&Peers>, now: Instant) -> bool {
        let has_passed = |at: Option<Instant>, time| at.is_none_or(|at| now - at >= time);
        let is_drawn = is_wanted && has_passed(self.news, BUSY_POST_EVERY);
        self.drawing_since = is_drawn.then(|| self.drawing_since.unwrap_or(now));
        let wins = |since: Instant| {
            let lots = peers.map_or(0, |it| it.noted) >> (now - since).as_secs().min(31);
            fastrand::usize(..=lots) == 0
        };
        has_passed(self.posted, POST_EVERY) || self.drawing_since.is_some_and(wins)
    }

    /// A post that comes with the store's `acceptance` is also remembered durably.
    async fn post(
        &mut self,
        Site { shelf, trail, .. }: Site<'_>,
        acceptance: Option<Acceptance>,
        now: Instant,
    ) -> io::Result<()> {
        trail.stay_above(acceptance.as_ref().map_or(0, Acceptance::ceiling));
        let posted = trail.post(shelf, acceptance.is_some()).await?;
        let note = Note::new(Standing::Proven, Some(&posted));
        // A backend of an earlier release stops if it cannot find the marks of the proven ones.
        let mark = note.mark();
        tokio::try_join!(posted.leave(shelf), shelf.touch(&mark))?;
        (self.unannounced, self.wants_to_post, self.news) = (Some(note), false, Some(now));
        self.posted = acceptance.map(|_| now).or(self.posted);
        Ok(())
    }

    /// Removes, in the background, marks that nobody looks for any more, and the steps before them.
    /// What a failure leaves goes with the marks of dead backends.
    fn tidy(&mut self, shelf: &Shelf, now: Instant) {
        let mut old = Vec::new();
        (self.former.iter_mut()).for_each(|it| _ = it.0.get_or_insert(now));
        let is_old =
            |it: &mut (Option<Instant>, _)| it.0.is_some_and(|at| now - at >= MARK_LINGERS);
        while let Some((_, note)) = self.former.pop_front_if(is_old) {
            old.push(note);
        }
        if old.is_empty() {
            return;
        }
        let (objects, folder) = (shelf.objects.clone(), shelf.folder.clone());
        let last_kept = self.last_kept.clone();
        tokio::spawn(async move {
            let posts = old
                .iter()
                .filter(|it| it.is_proven())
                .filter_map(Note::step);
            let latest = HashMap::<_, _>::from_iter(posts.map(|it| (it.trail.clone(), it)));
            for note in old {
                objects.delete(&note.mark()).await?;
                if !note.is_proven() {
                    objects.delete(&note.witness()).await?;
                    objects.delete(&note.accepted()).await?;
                }
                if let Some(path) = folder.as_ref().map(|it| it.root.join(note.directory())) {
                    _ = blocking(move || std::fs::remove_dir(path)).await;
                }
            }
            for posted in latest.into_values() {
                let kept = last_kept.lock().clone();
                posted.remove_earlier(&objects, kept.as_ref()).await?;
                *last_kept.lock() = Some(posted);
            }
            io::Result::Ok(())
        });
    }
}

/// Release 0.2 let a fleet move with no acceptance, and left the notes of stopped backends behind.
/// Such a note says nothing against a store that has been used since.
fn may_precede_a_move(own: &Step, is_at_home: bool) -> bool {
    !is_at_home && Origin::is_of_earlier_release(&own.trail)
}

/// Judges a store by what a backend remembers, as that backend would, and writes nothing.
pub(crate) async fn check_memory(shelf: &Shelf, state_dir: &Path) -> io::Result<()> {
    let identity = shelf.identify().await?;
    for file in [NOTE_FILE, HEARD_FILE] {
        let Some((step, location)) = Memory::open(Some(state_dir), file).await?.1 else {
            continue;
        };
        // The backend may be running, and a listing can miss the step that moves.
        let mut is_lacking = true;
        for _ in 0..3 {
            is_lacking = is_lacking && step.is_lacking(shelf, identity).await?;
        }
        let may_have_moved =
            file == NOTE_FILE && may_precede_a_move(&step, location == shelf.location.to_string());
        let is_spared = is_lacking
            && (step.may_be_swept() || may_have_moved)
            && step.has_later_in(shelf).await?;
        if is_lacking && !is_spared {
            return Err(io::Error::other(Doubt::Lacks(step)));
        }
    }
    Ok(())
}

#[cfg(test)]
mod tests;
