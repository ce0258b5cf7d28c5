//! A backend that has lost NATS, and has sent its phones away, says in its lease that it has no driver.
//!
//! The others then answer `offline` without its word. So it admits nobody from before a renewal says
//! that until a later one has taken it back.

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum Vacancy {
    #[default]
    Open,
    /// It admits nobody, and its renewals say so.
    Vacant,
    /// It admits nobody, since the ledger may still say so.
    Returning,
}

impl Vacancy {
    /// `close` must stop all admissions if there is no session, and say whether it has.
    pub fn review(self, is_relieved: bool, close: impl FnOnce() -> bool) -> Self {
        match self {
            Self::Open if !(is_relieved && close()) => Self::Open,
            _ if is_relieved => Self::Vacant,
            _ => Self::Returning,
        }
    }
}
