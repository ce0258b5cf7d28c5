//! The keys that tokens may be signed with, and the time by which they are judged. All of it is in the first part.
//!
//! Only an operator's command writes the list of token keys, so no backend's old disk can. The ledger has
//! fingerprints, and never a token key itself. Any backend records the sets of JWT keys that it fetches,
//! and only a command withdraws one of those keys from every set.

use std::collections::BTreeMap;

use aws_lc_rs::digest::{SHA256, digest};

use crate::script::{Operation, Results, Script, fingerprint, sql};

/// A set that seems to have been fetched later than this from now is from before the clock was set back.
const AHEAD_US: u64 = 60_000_000;

/// Begins the source of a withdrawn JWT key's row. The key's fingerprint follows.
const WITHDRAWN: &[u8] = b"withdrawn ";
/// No other row's source is so long.
pub(super) const WITHDRAWAL_LEN: usize = WITHDRAWN.len() + size_of::<u64>();
/// An undone withdrawal keeps its row, with this for its fingerprints, so that an import can tell which word was the later.
const UNDONE: &[u8] = b"undone";

/// The source of the row that names the fleet's secrets.
const FLEET: &[u8] = b"fleet";

/// It is small enough to go with each renewal of a lease.
#[derive(Clone, Copy, Debug)]
pub struct ReadSigners;

#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Signers {
    /// The ledger's time, in microseconds since 1970.
    pub now_us: u64,
    /// The fingerprints of the valid token keys, unless none have been recorded.
    pub token_keys: Option<Vec<u64>>,
    /// The fingerprints of the JWT keys that an operator has withdrawn, in order.
    pub withdrawn_jwt_keys: Vec<u64>,
    /// The fingerprints of the secrets of the fleet whose keys these are.
    pub fleet: Vec<[u8; 4]>,
    key_sets: BTreeMap<Vec<u8>, Edition>,
}

/// One fetch of a set of JWT keys.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Edition {
    pub digest: [u8; 32],
    /// When the fetch began, by the ledger's clock. It is 0 if that clock has since been set back.
    pub fetched_us: u64,
}

impl Edition {
    pub fn of(jwks: &[u8], fetched_us: u64) -> Self {
        let digest = digest(&SHA256, jwks).as_ref().try_into();
        Self {
            digest: digest.expect("SHA-256 has 32 bytes"),
            fetched_us,
        }
    }
}

impl Signers {
    /// The newest set that a backend has fetched from this URL.
    pub fn key_set(&self, url: &str) -> Option<Edition> {
        self.key_sets.get(&fingerprint(url)[..]).copied()
    }
}

impl Operation for ReadSigners {
    type Output = Signers;

    fn write(&self, script: &mut Script) {
        sql!(
            script,
            "SELECT :now FROM head",
            "SELECT source, fingerprints, CASE WHEN at_us > :now + :ahead THEN 0 ELSE at_us END FROM signers",
            ahead = AHEAD_US,
        );
    }

    fn read(&self, results: &mut Results) -> Signers {
        let mut signers = Signers {
            now_us: results.one().count(),
            ..Signers::default()
        };
        for mut row in results.rows() {
            let (source, prints, fetched_us) = (row.bytes(), row.bytes(), row.count());
            if source.is_empty() {
                let prints = prints.as_chunks().0.iter().copied();
                signers.token_keys = Some(prints.map(u64::from_be_bytes).collect());
            } else if source == FLEET {
                signers.fleet = prints.as_chunks().0.into();
            } else if let Some(Ok(print)) = source.strip_prefix(WITHDRAWN).map(TryInto::try_into) {
                if prints != UNDONE {
                    signers.withdrawn_jwt_keys.push(u64::from_be_bytes(print));
                }
            } else if let Ok(digest) = prints.try_into() {
                (signers.key_sets).insert(source, Edition { digest, fetched_us });
            }
        }
        signers.withdrawn_jwt_keys.sort_unstable();
        signers
    }
}

/// Says which token keys are valid from now on.
#[derive(Clone, Debug)]
pub struct RecordTokenKeys {
    pub fingerprints: Vec<u64>,
    /// Otherwise it changes nothing if the ledger has a list.
    pub replaces: bool,
}

impl Operation for RecordTokenKeys {
    type Output = ();

    fn write(&self, script: &mut Script) {
        let prints = Vec::from_iter(self.fingerprints.iter().flat_map(|it| it.to_be_bytes()));
        sql!(
            script,
            "INSERT INTO signers (source, fingerprints, at_us, body) VALUES (:none, :prints, :now, :none)
             ON CONFLICT (source) DO UPDATE SET fingerprints = excluded.fingerprints, at_us = excluded.at_us
             WHERE :replaces = 1",
            none = &b""[..],
            prints = &prints[..],
            replaces = self.replaces,
        );
    }

    fn read(&self, _: &mut Results) {}
}

/// Says whose keys these are, by the fingerprints of its secrets, for a command that cannot read the store's label.
#[derive(Clone, Debug)]
pub struct RecordFleet(pub Vec<[u8; 4]>);

impl Operation for RecordFleet {
    type Output = ();

    fn write(&self, script: &mut Script) {
        sql!(
            script,
            "INSERT INTO signers (source, fingerprints, at_us, body) VALUES (:source, :prints, :now, :none)
             ON CONFLICT (source) DO UPDATE SET fingerprints = excluded.fingerprints, at_us = excluded.at_us",
            source = FLEET,
            prints = self.0.as_flattened(),
            none = &b""[..],
        );
    }

    fn read(&self, _: &mut Results) {}
}

/// Says whether a JWT key is refused from now on, in whatever set a backend finds it.
#[derive(Clone, Copy, Debug)]
pub struct WithdrawJwtKey {
    pub fingerprint: u64,
    pub is_withdrawn: bool,
}

impl Operation for WithdrawJwtKey {
    type Output = ();

    fn write(&self, script: &mut Script) {
        let source = [WITHDRAWN, &self.fingerprint.to_be_bytes()].concat();
        // It is later than the word that it replaces, whichever clock dated that.
        sql!(
            script,
            "INSERT INTO signers (source, fingerprints, at_us, body) VALUES (:source, :word, :now, :none)
             ON CONFLICT (source) DO UPDATE SET fingerprints = excluded.fingerprints,
                 at_us = CASE WHEN excluded.at_us > signers.at_us THEN excluded.at_us ELSE signers.at_us + 1 END",
            source = &source[..],
            word = if self.is_withdrawn { &b""[..] } else { UNDONE },
            none = &b""[..],
        );
    }

    fn read(&self, _: &mut Results) {}
}

/// Keeps a set of JWT keys, unless the ledger has one from a later fetch.
#[derive(Clone, Copy, Debug)]
pub struct RecordKeySet<'a> {
    pub url: &'a str,
    pub jwks: &'a [u8],
    pub fetched_us: u64,
}

impl Operation for RecordKeySet<'_> {
    type Output = ();

    fn write(&self, script: &mut Script) {
        sql!(
            script,
            "INSERT INTO signers (source, fingerprints, at_us, body) VALUES (:source, :digest, :fetched, :jwks)
             ON CONFLICT (source) DO UPDATE
             SET fingerprints = excluded.fingerprints, at_us = excluded.at_us, body = excluded.body
             WHERE excluded.at_us > signers.at_us OR signers.at_us > :now + :ahead",
            source = &fingerprint(self.url)[..],
            digest = &Edition::of(self.jwks, 0).digest[..],
            fetched = self.fetched_us,
            jwks = self.jwks,
            ahead = AHEAD_US,
        );
    }

    fn read(&self, _: &mut Results) {}
}

/// Gives the newest set from this URL, and when it was fetched.
#[derive(Clone, Copy, Debug)]
pub struct ReadKeySet<'a>(pub &'a str);

impl Operation for ReadKeySet<'_> {
    type Output = Option<(Vec<u8>, u64)>;

    fn write(&self, script: &mut Script) {
        sql!(
            script,
            "SELECT body, CASE WHEN at_us > :now + :ahead THEN 0 ELSE at_us END FROM signers WHERE source = :source",
            source = &fingerprint(self.0)[..],
            ahead = AHEAD_US,
        );
    }

    fn read(&self, results: &mut Results) -> Self::Output {
        (results.optional()).map(|mut row| (row.bytes(), row.count()))
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::rules::tables::{ReadRows, WITHDRAWALS, WriteRows};
    use crate::{LedgerId, Model};

    const HOUR_US: u64 = 3_600_000_000;

    fn record(ledger: &mut Model, now_us: u64, url: &str, jwks: &[u8], fetched_us: u64) {
        let set = RecordKeySet {
            url,
            jwks,
            fetched_us,
        };
        ledger.run(now_us, &set);
    }

    #[test]
    fn only_a_replacement_changes_the_list_of_token_keys() {
        let mut ledger = Model::open(LedgerId([1; 16]), "label");
        assert_eq!(ledger.run(0, &ReadSigners).token_keys, None);
        for (given, replaces, listed) in [
            (&[1, u64::MAX][..], false, &[1, u64::MAX][..]),
            (&[2], false, &[1, u64::MAX]),
            (&[3], true, &[3]),
        ] {
            let keys = RecordTokenKeys {
                fingerprints: given.into(),
                replaces,
            };
            ledger.run(0, &keys);
            let signers = ledger.run(7, &ReadSigners);
            assert_eq!(signers.token_keys.as_deref(), Some(listed));
            assert_eq!(signers.now_us, 7);
        }
    }

    #[test]
    fn each_jwt_key_is_withdrawn_or_restored_by_itself() {
        let mut ledger = Model::open(LedgerId([1; 16]), "label");
        for (fingerprint, is_withdrawn, listed) in [
            (9, true, &[9][..]),
            (2, true, &[2, 9]),
            (2, true, &[2, 9]),
            (9, false, &[2]),
            (7, false, &[2]),
        ] {
            let change = WithdrawJwtKey {
                fingerprint,
                is_withdrawn,
            };
            ledger.run(0, &change);
            let signers = ledger.run(0, &ReadSigners);
            assert_eq!(signers.withdrawn_jwt_keys, listed);
            assert!(signers.token_keys.is_none() && signers.key_sets.is_empty());
        }
    }

    #[test]
    fn an_import_keeps_the_later_word_on_a_jwt_key() {
        let say = |ledger: &mut Model, now_us, is_withdrawn| {
            let fingerprint = 9;
            let change = WithdrawJwtKey {
                fingerprint,
                is_withdrawn,
            };
            ledger.run(now_us, &change);
        };
        let import = |from: &mut Model, to: &mut Model| {
            let (rows, _) = from.run(0, &ReadRows(&WITHDRAWALS, Vec::new()));
            to.run(0, &WriteRows(&WITHDRAWALS, rows));
            to.run(0, &ReadSigners)
        };
        let [mut old, mut new] = [1, 2].map(|it| Model::open(LedgerId([it; 16]), "label"));
        record(&mut old, HOUR_US, "url", b"stale", HOUR_US);
        say(&mut old, HOUR_US, true);
        let signers = import(&mut old, &mut new);
        assert_eq!(signers.withdrawn_jwt_keys, [9]);
        assert_eq!(signers.key_set("url"), None);
        // From here on, each clock is behind the word that it replaces.
        say(&mut old, 5, false);
        assert!(import(&mut old, &mut new).withdrawn_jwt_keys.is_empty());
        say(&mut new, 1, true);
        assert_eq!(import(&mut old, &mut new).withdrawn_jwt_keys, [9]);
    }

    #[test]
    fn each_url_keeps_its_latest_fetch_in_whatever_order_they_come() {
        for seed in 0..20 {
            let mut ledger = Model::open(LedgerId([1; 16]), "label");
            let mut fetches = Vec::from_iter(1..=9_u8);
            fastrand::Rng::with_seed(seed).shuffle(&mut fetches);
            for it in fetches {
                let url = ["even", "odd"][usize::from(it % 2)];
                record(&mut ledger, 10, url, &[it], it.into());
            }
            let signers = ledger.run(10, &ReadSigners);
            assert_eq!(signers.key_set("even"), Some(Edition::of(&[8], 8)));
            assert_eq!(ledger.run(10, &ReadKeySet("odd")), Some((vec![9], 9)));
            assert_eq!((signers.key_set("other"), signers.token_keys), (None, None));
        }
    }

    #[test]
    fn a_set_from_before_the_clock_was_set_back_gives_way_to_any() {
        let mut ledger = Model::open(LedgerId([1; 16]), "label");
        record(&mut ledger, 2 * HOUR_US, "url", b"old", 2 * HOUR_US);
        let listed = ledger.run(HOUR_US, &ReadSigners).key_set("url");
        assert_eq!(listed, Some(Edition::of(b"old", 0)));
        record(&mut ledger, HOUR_US, "url", b"new", HOUR_US);
        let kept = ledger.run(HOUR_US, &ReadKeySet("url"));
        assert_eq!(kept, Some((b"new".into(), HOUR_US)));
    }
}
