//! A folder's own ledger has no marks. So that its restore shows, the folder has a file with the label and
//! the ledger's count of commits, which is written anew after receipts.

use std::io;
use std::time::Duration;

use homing_ledger::{CountCommits, Head, ReadHead, State};

use crate::health::Trouble;
use crate::layout::COMMITS;
use crate::store::Inner;

const PAUSE: Duration = Duration::from_secs(1);

impl Inner {
    pub(super) async fn keep_counting(&self) {
        loop {
            self.proofs.wants_mark.notified().await;
            if let Err(error) = self.write_count().await {
                tracing::debug!(%error, "cannot write the count of commits");
                self.proofs.wants_mark.notify_one();
            }
            tokio::time::sleep(PAUSE).await;
        }
    }

    async fn write_count(&self) -> io::Result<()> {
        let store = self.health.usable().await;
        let (head, commits) = self.ledger.run(&(ReadHead, CountCommits)).await?;
        let text = format!("{} {commits}", head.site.unwrap_or_default().label);
        self.shelf
            .put(COMMITS, &[text.into()], Some(store.written))
            .await
    }

    /// Closes a ledger that has fewer commits than its folder knows of.
    pub(super) async fn expect_count(&self) -> Result<(), Trouble> {
        match self.lacks_commits().await? {
            Some(head) if head.state == State::Open => {
                Err(self.close_as_restored(&head).await?.into())
            }
            _ => Ok(()),
        }
    }

    /// Gives the head of such a ledger, or of one that a backend has closed as restored.
    pub async fn lacks_commits(&self) -> Result<Option<Head>, Trouble> {
        let text = self.shelf.get(COMMITS).await?.unwrap_or_default();
        let (head, commits) = self.ledger.run(&(ReadHead, CountCommits)).await?;
        let is_behind =
            (String::from_utf8_lossy(&text).split_once(' ')).is_some_and(|(label, known)| {
                head.site.iter().any(|it| it.label == label)
                    && known.parse().is_ok_and(|known: u64| commits < known)
            });
        Ok((is_behind || head.state == State::Restored).then_some(head))
    }
}
