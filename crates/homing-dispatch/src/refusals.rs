//! What a NATS server refuses for lack of a permission. It says so before it returns a later echo.

use std::collections::HashSet;

use crate::events::{Class, Record};
use crate::subject::Prefix;

/// More than a batch has, so only a server that invents refusals reaches it.
const MAX_BYTES: usize = 8 << 20;

#[derive(Default)]
pub struct Refusals {
    /// Since the last batch was judged.
    subjects: HashSet<String>,
    bytes: usize,
    pub count: u64,
}

impl Refusals {
    /// Takes any error that the server sends.
    pub fn hear(&mut self, error: &str) {
        let Some(refusal) = error.strip_prefix("Permissions Violation") else {
            return;
        };
        self.count += 1;
        if let Some(subject) = refusal.split('"').nth(1)
            && self.bytes < MAX_BYTES
            && self.subjects.insert(subject.to_owned())
        {
            self.bytes += subject.len() + 32;
        }
    }

    /// Those that the server has refused since the last batch was judged.
    pub fn subjects(&self) -> HashSet<String> {
        self.subjects.clone()
    }

    /// The kinds of event to send again, of a batch whose echo has come back. They are those of which
    /// the server took none, so that a driver whom it refuses cannot hold up the others for good.
    pub fn judge(&mut self, batch: &[Record], prefix: &Prefix) -> Vec<Class> {
        let refused = std::mem::take(&mut self.subjects);
        if std::mem::take(&mut self.bytes) == 0 {
            return Vec::new();
        }
        let is_refused = |class: &Class| {
            let mut records = batch.iter().filter(|it| it.class() == *class).peekable();
            records.peek().is_some() && records.all(|it| refused.contains(&it.subject(prefix)))
        };
        Vec::from_iter([Class::Photo, Class::Ping].into_iter().filter(is_refused))
    }
}
