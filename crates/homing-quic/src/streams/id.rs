//! Stream identifiers (RFC 9000 §2.1).

/// Whether both ends of a stream send, or only its opener.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Dir {
    Bidi = 0,
    Uni = 1,
}

/// A stream's number on the wire.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct StreamId(pub u64);

impl StreamId {
    pub const fn new(by_server: bool, dir: Dir, index: u64) -> Self {
        Self(index << 2 | (dir as u64) << 1 | by_server as u64)
    }

    pub const fn opened_by_server(self) -> bool {
        self.0 & 1 != 0
    }

    pub const fn dir(self) -> Dir {
        if self.0 & 2 == 0 { Dir::Bidi } else { Dir::Uni }
    }

    /// How many streams of its kind came before it.
    pub const fn index(self) -> u64 {
        self.0 >> 2
    }
}
