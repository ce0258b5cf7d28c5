//! How streams and sessions end, and what the other end sees.

use std::future::poll_fn;
use std::time::{Duration, Instant};

use homing::quic::Event;
use homing::{CloseReason, Dir, Server, ServerBuilder, Session, StreamError};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::task::JoinSet;

use crate::rig::*;

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn more_streams_than_the_limit_wait_their_turn() {
    let server = echo_server();
    let session = bounded(client(server.local_addr()).session())
        .await
        .unwrap();
    let mut tasks = JoinSet::new();
    for index in 0..300 {
        let session = session.clone();
        tasks.spawn(async move {
            let mut stream = session.open_bi().await.unwrap();
            assert_echoes(&mut stream, 1 + index * index).await;
            stream.0.finish().unwrap();
            assert_eq!(stream.1.read(&mut [0]).await.unwrap(), 0);
            assert_eq!(stream.1.read(&mut [0]).await.unwrap(), 0);
            assert_eq!(stream.0.stopped().await, Ok(None));
        });
    }
    bounded(tasks.join_all()).await;
}

#[tokio::test]
async fn a_dropped_writer_resets_after_its_bytes() {
    bounded(async {
        let pair = pair().await;
        let mut send = pair.near.open_uni().await.unwrap();
        send.write_all(b"half a photo").await.unwrap();
        let mut recv = pair.far.accept_uni().await.unwrap();
        drop(send);
        let mut bytes = Vec::new();
        let error = recv.read_to_end(&mut bytes).await.unwrap_err();
        assert_eq!(bytes, b"half a photo");
        assert_eq!(StreamError::from_io(&error), Some(&StreamError::Reset(0)));
    })
    .await
}

#[tokio::test]
async fn a_stop_reaches_a_blocked_writer() {
    bounded(async {
        let pair = pair().await;
        let (mut send, photo) = (pair.near.open_uni().await.unwrap(), pattern(4 << 20));
        let stop = async { pair.far.accept_uni().await.unwrap().stop(7) };
        let (written, ()) = tokio::join!(send.write_all(&photo), stop);
        let error = written.unwrap_err();
        assert_eq!(StreamError::from_io(&error), Some(&StreamError::Stopped(7)));
        assert_eq!(send.stopped().await, Ok(Some(7)));
        assert_eq!(send.finish(), Err(StreamError::Stopped(7)));
    })
    .await
}

#[tokio::test]
async fn acknowledged_bytes_are_read_ahead_of_the_close() {
    bounded(async {
        let pair = pair().await;
        let mut send = pair.near.open_uni().await.unwrap();
        send.write_all(&pattern(100_000)).await.unwrap();
        send.finish().unwrap();
        assert_eq!(send.stopped().await, Ok(None));
        pair.near.close(9, "done");
        let expected = CloseReason::Application {
            code: 9,
            reason: "done".into(),
        };
        assert_eq!(pair.far.closed().await, expected);

        let (mut recv, mut bytes) = (pair.far.accept_uni().await.unwrap(), Vec::new());
        recv.read_to_end(&mut bytes).await.unwrap();
        assert!(bytes == pattern(100_000));
        assert_eq!(pair.far.accept_uni().await.unwrap_err(), expected);
    })
    .await
}

#[tokio::test]
async fn a_handler_that_returns_loses_nothing_it_finished() {
    let reply = |session: Session| async move {
        let mut send = session.open_uni().await.unwrap();
        send.write_all(&pattern(300_000)).await.unwrap();
        send.finish().unwrap();
    };
    let server = Server::bind(any_port(), server_config(), reply).unwrap();
    bounded(async {
        let session = client(server.local_addr()).session().await.unwrap();
        let (mut recv, mut bytes) = (session.accept_uni().await.unwrap(), Vec::new());
        recv.read_to_end(&mut bytes).await.unwrap();
        assert!(bytes == pattern(300_000));
        assert!(matches!(
            session.closed().await,
            CloseReason::Application { code: 0, .. }
        ));
    })
    .await
}

#[tokio::test]
async fn shutdown_delivers_finished_streams_and_the_close() {
    bounded(async {
        let Pair {
            server: _server,
            client,
            near,
            far,
        } = pair().await;
        let mut send = near.open_uni().await.unwrap();
        send.write_all(&pattern(200_000)).await.unwrap();
        send.finish().unwrap();
        drop((send, near));
        client.shutdown().await;
        assert!(matches!(
            far.closed().await,
            CloseReason::Application { code: 0, .. }
        ));
        let mut bytes = Vec::new();
        far.accept_uni()
            .await
            .unwrap()
            .read_to_end(&mut bytes)
            .await
            .unwrap();
        assert!(bytes == pattern(200_000));
    })
    .await
}

#[tokio::test]
async fn events_from_before_the_first_poll_are_kept() {
    bounded(async {
        let pair = pair().await;
        let mut send = pair.near.open_uni().await.unwrap();
        send.write_all(b"early").await.unwrap();
        send.finish().unwrap();
        send.stopped().await.unwrap();
        while poll_fn(|cx| pair.far.poll_event(cx)).await != Event::Acceptable(Dir::Uni) {}
        let bytes = pair.far.with_connection(|connection| {
            let id = connection.accept(Dir::Uni).unwrap();
            connection.peek(id).unwrap().to_vec()
        });
        assert_eq!(bytes, b"early");
    })
    .await
}

#[tokio::test]
async fn an_alarm_replaces_the_one_before_and_rings_once_at_either_end() {
    bounded(async {
        let pair = pair().await;
        for session in [&pair.near, &pair.far] {
            let (wait, began) = (Duration::from_millis(50), Instant::now());
            session.set_alarm(Duration::from_secs(3600));
            session.set_alarm(wait);
            while poll_fn(|cx| session.poll_event(cx)).await != Event::Alarm {}
            assert!(began.elapsed() >= wait - Duration::from_micros(1));
        }
        pair.near.close(0, "");
        for session in [&pair.near, &pair.far] {
            while let event = poll_fn(|cx| session.poll_event(cx)).await
                && event != Event::Closed
            {
                assert_ne!(event, Event::Alarm);
            }
        }
    })
    .await
}

#[tokio::test]
async fn a_qlog_is_named_after_its_session_and_holds_no_data() {
    let directory = tempfile::tempdir().unwrap();
    let builder = ServerBuilder::new(server_config(), echo).qlog_dir(Some(directory.path().into()));
    let server = builder.bind(any_port()).unwrap();
    let session = bounded(client(server.local_addr()).session())
        .await
        .unwrap();
    let (mut send, mut recv) = session.open_bi().await.unwrap();
    send.write_all(b"confidential").await.unwrap();
    bounded(recv.read_exact(&mut [0; 12])).await.unwrap();

    let path = directory.path().join(format!("{:?}.sqlog", session.id()));
    let trace = written(&path, r#""frame_type":"stream","length":12"#).await;
    assert!(trace.starts_with('\x1e') && trace.contains(r#""qlog_format":"JSON-SEQ""#));
    assert!(!trace.contains("confidential"));
}

/// The file's text, once it has this part.
async fn written(path: &std::path::Path, part: &str) -> String {
    bounded(async {
        loop {
            match std::fs::read_to_string(path) {
                Ok(text) if text.contains(part) => return text,
                _ => tokio::time::sleep(std::time::Duration::from_millis(5)).await,
            }
        }
    })
    .await
}

#[tokio::test]
async fn a_trace_ends_at_its_limit_of_bytes_or_time_and_its_session_goes_on() {
    let directory = tempfile::tempdir().unwrap();
    let [small, late, whole] = [100_000, u64::MAX, u64::MAX]
        .map(|bytes| homing::Trace::new(directory.path(), "ann", bytes));
    late.end_after(std::time::Duration::ZERO);
    let mut files = Vec::new();
    for trace in [&small, &late, &whole] {
        let own = trace.clone();
        let follow = move |session| {
            own.follow(&session);
            echo(session)
        };
        let server = ServerBuilder::new(server_config(), follow)
            .bind(any_port())
            .unwrap();
        let session = bounded(client(server.local_addr()).session())
            .await
            .unwrap();
        let (mut send, mut recv) = session.open_bi().await.unwrap();
        for _ in 0..100 {
            send.write_all(&[7; 2000]).await.unwrap();
            bounded(recv.read_exact(&mut [0; 2000])).await.unwrap();
        }
        files.push(trace.file_of(session.id()));
    }
    // One thread writes them all, in order.
    let text = written(&files[2], "recovery:metrics_updated").await;
    assert!(
        text.contains("recovery:congestion_state_updated") && text.contains(r#""title":"ann""#)
    );
    assert!((10_000..100_000).contains(&files[0].metadata().unwrap().len()));
    assert!(!files[1].exists());
    assert!(small.has_ended() && late.has_ended() && !whole.has_ended());
}
