//! The file that a sidecar keeps for its server.

use std::fmt::Write;
use std::io;
use std::path::Path;

use hex::FromHex;
use homing_route::LABELS;

/// Its name in the sidecar's folder.
pub const FILE: &str = "ids";
const HEADER: &str = "homing-ids 1";

/// A QUIC-LB configuration of a single pass, with a nonce of four bytes.
#[derive(Clone, PartialEq, Eq)]
pub struct Settings {
    /// A server may choose the last two bytes.
    pub server_id: [u8; 12],
    /// New IDs take the first, and the others are still in use.
    pub keys: Vec<Key>,
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub struct Key {
    /// QUIC-LB's config ID.
    pub config: u8,
    pub id: [u8; 16],
    pub reset: [u8; 16],
}

impl Settings {
    pub fn read(path: &Path) -> io::Result<Self> {
        let damaged = || io::Error::new(io::ErrorKind::InvalidData, "a sidecar did not write it");
        (std::fs::read_to_string(path))
            .and_then(|text| Self::parse(&text).ok_or_else(damaged))
            .map_err(|error| io::Error::new(error.kind(), format!("{}: {error}", path.display())))
    }

    pub fn parse(text: &str) -> Option<Self> {
        let mut lines = text.lines();
        lines.next().filter(|it| *it == HEADER)?;
        let server_id = FromHex::from_hex(lines.next()?.strip_prefix("server ")?).ok()?;
        let key = |line: &str| {
            let mut words = line.strip_prefix("key ")?.split(' ');
            Some(Key {
                config: (words.next()?.parse().ok()).filter(|it| u32::from(*it) < LABELS)?,
                id: FromHex::from_hex(words.next()?).ok()?,
                reset: FromHex::from_hex(words.next()?).ok()?,
            })
        };
        let keys: Vec<_> = lines.map(key).collect::<Option<_>>()?;
        (!keys.is_empty()).then_some(Self { server_id, keys })
    }

    pub fn to_file(&self) -> String {
        let mut text = format!("{HEADER}\nserver {}\n", hex::encode(self.server_id));
        for Key { config, id, reset } in &self.keys {
            _ = writeln!(
                text,
                "key {config} {} {}",
                hex::encode(id),
                hex::encode(reset)
            );
        }
        text
    }
}
