//! What the names under a delivery's claims say. They are short, because Garage limits a key to 479 bytes.
//!
//! | Name | Meaning |
//! |---|---|
//! | `NUMBER-RANDOM` | A ballot was opened. |
//! | `DIGEST.NUMBER-RANDOM` | A claim, which holds the photo. It was stored during that ballot. |
//! | `NUMBER-RANDOM-DIGEST` | A vote in that ballot. It is written after a claim of the photo is confirmed. |
//! | `DIGEST.RANDOM` | A claim with no ballot, from release 0.2.0. |
//! | Either of the last two, with `.void` | Its writer will never copy on the strength of it. |
//!
//! A writer with no ballot copies its claim if it then sees no claim for another photo. So no ballot
//! may choose another photo while such a claim stands, and a ballot's claim is never made void.
//! That writer takes any other name with a dot to hold a photo, so a vote's name has none.

use std::collections::BTreeSet;
use std::fmt;

use base64::Engine;
use base64::prelude::BASE64_URL_SAFE_NO_PAD as BASE64;
use object_store::PutPayload;

use crate::layout;

pub(super) const VOID: &str = ".void";

/// The first 160 bits of a photo's SHA-256.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) struct Digest([u8; 20]);

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct Ballot {
    number: u32,
    /// Tells apart the writers that chose one number.
    random: u64,
}

#[derive(Debug)]
pub(super) struct Claim {
    pub name: String,
    digest: Digest,
    ballot: Option<Ballot>,
}

#[derive(Debug)]
struct Vote {
    ballot: Ballot,
    digest: Digest,
    is_void: bool,
}

#[derive(Debug, Default)]
pub(super) struct Listing {
    names: Vec<String>,
    highest: Option<Ballot>,
    /// Those that are not void.
    claims: Vec<Claim>,
    votes: Vec<Vote>,
}

/// Two different photos may each have been chosen, for all that a listing shows.
pub(super) struct Undecided;

/// A name as long as any that a delivery's first thousand ballots need.
pub(crate) fn longest_name() -> String {
    Digest([0; 20]).voted_in(Ballot::fresh(999)) + VOID
}

impl Digest {
    pub fn of(photo: &PutPayload) -> Self {
        Self::parse(&layout::digest(photo)).expect("a SHA-256 in hex")
    }

    fn parse(text: &str) -> Option<Self> {
        let bytes = match text.len() {
            64 => hex::decode(text).ok()?,
            _ => BASE64.decode(text).ok()?,
        };
        bytes.first_chunk().copied().map(Self)
    }

    pub fn voted_in(self, ballot: Ballot) -> String {
        format!("{ballot}-{}", BASE64.encode(self.0))
    }

    fn claimed_in(self, ballot: Ballot) -> String {
        format!("{}.{ballot}", BASE64.encode(self.0))
    }
}

impl Ballot {
    fn fresh(number: u32) -> Self {
        let random = u64::from_le_bytes(layout::random());
        Self { number, random }
    }

    fn parse(text: &str) -> Option<Self> {
        let (number, random) = text.split_once('-')?;
        Some(Self {
            number: number.parse().ok()?,
            random: u64::from_str_radix(random, 16).ok()?,
        })
    }
}

impl fmt::Display for Ballot {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{}-{:016x}", self.number, self.random)
    }
}

impl Listing {
    pub fn of(names: &[String]) -> Self {
        let voided = BTreeSet::from_iter(names.iter().filter_map(|name| name.strip_suffix(VOID)));
        let stands = |name: &&String| !name.ends_with(VOID) && !voided.contains(name.as_str());
        let claim = |name: &String| {
            let (digest, ballot) = name.split_once('.')?;
            Some(Claim {
                name: name.clone(),
                digest: Digest::parse(digest)?,
                ballot: Ballot::parse(ballot),
            })
        };
        let vote = |name: &String| {
            let (end, _) = name.match_indices('-').nth(1)?;
            Some(Vote {
                ballot: Ballot::parse(&name[..end])?,
                digest: Digest::parse(&name[end + 1..])?,
                is_void: voided.contains(name.as_str()),
            })
        };
        Self {
            names: names.to_vec(),
            highest: names.iter().filter_map(|name| Ballot::parse(name)).max(),
            claims: names.iter().filter(stands).filter_map(claim).collect(),
            votes: names.iter().filter_map(vote).collect(),
        }
    }

    pub fn shows(&self, name: &str) -> bool {
        self.names.iter().any(|it| it == name)
    }

    pub fn has_photos(&self) -> bool {
        !self.claims.is_empty() || !self.votes.is_empty()
    }

    pub fn claims_of(&self, digest: Digest) -> impl Iterator<Item = &Claim> {
        self.claims.iter().filter(move |it| it.digest == digest)
    }

    /// Whether the claim's writer went on to vote, and so had the service's word for the claim.
    pub fn confirms(&self, claim: &Claim) -> bool {
        (self.votes.iter()).any(|it| Some(it.ballot) == claim.ballot && it.digest == claim.digest)
    }

    pub fn next_ballot(&self) -> Ballot {
        Ballot::fresh(self.highest.map_or(0, |it| it.number.saturating_add(1)))
    }

    /// A writer with no ballot compares digests as text, so its spelling of one is kept.
    pub fn name_claim(&self, digest: Digest, ballot: Ballot) -> String {
        let is_alike = |claim: &&Claim| claim.ballot.is_none() && claim.digest == digest;
        let alike = self.claims.iter().find(is_alike);
        match alike.and_then(|claim| claim.name.split_once('.')) {
            Some((spelling, _)) => format!("{spelling}.{ballot}"),
            None => digest.claimed_in(ballot),
        }
    }

    pub fn outbids(&self, ballot: Ballot) -> bool {
        self.highest > Some(ballot)
    }

    /// The photo that a new ballot must carry on, if there is one.
    pub fn choice(&self) -> Result<Option<Digest>, Undecided> {
        let standing = self.votes.iter().filter(|vote| !vote.is_void);
        let voted = standing.max_by_key(|vote| vote.ballot).map(|it| it.digest);
        let unballoted = self.claims.iter().find(|claim| claim.ballot.is_none());
        match voted.or(unballoted.map(|claim| claim.digest)) {
            Some(digest) if self.bars(digest) => Err(Undecided),
            choice => Ok(choice),
        }
    }

    /// Whether a vote that was confirmed before this listing is chosen.
    pub fn allows(&self, ballot: Ballot, digest: Digest) -> bool {
        !self.outbids(ballot) && !self.bars(digest)
    }

    fn bars(&self, digest: Digest) -> bool {
        (self.claims.iter()).any(|claim| claim.ballot.is_none() && claim.digest != digest)
    }
}
