//! Tells from the store alone which of a delivery's writes had the receipt.

use std::io::{self, ErrorKind};

use futures_util::stream::BoxStream;
use futures_util::{StreamExt, TryStreamExt, future, stream};
use homing_ledger::Photo;

use super::earlier::Found;
use super::micros;
use crate::layout::{self, NAMED, PHOTOS};
use crate::shelf::Shelf;
use crate::threads::blocking;

/// One write of each delivery. A listing has a delivery's writes side by side.
pub(super) fn winners(shelf: &Shelf) -> BoxStream<'_, io::Result<Found>> {
    let writes = shelf.list(PHOTOS).try_filter_map(|object| {
        future::ok(match Found::new(object) {
            Some(Found::Photo(photo)) => Some(Some(photo)),
            _ => None,
        })
    });
    let mut held: Vec<Photo> = Vec::new();
    let writes_and_end = writes.chain(stream::once(future::ok(None)));
    let deliveries = writes_and_end.try_filter_map(move |next| {
        let is_another = held
            .first()
            .zip(next.as_ref())
            .is_none_or(|(first, next)| (&first.driver, &first.item) != (&next.driver, &next.item));
        let whole = (is_another && !held.is_empty()).then(|| std::mem::take(&mut held));
        held.extend(next);
        future::ok(whole)
    });
    let winners = deliveries.try_filter_map(|writes| winner(shelf, writes));
    winners.map_ok(Found::Photo).boxed()
}

/// A folder's link shows the winner, which is none of these if it leads elsewhere. With no link, the
/// oldest is the likeliest, since later ones were refused for it.
async fn winner(shelf: &Shelf, mut writes: Vec<Photo>) -> io::Result<Option<Photo>> {
    if let Some(folder) = shelf.folder() {
        let link = (folder.root).join(layout::under(NAMED, &writes[0].driver, &writes[0].item));
        match blocking(move || link.metadata()).await {
            Err(error) if error.kind() == ErrorKind::NotFound => {}
            link => {
                let link = link?;
                let linked = (link.len(), micros(link.modified()?));
                writes.retain(|it| (it.bytes, it.at_us) == linked);
                // Two writes can have one size and time, and then the link itself must serve.
                return Ok(writes.pop().filter(|_| writes.is_empty()));
            }
        }
    }
    Ok(writes.into_iter().min_by_key(|it| it.at_us))
}
