//! Finds the few senders that flood a thread, so that they can be shed first.
//!
//! One flood would otherwise take the room of everyone else in its rank and below.
//! See `journal/bugs/floods-crowd-out-others.md`.

use std::time::Duration;

use crate::Sender;

/// Senders are judged by what they send in this long, so that a phone's burst does not count.
const WINDOW: Duration = Duration::from_millis(200);
/// A hog's count is over this part of what the thread takes in a window, and over this many.
const TOO_MANY: (u32, u32) = (8, 100);
const MOST_HOGS: usize = 16;
/// With this many counts, none is short by more than a 33rd of the datagrams (Misra and Gries).
const SUSPECTS: usize = 32;

#[derive(Default)]
pub(crate) struct Hogs {
    /// Each with its count in this window.
    hogs: Vec<(Sender, f32)>,
    suspects: Vec<Suspect>,
    taken: u32,
    window_ends: Duration,
}

struct Suspect {
    sender: Sender,
    count: f32,
    /// Others' datagrams of its kind were being shed.
    has_crowded: bool,
}

impl Hogs {
    pub fn senders(&self) -> impl ExactSizeIterator<Item = Sender> {
        self.hogs.iter().map(|it| it.0)
    }

    /// Counts a datagram, and says whether it is a hog's. It stands for so many: of any other sender,
    /// and of a hog. It `has_crowded` if others of its kind are being shed.
    pub fn count(&mut self, sender: Sender, weights: (f32, f32), has_crowded: bool) -> bool {
        if let Some((_, count)) = self.hogs.iter_mut().find(|it| it.0 == sender) {
            *count += weights.1;
            return true;
        }
        let weight = weights.0;
        if let Some(suspect) = self.suspects.iter_mut().find(|it| it.sender == sender) {
            suspect.count += weight;
            suspect.has_crowded |= has_crowded;
        } else if self.suspects.len() < SUSPECTS {
            self.suspects.push(Suspect {
                sender,
                count: weight,
                has_crowded,
            });
        } else {
            self.suspects.iter_mut().for_each(|it| it.count -= weight);
            self.suspects.retain(|it| it.count > 0.0);
        }
        false
    }

    /// The thread has taken so many more datagrams of all kinds, and can take `capacity` a second if
    /// that is known. A hog is found without waiting for the window's end. True if there was none before.
    pub fn review(&mut self, now: Duration, taken: u32, capacity: f32) -> bool {
        self.taken = self.taken.saturating_add(taken);
        let is_over = now >= self.window_ends;
        let whole = match is_over {
            true => std::mem::take(&mut self.taken),
            false => self.taken.max((capacity * WINDOW.as_secs_f32()) as u32),
        };
        let most = (whole / TOO_MANY.0).max(TOO_MANY.1) as f32;
        let was_empty = self.hogs.is_empty();
        let found = (self.suspects).extract_if(.., |it| it.has_crowded && it.count > most);
        self.hogs.extend(found.map(|it| (it.sender, it.count)));
        self.hogs.truncate(MOST_HOGS);
        let is_found = was_empty && !self.hogs.is_empty();
        if is_over {
            self.window_ends = now + WINDOW;
            (self.hogs).retain_mut(|(_, count)| std::mem::take(count) > most);
            self.suspects.clear();
        }
        is_found
    }
}
