//! Gathers one session's [evidence](super::evidence). It judges nothing.

use std::ops::Range;

use homing_quic::frame::Ack;

use super::evidence::{Evidence, Exit, Fate, Hindrance, Journey, Mark, Question, Silence};

/// Of marks, missing ranges and open silences. The oldest make way.
const KEPT: usize = 32;
/// A packet that has not been acknowledged this long after the first answer never will be.
const FOLLOWED_MS: u32 = 20_000;
/// Homing's ends leave `ack_delay_exponent` at its default.
const ACK_DELAY_UNIT_US: u64 = 8;

#[derive(Default)]
pub(super) struct Trail {
    /// The furthest byte of the updates' stream that has reached the phone.
    delivered: u32,
    /// That of the newest packet from the fleet.
    way: u16,
    /// When the packet numbers last showed a hole, and the way of the packet before it.
    hole: Exit,
    /// How many of its packets have yet to come.
    unseen: u32,
    are_watches_slowed: bool,
    questions: [Question; 2],
    trouble: Option<Box<Trouble>>,
}

#[derive(Default)]
struct Trouble {
    /// The first byte of each lost part of the updates' stream.
    missing: Vec<u32>,
    marks: Vec<Mark>,
    silences: Vec<Silence>,
}

impl Trail {
    /// A packet with these bytes of the updates' stream was lost.
    pub fn lost(&mut self, exit: Exit, bytes: Range<u32>, mut hindrance: Hindrance) {
        let is_missing = |it: &Trouble| it.missing.iter().any(|it| bytes.contains(it));
        let is_known = self.trouble.as_deref().is_some_and(is_missing);
        if !is_known && bytes.end <= self.delivered {
            return;
        }
        if hindrance == Hindrance::Unnoticed {
            hindrance = match self.hindrance() {
                Some(Hindrance::AwaitsWord) => Hindrance::AwaitsWord,
                _ if self.are_watches_slowed => Hindrance::WatchesSlowed,
                _ => hindrance,
            };
        }
        if !is_known {
            push(
                &mut self.trouble.get_or_insert_default().missing,
                bytes.start,
            );
        }
        self.mark(exit.at, Some(exit.by), Some(hindrance));
    }

    /// One reached the phone.
    pub fn delivered(&mut self, exit: Exit, bytes: Range<u32>) {
        self.delivered = self.delivered.max(bytes.end);
        let Some(trouble) = &mut self.trouble else {
            return;
        };
        trouble.missing.retain(|it| !bytes.contains(it));
        if trouble.missing.is_empty() {
            self.mark(exit.at, Some(exit.by), None);
        }
    }

    pub fn watched(&mut self, at: u32, is_slowed: bool) {
        self.are_watches_slowed = is_slowed;
        if let Some(Hindrance::Unnoticed | Hindrance::WatchesSlowed) = self.hindrance() {
            self.mark(at, None, Some(Hindrance::AwaitsWord));
        }
    }

    /// What is missing, if anything, now waits for this.
    pub fn now_awaits(&mut self, at: u32, hindrance: Hindrance) {
        if self.hindrance().is_some() {
            self.mark(at, None, Some(hindrance));
        }
    }

    /// Adds what the session met to an update's journey. Updates are read in the order of their writing.
    pub fn tell(&mut self, journey: &mut Journey) {
        journey.hole = (self.unseen > 0 && self.hole.at >= journey.written).then_some(self.hole.by);
        let Some(trouble) = &mut self.trouble else {
            return;
        };
        let begun = trouble.marks.partition_point(|it| it.at <= journey.written);
        let in_force = trouble.marks[..begun].last().and_then(|it| it.hindrance);
        trouble
            .marks
            .drain(..begun - usize::from(in_force.is_some()));
        journey.marks.clone_from(&trouble.marks);
        (self.trouble).take_if(|it| it.marks.is_empty() && it.silences.is_empty());
    }

    /// The first or the second packet in a row that has no answer yet.
    pub fn asked(&mut self, nth: usize, question: Question) {
        self.questions[nth] = question;
    }

    /// The third has come. Returns a silence that has had to make way.
    pub fn fell_silent(&mut self, at: u32, phone: u32, owner: u32) -> Option<Evidence> {
        let silence = Silence {
            phone,
            owner,
            questions: self.questions,
            at,
            answer: None,
            hole: None,
            ended: at,
        };
        let silences = &mut self.trouble.get_or_insert_default().silences;
        push(silences, silence).map(Evidence::Silence)
    }

    /// A packet or a notice has left the fleet for it. Its number is so far `ahead` of the one expected.
    pub fn answered(&mut self, exit: Exit, ahead: i64) {
        let hole = (ahead > 0).then_some(self.way);
        if let Some(by) = hole {
            (self.hole, self.unseen) = (Exit { by, ..exit }, ahead as u32);
        }
        match ahead {
            0.. => self.way = exit.by,
            _ => self.unseen = self.unseen.saturating_sub(1),
        }
        for silence in self.silences().filter(|it| it.answer.is_none()) {
            (silence.answer, silence.hole) = (Some(exit), hole);
        }
    }

    /// Returns the silences of which no more can be learnt.
    pub fn acknowledged(&mut self, exit: Exit, ack: &Ack<'_>) -> Vec<Evidence> {
        let Some(trouble) = &mut self.trouble else {
            return Vec::new();
        };
        let is_open = |it: &Question| !matches!(it.fate, Fate::Acknowledged(..));
        let questions = trouble.silences.iter_mut().flat_map(|it| &mut it.questions);
        for question in questions.filter(|it| is_open(it)) {
            let Some(number) = question.number.map(u64::from) else {
                continue;
            };
            if ack.ranges().any(|it| it.contains(&number)) {
                let held = ack.delay.saturating_mul(ACK_DELAY_UNIT_US) / 1000;
                question.fate = Fate::Acknowledged(exit, held as u32);
            } else if ack.largest > number {
                question.fate = Fate::Missing;
            }
        }
        let is_over = |it: &mut Silence| {
            !it.questions.iter().any(is_open)
                || it.answer.is_some_and(|it| exit.at > it.at + FOLLOWED_MS)
        };
        let over = trouble.silences.extract_if(.., is_over);
        over.map(Evidence::Silence).collect()
    }

    /// The silences that are open when the session or the run ends.
    pub fn end(&self, at: u32) -> impl Iterator<Item = Evidence> {
        let open = self.trouble.iter().flat_map(|it| &it.silences);
        open.map(move |it| {
            Evidence::Silence(Silence {
                ended: at,
                ..it.clone()
            })
        })
    }

    fn silences(&mut self) -> impl Iterator<Item = &mut Silence> {
        self.trouble.iter_mut().flat_map(|it| &mut it.silences)
    }

    fn hindrance(&self) -> Option<Hindrance> {
        self.trouble.as_ref()?.marks.last()?.hindrance
    }

    fn mark(&mut self, at: u32, by: Option<u16>, hindrance: Option<Hindrance>) {
        if hindrance != self.hindrance() {
            let marks = &mut self.trouble.get_or_insert_default().marks;
            // A loss is learnt of some time after its packet left the fleet.
            let at = marks.last().map_or(at, |it| it.at.max(at));
            push(marks, Mark { at, by, hindrance });
        }
    }
}

/// Returns what had to make way.
fn push<T>(kept: &mut Vec<T>, new: T) -> Option<T> {
    kept.push(new);
    (kept.len() > KEPT).then(|| kept.remove(0))
}
