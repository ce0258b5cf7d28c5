//! What a backend tells the others of its store: its standing, then the name of its mark in hex.
//! The name begins with a step, so that notes of one standing are ordered by their steps.

use crate::layout::{self, CHECKS};
use crate::trail::step::Step;

const NUMBER_DIGITS: usize = 14;
const TRAIL_DIGITS: usize = 24;
const FRESH_DIGITS: usize = 15;
/// The last digit of a name tells `homing photos create` whose marks to answer.
const WAITING: &str = "1";
const NOT_WAITING: &str = "0";
const MARK: &str = "/mark";
const ACCEPTED: &str = "/accepted";

/// What the fleet tells a backend about the other live ones.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Peers {
    /// How many have a note.
    pub noted: usize,
    /// A fresh random sample of the notes of those that are heard.
    pub notes: Vec<Vec<u8>>,
    /// Whether `notes` also has the greatest of each kind, which is a note's first byte.
    pub has_greatest: bool,
    /// The greatest note, leaving its kind aside, of those that have fallen silent and may yet be alive.
    pub silent: Option<Vec<u8>>,
    /// The greatest note that a balancer has ever been told, whether or not its backend is left.
    pub ever: Option<Vec<u8>>,
}

impl Peers {
    /// Whether no other backend gives receipts. A sample cannot show that.
    pub fn shows_none_proven(&self) -> bool {
        self.has_greatest && Others::of(Some(self)).with(Standing::Proven).count() == 0
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Standing {
    /// Nothing speaks against its store, and nothing for it yet.
    Founder = 1,
    /// Its store is out of reach, is a copy of a folder, or lacks a step.
    Doubted = 2,
    Proven = 3,
    /// It is proven, but cannot reach its store to witness anyone.
    Ailing = 4,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub(super) struct Note {
    pub standing: Standing,
    pub name: String,
}

impl Note {
    /// Its name is one that nobody has used.
    pub fn new(standing: Standing, step: Option<&Step>) -> Self {
        let mut note = Self {
            standing,
            name: "0".repeat(NUMBER_DIGITS + TRAIL_DIGITS) + &layout::fresh_name()[..FRESH_DIGITS],
        };
        note.name += if note.is_proven() {
            NOT_WAITING
        } else {
            WAITING
        };
        note.set_step(step);
        note
    }

    pub fn set_step(&mut self, step: Option<&Step>) {
        if let Some(Step { number, trail }) = step {
            let number = number.min(&((1 << (4 * NUMBER_DIGITS)) - 1));
            let step = format!("{number:0NUMBER_DIGITS$x}{trail}");
            self.name.replace_range(..step.len(), &step);
        }
    }

    pub fn parse(bytes: &[u8]) -> Option<Self> {
        use Standing::*;
        let (&first, name) = bytes.split_first()?;
        let mut standings = [Founder, Doubted, Proven, Ailing].into_iter();
        let is_name = !name.is_empty() && name.iter().all(u8::is_ascii_hexdigit);
        Some(Self {
            standing: standings.find(|&standing| standing as u8 == first)?,
            name: str::from_utf8(name).ok().filter(|_| is_name)?.into(),
        })
    }

    pub fn bytes(&self) -> Vec<u8> {
        [&[self.standing as u8], self.name.as_bytes()].concat()
    }

    pub fn step(&self) -> Option<Step> {
        let (number, rest) = self.name.split_at_checked(NUMBER_DIGITS)?;
        Some(Step {
            number: u64::from_str_radix(number, 16).ok().filter(|&it| it > 0)?,
            trail: rest.get(..TRAIL_DIGITS)?.into(),
        })
    }

    pub fn is_proven(&self) -> bool {
        matches!(self.standing, Standing::Proven | Standing::Ailing)
    }

    /// Of the founders, only the greatest founds. An earlier release's name has no room for a step,
    /// and that founder may be giving receipts already.
    pub fn goes_before(&self, other: &Self) -> bool {
        self.name.len() < NUMBER_DIGITS + TRAIL_DIGITS || self.name > other.name
    }

    pub fn directory(&self) -> String {
        format!("{CHECKS}/{}", self.name)
    }

    pub fn mark(&self) -> String {
        self.directory() + MARK
    }

    pub fn witness(&self) -> String {
        self.directory() + "/witness"
    }

    /// It names the store that an operator accepted while it held the mark.
    pub fn accepted(&self) -> String {
        self.directory() + ACCEPTED
    }
}

/// The key of [`Note::accepted`], if `key` is the mark of a backend that is not proven.
pub(crate) fn acceptance_beside(key: &str) -> Option<String> {
    let directory = key.strip_suffix(MARK)?;
    (directory.ends_with(WAITING)).then(|| format!("{directory}{ACCEPTED}"))
}

/// The notes of [`Peers`].
#[derive(Default)]
pub(super) struct Others {
    pub heard: Vec<Note>,
    pub silent: Option<Note>,
    /// The latest step that a balancer remembers. It says nothing of who is alive.
    pub latest: Option<Step>,
}

impl Others {
    pub fn of(peers: Option<&Peers>) -> Self {
        peers.map_or_else(Self::default, |peers| Self {
            heard: (peers.notes.iter().filter_map(|it| Note::parse(it))).collect(),
            silent: peers.silent.as_deref().and_then(Note::parse),
            latest: (peers.ever.as_deref()).and_then(|it| Note::parse(it)?.step()),
        })
    }

    pub fn all(&self) -> impl Iterator<Item = &Note> {
        self.heard.iter().chain(&self.silent)
    }

    pub fn steps(&self) -> impl Iterator<Item = Step> {
        self.all().filter_map(Note::step).chain(self.latest.clone())
    }

    pub fn with(&self, standing: Standing) -> impl Iterator<Item = &Note> {
        self.heard.iter().filter(move |it| it.standing == standing)
    }
}
