//! A worker that calls an attendant in place of waking a task.

use std::future::poll_fn;
use std::sync::Arc;
use std::time::Duration;

use homing::quic::Event;
use homing::{Attendant, Dir, Session};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::sync::mpsc::{UnboundedReceiver, UnboundedSender, unbounded_channel};

use crate::handshakes::undisturbed;
use crate::rig::*;

struct Listening(UnboundedSender<Event>, Session);

impl Attendant for Listening {
    fn attend(&self, event: Event) -> bool {
        // It would deadlock if the worker's lock were held.
        self.1.stats();
        self.0.send(event).expect("an attendant's bug");
        false
    }
}

fn attend(session: &Session) -> (Arc<Listening>, UnboundedReceiver<Event>) {
    let (sender, events) = unbounded_channel();
    let attendant = Arc::new(Listening(sender, session.clone()));
    session.set_attendant(&attendant);
    (attendant, events)
}

async fn polled(session: &Session) -> Event {
    poll_fn(|cx| session.poll_event(cx)).await
}

#[tokio::test]
async fn it_gets_every_event_but_the_close_and_none_ahead_of_one_that_waits() {
    undisturbed(|| async {
        let pair = pair().await;
        // A client whose answer is overdue tries another port, which brings events of its own.
        let kept_its_port = || (pair.near.stats().ports_tried == 0).then_some(());
        let mut send = pair.near.open_uni().await.unwrap();
        send.write_all(b"early").await.unwrap();
        send.finish().unwrap();
        send.stopped().await.unwrap();
        let (_attendant, mut events) = attend(&pair.far);
        let (mut send, _recv) = pair.near.open_bi().await.unwrap();
        send.finish().unwrap();
        send.stopped().await.unwrap();
        for dir in [Dir::Uni, Dir::Bidi] {
            let (first, second) = (polled(&pair.far).await, polled(&pair.far).await);
            kept_its_port()?;
            assert_eq!(first, Event::Acceptable(dir));
            assert!(matches!(second, Event::Readable(_)));
        }

        pair.far.set_alarm(Duration::ZERO);
        let attended = events.recv().await;
        pair.near.close(0, "");
        let last = polled(&pair.far).await;
        kept_its_port()?;
        assert_eq!((attended, last), (Some(Event::Alarm), Event::Closed));
        assert!(events.try_recv().is_err());
        Some(())
    })
    .await
}

#[tokio::test]
async fn a_stream_that_was_handed_on_still_wakes_its_reader() {
    bounded(async {
        let pair = pair().await;
        let (_attendant, mut events) = attend(&pair.far);
        let (mut send, _recv) = pair.near.open_bi().await.unwrap();
        send.write_u8(1).await.unwrap();
        assert_eq!(events.recv().await, Some(Event::Acceptable(Dir::Bidi)));
        let id = pair.far.with_connection(|it| it.accept(Dir::Bidi));
        let (_send, mut recv) = pair.far.handles(id.unwrap());
        let reader = tokio::spawn(async move { recv.read_u16().await.unwrap() });
        tokio::task::yield_now().await;
        send.write_u8(2).await.unwrap();
        assert_eq!(reader.await.unwrap(), 0x102);
    })
    .await
}

#[tokio::test]
async fn events_are_polled_on_a_client_and_once_it_is_gone() {
    bounded(async {
        let pair = pair().await;
        let _attendant = attend(&pair.near);
        drop(attend(&pair.far));
        for session in [&pair.near, &pair.far] {
            session.set_alarm(Duration::ZERO);
            while polled(session).await != Event::Alarm {}
        }
    })
    .await
}

#[tokio::test]
async fn its_panic_ends_only_its_session() {
    bounded(async {
        let pair = pair().await;
        let (_attendant, events) = attend(&pair.far);
        drop(events);
        pair.far.set_alarm(Duration::ZERO);
        pair.near.closed().await;
        assert_eq!(polled(&pair.far).await, Event::Closed);
        assert!(pair.server.is_alive());
    })
    .await
}
