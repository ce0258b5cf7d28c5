//! What a node keeps on disk. All of it can be learnt again from other nodes.

use std::net::SocketAddr;

use aws_lc_rs::hmac;
use serde::{Deserialize, Serialize};

use crate::Secrets;
use crate::secret::Secret;

const MAGIC: &[u8; 12] = b"homing-state";
const VERSION: u8 = 1;
const TAG_LEN: usize = 32;

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Stored {
    pub epoch: u32,
    pub epoch_age_secs: u32,
    /// Further seeds. Nothing is concluded from them.
    pub balancers: Vec<SocketAddr>,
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
        // Some releases wrote more, which is ignored.
        postcard::from_bytes(body).map_err(|_| StoredError::Damaged)
    }

    pub fn to_file(&self, secrets: &Secrets) -> Vec<u8> {
        let mut file = postcard::to_extend(self, [&MAGIC[..], &[VERSION]].concat())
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
