//! Runs the [rules](crate::rules) against the real store and ledger.

use std::io;
use std::time::Duration;

use bytes::Bytes;
use homing_ledger::{Claim, Digest, Import, Origin, Part, Photo, PhotoKey};
use tokio::sync::watch;
use tokio::time::sleep;

use crate::folder::Folder;
use crate::health::{Cause, Trouble};
use crate::item::{Item, content_type};
use crate::label::Mismatch;
use crate::layout::{self, NAMED};
use crate::rules::{self, Answer, Request, Services};
use crate::store::Inner;
use crate::tools::hidden_photo;
use crate::{StoreError, shelf};

/// The waits before a write that failed is made again. Its phone would have to send all of it.
const WRITE_PAUSES: [Duration; 3] = [
    Duration::ZERO,
    Duration::from_millis(100),
    Duration::from_millis(500),
];
/// The wait before a claim that got no answer is made again.
const CLAIM_PAUSE: Duration = Duration::from_millis(250);
const CLAIM_TRIES: usize = 20;

/// Who sends a photo.
#[derive(Clone, Debug)]
pub struct Sender {
    pub driver: String,
    /// In seconds since 1970. A revocation is of the tokens that expire by some time.
    pub token_expiry_s: u64,
    /// Names the session in the photo's event.
    pub session: String,
}

impl Services for Inner {
    async fn run<T: Request>(&self, operation: &T) -> io::Result<T::Output> {
        Ok(self.ledger.run(operation).await.map_err(Trouble::from)?)
    }

    async fn get(&self, key: &str) -> io::Result<Option<Bytes>> {
        self.shelf.get(key).await
    }

    async fn digest(&self, key: &str) -> io::Result<Option<Digest>> {
        self.shelf.digest(key).await
    }

    async fn delete(&self, key: &str) -> io::Result<()> {
        self.shelf.delete(key).await
    }

    async fn expect_store(&self) -> io::Result<()> {
        self.prove_in_any_state().await
    }

    async fn rewrite(&self, row: &Photo, bytes: Bytes) -> io::Result<()> {
        let store = self.prove().await?;
        tracing::warn!(
            key = row.key,
            "a photo cannot be read, so it is written again"
        );
        // Its plain name would keep the unreadable file, which would then be set aside for good.
        let (key, link) = (
            row.key.clone(),
            layout::under(NAMED, &row.driver, &row.item),
        );
        self.shelf
            .in_folder(move |it| it.unlink(&key, &link))
            .await?;
        self.put_proved(row, &row.key, &[bytes], &store).await
    }
}

/// The services of one claim. What they read of the store changes a row only once the store is proved.
struct Settling<'a>(&'a Inner, &'a Claim);

impl Settling<'_> {
    async fn prove(&self) -> io::Result<()> {
        match self.0.prove().await?.label == self.1.label {
            true => Ok(()),
            false => Err(Mismatch::Copy.into()),
        }
    }
}

impl Services for Settling<'_> {
    async fn run<T: Request>(&self, operation: &T) -> io::Result<T::Output> {
        self.0.run(operation).await
    }

    async fn get(&self, key: &str) -> io::Result<Option<Bytes>> {
        let bytes = self.0.get(key).await?;
        self.prove().await.map(|()| bytes)
    }

    async fn digest(&self, key: &str) -> io::Result<Option<Digest>> {
        let digest = self.0.digest(key).await?;
        if digest != Some(self.1.digest) {
            self.prove().await?;
        }
        Ok(digest)
    }

    async fn delete(&self, key: &str) -> io::Result<()> {
        self.0.delete(key).await
    }

    async fn rewrite(&self, row: &Photo, bytes: Bytes) -> io::Result<()> {
        self.0.rewrite(row, bytes).await
    }
}

impl Inner {
    /// A claim that lacks its key, digest and label.
    pub fn claim_for(&self, sender: &Sender, item: &Item, photo: &[Bytes]) -> Claim {
        Claim {
            driver: sender.driver.clone(),
            item: item.id.clone(),
            bytes: photo.iter().map(|it| it.len() as u64).sum(),
            token_expiry_s: sender.token_expiry_s,
            quota: self.quota(),
            origin: Origin {
                backend: self.settings.backend,
                note: sender.session.clone().into(),
            },
            extras: item.extras(photo),
            ..Claim::default()
        }
    }

    /// Writes a photo, and gives the claim for it. Nothing new is begun once the sender of `unwanted` is dropped.
    pub async fn write_photo(
        &self,
        sender: &Sender,
        item: &Item,
        photo: Vec<Bytes>,
        unwanted: &mut watch::Receiver<()>,
    ) -> io::Result<Claim> {
        let mut claim = self.claim_for(sender, item, &photo);
        if item.is_small {
            claim.digest = shelf::digest(&photo);
            claim.label = self.health.label().await;
            if let Err(full) = self.spare_ballast(claim.bytes).await
                && !self.has_free_pages().await?
                && self.row(&claim.driver, &item.id).await?.is_none()
            {
                return Err(full);
            }
            // Its key only tells this claim from any other.
            claim.key = self.key_for(&claim, unwanted).await?;
            return Ok(claim);
        }
        if let Some(photo) = hidden_photo(&self.shelf, &claim.driver, &item.id).await? {
            let announce = false;
            self.run(&Import { photo, announce }).await?;
        }
        (claim.key, claim.digest, claim.label) = self.write(&claim, &photo, unwanted).await?;
        Ok(claim)
    }

    /// A driver who was admitted and is refused here may have a lift that only the first part has.
    /// The least of all requests changes nothing there, and has whatever stands copied.
    async fn copy_revocation(&self, driver: &str) {
        let least = homing_ledger::Revoke {
            driver: driver.into(),
            sequence: Some(0),
            until_s: 0,
        };
        if self.ledger.parts() > 1 {
            // The phone's next try has this done again.
            _ = self.ledger.revoke(&least).await;
        }
    }

    /// Acts on what [`Self::settle`] has decided.
    pub async fn conclude(
        &self,
        claim: &Claim,
        answer: io::Result<Answer>,
    ) -> Result<(), StoreError> {
        let is_spare = match &answer {
            Ok(Answer::Receipt(photo)) => photo.key != claim.key,
            Ok(_) => true,
            // A ledger that is closed has refused it for sure, and `recover` would take it for a lost receipt's.
            Err(error) => Cause::of(error) == Cause::Wrong,
        };
        if is_spare {
            self.discard(claim).await;
        }
        match answer? {
            Answer::Receipt(photo) => {
                self.owe_marks();
                self.link(&photo).await;
                Ok(())
            }
            Answer::Conflict => Err(StoreError::Conflict),
            Answer::Revoked => {
                self.copy_revocation(&claim.driver).await;
                Err(StoreError::Revoked)
            }
            Answer::OverQuota => Err(StoreError::OverQuota),
            Answer::WriteAgain => {
                Err(io::Error::other("the photo was cleared as an orphan").into())
            }
        }
    }

    /// Gives the key, the digest, and the label of the store that is proved to have it. Each try takes a fresh key.
    async fn write(
        &self,
        claim: &Claim,
        photo: &[Bytes],
        unwanted: &mut watch::Receiver<()>,
    ) -> io::Result<(String, Digest, String)> {
        let given_up = || io::Error::other("the photo was given up");
        let content_type = content_type(&claim.extras);
        let photo = (photo, content_type.as_deref());
        let mut pauses = WRITE_PAUSES.into_iter();
        loop {
            let bytes = claim.bytes;
            // A photo that waits for its part must hold no turn that others need.
            if self.parts.is_away(self.part_of(claim)) {
                self.key_for(claim, unwanted).await?;
            }
            let (turn, store) = tokio::select! {
                biased;
                ready = async { (self.writer.turn(bytes).await, self.health.usable().await) } => ready,
                _ = unwanted.changed() => return Err(given_up()),
            };
            let key = self.fresh_key(&claim.driver, &claim.item).await?;
            let mut written = self.write_in_turn(turn, &key, photo, store.written).await;
            if let Ok(Some(_)) = written {
                let proof = || self.prove_photo(&store, claim, &key);
                match self.outlast_failover(proof, unwanted).await {
                    Ok(()) => {}
                    Err(error) if Cause::of(&error) == Cause::Ledger => return Err(error),
                    Err(error) => {
                        let key = key.clone();
                        self.discard(&Claim {
                            key,
                            ..claim.clone()
                        })
                        .await;
                        written = Err(error);
                    }
                }
            }
            match written {
                Ok(Some(digest)) => return Ok((key, digest, store.label)),
                Ok(None) => {}
                Err(error) => {
                    self.health.suspect();
                    let pause = pauses.next().filter(|_| self.shelf.folder().is_none());
                    sleep(pause.ok_or(error)?).await;
                }
            }
            if unwanted.has_changed().is_err() {
                return Err(given_up());
            }
        }
    }

    pub async fn settle(
        &self,
        claim: &Claim,
        unwanted: &mut watch::Receiver<()>,
    ) -> io::Result<Answer> {
        let services = Settling(self, claim);
        let settle = || async {
            let answer = rules::settle(&services, claim).await;
            match &answer {
                Ok(Answer::Receipt(it)) if it.key == claim.key => {
                    self.parts.note_claim(self.part_of(claim), None)
                }
                Ok(_) => {}
                Err(error) => self
                    .parts
                    .note_claim(self.part_of(claim), Some(error.to_string())),
            }
            answer
        };
        self.outlast_failover(settle, unwanted).await
    }

    fn part_of(&self, claim: &Claim) -> usize {
        Part::of_driver(&claim.driver, self.ledger.parts()).index
    }

    async fn key_for(
        &self,
        claim: &Claim,
        unwanted: &mut watch::Receiver<()>,
    ) -> io::Result<String> {
        let key = || async { Ok(self.fresh_key(&claim.driver, &claim.item).await?) };
        self.outlast_failover(key, unwanted).await
    }

    /// Outlasts a quick failover of the ledger, so that the photo is neither sent nor written again.
    async fn outlast_failover<T, F: Future<Output = io::Result<T>>>(
        &self,
        step: impl Fn() -> F,
        unwanted: &mut watch::Receiver<()>,
    ) -> io::Result<T> {
        for _ in 1..CLAIM_TRIES {
            match step().await {
                Err(error)
                    if Cause::of(&error) == Cause::Ledger && unwanted.has_changed().is_ok() =>
                {
                    self.health.suspect();
                    sleep(CLAIM_PAUSE).await;
                }
                outcome => return outcome,
            }
        }
        step().await
    }

    /// It comes before the answer, so that a driver's spare copies count among its writes.
    pub async fn discard(&self, claim: &Claim) {
        if claim.extras.body.is_some() || claim.key == Claim::UNWRITTEN {
            return;
        }
        let spare = PhotoKey {
            driver: claim.driver.clone(),
            item: claim.item.clone(),
            key: claim.key.clone(),
        };
        if let Err(error) = rules::discard(self, spare).await {
            tracing::warn!(key = claim.key, %error, "left an orphan for `homing photos verify`");
        }
    }

    /// In a folder, makes the photo's plain name lead to it. The receipt does not rest on that.
    pub async fn link(&self, photo: &Photo) {
        let link = layout::under(NAMED, &photo.driver, &photo.item);
        if photo.erased || photo.key == link || !photo.item.name.is_empty() {
            return;
        }
        let key = photo.key.clone();
        let make = move |folder: &Folder| folder.link(&key, &link);
        if let Err(error) = self.shelf.in_folder(make).await {
            tracing::warn!(key = photo.key, %error, "cannot link a photo into {NAMED}");
            self.failed_links.add(photo.at_us..=photo.at_us);
        }
    }
}
