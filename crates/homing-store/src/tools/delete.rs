//! Erases photos.

use std::io;

use futures_util::{TryStreamExt, future};
use homing_ledger::{Draft, Erase, Photo, TrimEvents};

use super::{AT_ONCE, Selection, earlier, micros};
use crate::layout::{self, NAMED, PHOTOS};
use crate::rules::{self, Services};
use crate::store::Inner;
use crate::{PhotoStore, drafts};

impl PhotoStore {
    /// Erases photos, and says how many. Each delivery keeps its photo's digest, and so takes no
    /// other photo, unless told to `forget`. It finishes what an earlier call began. Erasing all by age
    /// also drops their published events. The pieces of unfinished uploads go too.
    pub async fn delete(&self, selection: &Selection, forget: bool) -> io::Result<u64> {
        let store = &self.0;
        store.look().await?;
        store.shelf.in_folder(|it| it.expect_owner()).await?;
        store.record_hidden(selection.driver.as_deref()).await?;
        let clear = async |draft: Draft| drafts::clear(&**store, &draft.id).await;
        store
            .drafts(selection)
            .try_for_each_concurrent(AT_ONCE, clear)
            .await?;
        let erased = store.rows(selection).map_ok(|it| store.erase(it, forget));
        let add = |count, was_whole| future::ok(count + u64::from(was_whole));
        let erased = erased
            .try_buffer_unordered(AT_ONCE)
            .try_fold(0, add)
            .await?;
        if let (Some(before), None) = (selection.before, &selection.driver) {
            let trim = TrimEvents {
                before_us: micros(before),
                limit: 10_000,
            };
            while store
                .ledger
                .run_everywhere(&trim)
                .await?
                .iter()
                .any(|&it| it > 0)
            {}
        }
        Ok(erased)
    }
}

impl Inner {
    /// The row goes last, so that no byte outlives all record of it.
    async fn erase(&self, photo: Photo, forget: bool) -> io::Result<bool> {
        if !forget {
            rules::learn_digest(self, &photo, None).await?;
        }
        let mut erase = Erase {
            photo: photo.photo_key(),
            forget: false,
        };
        let was_whole = self.run(&erase).await?;
        self.delete_bytes(&photo).await?;
        if forget {
            erase.forget = true;
            self.run(&erase).await?;
        }
        Ok(was_whole)
    }

    /// The key goes first, so that a repeat or `verify` cannot link it again.
    async fn delete_bytes(&self, photo: &Photo) -> io::Result<()> {
        self.shelf.delete(&photo.key).await?;
        let is_earlier = layout::below(PHOTOS, &photo.key).is_none();
        let named = layout::under(NAMED, &photo.driver, &photo.item);
        if named != photo.key && (is_earlier || self.shelf.folder().is_some()) {
            self.shelf.delete(&named).await?;
        }
        if is_earlier {
            earlier::delete_claims(&self.shelf, photo).await?;
        }
        Ok(())
    }
}
