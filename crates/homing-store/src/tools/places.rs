//! Every place in a store that holds an item's bytes, other than the pieces of its slow uploads.

use std::io::{self, ErrorKind};
use std::os::unix::fs::MetadataExt;
use std::time::SystemTime;

use futures_util::stream::BoxStream;
use futures_util::{StreamExt, TryStreamExt, future, stream};
use homing_ledger::{ItemId, Photo};

use super::earlier::{self, CLAIMS, Found};
use crate::layout::{self, CONFLICTS, NAMED, PHOTOS};
use crate::shelf::{Object, Shelf};
use crate::threads::blocking;

type Objects<'a> = BoxStream<'a, io::Result<Photo>>;

/// Of all drivers or one: writes, plain names, what was set aside, and an earlier release's copies.
pub(super) fn all<'a>(shelf: &'a Shelf, driver: Option<&str>) -> Objects<'a> {
    let plain = earlier::photos(shelf, driver).try_filter_map(|it| future::ok(it.photo()));
    (writes(shelf, driver)
        .chain(plain)
        .chain(set_aside(shelf, driver)))
    .boxed()
}

/// What was set aside, and an earlier release's copies.
pub(super) fn set_aside(shelf: &Shelf, driver: Option<&str>) -> Objects<'static> {
    let copies = [CONFLICTS, CLAIMS].map(|area| {
        let parent = driver.map_or(area.into(), |it| format!("{area}/{}", layout::escape(it)));
        shelf.list(&parent).try_filter_map(move |it| {
            future::ok(names_in(area, &it.key).map(|names| earlier::photo(names, it)))
        })
    });
    stream::iter(copies).flatten().boxed()
}

/// Every name that a folder has for an item's bytes, with its file's own time. What cannot be listed is left out.
pub(super) fn files(shelf: &Shelf) -> BoxStream<'static, io::Result<(SystemTime, Photo)>> {
    let objects = stream::iter([PHOTOS, NAMED, CONFLICTS].map(|it| shelf.list(it))).flatten();
    let named = |object: Object| {
        let names = layout::names(&object.key).or_else(|| names_in(CONFLICTS, &object.key))?;
        Some(Ok((object.stored, earlier::photo(names, object))))
    };
    (objects.filter_map(move |it| future::ready(it.ok().and_then(named)))).boxed()
}

/// The driver and the item of a key in an area that has a directory for each item.
pub(super) fn names_in(area: &str, key: &str) -> Option<(String, ItemId)> {
    let (path, _) = layout::below(area, key)?.rsplit_once('/')?;
    layout::names(&format!("{PHOTOS}/{path}.{:024}", 0))
}

/// Whether it has a key of its own, which no other bytes ever had.
pub(super) fn is_write(photo: &Photo) -> bool {
    layout::below(PHOTOS, &photo.key).is_some()
}

fn writes(shelf: &Shelf, driver: Option<&str>) -> Objects<'static> {
    let objects = shelf.list(&driver.map_or(PHOTOS.into(), layout::photos_of));
    (objects.try_filter_map(|it| future::ok(Found::new(it).and_then(Found::photo)))).boxed()
}

/// Each item's writes, which a listing has side by side.
pub(super) fn writes_by_item(
    shelf: &Shelf,
    driver: Option<&str>,
) -> BoxStream<'static, io::Result<Vec<Photo>>> {
    let mut held: Vec<Photo> = Vec::new();
    let writes_and_end = writes(shelf, driver)
        .map_ok(Some)
        .chain(stream::once(future::ok(None)));
    let items = writes_and_end.try_filter_map(move |next| {
        let is_another = (held.first().zip(next.as_ref()))
            .is_none_or(|(first, next)| (&first.driver, &first.item) != (&next.driver, &next.item));
        let whole = (is_another && !held.is_empty()).then(|| std::mem::take(&mut held));
        held.extend(next);
        future::ok(whole)
    });
    items.boxed()
}

/// What has the plain name of this write's item, and whether the two are one file.
pub(super) async fn plain(shelf: &Shelf, write: &Photo) -> io::Result<Option<(Photo, bool)>> {
    let key = layout::under(NAMED, &write.driver, &write.item);
    let found = match shelf.folder() {
        _ if !write.item.name.is_empty() => None,
        None => match earlier::twin(shelf, write).await? {
            None => shelf.look_up(&key).await?.map(|it| (it, false)),
            Some(twin) => Some((twin, false)),
        },
        Some(folder) => {
            let paths = [&key, &write.key].map(|it| folder.root.join(it));
            match blocking(move || io::Result::Ok(paths.map(|it| it.metadata()))).await? {
                [Err(error), _] if error.kind() == ErrorKind::NotFound => None,
                [link, file] => {
                    let link = link?;
                    let (bytes, stored) = (link.len(), link.modified()?);
                    Some((
                        Object { key, bytes, stored },
                        file.is_ok_and(|it| it.ino() == link.ino()),
                    ))
                }
            }
        }
    };
    let names = (write.driver.clone(), write.item.clone());
    Ok(found.map(|(object, is_linked)| (earlier::photo(names, object), is_linked)))
}
