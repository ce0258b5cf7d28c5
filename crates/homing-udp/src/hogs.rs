//! Finds the few senders whose small packets alone fill a thread, so that they can be shed first.
//!
//! Small packets rank first and are shed by whole senders in turns, so one flood of them would
//! otherwise shut everyone else out. See `journal/bugs/floods-crowd-out-others.md`.

use std::time::Duration;

use crate::Sender;

/// Senders are judged by what they send in this long, so that a phone's burst does not count.
const WINDOW: Duration = Duration::from_millis(200);
/// A hog sends more than this part of what the thread takes in a window, and more than this many.
const TOO_MANY: (u32, u32) = (8, 100);
const MOST_HOGS: usize = 16;
/// With this many counts, none is short by more than a 33rd of the datagrams (Misra and Gries).
const SUSPECTS: usize = 32;

#[derive(Default)]
pub(crate) struct Hogs {
    /// Each with what it would have sent in this window if nothing were shed.
    hogs: Vec<(Sender, f32)>,
    suspects: Vec<(Sender, u32)>,
    taken: u32,
    window_ends: Duration,
    was_cutting: bool,
}

impl Hogs {
    pub fn senders(&self) -> impl ExactSizeIterator<Item = Sender> {
        self.hogs.iter().map(|it| it.0)
    }

    /// Counts a small datagram, and says whether it is a hog's. Hogs get `share` of theirs through.
    pub fn count(&mut self, sender: Sender, share: f32) -> bool {
        if let Some((_, sent)) = self.hogs.iter_mut().find(|it| it.0 == sender) {
            *sent += share.recip();
            return true;
        }
        if let Some((_, count)) = self.suspects.iter_mut().find(|it| it.0 == sender) {
            *count += 1;
        } else if self.suspects.len() < SUSPECTS {
            self.suspects.push((sender, 1));
        } else {
            self.suspects.iter_mut().for_each(|it| it.1 -= 1);
            self.suspects.retain(|it| it.1 > 0);
        }
        false
    }

    /// The thread has taken so many more datagrams of all kinds. Nobody becomes a hog unless it
    /// `is_cutting` other senders of small packets at some time in the window.
    pub fn review(&mut self, now: Duration, taken: u32, is_cutting: bool) {
        self.taken = self.taken.saturating_add(taken);
        self.was_cutting |= is_cutting;
        if now < self.window_ends {
            return;
        }
        self.window_ends = now + WINDOW;
        let most = (std::mem::take(&mut self.taken) / TOO_MANY.0).max(TOO_MANY.1);
        (self.hogs).retain_mut(|(_, sent)| std::mem::take(sent) > most as f32);
        let was_cutting = std::mem::take(&mut self.was_cutting);
        let found = (self.suspects.drain(..)).filter(|it| was_cutting && it.1 > most);
        self.hogs.extend(found.map(|(sender, _)| (sender, 0.0)));
        self.hogs.truncate(MOST_HOGS);
    }
}
