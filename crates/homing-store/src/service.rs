//! A bucket in memory, which says in S3's words that a key is missing.

use std::fmt;
use std::sync::OnceLock;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

use futures_util::StreamExt;
use futures_util::stream::BoxStream;
use object_store::memory::InMemory;
use object_store::path::Path;
use object_store::*;

#[derive(Debug, Default)]
pub struct Service {
    pub objects: InMemory,
    /// Like MinIO with two pools, it refuses a create only if it is not one of several at once.
    pub lets_racers_win: AtomicBool,
    pub lists_nothing: AtomicBool,
    pub refuses_copies: AtomicBool,
    /// A right that the key lacks, and the prefix under which it does.
    pub denies: OnceLock<(&'static str, &'static str)>,
    /// Like Garage, it takes no longer key, and deletes only one that is 8 bytes shorter.
    pub longest_key: OnceLock<usize>,
}

impl Service {
    fn allow(&self, right: &str, path: &Path) -> Result<()> {
        let bytes = path.as_ref().len() + if right == "delete" { 8 } else { 0 };
        if self.longest_key.get().is_some_and(|&it| bytes > it) {
            let (store, source) = ("S3", "503 Service Unavailable".into());
            return Err(Error::Generic { store, source });
        }
        match (self.denies.get()).filter(|it| it.0 == right && path.as_ref().starts_with(it.1)) {
            Some(_) => Err(forbidden(path)),
            None => Ok(()),
        }
    }
}

fn forbidden(path: &Path) -> Error {
    let (path, source) = (path.to_string(), "403 Forbidden".into());
    Error::PermissionDenied { path, source }
}

impl fmt::Display for Service {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.objects.fmt(f)
    }
}

#[async_trait::async_trait]
impl ObjectStore for Service {
    async fn put_opts(
        &self,
        path: &Path,
        bytes: PutPayload,
        mut options: PutOptions,
    ) -> Result<PutResult> {
        self.allow("write", path)?;
        if self.lets_racers_win.load(Relaxed) && self.objects.head(path).await.is_err() {
            tokio::task::yield_now().await;
            options.mode = PutMode::Overwrite;
        }
        self.objects.put_opts(path, bytes, options).await
    }

    async fn put_multipart_opts(
        &self,
        path: &Path,
        options: PutMultipartOptions,
    ) -> Result<Box<dyn MultipartUpload>> {
        self.objects.put_multipart_opts(path, options).await
    }

    async fn get_opts(&self, path: &Path, options: GetOptions) -> Result<GetResult> {
        self.allow("read", path)?;
        let outcome = self.objects.get_opts(path, options).await;
        outcome.map_err(|_| Error::NotFound {
            path: path.to_string(),
            source: "<Code>NoSuchKey</Code>".into(),
        })
    }

    fn delete_stream(
        &self,
        paths: BoxStream<'static, Result<Path>>,
    ) -> BoxStream<'static, Result<Path>> {
        let rules = Self {
            denies: self.denies.clone(),
            longest_key: self.longest_key.clone(),
            ..Self::default()
        };
        let allow = move |path: Result<Path>| {
            path.and_then(|path| rules.allow("delete", &path).map(|()| path))
        };
        self.objects.delete_stream(paths.map(allow).boxed())
    }

    fn list(&self, prefix: Option<&Path>) -> BoxStream<'static, Result<ObjectMeta>> {
        if let Err(error) = self.allow("list", prefix.unwrap_or(&Path::default())) {
            return futures_util::stream::iter([Err(error)]).boxed();
        }
        match self.lists_nothing.load(Relaxed) {
            true => InMemory::new().list(prefix),
            false => self.objects.list(prefix),
        }
    }

    async fn list_with_delimiter(&self, prefix: Option<&Path>) -> Result<ListResult> {
        self.objects.list_with_delimiter(prefix).await
    }

    async fn copy_opts(&self, from: &Path, to: &Path, options: CopyOptions) -> Result<()> {
        if self.refuses_copies.load(Relaxed) {
            return Err(forbidden(to));
        }
        self.allow("write", to)?;
        self.objects.copy_opts(from, to, options).await
    }
}
