//! What is common to a folder and a bucket, and the one place that chooses between them.

use std::path::PathBuf;
use std::time::SystemTime;
use std::{fmt, io};

use aws_lc_rs::digest::{Context, SHA256};
use bytes::Bytes;
use futures_util::stream::{self, BoxStream};
use futures_util::{StreamExt, TryStreamExt, future};
use homing_ledger::Digest;

use crate::bucket::{Bucket, Service};
use crate::folder::Folder;
use crate::label::Written;
use crate::layout::LABEL;
use crate::threads::blocking;

/// How many of a folder's entries are read on one trip to a blocking thread.
const BATCH: usize = 1024;
/// A file is read in pieces of this size.
const PIECE_BYTES: u64 = 256 << 10;

#[derive(Clone, Debug, PartialEq)]
pub enum Location {
    Folder(PathBuf),
    Bucket(Bucket),
}

impl fmt::Display for Location {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Folder(root) => root.display().fmt(f),
            Self::Bucket(bucket) => write!(f, "{} at {}", bucket.url, bucket.endpoint),
        }
    }
}

#[derive(Clone, Debug)]
pub(crate) struct Object {
    pub key: String,
    pub bytes: u64,
    pub stored: SystemTime,
}

#[derive(Clone, Debug)]
pub(crate) enum Shelf {
    Folder(Folder),
    Bucket(Service),
}

type Pieces = BoxStream<'static, io::Result<Bytes>>;

impl Shelf {
    /// Touches neither the store nor the network.
    pub fn new(location: &Location) -> io::Result<Self> {
        match location {
            Location::Folder(root) => Folder::new(root).map(Self::Folder),
            Location::Bucket(bucket) => Service::new(bucket).map(Self::Bucket),
        }
    }

    pub fn folder(&self) -> Option<&Folder> {
        match self {
            Self::Folder(folder) => Some(folder),
            Self::Bucket(_) => None,
        }
    }

    /// Runs `work` on a thread that may wait for the disk, if this is a folder.
    pub async fn in_folder(
        &self,
        work: impl FnOnce(&Folder) -> io::Result<()> + Send + 'static,
    ) -> io::Result<()> {
        match self.folder().cloned() {
            Some(folder) => blocking(move || work(&folder)).await,
            None => Ok(()),
        }
    }

    pub async fn label(&self) -> io::Result<Option<(Bytes, Written)>> {
        match self.clone() {
            Self::Folder(folder) => blocking(move || folder.label()).await,
            Self::Bucket(service) => service.read_label().await,
        }
    }

    pub async fn write_label(&self, text: Bytes) -> io::Result<()> {
        let written = self
            .put_typed(LABEL, &[text], Some("text/plain"), None)
            .await;
        written.map(drop)
    }

    /// Durably writes an object, with one request to a bucket. A folder must have the `label`, if one is given.
    pub async fn put(&self, key: &str, pieces: &[Bytes], label: Option<Written>) -> io::Result<()> {
        self.put_typed(key, pieces, None, label).await.map(drop)
    }

    /// Like [`Self::put`], and gives the object's digest. A bucket serves the object with this type.
    pub async fn put_typed(
        &self,
        key: &str,
        pieces: &[Bytes],
        content_type: Option<&str>,
        label: Option<Written>,
    ) -> io::Result<Digest> {
        let folder = match self {
            Self::Folder(folder) => folder.clone(),
            Self::Bucket(service) => return service.put(key, pieces, content_type).await,
        };
        let (key, pieces) = (key.to_owned(), pieces.to_vec());
        let write = move || {
            let expect = || label.map_or(Ok(()), |it| folder.expect(it));
            expect()?;
            folder.write(&key, &pieces)?;
            expect().map(|()| digest(&pieces))
        };
        blocking(write).await
    }

    /// Durably writes a mark or an ask.
    pub async fn put_mark(&self, key: &str, text: Bytes) -> io::Result<()> {
        if self.folder().is_none() {
            return self.put(key, &[text], None).await;
        }
        let key = key.to_owned();
        self.in_folder(move |it| it.write_mark(&key, &text)).await
    }

    /// Whether an object of this size is there. It is not read.
    pub async fn holds(&self, key: &str, bytes: u64) -> io::Result<bool> {
        let folder = match self {
            Self::Folder(folder) => folder.clone(),
            Self::Bucket(service) => return service.holds(key, bytes).await,
        };
        let key = key.to_owned();
        let found = blocking(move || folder.open(&key)?.map(|it| it.metadata()).transpose());
        Ok(found.await?.is_some_and(|it| it.len() == bytes))
    }

    async fn open(&self, key: &str) -> io::Result<Option<Pieces>> {
        let folder = match self {
            Self::Folder(folder) => folder.clone(),
            Self::Bucket(service) => {
                let object = service.open(key).await?;
                return Ok(object.map(|it| it.into_stream().err_into().boxed()));
            }
        };
        let key = key.to_owned();
        let file = blocking(move || folder.open(&key)).await?;
        let next = |file: std::fs::File| {
            blocking(move || {
                let mut piece = Vec::with_capacity(PIECE_BYTES as usize);
                io::Read::read_to_end(&mut io::Read::take(&file, PIECE_BYTES), &mut piece)?;
                io::Result::Ok((!piece.is_empty()).then(|| (piece.into(), file)))
            })
        };
        Ok(file.map(|file| stream::try_unfold(file, next).boxed()))
    }

    /// Finds what a listing may hide. A folder's hides nothing, so there it finds nothing.
    pub async fn look_up(&self, key: &str) -> io::Result<Option<Object>> {
        match self {
            Self::Folder(_) => Ok(None),
            Self::Bucket(service) => Ok(service.open(key).await?.map(|it| it.meta.into())),
        }
    }

    pub async fn get(&self, key: &str) -> io::Result<Option<Bytes>> {
        let Some(pieces) = self.open(key).await? else {
            return Ok(None);
        };
        Ok(Some(pieces.map_ok(Vec::from).try_concat().await?.into()))
    }

    /// The object is never held in memory.
    pub async fn digest(&self, key: &str) -> io::Result<Option<Digest>> {
        let Some(pieces) = self.open(key).await? else {
            return Ok(None);
        };
        let add = |mut hash: Context, piece: Bytes| {
            hash.update(&piece);
            future::ok(hash)
        };
        let hash = pieces.try_fold(Context::new(&SHA256), add).await?;
        Ok(Some(finish(hash)))
    }

    pub async fn delete(&self, key: &str) -> io::Result<()> {
        if let Self::Bucket(service) = self {
            return service.delete(key).await;
        }
        let key = key.to_owned();
        self.in_folder(move |folder| folder.delete(&key)).await
    }

    /// Everything below `parent`, at any depth and in order. A folder's listing goes on after an error.
    pub fn list(&self, parent: &str) -> BoxStream<'static, io::Result<Object>> {
        let files = match self {
            Self::Folder(folder) => folder.walk(parent),
            Self::Bucket(service) => return service.list(parent),
        };
        let batches = stream::try_unfold(files, |mut files| {
            blocking(move || {
                let batch = Vec::from_iter(files.by_ref().take(BATCH));
                io::Result::Ok((!batch.is_empty()).then(|| (stream::iter(batch), files)))
            })
        });
        batches.try_flatten().boxed()
    }
}

pub(crate) fn digest(pieces: &[Bytes]) -> Digest {
    let mut hash = Context::new(&SHA256);
    pieces.iter().for_each(|piece| hash.update(piece));
    finish(hash)
}

pub(crate) fn finish(hash: Context) -> Digest {
    (hash.finish().as_ref().try_into()).expect("SHA-256 gives 32 bytes")
}
