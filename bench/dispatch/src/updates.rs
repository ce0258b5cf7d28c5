//! What a depot's phones have shown, against what their dispatcher was told.

use std::sync::Mutex;
use std::sync::atomic::Ordering::Relaxed;

use crate::record::{Label, Record};

/// All of a driver's updates are of one kind.
#[derive(Clone, Copy, PartialEq)]
pub enum Kind {
    Plain,
    Kept,
    /// It is kept too, and replaces the one before.
    Keyed,
}

#[derive(Default)]
pub struct Driver(Mutex<State>);

#[derive(Default)]
struct State {
    last_sent: u64,
    /// By each update's number, the try that was shown, from 1. It is 0 if none was.
    shown: Vec<u16>,
    /// The numbers and tries that were said to have sent nothing.
    unsent: Vec<(u64, u64)>,
    /// Those that were answered `kept`, and are neither shown nor replaced.
    kept: Vec<Label>,
}

impl State {
    fn shown_try(&self, number: u64) -> Option<u64> {
        u64::from(*self.shown.get(number as usize)?).checked_sub(1)
    }

    fn has_shown_later(&self, number: u64) -> bool {
        self.shown.len() as u64 > number + 1
    }
}

const UNSENT: &str = "tries that were read though they were said to send nothing";

impl Driver {
    pub fn send(&self, label: Label) {
        self.0.lock().unwrap().last_sent = label.number;
    }

    pub fn show(&self, record: &Record, label: Label, now_us: u64) {
        let (state, kind) = (&mut *self.0.lock().unwrap(), record.plan.kind(label.phone));
        // Kept updates have an order only if each waits for the answer to the last.
        let has_order = kind != Kind::Kept || !record.plan.is_heedless();
        if state.shown_try(label.number).is_some()
            || has_order && state.has_shown_later(label.number)
        {
            record.fault("updates repeated or out of order");
        }
        if state.unsent.contains(&(label.number, label.tries)) {
            record.fault(UNSENT);
        }
        let place = label.number as usize;
        state.shown.resize(state.shown.len().max(place + 1), 0);
        state.shown[place] = label.tries as u16 + 1;
        (record.tallies[label.phase].update_read).add(label.sent_us, now_us);
        let is_settled = |it: &mut Label| {
            it.number == label.number || kind == Kind::Keyed && it.number < label.number
        };
        for it in state.kept.extract_if(.., is_settled) {
            record.tallies[it.phase].kept_shown.add(it.sent_us, now_us);
        }
    }

    /// Judges one try's answer, and says whether it is the last.
    pub fn answer(&self, record: &Record, label: Label, result: &str, is_in_doubt: bool) -> bool {
        let (state, kind) = (&mut *self.0.lock().unwrap(), record.plan.kind(label.phone));
        let (shown, is_passed) = (
            state.shown_try(label.number),
            state.has_shown_later(label.number),
        );
        match (result, kind) {
            ("read", _) if shown.is_some() => return true,
            ("superseded", Kind::Plain) if is_passed => {
                if shown.is_none() {
                    (state.unsent).extend((0..=label.tries).map(|it| (label.number, it)));
                }
                return true;
            }
            ("superseded", Kind::Keyed) if state.last_sent > label.number => return true,
            ("kept", Kind::Kept | Kind::Keyed) => {
                if shown.is_none() && !(kind == Kind::Keyed && is_passed) {
                    (record.tallies[label.phase].kept_shown.owed).fetch_add(1, Relaxed);
                    state.kept.push(label);
                }
                return true;
            }
            ("offline", Kind::Plain) | ("backed-up", _) if !is_in_doubt => {
                if shown == Some(label.tries) {
                    record.fault(UNSENT);
                }
                state.unsent.push((label.number, label.tries));
            }
            ("offline", Kind::Plain) | ("none" | "unknown", _) => {}
            (wrong, _) => record.fault(format!("wrong answers of {wrong}")),
        }
        false
    }
}
