use std::io::{BufRead, BufReader, Read, Write};
use std::net::TcpListener;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

use futures_util::TryFutureExt;

use super::*;
use crate::Keys;

fn bucket_at(listener: &TcpListener) -> Service {
    let bucket = Bucket {
        url: "s3://photos".into(),
        endpoint: format!("http://{}", listener.local_addr().unwrap()),
        region: "test".into(),
        credentials: Credentials::from(Keys {
            id: "id".into(),
            secret: "secret".into(),
            session_token: None,
        }),
    };
    Service::new(&bucket).unwrap()
}

/// A service that answers each request as `answer` does its first line, and keeps the connection open.
fn service(answer: fn(&str) -> String) -> Service {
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

#[tokio::test]
async fn a_write_is_sent_once_and_a_read_again() {
    static REQUESTS: AtomicUsize = AtomicUsize::new(0);
    let objects = service(|_| {
        REQUESTS.fetch_add(1, Relaxed);
        reply(503, 0, "")
    });
    assert!(objects.put("a/1", &[], None).await.is_err());
    assert_eq!(REQUESTS.swap(0, Relaxed), 1);
    assert!(objects.open("a/1").await.is_err());
    assert!(REQUESTS.load(Relaxed) > 1);
}

#[tokio::test]
async fn only_the_services_word_for_a_missing_key_means_absent() {
    let objects = service(|request| {
        let code = request.split(['/', ' ']).nth(3).unwrap();
        let body = format!("<Error><Code>{code}</Code></Error>");
        reply(404, body.len(), &body)
    });
    assert!(objects.open("NoSuchKey").await.unwrap().is_none());
    objects.open("NoSuchBucket").await.unwrap_err();
    objects.open("AProxysPage").await.unwrap_err();
}

#[tokio::test]
async fn the_page_that_a_redirect_leads_to_is_neither_a_write_nor_a_photo() {
    let objects = service(|request| match request.starts_with("GET /page") {
        true => reply(200, 9, "Back soon"),
        false => reply(303, 0, "").replace("etag", "location: /page\r\netag"),
    });
    objects.put("a/1", &["x".into()], None).await.unwrap_err();
    objects.open("a/1").await.unwrap_err();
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
    let ask = async |objects: Service| {
        let photo = ["x".into()];
        let outcomes = tokio::join!(
            objects.put("a/1", &photo, None).map_ok(drop),
            objects.open("a/1").map_ok(drop),
            objects.list("a").try_collect::<Vec<_>>().map_ok(drop),
            objects.delete("a/1").map_ok(drop),
        );
        for outcome in <[_; 4]>::from(outcomes) {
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
            let entries = [("a/same", 4, 1), ("a/longer", 5, 1), ("a/other", 4, 2)];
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
    let same = objects.open("a/same").await.unwrap().unwrap();
    assert_eq!(same.bytes().await.unwrap(), "soon");
    for key in ["a/longer", "a/other", "a/absent"] {
        objects.open(key).await.unwrap_err();
    }
}

#[tokio::test]
async fn a_large_put_arrives_whole_with_its_length_and_checksum() {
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
        assert!(
            head.iter()
                .any(|it| it.starts_with("x-amz-checksum-sha256: "))
        );
        let mut body = vec![0; 3_000_001];
        stream.read_exact(&mut body).unwrap();
        stream
            .get_mut()
            .write_all(reply(200, 0, "").as_bytes())
            .unwrap();
        body
    });
    let digest = objects.put("1", &[photo.clone().into()], None).await;
    assert_eq!(
        digest.unwrap(),
        crate::shelf::digest(&[photo.clone().into()])
    );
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
    objects.put("1", &[photo.into()], None).await.unwrap_err();
    connecting.await.unwrap();
    assert!(
        began.elapsed() < Duration::from_secs(100),
        "{:?}",
        began.elapsed()
    );
}
