//! The pieces of slow photos, by the real rules of the store and the ledger. A photo that has no piece
//! never comes here.

use std::collections::HashMap;
use std::io;
use std::ops::Range;
use std::sync::{Mutex, MutexGuard};

use aws_lc_rs::digest::{SHA256, digest};
use bytes::Bytes;
use futures_util::FutureExt;
use homing_courier::Name;
use homing_courier::protocol::{Refusal, Saved, test_photo};
use homing_ledger::{AddPiece, Added, Claim, Digest, DraftId, LedgerId, Model, Piece};
use homing_store::drafts::{self, Resumption};
use homing_store::rules::{Request, Services};

use super::depot::Photo;

#[derive(Default)]
pub(super) struct Pieces(Mutex<State>);

#[derive(Default)]
struct State {
    ledger: Option<Model>,
    /// Which part of whose test photo each key holds.
    bucket: HashMap<String, ((Name, Name), Range<u64>)>,
    writes: u64,
}

impl Pieces {
    pub fn save(&self, photo: &Photo) -> Option<Saved> {
        let write = self.count_write();
        let (draft, start) = photo.saved.map_or((write, 0), |it| (it.draft, it.bytes));
        let piece = AddPiece {
            draft: draft_id(photo, draft),
            item: photo.key.1.as_str().into(),
            piece: Piece {
                start,
                bytes: photo.len - start,
                key: write.to_string(),
            },
            ..AddPiece::default()
        };
        let write = async {
            self.put(&piece.piece.key, photo, start);
            Ok(())
        };
        let bytes = photo.len;
        (at_once(drafts::save(self, &piece, write)) == Added::Recorded)
            .then_some(Saved { draft, bytes })
    }

    pub fn complete(&self, photo: &Photo) -> Result<(), Refusal> {
        let Some(saved) = photo.saved else {
            return Ok(());
        };
        let (driver, item) = (photo.key.0.as_str(), photo.key.1.as_str().into());
        if let Some(it) = photo.resumption {
            let resumption = Resumption {
                draft: it.saved.draft,
                offset: it.saved.bytes,
                digest: it.digest,
            };
            let rest = vec![contents(&photo.key, it.saved.bytes..photo.len)];
            at_once(drafts::complete(self, (driver, &item), &resumption, rest))
                .ok_or(Refusal::PiecesLost)?;
        }
        let key = self.count_write().to_string();
        self.put(&key, photo, 0);
        at_once(self.run(&Claim {
            driver: driver.into(),
            item,
            digest: at_once(self.digest(&key)).expect("it was just put"),
            bytes: photo.len,
            key,
            ..Claim::default()
        }));
        at_once(drafts::clear(self, &draft_id(photo, saved.draft)));
        Ok(())
    }

    fn put(&self, key: &str, photo: &Photo, start: u64) {
        self.state()
            .bucket
            .insert(key.into(), (photo.key.clone(), start..photo.len));
    }

    fn count_write(&self) -> u64 {
        let writes = &mut self.state().writes;
        std::mem::replace(writes, *writes + 1)
    }

    fn state(&self) -> MutexGuard<'_, State> {
        self.0.lock().expect("one thread plays a run")
    }
}

impl Services for Pieces {
    async fn run<T: Request>(&self, operation: &T) -> io::Result<T::Output> {
        let open = || Model::open(LedgerId([1; 16]), "");
        Ok(self
            .state()
            .ledger
            .get_or_insert_with(open)
            .run(0, operation))
    }

    async fn get(&self, key: &str) -> io::Result<Option<Bytes>> {
        Ok(self
            .state()
            .bucket
            .get(key)
            .map(|(names, part)| contents(names, part.clone())))
    }

    async fn digest(&self, key: &str) -> io::Result<Option<Digest>> {
        Ok(self
            .get(key)
            .await?
            .and_then(|it| digest(&SHA256, &it).as_ref().try_into().ok()))
    }

    async fn delete(&self, key: &str) -> io::Result<()> {
        self.state().bucket.remove(key);
        Ok(())
    }
}

fn draft_id(photo: &Photo, number: u64) -> DraftId {
    let driver = photo.key.0.as_str().into();
    DraftId { driver, number }
}

fn contents((driver, delivery): &(Name, Name), part: Range<u64>) -> Bytes {
    Bytes::from(test_photo(driver, delivery, part.end as usize)).slice(part.start as usize..)
}

fn at_once<T>(work: impl Future<Output = io::Result<T>>) -> T {
    let mut work = std::pin::pin!(work);
    loop {
        if let Some(outcome) = work.as_mut().now_or_never() {
            return outcome.expect("this store never fails");
        }
    }
}
