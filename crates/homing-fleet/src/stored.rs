//! What a node keeps on disk. All of it can be learnt again from other nodes.

use std::collections::BTreeSet;
use std::net::SocketAddr;

use aws_lc_rs::hmac;
use serde::{Deserialize, Serialize};

use crate::message::Known;
use crate::roll::{Counted, Roll};
use crate::secret::Secret;
use crate::{Fingerprint, Note, Secrets};

const MAGIC: &[u8; 12] = b"homing-state";
const VERSION: u8 = 1;
const TAG_LEN: usize = 32;

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Stored {
    pub epoch: u32,
    pub epoch_age_secs: u32,
    pub balancers: Vec<SocketAddr>,
    /// It follows the rest, where releases up to 0.2 write nothing and read nothing.
    #[serde(skip)]
    pub later: Later,
    /// The file that was read is of such a release.
    #[serde(skip)]
    pub is_older: bool,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Later {
    pub roll: Option<Roll>,
    /// On a worker, the workers in that count.
    pub workers: Known,
    pub counted: Counted,
    /// The balancers that have drained, and may yet start again. They have no vote.
    pub drained: Vec<SocketAddr>,
    /// On a balancer, the new secret that the fleet has moved to for good.
    pub settled_on: Option<Fingerprint>,
    /// On a balancer, [`Neighbours::greatest_ever`](crate::Neighbours::greatest_ever).
    pub greatest_note: Option<Note>,
    /// The secret that it was using. Beyond a cut, nothing else would say that the fleet has moved.
    pub in_use: Option<Fingerprint>,
    /// Incarnations that balancers have heard.
    pub acquaintances: BTreeSet<u32>,
}

impl Stored {
    /// The tag finds damage, and also another fleet's file, whose epoch would spread to this one.
    pub fn parse(file: &[u8], secrets: &Secrets) -> Result<Self, StoredError> {
        let (tagged, tag) = file
            .split_last_chunk::<TAG_LEN>()
            .ok_or(StoredError::Damaged)?;
        let body = match tagged.strip_prefix(MAGIC) {
            Some([VERSION, body @ ..]) => body,
            Some([version, ..]) => return Err(StoredError::Version(*version)),
            _ => return Err(StoredError::Damaged),
        };
        if !secrets
            .iter()
            .any(|secret| hmac::verify(&key(secret), tagged, tag).is_ok())
        {
            return Err(StoredError::Damaged);
        }
        let (stored, rest) = postcard::take_from_bytes(body).map_err(|_| StoredError::Damaged)?;
        Ok(Self {
            later: postcard::from_bytes(rest).unwrap_or_default(),
            is_older: rest.is_empty(),
            ..stored
        })
    }

    pub fn to_file(&self, secrets: &Secrets) -> Vec<u8> {
        let mut file = postcard::to_extend(&(self, &self.later), [&MAGIC[..], &[VERSION]].concat())
            .expect("plain data always encodes");
        let tag = hmac::sign(&key(secrets.newest()), &file);
        file.extend_from_slice(tag.as_ref());
        file
    }
}

fn key(secret: &Secret) -> hmac::Key {
    hmac::Key::new(hmac::HMAC_SHA256, &secret.derive::<32>("state", &[]))
}

/// Why a state file was set aside.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum StoredError {
    #[error("the state file is damaged, or was written under another fleet secret")]
    Damaged,
    #[error("the state file has version {0}, which this release does not read")]
    Version(u8),
}
