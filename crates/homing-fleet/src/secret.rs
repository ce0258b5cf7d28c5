//! The fleet secret, and the file that holds it.

use std::fmt;

use aws_lc_rs::hkdf::{HKDF_SHA256, KeyType, Prk, Salt};

use serde::{Deserialize, Serialize};
use zeroize::Zeroizing;

const MAGIC: &str = "homing-secret";
const VERSION: &str = "1";

/// Starts the line that names the newer of two secrets as the one in use.
const USE: &str = "use ";

/// The secret that every key follows from; while it is being replaced, the old one and the new.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Secrets {
    pub(crate) old: Secret,
    pub(crate) new: Option<Secret>,
    /// The new secret seals and mints. Both open, whichever is in use.
    pub(crate) uses_new: bool,
}

impl Secrets {
    /// `random` must come from the operating system.
    pub fn new(random: [u8; 32]) -> Self {
        Self {
            old: Secret::new(&Zeroizing::new(random)),
            new: None,
            uses_new: false,
        }
    }

    /// Reads a secret file: a version line, then one or two secrets in hex, the older first.
    /// The older is in use, unless a last line says `use` and the newer one's fingerprint.
    pub fn parse(file: &[u8]) -> Result<Self, SecretError> {
        let text = str::from_utf8(file).map_err(|_| SecretError::NotText)?;
        let mut lines = (1..)
            .zip(text.trim_start_matches('\u{feff}').lines())
            .map(|(number, line)| (number, line.split('#').next().unwrap_or("").trim()))
            .filter(|(_, line)| !line.is_empty());
        let (line, header) = lines.next().ok_or(SecretError::Empty)?;
        match header.split_whitespace().collect::<Vec<_>>()[..] {
            [magic, VERSION] if magic.eq_ignore_ascii_case(MAGIC) => {}
            [magic, _] if magic.eq_ignore_ascii_case(MAGIC) => {
                return Err(SecretError::Version { line });
            }
            _ => return Err(SecretError::Header { line }),
        }
        let (mut secrets, mut uses_new) = (Vec::<Secret>::new(), false);
        for (line, digits) in lines {
            if let Some(name) = digits.strip_prefix(USE) {
                let new = secrets.get(1).map(|it| it.fingerprint.to_string());
                uses_new = new.is_some_and(|it| it.eq_ignore_ascii_case(name.trim()));
                if !uses_new {
                    return Err(SecretError::Use { line });
                }
                continue;
            }
            let mut bytes = Zeroizing::new([0; 32]);
            hex::decode_to_slice(digits, &mut *bytes).map_err(|_| SecretError::Hex { line })?;
            secrets.push(Secret::new(&bytes));
        }
        match &secrets[..] {
            [old, new] if old == new => Err(SecretError::Repeated),
            [old] | [old, _] => Ok(Self {
                old: old.clone(),
                new: secrets.get(1).cloned(),
                uses_new,
            }),
            _ => Err(SecretError::Count(secrets.len())),
        }
    }

    /// The text that [`Secrets::parse`] reads.
    pub fn to_file(&self) -> String {
        let line =
            |secret: &Secret| format!("{} # {}\n", hex::encode(**secret.bytes), secret.fingerprint);
        let in_use = (self.uses_new).then(|| format!("{USE}{}\n", self.in_use().fingerprint));
        let lines = self.iter().map(line).chain(in_use);
        format!("{MAGIC} {VERSION}\n") + &lines.collect::<String>()
    }

    /// The first stage of a replacement. `None` if one is under way already.
    pub fn with_new(&self, random: [u8; 32]) -> Option<Self> {
        self.new.is_none().then(|| Self {
            old: self.old.clone(),
            new: Some(Secret::new(&Zeroizing::new(random))),
            uses_new: false,
        })
    }

    /// The second stage, once every node holds the new secret. `None` unless this is the first.
    pub fn using_new(&self) -> Option<Self> {
        (self.new.is_some() && !self.uses_new).then(|| Self {
            uses_new: true,
            ..self.clone()
        })
    }

    /// The last stage, once no node needs the old secret. `None` unless this is the second.
    pub fn without_old(&self) -> Option<Self> {
        Some(Self {
            old: self.new.clone().filter(|_| self.uses_new)?,
            new: None,
            uses_new: false,
        })
    }

    /// The older first.
    pub fn fingerprints(&self) -> impl Iterator<Item = Fingerprint> {
        self.iter().map(|secret| secret.fingerprint)
    }

    pub(crate) fn iter(&self) -> impl Iterator<Item = &Secret> {
        std::iter::once(&self.old).chain(&self.new)
    }

    pub(crate) fn newest(&self) -> &Secret {
        self.new.as_ref().unwrap_or(&self.old)
    }

    pub(crate) fn in_use(&self) -> &Secret {
        if self.uses_new {
            self.newest()
        } else {
            &self.old
        }
    }

    pub(crate) fn find(&self, fingerprint: Fingerprint) -> Option<&Secret> {
        self.iter().find(|secret| secret.fingerprint == fingerprint)
    }
}

/// Names a secret without giving it away.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Fingerprint(pub [u8; 4]);

impl fmt::Display for Fingerprint {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(&hex::encode(self.0))
    }
}

/// Why a secret file was refused. No message repeats any of the file.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum SecretError {
    #[error("the secret file is empty")]
    Empty,
    #[error("the secret file is not UTF-8 text")]
    NotText,
    #[error("line {line}: a secret file starts with `{MAGIC} {VERSION}`")]
    Header { line: usize },
    #[error("line {line}: this release reads only version {VERSION} of the secret file")]
    Version { line: usize },
    #[error("line {line}: a secret is 64 hexadecimal digits")]
    Hex { line: usize },
    #[error("line {line}: `use` follows two secrets, and gives the fingerprint of the second")]
    Use { line: usize },
    #[error("a secret file holds one or two secrets, and this one holds {0}")]
    Count(usize),
    #[error("the secret file holds the same secret twice")]
    Repeated,
}

#[derive(Clone)]
pub(crate) struct Secret {
    /// Boxed, so that moving it leaves no copy behind. The library wipes `extracted`.
    bytes: Box<Zeroizing<[u8; 32]>>,
    extracted: Prk,
    pub fingerprint: Fingerprint,
}

impl Secret {
    fn new(bytes: &[u8; 32]) -> Self {
        let extracted = Salt::new(HKDF_SHA256, b"homing fleet secret 1").extract(bytes);
        Self {
            bytes: Box::new(Zeroizing::new(*bytes)),
            fingerprint: Fingerprint(expand(&extracted, "fingerprint", &[])),
            extracted,
        }
    }

    /// The key for one purpose; `detail` is an epoch or whatever else the key is bound to.
    pub fn derive<const N: usize>(&self, purpose: &str, detail: &[u8]) -> [u8; N] {
        expand(&self.extracted, purpose, detail)
    }
}

fn expand<const N: usize>(extracted: &Prk, purpose: &str, detail: &[u8]) -> [u8; N] {
    struct Length(usize);
    impl KeyType for Length {
        fn len(&self) -> usize {
            self.0
        }
    }
    let mut key = [0; N];
    extracted
        .expand(&[purpose.as_bytes(), &[0], detail], Length(N))
        .and_then(|output| output.fill(&mut key))
        .expect("a key is far shorter than HKDF's limit");
    key
}

impl PartialEq for Secret {
    fn eq(&self, other: &Self) -> bool {
        self.bytes == other.bytes
    }
}

impl Eq for Secret {}

impl fmt::Debug for Secret {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "Secret({})", self.fingerprint)
    }
}
