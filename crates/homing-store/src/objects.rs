//! A store's contents by key. No error reads as "absent".

use std::io;
use std::path::PathBuf;
use std::sync::Arc;
use std::time::SystemTime;

use bytes::Bytes;
use futures_util::{TryStreamExt, future};
use md5::{Digest, Md5};
use object_store::aws::AmazonS3;
use object_store::list::{PaginatedListOptions, PaginatedListStore};
use object_store::path::Path;
use object_store::{GetResult, ObjectMeta, ObjectStore, ObjectStoreExt, PutPayload};
use tokio::sync::Semaphore;

use crate::answer::{Doubtful, not_the_services};
use crate::claims::Storage;
use crate::layout;
use crate::listing::{Object, hidden::twin_of};

/// Another writer's photo is outside every upload's budget, so a process holds one at a time.
static RELAYS: Semaphore = Semaphore::const_new(1);

#[derive(Clone, Debug)]
pub(crate) struct Objects(
    pub Arc<dyn ObjectStore>,
    /// The same objects, through a client that never repeats a request.
    pub Arc<dyn ObjectStore>,
    /// Where they are, if they are a folder's.
    pub Option<PathBuf>,
    /// The whole bucket and their prefix in it, if they are a bucket's. Only it can list by part of a name.
    pub Option<(AmazonS3, Path)>,
);

impl Objects {
    /// Begins to read an object. A missing bucket or a proxy also answers 404, so only the service's
    /// own word for a missing key is believed. The answer to a `HEAD` would have no words.
    async fn open(&self, key: &str) -> io::Result<Option<GetResult>> {
        match self.0.get(&layout::path(key)?).await {
            Err(object_store::Error::NotFound { source, .. })
                if self.2.is_some() || source.to_string().contains("<Code>NoSuchKey<") =>
            {
                Ok(None)
            }
            Ok(object) if object.extensions.get::<Doubtful>().is_some() => {
                let is_listed = self.lists(key, &object.meta).await?
                    || match twin_of(key) {
                        Some(twin) => self.lists(&twin, &object.meta).await?,
                        None => false,
                    };
                match is_listed {
                    true => Ok(Some(object)),
                    false => Err(io::Error::other(not_the_services(http::StatusCode::OK))),
                }
            }
            opened => Ok(Some(opened?)),
        }
    }

    /// Whether the service lists `key` with the size and tag of what was read.
    async fn lists(&self, key: &str, read: &ObjectMeta) -> io::Result<bool> {
        let parent = layout::path(key.rsplit_once('/').map_or("", |it| it.0))?;
        let mut before = key.to_owned();
        before.pop();
        let listing = match layout::path(&before) {
            Ok(before) => self.0.list_with_offset(Some(&parent), &before),
            Err(_) => self.0.list(Some(&parent)),
        };
        let mut found = listing.try_filter(|it| future::ready(it.location.as_ref() == key));
        let tag = |it: &ObjectMeta| {
            let tag = it.e_tag.as_deref()?.trim_start_matches("W/");
            Some(tag.trim_matches('"').to_owned())
        };
        Ok(found.try_next().await?.is_some_and(|listed| {
            listed.size == read.size && tag(&listed).zip(tag(read)).is_none_or(|(a, b)| a == b)
        }))
    }

    /// The first `most` keys of one directory that begin with `stem`, in order and from one request,
    /// and whether there are more.
    async fn first_keys(&self, stem: &str, most: usize) -> io::Result<(Vec<String>, bool)> {
        let Some((bucket, prefix)) = &self.3 else {
            let all = self.under(stem.rsplit_once('/').map_or("", |it| it.0));
            let mut keys: Vec<_> = all.map_ok(|it| it.key).try_collect().await?;
            keys.retain(|key| key.starts_with(stem));
            keys.sort();
            let has_more = keys.len() > most;
            keys.truncate(most);
            return Ok((keys, has_more));
        };
        let root = match prefix.as_ref() {
            "" => String::new(),
            prefix => format!("{prefix}/"),
        };
        let options = PaginatedListOptions {
            delimiter: Some("/".into()),
            max_keys: Some(most),
            ..PaginatedListOptions::default()
        };
        let stem = format!("{root}{stem}");
        let page = bucket.list_paginated(Some(&stem), options).await?;
        let key = |it: &ObjectMeta| Some(it.location.as_ref().strip_prefix(&root)?.to_owned());
        let keys = page.result.objects.iter().filter_map(key).collect();
        Ok((keys, page.page_token.is_some()))
    }

    pub async fn head(&self, key: &str) -> io::Result<Option<Object>> {
        Ok(self.open(key).await?.map(|object| object.meta.into()))
    }

    /// An object's bytes, and when it was written.
    pub async fn get_dated(&self, key: &str) -> io::Result<Option<(Bytes, SystemTime)>> {
        let Some(object) = self.open(key).await? else {
            return Ok(None);
        };
        let written = object.meta.last_modified.into();
        Ok(Some((object.bytes().await?, written)))
    }

    /// In hex. The object is never held in memory.
    pub async fn md5(&self, key: &str) -> io::Result<Option<String>> {
        let Some(object) = self.open(key).await? else {
            return Ok(None);
        };
        let add = |hash: Md5, piece| future::ok(hash.chain_update(piece));
        let hash = object.into_stream().try_fold(Md5::new(), add).await?;
        Ok(Some(hex::encode(hash.finalize())))
    }

    pub async fn exists(&self, key: &str) -> io::Result<bool> {
        Ok(self.head(key).await?.is_some())
    }

    /// Leaves an object that is there alone, since on Garage an interrupted put can erase it.
    pub async fn put_new(&self, key: &str, bytes: Bytes) -> io::Result<()> {
        if !self.exists(key).await? {
            self.put(key, bytes.into()).await?;
        }
        Ok(())
    }
}

impl Storage for Objects {
    async fn put(&self, key: &str, bytes: PutPayload) -> io::Result<()> {
        Ok(self.0.put(&layout::path(key)?, bytes).await.map(drop)?)
    }

    async fn put_once(&self, key: &str, bytes: PutPayload) -> io::Result<()> {
        Ok(self.1.put(&layout::path(key)?, bytes).await.map(drop)?)
    }

    async fn copy(&self, from: &str, to: &str) -> io::Result<()> {
        let (from, to) = (layout::path(from)?, layout::path(to)?);
        Ok(self.0.copy(&from, &to).await?)
    }

    async fn copy_once(&self, from: &str, to: &str) -> io::Result<()> {
        let (from, to) = (layout::path(from)?, layout::path(to)?);
        Ok(self.1.copy(&from, &to).await?)
    }

    async fn relay(&self, from: &str, to: &str) -> io::Result<bool> {
        let _turn = RELAYS.acquire().await;
        match self.get(from).await? {
            Some(bytes) => self.put_once(to, bytes.into()).await.map(|()| true),
            None => Ok(false),
        }
    }

    async fn create_from(
        &self,
        claim: &str,
        bytes: Option<PutPayload>,
        key: &str,
    ) -> io::Result<bool> {
        if let Some(bytes) = bytes {
            return self.create(key, bytes).await;
        }
        let _turn = RELAYS.acquire().await;
        match self.get(claim).await? {
            Some(bytes) => self.create(key, bytes.into()).await,
            None => Ok(false),
        }
    }

    async fn get(&self, key: &str) -> io::Result<Option<Bytes>> {
        Ok(self.get_dated(key).await?.map(|it| it.0))
    }

    async fn holds(&self, key: &str, bytes: &PutPayload) -> io::Result<Option<bool>> {
        let Some(object) = self.open(key).await? else {
            return Ok(None);
        };
        if object.meta.size != bytes.content_length() as u64 {
            return Ok(Some(false));
        }
        let (mut stored, mut ours) = (object.into_stream(), bytes.iter().flatten());
        while let Some(piece) = stored.try_next().await? {
            if !piece.iter().eq(ours.by_ref().take(piece.len())) {
                return Ok(Some(false));
            }
        }
        match ours.next() {
            Some(_) => Err(io::ErrorKind::UnexpectedEof.into()),
            None => Ok(Some(true)),
        }
    }

    async fn delete(&self, key: &str) -> io::Result<()> {
        match self.0.delete(&layout::path(key)?).await {
            Err(object_store::Error::NotFound { .. }) => Ok(()),
            deleted => Ok(deleted?),
        }
    }

    async fn names(&self, parent: &str) -> io::Result<Vec<String>> {
        let name = |object: Object| object.key.rsplit('/').take(1).collect();
        self.under(parent).map_ok(name).try_collect().await
    }

    /// The photo sorts first and bookends next, so one key is enough unless other writers have bookends there.
    /// A longer list begins again, since a later page could come from another store.
    async fn lists_beside(&self, key: &str, bookend: &str) -> io::Result<Option<bool>> {
        // MinIO drops the ending of a photo that it hides, and shows it only in a list of one key.
        let is_photo = |listed: &str| key.starts_with(listed);
        for most in [1, 10, 1000] {
            let (keys, has_more) = self.first_keys(key, most).await?;
            if let Some(first) = keys.iter().find(|it| is_photo(it) || *it == bookend) {
                return Ok(Some(is_photo(first)));
            }
            if !has_more {
                break;
            }
        }
        Ok(None)
    }
}

#[cfg(test)]
mod tests {
    use std::io::{BufRead, BufReader, Read, Write};
    use std::net::TcpListener;
    use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
    use std::time::Duration;

    use futures_util::TryFutureExt;

    use super::*;
    use crate::shelf::trust;
    use crate::{Bucket, Credentials, Races, StoreError};

    fn bucket_at(listener: &TcpListener) -> Objects {
        let bucket = Bucket {
            url: "s3://photos".into(),
            endpoint: format!("http://{}", listener.local_addr().unwrap()),
            region: "test".into(),
            credentials: Credentials {
                key_id: "id".into(),
                secret: "secret".into(),
            },
        };
        bucket.connect().unwrap()
    }

    /// A service that answers each request as `answer` does its first line, and keeps the connection open.
    fn service(answer: fn(&str) -> String) -> Objects {
        let listener = TcpListener::bind("127.0.0.1:0").unwrap();
        let objects = bucket_at(&listener);
        std::thread::spawn(move || {
            let mut open = Vec::new();
            for mut stream in listener.incoming().flatten() {
                let lines = BufReader::new(&stream).lines().map_while(Result::ok);
                let head = Vec::from_iter(lines.take_while(|line| !line.is_empty()));
                _ = stream.write_all(answer(&head[0]).as_bytes());
                open.push(stream);
            }
        });
        objects
    }

    fn reply(status: u16, length: usize, body: &str) -> String {
        let date = "last-modified: Thu, 07 Jan 2027 00:00:00 GMT\r\nx-amz-id-2: 1\r\netag: \"1\"";
        format!(
            "HTTP/1.1 {status} X\r\n{date}\r\nconnection: close\r\ncontent-length: {length}\r\n\r\n{body}"
        )
    }

    /// Answers a request for a list of these sorted keys as S3 does, but for the common prefixes.
    fn list_of(request: &str, keys: impl Iterator<Item = String>) -> String {
        let asked = |name: &str| {
            let value = request
                .split(['?', '&', ' '])
                .find_map(|it| it.strip_prefix(name));
            let value = percent_encoding::percent_decode_str(value.unwrap_or_default());
            value.decode_utf8_lossy().into_owned()
        };
        let (prefix, after) = (asked("prefix="), asked("start-after="));
        let is_shown = |rest: &str| asked("delimiter=").is_empty() || !rest.contains('/');
        let mut keys =
            keys.filter(|it| *it > after && it.strip_prefix(&prefix).is_some_and(is_shown));
        let mut body = String::new();
        for key in keys
            .by_ref()
            .take(asked("max-keys=").parse().unwrap_or(1000))
        {
            let date = "<LastModified>2027-01-07T00:00:00Z</LastModified>";
            body += &format!("<Contents><Key>{key}</Key><Size>0</Size>{date}</Contents>");
        }
        if keys.next().is_some() {
            body += "<NextContinuationToken>1</NextContinuationToken>";
        }
        page(200, &format!("<ListBucketResult>{body}</ListBucketResult>"))
    }

    #[tokio::test]
    async fn neither_odd_keys_nor_other_bookends_hide_whether_a_photo_is_there() {
        let objects = service(|request| {
            let keys = "a/1!0 a/1!1 a/1//small a/2 a/2!0 a/3!0 a/30\tx a/thumbs//1";
            list_of(request, keys.split(' ').map(String::from))
        });
        for (key, bookend, is_listed) in [
            ("a/1", "a/1!0", Some(false)),
            ("a/1", "a/1!1", Some(false)),
            ("a/1", "a/1!2", None),
            ("a/2", "a/2!0", Some(true)),
            ("a/3", "a/3!0", Some(false)),
            ("a/4", "a/4!0", None),
        ] {
            let answer = objects.lists_beside(key, bookend).await.unwrap();
            assert_eq!(answer, is_listed, "{bookend}");
        }
    }

    #[tokio::test]
    async fn a_new_photo_lists_none_of_its_drivers_other_photos() {
        static LISTED: AtomicUsize = AtomicUsize::new(0);
        let objects = service(|request| {
            let others = (1000..3000).map(|it| format!("a/{it}"));
            let list = list_of(request, ["a/1!0".into()].into_iter().chain(others));
            LISTED.fetch_add(list.matches("<Key>").count(), Relaxed);
            list
        });
        let is_listed = objects.lists_beside("a/1", "a/1!0").await.unwrap();
        assert_eq!((is_listed, LISTED.load(Relaxed)), (Some(false), 1));
    }

    #[tokio::test]
    async fn a_photo_that_minio_lists_as_a_directory_is_not_absent() {
        // MinIO answers a list of one key by looking its prefix up as an object.
        let objects = service(|request| match request.contains("max-keys=1 ") {
            true => list_of("", ["a/1/".into()].into_iter()),
            false => list_of(
                request,
                ["a/1/", "a/1__XLDIR__!0"].into_iter().map(String::from),
            ),
        });
        let is_listed = objects.lists_beside("a/1__XLDIR__", "a/1__XLDIR__!0");
        assert_eq!(is_listed.await.unwrap(), Some(true));
    }

    #[tokio::test]
    async fn a_claim_is_put_once_and_other_objects_again() {
        static REQUESTS: AtomicUsize = AtomicUsize::new(0);
        let objects = service(|_| {
            REQUESTS.fetch_add(1, Relaxed);
            reply(503, 0, "")
        });
        assert!(objects.put_once("claim", PutPayload::new()).await.is_err());
        assert_eq!(REQUESTS.swap(0, Relaxed), 1);
        assert!(objects.put("mark", PutPayload::new()).await.is_err());
        assert!(REQUESTS.load(Relaxed) > 1);
    }

    #[tokio::test]
    async fn only_the_services_word_for_a_missing_key_means_absent() {
        let objects = service(|request| {
            let code = request.split(['/', ' ']).nth(3).unwrap();
            let body = format!("<Error><Code>{code}</Code></Error>");
            reply(404, body.len(), &body)
        });
        assert_eq!(objects.get("NoSuchKey").await.unwrap(), None);
        objects.get("NoSuchBucket").await.unwrap_err();
        objects.exists("AProxysPage").await.unwrap_err();
    }

    #[tokio::test]
    async fn each_answer_is_progress_unless_it_puts_the_request_off() {
        use futures_util::FutureExt;
        let objects = service(|request| {
            let status = request.split(['/', ' ']).nth(3).unwrap().parse().unwrap();
            let body = match status {
                404 => "<Error><Code>NoSuchKey</Code></Error>",
                _ => "",
            };
            reply(status, body.len(), body)
        });
        for (status, is_progress) in [
            ("200", true),
            ("403", true),
            ("404", true),
            ("412", true),
            ("429", false),
            ("503", false),
        ] {
            let progress = Arc::new(tokio::sync::Notify::new());
            let put = objects.put_once(status, PutPayload::new());
            _ = crate::client::PROGRESS.scope(progress.clone(), put).await;
            assert_eq!(progress.notified().now_or_never().is_some(), is_progress);
        }
    }

    #[tokio::test]
    async fn the_page_that_a_redirect_leads_to_is_neither_a_write_nor_a_photo() {
        let objects = service(|request| match request.starts_with("GET /page") {
            true => reply(200, 9, "Back soon"),
            false => reply(303, 0, "").replace("etag", "location: /page\r\netag"),
        });
        let names = ("ann".into(), "1".into());
        let outcome = Races::CreateIfAbsent
            .put(&objects, &names, "x".into(), &trust)
            .await;
        assert!(matches!(outcome, Err(StoreError::Io(_))), "{outcome:?}");
    }

    const PAGE: &str = "<html><body>Back soon</body></html>";

    fn page(status: u16, body: &str) -> String {
        reply(status, body.len(), body).replace("x-amz-id-2", "server")
    }

    #[tokio::test]
    async fn a_fronts_page_answers_no_kind_of_request() {
        let fronts: [fn(&str) -> String; 5] = [
            |_| page(200, PAGE),
            |_| page(200, ""),
            |_| page(304, ""),
            |_| page(404, PAGE),
            // This one comes from another bucket.
            |_| reply(200, PAGE.len(), PAGE).replace("etag", "content-type: text/html\r\netag"),
        ];
        let ask = async |objects: Objects| {
            let photo = PutPayload::from("x");
            let outcomes = tokio::join!(
                objects.copy("a/1", "a/2").map_ok(drop),
                objects.put("a/1", photo.clone()).map_ok(drop),
                objects.create("a/1", photo.clone()).map_ok(drop),
                objects.holds("a/1", &photo).map_ok(drop),
                objects.exists("a/1").map_ok(drop),
                objects.names("a").map_ok(drop),
                objects.delete("a/1").map_ok(drop),
            );
            for outcome in <[_; 7]>::from(outcomes) {
                let error = outcome.unwrap_err();
                assert_ne!(error.kind(), io::ErrorKind::NotFound, "{error}");
            }
        };
        future::join_all(fronts.map(service).map(ask)).await;
    }

    #[tokio::test]
    async fn an_object_that_looks_like_a_page_counts_only_if_it_is_listed_as_it_was_read() {
        let objects = service(|request| match request.contains("list-type") {
            true => {
                let entries = [
                    ("a/same", 4, 1),
                    ("a/longer", 5, 1),
                    ("a/other", 4, 2),
                    (&format!("{}/a.d/same__XLDIR__.p", layout::TWINS), 4, 1),
                    (&format!("{}/a.d/other__XLDIR__.p", layout::TWINS), 4, 2),
                ];
                let entries = entries.map(|(key, size, tag)| {
                    let date = "<LastModified>2027-01-07T00:00:00Z</LastModified>";
                    format!("<Contents><Key>{key}</Key><Size>{size}</Size><ETag>{tag}</ETag>{date}</Contents>")
                });
                page(
                    200,
                    &format!("<ListBucketResult>{}</ListBucketResult>", entries.concat()),
                )
            }
            false => page(200, "soon"),
        });
        for key in ["a/same", "v1/photos/a/same__XLDIR__"] {
            assert_eq!(objects.get(key).await.unwrap().unwrap(), "soon");
        }
        for key in [
            "a/longer",
            "a/other",
            "a/absent",
            "v1/photos/a/other__XLDIR__",
        ] {
            objects.get(key).await.unwrap_err();
        }
    }

    #[tokio::test]
    async fn a_large_put_arrives_whole_with_its_length() {
        let listener = TcpListener::bind("127.0.0.1:0").unwrap();
        let (objects, photo) = (
            bucket_at(&listener),
            Vec::from_iter((0..3_000_001).map(|it| (it % 251) as u8)),
        );
        let service = std::thread::spawn(move || {
            let mut stream = BufReader::new(listener.accept().unwrap().0);
            let lines = stream.by_ref().lines().map_while(Result::ok);
            let head = Vec::from_iter(lines.take_while(|line| !line.is_empty()));
            assert!(head.contains(&"content-length: 3000001".into()), "{head:?}");
            let mut body = vec![0; 3_000_001];
            stream.read_exact(&mut body).unwrap();
            stream
                .get_mut()
                .write_all(reply(200, 0, "").as_bytes())
                .unwrap();
            body
        });
        objects.put_once("1", photo.clone().into()).await.unwrap();
        assert!(service.join().unwrap() == photo);
    }

    /// The service never answers, and the clock runs as fast as it can.
    #[tokio::test(start_paused = true)]
    async fn a_large_put_that_is_never_answered_fails_as_soon_as_a_small_one() {
        static CONNECTED: std::sync::Barrier = std::sync::Barrier::new(2);
        let objects = service(|_| {
            CONNECTED.wait();
            String::new()
        });
        let (photo, began) = (vec![0; 32_000_000], tokio::time::Instant::now());
        // While a blocking task runs, the clock stands, so connecting cannot time out.
        let connecting = tokio::task::spawn_blocking(|| CONNECTED.wait());
        objects.put_once("1", photo.into()).await.unwrap_err();
        connecting.await.unwrap();
        assert!(
            began.elapsed() < Duration::from_secs(100),
            "{:?}",
            began.elapsed()
        );
    }

    /// The stored photo's body never comes, so a writer that reads it never answers.
    #[tokio::test]
    async fn a_photo_of_another_size_is_a_conflict_without_being_read() {
        let objects = service(|request| match request.starts_with("PUT") {
            true => reply(412, 0, ""),
            false => reply(200, 32_000_000, ""),
        });
        let names = ("ann".into(), "1".into());
        let put = Races::CreateIfAbsent.put(&objects, &names, "x".into(), &trust);
        let outcome = tokio::time::timeout(Duration::from_secs(25), put).await;
        assert!(matches!(outcome, Ok(Err(StoreError::Conflict))));
    }

    #[tokio::test]
    async fn a_photo_of_the_same_size_is_compared_to_its_end() {
        let objects = service(|_| reply(200, 5, "porch"));
        for (pieces, same) in [(["por", "ch"], true), (["por", "ck"], false)] {
            let photo = pieces.into_iter().map(Bytes::from).collect();
            assert_eq!(objects.holds("1", &photo).await.unwrap(), Some(same));
        }
    }
}
