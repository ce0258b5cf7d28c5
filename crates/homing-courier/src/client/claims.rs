//! Which claim of a JWT names its driver.
//!
//! Only the fleet's settings say, and any other claim may hold the driver's name by chance. So a backend
//! tells the phone. With one that does not, it is one of those that held the name in every accepted token.

use std::collections::BTreeSet;
use std::fs;
use std::sync::Arc;

use super::folder::Folder;
use crate::token;

const FILE: &str = "claims";

/// Whose a token seems to be that holds the driver's name somewhere.
#[derive(Clone, Copy, Debug, PartialEq)]
pub(super) enum Bearer {
    Driver,
    Stranger,
    /// Only a backend can tell.
    Unknown,
}

pub(super) struct Claims {
    /// It is empty until a backend has named the claim, or accepted a JWT.
    candidates: BTreeSet<String>,
    folder: Option<Arc<Folder>>,
}

impl Claims {
    /// If the folder loses them, they are learnt again.
    pub fn new(folder: Option<Arc<Folder>>) -> Self {
        let read = |it: &Folder| serde_json::from_slice(&fs::read(it.layout.join(FILE)).ok()?).ok();
        let candidates = folder.as_deref().and_then(read).unwrap_or_default();
        Self { candidates, folder }
    }

    /// `token` is as a hello carries it.
    pub fn judge(&self, token: &str) -> Bearer {
        let Some(naming) = naming_claims(token) else {
            return Bearer::Driver;
        };
        let is_unlearnt = self.candidates.is_empty();
        if naming.contains("sub") && (is_unlearnt || self.candidates.contains("sub")) {
            Bearer::Driver
        } else if is_unlearnt {
            Bearer::Unknown
        } else if self.candidates.is_subset(&naming) {
            Bearer::Driver
        } else if self.candidates.contains("sub") || self.candidates.is_disjoint(&naming) {
            Bearer::Stranger
        } else {
            Bearer::Unknown
        }
    }

    /// Takes a token that a backend has accepted.
    pub fn learn(&mut self, token: &str) {
        let Some(naming) = naming_claims(token) else {
            return;
        };
        // If none is left, the fleet's setting has changed.
        let left = Some(&self.candidates & &naming).filter(|it| !it.is_empty());
        self.keep(left.unwrap_or(naming));
    }

    pub fn keep(&mut self, candidates: BTreeSet<String>) {
        let before = std::mem::replace(&mut self.candidates, candidates);
        if let Some(folder) = self.folder.as_ref().filter(|_| before != self.candidates) {
            let text = serde_json::json!(self.candidates).to_string();
            _ = (folder.gate).pass(|| fs::write(folder.layout.join(FILE), text));
        }
    }
}

/// The claims that hold the name of the driver whom a JWT is carried for.
fn naming_claims(token: &str) -> Option<BTreeSet<String>> {
    let (driver, jwt) = token::split_jwt(token);
    let (driver, claims) = (driver?, token::claims_of(jwt)?);
    let naming =
        (claims.as_object()?.iter()).filter(|it| token::name_in(it.1).as_ref() == Some(&driver));
    Some(naming.map(|it| it.0.clone()).collect())
}

#[cfg(test)]
mod tests {
    use base64::prelude::{BASE64_URL_SAFE_NO_PAD, Engine};

    use super::*;
    use crate::Name;

    #[test]
    fn a_folder_learns_which_claim_names_its_driver() {
        let driver = Name::from(17);
        let jwt = |(sub, depot): (u32, u32)| {
            let claims = format!(r#"{{"sub": "{sub}", "depot": {depot}}}"#);
            let jwt = format!("a.{}.c", BASE64_URL_SAFE_NO_PAD.encode(claims));
            token::prepare(&jwt, Some(&driver)).unwrap().1
        };
        use Bearer::*;
        for (accepted, expected) in [
            (&[][..], [Driver, Unknown]),
            (&[(17, 3)], [Driver, Stranger]),
            (&[(17, 17)], [Driver, Stranger]),
            (&[(17, 17), (9, 17)], [Stranger, Driver]),
            (&[(17, 3), (9, 17)], [Stranger, Driver]),
        ] {
            let root = tempfile::tempdir().unwrap();
            let folder = Some(Arc::new(Folder::open(root.path(), &driver).unwrap().0));
            (accepted.iter()).for_each(|&it| Claims::new(folder.clone()).learn(&jwt(it)));
            let claims = Claims::new(folder);
            assert_eq!(
                [(17, 4), (42, 17)].map(|it| claims.judge(&jwt(it))),
                expected
            );
        }
    }
}
