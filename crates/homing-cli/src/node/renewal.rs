//! Notices a renewed certificate, so that its issuer need send no signal.

use aws_lc_rs::digest::{SHA256, digest};

use super::{Identity, Role};
use crate::config::Config;

/// The contents of the chain's file and the key's.
type Digests = Option<[Option<Vec<u8>>; 2]>;

pub struct CertificateFiles {
    loaded: Digests,
    seen: Digests,
}

impl CertificateFiles {
    /// Call it before the files are loaded.
    pub fn new(config: &Config, role: Role) -> Self {
        let seen = read(config, role);
        Self {
            loaded: seen.clone(),
            seen,
        }
    }

    /// True once for each change, when two looks agree, since an issuer writes the files one at a time.
    pub fn have_changed(&mut self, config: &Config, role: Role) -> bool {
        let before = std::mem::replace(&mut self.seen, read(config, role));
        before == self.seen && std::mem::replace(&mut self.loaded, before) != self.seen
    }
}

fn read(config: &Config, role: Role) -> Digests {
    let files = Identity::files(config, role).ok();
    let (_, paths) = files.filter(|_| role != Role::Balancer)?;
    Some(paths.map(|path| {
        let file = zeroize::Zeroizing::new(std::fs::read(path).ok()?);
        Some(digest(&SHA256, &file).as_ref().to_vec())
    }))
}
