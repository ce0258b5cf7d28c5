//! An operator's *acceptance* excuses the steps that a store lacked until then.
//!
//! It vouches only for what `homing photos create` saw: that store, the steps that it held, and the
//! backends that waited there. Acceptances are copied with the rest of a store, so each part names
//! what was seen, and says nothing anywhere else. Only that command writes one, so its reach is fixed
//! before any receipt can follow it. It reaches no further than the steps that were known by then,
//! because the backends of another store never read it.
//!
//! | Key under `v1/checks/` | Meaning |
//! |---|---|
//! | `operator/HERE.NUMBER.given` | The store of origin `HERE` may lack any step up to that number |
//! | `operator/HERE.NUMBER.extended` | The same, for the greatest [`Loss`] that a waiting backend had told of |
//! | `operator/HERE.ORIGIN.NUMBER.taken-in` | That origin's steps up to that number were in it |
//! | `NAME/accepted` | The backend with that mark was waiting in the store that this names |
//! | `operator/NUMBER` | What release 0.2 reads and writes, which excuses that release's steps |

use std::collections::HashMap;
use std::io;
use std::time::SystemTime;

use bytes::Bytes;
use futures_util::{StreamExt, TryStreamExt, stream};

use crate::claims::Storage;
use crate::layout::{self, CHECKS};
use crate::proof::acceptance_beside;
use crate::shelf::{Identity, Shelf};
use crate::trail::origin::Origin;
use crate::trail::step::{Step, micros};

/// The name under which acceptances are kept.
pub(crate) const OPERATOR: &str = "operator";
const GIVEN: &str = ".given";
const EXTENDED: &str = ".extended";
const TAKEN_IN: &str = ".taken-in";
const AT_ONCE: usize = 16;

/// What a waiting backend's mark holds: the number up to which the store may lack steps, or nothing.
/// So an acceptance needs no clock to cover them.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct Loss(pub u64);

impl Loss {
    /// It gives `None` if there is no such mark.
    pub async fn at(shelf: &Shelf, mark: &str) -> io::Result<Option<Self>> {
        let number = |bytes: Bytes| str::from_utf8(&bytes).ok()?.parse().ok();
        let bytes = shelf.objects.get(mark).await?;
        Ok(bytes.map(|it| Self(number(it).unwrap_or(0))))
    }

    pub fn bytes(self) -> Bytes {
        match self.0 {
            0 => Bytes::new(),
            number => number.to_string().into(),
        }
    }
}

/// Every acceptance that a store holds, its own and those that came with a copy.
#[derive(Debug)]
pub(crate) struct Acceptance {
    names: Vec<String>,
    /// Begins the names of its own. It is empty if nothing tells the store from a copy.
    here: String,
}

impl Acceptance {
    pub async fn of(shelf: &Shelf, identity: Identity) -> io::Result<Self> {
        Ok(Self {
            names: shelf.objects.names(&format!("{CHECKS}/{OPERATOR}")).await?,
            here: start_of(identity),
        })
    }

    /// It grows with each acceptance, whatever the operator's clock says.
    pub fn number(&self) -> u64 {
        self.greatest(&self.here, GIVEN).max(self.greatest("", ""))
    }

    /// No greater number is excused, in this store or in one that it was copied from.
    pub fn ceiling(&self) -> u64 {
        let numbers = self.names.iter().filter_map(|name| {
            let stem = [GIVEN, EXTENDED]
                .iter()
                .find_map(|it| name.strip_suffix(it));
            stem.unwrap_or(name).rsplit('.').next()?.parse().ok()
        });
        numbers.max().unwrap_or(0)
    }

    pub fn was_given(&self) -> bool {
        self.greatest(&self.here, GIVEN) > 0
    }

    /// Whether `key` was written for this store, and did not come with a copy.
    pub async fn has_signed(&self, shelf: &Shelf, key: &str) -> io::Result<bool> {
        Ok((shelf.objects.get(key).await?).is_some_and(|it| it == self.here))
    }

    pub fn excuses(&self, step: &Step) -> bool {
        let own = [GIVEN, EXTENDED].map(|it| self.greatest(&self.here, it));
        let is_tied = !self.here.is_empty() && Origin::of_trail(&step.trail).is_some();
        let plain = if is_tied { 0 } else { self.greatest("", "") };
        step.number <= own.into_iter().fold(plain, u64::max)
    }

    /// Steps that were copied from that origin count up to this number.
    pub fn takes_in(&self, origin: Origin) -> u64 {
        self.greatest(&format!("{}{}.", self.here, origin.0), TAKEN_IN)
    }

    fn greatest(&self, start: &str, end: &str) -> u64 {
        let number = |name: &String| name.strip_prefix(start)?.strip_suffix(end)?.parse().ok();
        self.names.iter().filter_map(number).max().unwrap_or(0)
    }

    /// The earlier of `ours` and the time by the store's clock, which gives whole seconds.
    /// A date that is ahead would excuse receipts that another store has yet to give.
    pub async fn date(shelf: &Shelf, ours: u64) -> io::Result<u64> {
        let key = format!("{CHECKS}/{}", layout::fresh_name());
        shelf.write(&key, Bytes::new()).await?;
        let written = shelf.objects.head(&key).await?;
        shelf.objects.delete(&key).await?;
        let theirs = micros(written.ok_or(io::ErrorKind::NotFound)?.stored);
        Ok(ours.min(theirs.saturating_add(1_000_000)))
    }

    /// Tells every backend that this is the fleet's store as of `now`, whatever it remembers.
    /// It gives the time of the store's latest step, from before any backend could act on that.
    pub async fn give(shelf: &Shelf, now: u64) -> io::Result<Option<SystemTime>> {
        let identity = shelf.identify().await?;
        let (mut latest, mut waiting) = (HashMap::<_, Step>::new(), Vec::new());
        let mut listing = shelf.objects.under(CHECKS);
        while let Some(object) = listing.try_next().await? {
            waiting.extend(acceptance_beside(&object.key).map(|it| (object.key.clone(), it)));
            if let Some(step) = Step::at(&object.key) {
                let known = latest.entry(Origin::of_trail(&step.trail));
                let known = known.or_insert_with(|| step.clone());
                known.number = known.number.max(step.number);
            }
        }
        let here = &start_of(identity);
        let answer = |(mark, accepted): (String, String)| async move {
            shelf.write(&accepted, here.clone().into()).await?;
            Loss::at(shelf, &mark).await
        };
        let answers = stream::iter(waiting).map(answer).buffer_unordered(AT_ONCE);
        let losses: Vec<_> = answers.try_collect().await?;
        for (&origin, step) in &latest {
            Self::take_in(shelf, identity, origin, step.number).await?;
        }
        let number = now.max(Self::of(shelf, identity).await?.ceiling().saturating_add(1));
        // This comes first, so that the steps which follow the acceptance are numbered above it.
        if let Some(Loss(lost)) = (losses.into_iter().flatten().max()).filter(|it| it.0 > number) {
            write(shelf, format!("{here}{lost}{EXTENDED}")).await?;
        }
        write(shelf, format!("{here}{number}{GIVEN}")).await?;
        write(shelf, number.to_string()).await?;
        Ok(latest.values().map(Step::time).max())
    }

    /// Makes the steps of another `origin` count in this store, up to `number`.
    pub async fn take_in(
        shelf: &Shelf,
        identity: Identity,
        origin: Option<Origin>,
        number: u64,
    ) -> io::Result<()> {
        match (identity.origin(), origin) {
            (Some(here), Some(origin)) if here != origin => {
                write(shelf, format!("{}.{}.{number}{TAKEN_IN}", here.0, origin.0)).await
            }
            _ => Ok(()),
        }
    }
}

fn start_of(identity: Identity) -> String {
    (identity.origin()).map_or_else(String::new, |it| format!("{}.", it.0))
}

/// On Garage, a put that fails can erase what its key held.
async fn write(shelf: &Shelf, name: String) -> io::Result<()> {
    let key = format!("{CHECKS}/{OPERATOR}/{name}");
    match shelf.objects.exists(&key).await? {
        true => Ok(()),
        false => shelf.write(&key, Bytes::new()).await,
    }
}
