//! What the operator's code is told of drivers and of its updates.

use homing_courier::{
    Activity, ActivityKind, ClientError, Config, Courier, CourierClient, Departure, Fault,
    TokenKey, UpdateError, UpdateId, UpdateOutcome,
};
use homing_dispatch::{Hold, Ledger, follow};
use tokio::sync::{mpsc, watch};

use crate::depot::{Depot, config, driver, soon, token};

pub fn observe(courier: &Courier) -> mpsc::UnboundedReceiver<Activity> {
    let (sender, activities) = mpsc::unbounded_channel();
    courier.set_observer(move |activity| _ = sender.send(activity.clone()));
    activities
}

pub async fn next(activities: &mut mpsc::UnboundedReceiver<Activity>) -> ActivityKind {
    soon(activities.recv()).await.unwrap().kind
}

pub fn id(sequence: u64) -> UpdateId {
    UpdateId {
        sender: 0,
        sequence,
    }
}

#[tokio::test]
async fn an_observer_hears_a_visit_from_its_arrival_to_its_departure() {
    let (depot, _server) = Depot::start(config()).await;
    let mut activities = observe(&depot.courier);
    let (courier, _) = CourierClient::new(depot.client(), &token(u64::MAX));
    soon(courier.ping_confirmed(b"here")).await.unwrap();
    soon(courier.upload(1.into(), vec![0; 10])).await.unwrap();
    let visit = depot.courier.visit(&driver()).unwrap();
    assert_eq!(depot.courier.present(), [(driver(), visit)]);
    drop(courier);

    assert_eq!(next(&mut activities).await, ActivityKind::Arrived);
    let ActivityKind::Ping { ping, mark } = next(&mut activities).await else {
        panic!("no ping");
    };
    let instance = visit.origin.unwrap().instance;
    let mark = mark.map(|mark| (mark.instance, mark.sequence));
    assert_eq!((&*ping, mark), (&b"here"[..], Some((instance, 0))));
    let (delivery, bytes) = (1.into(), 10);
    assert_eq!(
        next(&mut activities).await,
        ActivityKind::Photo { delivery, bytes }
    );
    let (cause, last) = (Departure::Left, true);
    assert_eq!(
        next(&mut activities).await,
        ActivityKind::Departed { cause, last }
    );
    assert_eq!(depot.courier.present(), []);
}

#[tokio::test]
async fn an_update_is_read_only_when_the_application_takes_it() {
    let (depot, _server) = Depot::start(config()).await;
    let (courier, mut updates) = CourierClient::new(depot.client(), &token(u64::MAX));
    soon(courier.upload(1.into(), vec![0])).await.unwrap();
    let send = |sequence| {
        let sent = (depot.courier).send_numbered_update(&driver(), id(sequence), &[sequence as u8]);
        tokio::spawn(soon(sent.unwrap()))
    };
    let first = send(5);
    soon(courier.upload(2.into(), vec![0])).await.unwrap();
    assert!(!first.is_finished());
    assert_eq!(soon(updates.recv()).await, Some(vec![5]));
    assert_eq!(first.await.unwrap(), UpdateOutcome::Read);
    assert_eq!(send(5).await.unwrap(), UpdateOutcome::Read);
    assert_eq!(send(4).await.unwrap(), UpdateOutcome::Overtaken);
    assert!(updates.try_recv().is_err());

    drop(updates);
    assert_eq!(send(6).await.unwrap(), UpdateOutcome::Unknown);
}

#[tokio::test]
async fn an_update_whose_session_ends_is_unknown_and_the_next_finds_no_session() {
    let (depot, _server) = Depot::start(config()).await;
    let (courier, _unread) = CourierClient::new(depot.client(), &token(u64::MAX));
    soon(courier.upload(1.into(), vec![0])).await.unwrap();
    let pending = depot.courier.send_update(&driver(), b"route").unwrap();
    drop(courier);
    assert_eq!(soon(pending).await, UpdateOutcome::Unknown);
    assert_eq!(
        depot.courier.send_update(&driver(), b"route"),
        Err(UpdateError::NoSession)
    );
}

#[tokio::test]
async fn a_revoked_driver_is_closed_and_kept_out_until_a_later_token() {
    let (depot, _server) = Depot::start(config()).await;
    let mut activities = observe(&depot.courier);
    let expiry_s = 1 << 40;
    let (courier, _) = CourierClient::new(depot.client(), &token(expiry_s));
    assert_eq!(next(&mut activities).await, ActivityKind::Arrived);
    assert_eq!(depot.courier.revoke(&driver(), expiry_s), 1);
    let (cause, last) = (Departure::Revoked, true);
    assert_eq!(
        next(&mut activities).await,
        ActivityKind::Departed { cause, last }
    );
    for _ in 0..2 {
        assert_eq!(
            soon(courier.upload(1.into(), vec![0])).await,
            Err(ClientError::Rejected(Fault::InvalidToken))
        );
        courier.set_token(&token(expiry_s - 1)).await.unwrap();
    }
    assert!(activities.is_empty() && depot.stored(1).is_none());
    courier.set_token(&token(expiry_s + 1)).await.unwrap();
    assert_eq!(soon(courier.upload(1.into(), vec![0])).await, Ok(()));
}

#[tokio::test]
async fn what_a_driver_sends_waits_unconfirmed_while_the_backend_cannot_tell_who_is_revoked() {
    for is_revoked in [false, true] {
        let (depot, _server) = Depot::start(config()).await;
        let mut activities = observe(&depot.courier);
        let (courier, _) = CourierClient::new(depot.client(), &token(u64::MAX));
        soon(courier.ping_confirmed(b"before")).await.unwrap();
        for _ in ["arrival", "ping"] {
            next(&mut activities).await;
        }
        depot.courier.serve_until(Some(tokio::time::Instant::now()));
        let mut confirmed = std::pin::pin!(courier.ping_confirmed(b"meanwhile"));
        let early = tokio::time::timeout(std::time::Duration::from_millis(500), &mut confirmed);
        assert!(early.await.is_err() && activities.is_empty());
        let sent = depot.courier.send_update(&driver(), b"route");
        assert_eq!(sent, Err(UpdateError::Backlog));
        if is_revoked {
            depot.courier.revoke(&driver(), u64::MAX);
        }
        depot.courier.serve_until(None);
        let is_ping = matches!(next(&mut activities).await, ActivityKind::Ping { .. });
        assert_eq!(is_ping, !is_revoked);
        if !is_revoked {
            soon(confirmed).await.unwrap();
        }
    }
}

#[tokio::test]
async fn a_confirmed_ping_is_read_though_the_backend_then_stops_serving_or_drops_the_key() {
    for drops_key in [false, true] {
        let (depot, _server) = Depot::start(config()).await;
        let mut activities = observe(&depot.courier);
        let (courier, _) = CourierClient::new(depot.client(), &token(u64::MAX));
        assert_eq!(next(&mut activities).await, ActivityKind::Arrived);
        depot.is_lagging.send_replace(true);
        soon(courier.ping_confirmed(b"here")).await.unwrap();
        match drops_key {
            true => (depot.courier).set_config(Config::new(TokenKey::new(&[2; 32]))),
            false => depot.courier.serve_until(Some(tokio::time::Instant::now())),
        }
        depot.is_lagging.send_replace(false);
        let heard = next(&mut activities).await;
        assert!(matches!(heard, ActivityKind::Ping { .. }), "{heard:?}");
    }
}

#[tokio::test]
async fn a_photo_is_not_stored_before_the_revocations_have_been_read() {
    let (depot, _server) = Depot::start(config()).await;
    depot.courier.allow_photos(false);
    let (courier, _) = CourierClient::new(depot.client(), &token(u64::MAX));
    let mut upload = std::pin::pin!(courier.upload(1.into(), vec![0]));
    let early = tokio::time::timeout(std::time::Duration::from_millis(500), &mut upload);
    assert!(early.await.is_err() && depot.stored(1).is_none());
    depot.courier.allow_photos(true);
    assert_eq!(soon(upload).await, Ok(()));
}

#[tokio::test]
async fn a_photo_that_is_refused_for_want_of_the_revocations_counts_as_failed() {
    let (depot, _server) = Depot::start(config()).await;
    depot.courier.allow_photos(false);
    let (courier, _) = CourierClient::new(depot.client(), &token(u64::MAX));
    let fail_to_read = async {
        while depot.store.stats().failures == 0 {
            depot.courier.allow_photos(false);
            tokio::time::sleep(std::time::Duration::from_millis(10)).await;
        }
        depot.courier.allow_photos(true);
    };
    let both = async { tokio::join!(courier.upload(1.into(), vec![0]), fail_to_read) };
    assert_eq!(soon(both).await.0, Ok(()));
}

/// A reading waits until the test says whether it works. If so, it finds Ann revoked.
#[derive(Clone)]
struct SlowLedger(watch::Receiver<Option<bool>>);

impl Ledger for SlowLedger {
    async fn add(&self, _: &str) -> std::io::Result<()> {
        unreachable!()
    }

    async fn names(&self) -> std::io::Result<Vec<String>> {
        match *self.0.clone().wait_for(Option::is_some).await.unwrap() {
            Some(true) => Ok(vec![format!("ann.1.{}", u64::MAX)]),
            _ => Err(std::io::ErrorKind::TimedOut.into()),
        }
    }
}

#[tokio::test]
async fn a_backend_without_dispatch_welcomes_nobody_while_it_first_reads_the_revocations() {
    for works in [true, false] {
        let (depot, _server) = Depot::start(config()).await;
        let (reading, outcome) = watch::channel(None);
        let ledger = SlowLedger(outcome);
        tokio::spawn(follow(depot.courier.clone(), ledger, Hold::UntilTried));
        let (courier, _) = CourierClient::new(depot.client(), &token(u64::MAX));
        let mut confirmed = std::pin::pin!(courier.ping_confirmed(b"here"));
        let early = tokio::time::timeout(std::time::Duration::from_secs(1), &mut confirmed);
        assert!(early.await.is_err());
        reading.send_replace(Some(works));
        let refusal = works.then_some(ClientError::Rejected(Fault::InvalidToken));
        assert_eq!(soon(confirmed).await.err(), refusal);
    }
}

#[tokio::test(start_paused = true)]
async fn a_hung_store_holds_the_sessions_of_a_backend_without_dispatch_for_five_seconds() {
    for (hold, is_served) in [(Hold::UntilTried, true), (Hold::UntilRead, false)] {
        let (courier, (_reading, outcome)) = (Courier::new(config(), None), watch::channel(None));
        tokio::spawn(follow(courier.clone(), SlowLedger(outcome), hold));
        for expected in [false, is_served] {
            tokio::time::sleep(std::time::Duration::from_secs(3)).await;
            assert_eq!(courier.is_serving(), expected);
        }
    }
}

#[tokio::test]
async fn a_confirmed_ping_goes_again_on_the_next_session_unless_it_has_been_passed_on() {
    for (relays, left, expected) in [(true, 2, &b"abc"[..]), (true, 0, b"c"), (false, 2, b"c")] {
        let (depot, old) = Depot::start(config()).await;
        let relay = if relays {
            depot.courier.relay()
        } else {
            Default::default()
        };
        let (taker, (sender, mut heard)) = (relay.clone(), mpsc::unbounded_channel());
        depot.courier.set_observer(move |activity| {
            if let ActivityKind::Ping { .. } = activity.kind {
                taker.take();
            }
            _ = sender.send(activity.clone());
        });
        let (courier, mut updates) = CourierClient::new(depot.client(), &token(u64::MAX));
        soon(courier.ping_confirmed(b"a")).await.unwrap();
        soon(courier.ping_confirmed(b"b")).await.unwrap();
        for _ in ["arrival", "a", "b"] {
            next(&mut heard).await;
        }
        relay.pass_all_but(left);
        (depot.dial_after(|| old.drain(std::time::Duration::from_secs(120)))).await;
        // The first answer shows that the backend has sent its word, and the second that it came.
        for sequence in [1, 2] {
            let id = UpdateId {
                sender: 1,
                sequence,
            };
            let sent = depot.courier.send_numbered_update(&driver(), id, b"route");
            soon(updates.recv()).await.unwrap();
            assert_eq!(soon(sent.unwrap()).await, UpdateOutcome::Read);
        }
        let _new = depot.add_backend();
        while !matches!(next(&mut heard).await, ActivityKind::Arrived) {}
        soon(courier.ping_confirmed(b"c")).await.unwrap();
        let mut again = Vec::new();
        while again.last() != Some(&b'c') {
            if let ActivityKind::Ping { ping, mark } = next(&mut heard).await {
                assert_eq!(mark.unwrap().sequence, u64::from(ping[0] - b'a'));
                again.push(ping[0]);
            }
        }
        assert_eq!(again, expected);
    }
}

#[tokio::test]
async fn a_confirmed_ping_that_the_backend_drops_goes_again_on_the_same_session() {
    let (depot, _server) = Depot::start(config()).await;
    let (relay, (sender, mut heard)) = (depot.courier.relay(), mpsc::unbounded_channel());
    let is_first = std::sync::atomic::AtomicBool::new(true);
    depot.courier.set_observer(move |activity| {
        if let ActivityKind::Ping { mark, .. } = activity.kind {
            relay.take();
            match is_first.swap(false, std::sync::atomic::Ordering::Relaxed) {
                true => relay.drop_before(0),
                false => _ = sender.send(mark.unwrap().sequence),
            }
            relay.pass_all_but(0);
        }
    });
    let (courier, _) = CourierClient::new(depot.client(), &token(u64::MAX));
    // The first is so large that the second draws the backend's word.
    soon(courier.ping_confirmed(&[0; 40_000])).await.unwrap();
    soon(courier.ping_confirmed(b"b")).await.unwrap();
    for sequence in [1, 0, 1] {
        assert_eq!(soon(heard.recv()).await, Some(sequence));
    }
    soon(courier.ping_confirmed(b"c")).await.unwrap();
    assert_eq!(soon(heard.recv()).await, Some(2));
}

#[tokio::test]
async fn pings_that_came_after_a_drop_do_not_go_again_but_for_the_latest() {
    let (depot, _server) = Depot::start(config()).await;
    let (relay, (sender, mut heard)) = (depot.courier.relay(), mpsc::unbounded_channel());
    let is_first = std::sync::atomic::AtomicBool::new(true);
    relay.set_crowded(true);
    depot.courier.set_observer(move |activity| {
        if let ActivityKind::Ping { mark, .. } = activity.kind {
            let sequence = mark.unwrap().sequence;
            relay.take();
            match is_first.swap(false, std::sync::atomic::Ordering::Relaxed) {
                true => relay.drop_before(0),
                false => _ = sender.send(sequence),
            }
            if sequence == 3 {
                relay.set_crowded(false);
            }
            relay.pass_all_but(0);
        }
    });
    let (courier, _) = CourierClient::new(depot.client(), &token(u64::MAX));
    for _ in 0..3 {
        soon(courier.ping_confirmed(b"a")).await.unwrap();
    }
    // This one is so large that the next draws the backend's word.
    soon(courier.ping_confirmed(&[0; 40_000])).await.unwrap();
    soon(courier.ping_confirmed(b"b")).await.unwrap();
    for sequence in [1, 2, 3, 4, 0, 4] {
        assert_eq!(soon(heard.recv()).await, Some(sequence));
    }
    soon(courier.ping_confirmed(b"c")).await.unwrap();
    assert_eq!(soon(heard.recv()).await, Some(5));
}
