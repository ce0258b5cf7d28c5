//! What the names under a delivery's claims say. They are short, because Garage limits a key to 479 bytes.
//!
//! | Name | Meaning |
//! |---|---|
//! | `NUMBER-RANDOM` | A ballot was opened. |
//! | `DIGEST.NUMBER-RANDOM` | A claim in that ballot, which holds the photo. |
//! | `DIGEST.RANDOM` | A claim with no ballot, from release 0.2.0. |
//! | Any claim's, with `.void` | Its writer will never copy it. |
//!
//! A writer with no ballot copies its claim if it then sees no claim for another photo. So no ballot
//! may choose another photo while such a claim stands.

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
    pub digest: Digest,
    ballot: Option<Ballot>,
}

#[derive(Debug, Default)]
pub(super) struct Listing {
    highest: Option<Ballot>,
    /// Those that are not void.
    claims: Vec<Claim>,
}

/// Two different photos may each have been chosen, for all that a listing shows.
pub(super) struct Undecided;

/// A name as long as any that a delivery's first thousand ballots need.
pub(crate) fn longest_name() -> String {
    Digest([0; 20]).claimed_in(Ballot::fresh(999)) + VOID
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
        Self {
            highest: names.iter().filter_map(|name| Ballot::parse(name)).max(),
            claims: names.iter().filter(stands).filter_map(claim).collect(),
        }
    }

    pub fn has_claims(&self) -> bool {
        !self.claims.is_empty()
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

    /// The claim whose photo a new ballot must carry on, if there is one.
    pub fn choice(&self) -> Result<Option<&Claim>, Undecided> {
        match self.claims.iter().max_by_key(|claim| claim.ballot) {
            Some(claim) if self.bars(claim.digest) => Err(Undecided),
            choice => Ok(choice),
        }
    }

    /// Whether a claim that was confirmed before this listing is chosen.
    pub fn allows(&self, ballot: Ballot, digest: Digest) -> bool {
        !self.outbids(ballot) && !self.bars(digest)
    }

    fn bars(&self, digest: Digest) -> bool {
        (self.claims.iter()).any(|claim| claim.ballot.is_none() && claim.digest != digest)
    }
}
