//! What a NATS server refuses for lack of a permission. It says so before it returns a later echo.

use std::collections::HashSet;

/// More than a batch has, so only a server that invents refusals reaches it.
const MAX_BYTES: usize = 8 << 20;

#[derive(Default)]
pub struct Refusals {
    /// Since the last batch ended.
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

    /// Ends a batch, and gives the subjects that the server has refused since the last.
    pub fn take(&mut self) -> HashSet<String> {
        self.bytes = 0;
        std::mem::take(&mut self.subjects)
    }
}
