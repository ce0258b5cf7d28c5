//! Copies the photos of one store into another, as when each backend had a folder of its own.

use std::io;

use crate::layout::{self, CONFLICTS};
use crate::{Entry, PhotoStore, StoreError};

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Imported {
    New,
    Present,
    /// The delivery has a different photo, which stays. The imported one is kept at this key.
    Conflict(String),
}

impl PhotoStore {
    /// Copies one photo from `source`, which is left as it was. Doing so again changes nothing.
    pub async fn import(&self, source: &Self, photo: &Entry) -> Result<Imported, StoreError> {
        let (driver, delivery) = (&photo.driver, &photo.delivery);
        let bytes = source.read(driver, delivery).await?;
        let bytes = bytes.ok_or(io::Error::from(io::ErrorKind::NotFound))?;
        let outcome = match self.read(driver, delivery).await? {
            Some(stored) if stored == bytes => return Ok(Imported::Present),
            Some(_) => Err(StoreError::Conflict),
            None => self.put(driver, delivery, bytes.clone()).await,
        };
        let Err(StoreError::Conflict) = outcome else {
            return outcome.map(|()| Imported::New);
        };
        let parent = layout::under(CONFLICTS, driver, delivery);
        let key = format!("{parent}/{}", layout::digest([&bytes]));
        self.run(async move |it| {
            if !it.0.shelf.objects.exists(&key).await? {
                it.0.shelf.write(&key, bytes).await?;
            }
            Ok(Imported::Conflict(key))
        })
        .await
    }
}
