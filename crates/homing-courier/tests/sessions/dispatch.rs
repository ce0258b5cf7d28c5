//! What the operator's code is told of drivers and of its updates.

use homing_courier::{
    Activity, ActivityKind, ClientError, Config, Courier, CourierClient, Departure, Fault, Permit,
    Ping, PingOutcome, PingOwner, Poster, TokenKey, UpdateError, UpdateId, UpdateOutcome,
};
use tokio::sync::mpsc;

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
    updates.confirm();
    assert_eq!(first.await.unwrap(), UpdateOutcome::Read);
    assert_eq!(send(5).await.unwrap(), UpdateOutcome::Read);
    assert_eq!(send(4).await.unwrap(), UpdateOutcome::Overtaken);
    assert!(updates.try_recv().is_err());

    drop(updates);
    assert_eq!(send(6).await.unwrap(), UpdateOutcome::Unknown);
}

#[tokio::test]
async fn posted_updates_go_out_in_order_and_each_has_one_fate() {
    let (depot, _server) = Depot::start(config()).await;
    let (courier, mut updates) = CourierClient::new(depot.client(), &token(u64::MAX));
    soon(courier.upload(1.into(), vec![0])).await.unwrap();
    let (mut poster, recipient) = (Poster::default(), depot.courier.recipient(&driver(), None));
    let mut post = |tag: u64, update: Vec<u8>| {
        let update = (id(tag).into(), update.into());
        poster.post(recipient.as_ref().unwrap(), update, (tag, true));
    };
    (0..100).for_each(|tag| post(tag, vec![tag as u8]));
    // No worker has been woken, and yet this one must not overtake them.
    let direct = (depot.courier).send_numbered_update(&driver(), id(100), &[100]);
    (101..200).for_each(|tag| post(tag, vec![tag as u8]));
    post(200, vec![0; 1 << 20]);
    post(201, b"never confirmed".into());
    poster.flush();
    drop(recipient);
    for tag in 0..200 {
        assert_eq!(soon(updates.recv()).await, Some(vec![tag]));
        updates.confirm();
    }
    assert_eq!(soon(direct.unwrap()).await, UpdateOutcome::Read);

    let mut fates = Vec::new();
    let mut gather = async |count| {
        while fates.len() < count {
            soon(poster.rung()).await;
            poster.take_fates(&mut fates);
        }
    };
    gather(200).await;
    drop(courier);
    gather(201).await;
    fates.sort_by_key(|it| it.0);
    let read = (0..100).chain(101..200);
    let mut expected = Vec::from_iter(read.map(|tag| (tag, Ok(UpdateOutcome::Read))));
    expected.push((200, Err(UpdateError::TooLarge)));
    expected.push((201, Ok(UpdateOutcome::Unknown)));
    assert_eq!(fates, expected);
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
async fn a_driver_waits_unconfirmed_until_the_backend_has_held_a_lease() {
    for is_revoked in [false, true] {
        let (depot, _server) = Depot::start(config()).await;
        let activities = observe(&depot.courier);
        depot.courier.set_permit(Permit::Pending);
        let (courier, _) = CourierClient::new(depot.client(), &token(u64::MAX));
        let mut confirmed = std::pin::pin!(courier.ping_confirmed(b"meanwhile"));
        let early = tokio::time::timeout(std::time::Duration::from_millis(500), &mut confirmed);
        assert!(early.await.is_err() && activities.is_empty());
        if is_revoked {
            depot.courier.revoke(&driver(), u64::MAX);
        }
        // Its term has ended at once, which holds no ping.
        let now = tokio::time::Instant::now();
        depot.courier.set_permit(Permit::Leased {
            term_ends: now,
            read_at: now,
        });
        if is_revoked {
            let late = tokio::time::timeout(std::time::Duration::from_millis(500), confirmed);
            assert!(!matches!(late.await, Ok(Ok(_))) && activities.is_empty());
        } else {
            soon(confirmed).await.unwrap();
        }
    }
}

#[tokio::test]
async fn an_acknowledged_ping_is_read_though_the_backend_then_drops_the_key() {
    let (depot, _server) = Depot::start_able_to_lag(config()).await;
    let (mut activities, client) = (observe(&depot.courier), depot.client());
    let (courier, _) = CourierClient::new(client.clone(), &token(u64::MAX));
    assert_eq!(next(&mut activities).await, ActivityKind::Arrived);
    depot.is_lagging.send_replace(true);
    courier.ping(&[0; 1000]).await.unwrap();
    // A phone that keeps no pings would now forget this one.
    let session = client.session().await.unwrap();
    let outstanding = || session.with_connection(|it| it.watch_delivery(homing::StreamId(0)));
    soon(async {
        while outstanding().is_none_or(|it| it.start < 1000 || !it.is_empty()) {
            tokio::time::sleep(std::time::Duration::from_millis(5)).await;
        }
    })
    .await;
    (depot.courier).set_config(Config::new(TokenKey::new(&[2; 32])));
    depot.is_lagging.send_replace(false);
    let heard = next(&mut activities).await;
    assert!(matches!(heard, ActivityKind::Ping { .. }), "{heard:?}");
}

struct Owner(mpsc::UnboundedSender<Ping>);

impl PingOwner for Owner {
    fn take(&self, ping: Ping) {
        _ = self.0.send(ping);
    }

    fn has_room(&self) -> bool {
        true
    }
}

fn own_pings(depot: &Depot) -> mpsc::UnboundedReceiver<Ping> {
    let (sender, taken) = mpsc::unbounded_channel();
    (depot.courier).set_ping_owner(std::sync::Arc::new(Owner(sender)));
    taken
}

#[tokio::test]
async fn a_driver_who_is_not_admitted_for_now_comes_again_and_is_told_of_no_refusal() {
    let (depot, _server) = Depot::start(config()).await;
    let (mut activities, asked) = (observe(&depot.courier), std::sync::atomic::AtomicU8::new(0));
    (depot.courier)
        .set_admission(move |_| asked.fetch_add(1, std::sync::atomic::Ordering::Relaxed) > 0);
    let (courier, _) = CourierClient::new(depot.client(), &token(u64::MAX));
    soon(courier.ping_confirmed(b"a")).await.unwrap();
    assert_eq!(next(&mut activities).await, ActivityKind::Arrived);
    assert!(matches!(
        next(&mut activities).await,
        ActivityKind::Ping { .. }
    ));
}

#[tokio::test]
async fn a_ping_is_confirmed_only_by_its_owners_word() {
    let (depot, _server) = Depot::start(config()).await;
    let mut taken = own_pings(&depot);
    let (courier, _) = CourierClient::new(depot.client(), &token(u64::MAX));
    for (word, expected) in [
        (PingOutcome::Saved, Ok(PingOutcome::Saved)),
        (PingOutcome::Refused, Err(ClientError::PingRefused)),
        (PingOutcome::Sent, Ok(PingOutcome::Sent)),
    ] {
        let mut confirmed = std::pin::pin!(courier.ping_confirmed(b"a"));
        // A receipt shows that the transport has acknowledged the ping.
        let held = async {
            let ping = taken.recv().await.unwrap();
            courier.upload(1.into(), "photo").await.unwrap();
            ping
        };
        tokio::select! {
            early = &mut confirmed => panic!("{early:?}"),
            ping = soon(held) => ping.ticket.settle(word),
        }
        assert_eq!(soon(confirmed).await, expected);
    }
}

#[tokio::test]
async fn a_ping_goes_again_on_the_next_session_unless_it_has_been_settled() {
    let (depot, old) = Depot::start(config()).await;
    let mut taken = own_pings(&depot);
    let (courier, _) = CourierClient::new(depot.client(), &token(u64::MAX));
    let settle = async { (taken.recv().await.unwrap().ticket).settle(PingOutcome::Saved) };
    let (confirmed, ()) = soon(async { tokio::join!(courier.ping_confirmed(b"a"), settle) }).await;
    confirmed.unwrap();
    courier.ping(b"b").await.unwrap();
    let held = soon(taken.recv()).await.unwrap();
    let _new = depot.add_backend();
    old.drain(std::time::Duration::from_secs(120));
    let again = soon(taken.recv()).await.unwrap();
    assert_eq!((&*again.bytes, again.mark), (&b"b"[..], held.mark));
}

#[tokio::test]
async fn a_ping_whose_ticket_is_dropped_goes_again_on_the_same_session_with_those_after_it() {
    let (depot, _server) = Depot::start(config()).await;
    let mut taken = own_pings(&depot);
    let (courier, _) = CourierClient::new(depot.client(), &token(u64::MAX));
    let mut held = Vec::new();
    for ping in [b"a", b"b", b"c"] {
        courier.ping(ping).await.unwrap();
        held.push(soon(taken.recv()).await.unwrap());
    }
    held.remove(1);
    courier.ping(b"d").await.unwrap();
    for expected in [b"b", b"c", b"d"] {
        held.push(soon(taken.recv()).await.unwrap());
        assert_eq!(*held.last().unwrap().bytes, *expected);
    }
}
