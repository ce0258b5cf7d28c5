//! How a backend shows that its store is the one that the rest of the fleet uses.
//!
//! Each backend writes a *mark* with a fresh random name into its store, and announces the name in
//! its heartbeats. A backend that has already been proven looks for that mark in its own store, and
//! writes a *witness* beside it. A copy of the store, however recent, lacks the witness.
//!
//! A fleet that starts from nothing has no proven backend. There any *founder* may witness, which
//! is a backend whose store is not known to be a copy. A founder that is alone needs no witness.

use std::collections::HashSet;
use std::io;
use std::time::{Duration, Instant};

use crate::layout::CHECKS;
use crate::shelf::{Identity, Shelf};

/// A founder that proven backends have passed over for this long has some other store.
const PASSED_OVER: Duration = Duration::from_secs(15);
const AUDIT_EVERY: Duration = Duration::from_secs(2);
/// A proven backend that loses this many audits in a row must be witnessed again.
const AUDITS_TO_LOSE: u32 = 3;
const MAX_KNOWN: usize = 4096;

/// What the fleet tells a backend about the other live ones.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Peers {
    /// How many have a note.
    pub noted: usize,
    /// A fresh random sample of those notes, or all of them if they are few.
    pub notes: Vec<Vec<u8>>,
}

/// The first byte of a note. The name of the backend's mark follows.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Standing {
    Founder = 1,
    /// Only a witness can prove it.
    Doubted = 2,
    Proven = 3,
    /// It is proven, but cannot reach its store to witness anyone.
    Ailing = 4,
}

#[derive(Debug)]
pub(crate) struct Proof {
    name: String,
    standing: Standing,
    passed_over_since: Option<Instant>,
    /// Peers whose marks are in this store, and who need no witness from this backend.
    known: HashSet<String>,
    audited: Option<Instant>,
    audits_lost: u32,
    is_outvoted: bool,
}

struct Peer<'a> {
    standing: Standing,
    name: &'a str,
}

impl Proof {
    pub fn new() -> Self {
        Self {
            name: crate::layout::fresh_name(),
            standing: Standing::Founder,
            passed_over_since: None,
            known: HashSet::new(),
            audited: None,
            audits_lost: 0,
            is_outvoted: false,
        }
    }

    /// The key of this backend's mark, which the caller writes.
    pub fn mark(&self) -> String {
        mark(&self.name)
    }

    /// From now on, being alone proves nothing.
    pub fn doubt(&mut self) {
        self.standing = Standing::Doubted;
    }

    /// A backend with neither a working store nor a proof has nothing to say.
    pub fn note(&self, store_works: bool) -> Option<Vec<u8>> {
        let standing = match self.standing {
            standing if store_works => standing,
            Standing::Proven => Standing::Ailing,
            _ => return None,
        };
        Some([&[standing as u8], self.name.as_bytes()].concat())
    }

    /// Takes the next step, and gives the reason if no receipt may be given now. `identity` is the
    /// store that holds this backend's mark, which is the only one that it vouches for.
    pub async fn advance(
        &mut self,
        (shelf, identity): (&Shelf, Identity),
        peers: Option<&Peers>,
        now: Instant,
    ) -> io::Result<Result<(), &'static str>> {
        let notes = peers.iter().flat_map(|peers| &peers.notes);
        let sample: Vec<_> = notes.filter_map(|note| Peer::parse(note)).collect();
        if self.standing != Standing::Proven
            && !sample.is_empty()
            && shelf.objects.exists(&witness(&self.name)).await?
        {
            self.standing = Standing::Proven;
        }
        if self.standing == Standing::Proven {
            self.audit(shelf, &sample, now).await?;
        }
        let verdict = match (self.standing, peers) {
            (Standing::Proven, _) if self.is_outvoted => {
                Err("the fleet's backends are split between different stores")
            }
            (Standing::Proven, _) => self.witness((shelf, identity), &sample).await.map(Ok)?,
            (Standing::Founder, Some(peers)) => {
                let is_everyone = sample.len() >= peers.noted;
                self.found((shelf, identity), &sample, is_everyone, now)
                    .await?
            }
            (Standing::Founder, None) => Err("no balancer has said which backends there are"),
            _ => Err(
                "no backend has been shown to share this store, which is a copy, an older state, or not the fleet's",
            ),
        };
        Ok(verdict)
    }

    async fn found(
        &mut self,
        (shelf, identity): (&Shelf, Identity),
        sample: &[Peer<'_>],
        is_everyone: bool,
        now: Instant,
    ) -> io::Result<Result<(), &'static str>> {
        const UNSHARED: &str = "no other backend has yet seen this one's mark in its own store";
        let any = |standing| sample.iter().any(|peer| peer.standing == standing);
        if any(Standing::Proven) {
            if now - *self.passed_over_since.get_or_insert(now) > PASSED_OVER {
                self.doubt();
            }
            return Ok(Err(UNSHARED));
        }
        self.passed_over_since = None;
        for peer in sample.iter().filter(|it| it.standing == Standing::Ailing) {
            if !self.has_mark_of(shelf, peer).await? {
                return Ok(Err(UNSHARED));
            }
        }
        self.witness((shelf, identity), sample).await?;
        let is_alone = is_everyone && !any(Standing::Founder);
        Ok(is_alone.then_some(()).ok_or(UNSHARED))
    }

    async fn witness(
        &mut self,
        (shelf, identity): (&Shelf, Identity),
        sample: &[Peer<'_>],
    ) -> io::Result<()> {
        for peer in sample.iter().filter(|peer| !peer.is_proven()) {
            let witness = witness(peer.name);
            if shelf.objects.exists(&mark(peer.name)).await?
                && !shelf.objects.exists(&witness).await?
            {
                shelf.sign(identity, witness).await?;
            }
        }
        Ok(())
    }

    /// Two groups can each prove a store of their own while they do not hear of each other. A
    /// backend goes on only while more of the proven ones use its store than do not.
    async fn audit(&mut self, shelf: &Shelf, sample: &[Peer<'_>], now: Instant) -> io::Result<()> {
        if self.audited.is_some_and(|at| now - at < AUDIT_EVERY) {
            return Ok(());
        }
        self.audited = Some(now);
        let proven: Vec<_> = sample.iter().filter(|peer| peer.is_proven()).collect();
        let (voters, mut ours) = (proven.len() + 1, 1);
        for peer in proven {
            if 2 * ours <= voters && self.has_mark_of(shelf, peer).await? {
                ours += 1;
            }
        }
        self.is_outvoted = 2 * ours <= voters;
        self.audits_lost = if 2 * ours < voters {
            self.audits_lost + 1
        } else {
            0
        };
        if self.audits_lost >= AUDITS_TO_LOSE {
            // The old name has a witness already.
            *self = Self::new();
            self.doubt();
            shelf.write(&self.mark(), Default::default()).await?;
        }
        Ok(())
    }

    async fn has_mark_of(&mut self, shelf: &Shelf, peer: &Peer<'_>) -> io::Result<bool> {
        if !self.known.contains(peer.name) && shelf.objects.exists(&mark(peer.name)).await? {
            if self.known.len() == MAX_KNOWN {
                self.known.clear();
            }
            self.known.insert(peer.name.into());
        }
        Ok(self.known.contains(peer.name))
    }
}

impl<'a> Peer<'a> {
    fn parse(note: &'a [u8]) -> Option<Self> {
        use Standing::*;
        let (&first, name) = note.split_first()?;
        let mut standings = [Founder, Doubted, Proven, Ailing].into_iter();
        Some(Self {
            standing: standings.find(|&standing| standing as u8 == first)?,
            name: str::from_utf8(name).ok().filter(|name| {
                !name.is_empty() && name.bytes().all(|byte| byte.is_ascii_hexdigit())
            })?,
        })
    }

    fn is_proven(&self) -> bool {
        matches!(self.standing, Standing::Proven | Standing::Ailing)
    }
}

/// Each backend has a directory of its own, so that listing it is cheap in a large fleet.
fn mark(name: &str) -> String {
    format!("{CHECKS}/{name}/mark")
}

fn witness(name: &str) -> String {
    format!("{CHECKS}/{name}/witness")
}

#[cfg(test)]
mod tests;
