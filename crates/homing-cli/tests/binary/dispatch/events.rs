//! Each event is kept until its stream has it, whatever happens to the way there.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use async_nats::Subscriber;
use futures_util::future::join_all;
use nix::sys::signal::{Signal, kill};
use nix::unistd::Pid;
use tokio::io::{copy, copy_bidirectional, sink};
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::watch;

use super::rig::{Dispatcher, Nats, Phone, fleet, json, next, pause, token};
use crate::support::fleet::Node;
use crate::support::{Fleet, Role, any_port, until};

/// One backend, whose way to NATS can be cut, with a phone and a dispatcher.
struct Rig {
    _nats: Nats,
    fleet: Fleet,
    backend: Node,
    is_cut: watch::Sender<bool>,
    phone: Phone,
    pings: Subscriber,
    photos: Subscriber,
}

impl Rig {
    async fn start() -> Self {
        let nats = Nats::start(1, &[]).await;
        let (is_cut, cut) = watch::channel(false);
        let relay = TcpListener::bind(any_port()).await.unwrap();
        let url = format!("nats://{}", relay.local_addr().unwrap());
        let server = nats.urls().replace("nats://", "");
        tokio::spawn(async move {
            while let Ok((mut near, _)) = relay.accept().await {
                let mut far = TcpStream::connect(&server).await.unwrap();
                let mut cut = cut.clone();
                tokio::spawn(async move {
                    tokio::select! {
                        biased;
                        _ = cut.wait_for(|&it| it) => {}
                        _ = copy_bidirectional(&mut near, &mut far) => return,
                    }
                    _ = copy(&mut near, &mut sink()).await;
                });
            }
        });
        let fleet = Fleet::up(&["--nats", &url, "--backends", "1", "--threads", "1"]).await;
        let dispatcher = Dispatcher::connect(&nats).await;
        let mut rig = Self {
            pings: dispatcher.follow("homing.ping.*").await,
            photos: dispatcher.follow("homing.photo.*").await,
            phone: Phone::of(&fleet, "ann").await,
            backend: fleet.nodes(Role::Backend).remove(0),
            _nats: nats,
            fleet,
            is_cut,
        };
        rig.send(0..1).await;
        rig.expect(0..1).await;
        rig
    }

    async fn send(&self, numbers: std::ops::Range<u32>) {
        for name in numbers.map(|it| it.to_string()) {
            let courier = &self.phone.courier;
            courier.ping(name.as_bytes()).await.unwrap();
            self.phone.upload(&name).await.unwrap();
        }
    }

    async fn expect(&mut self, numbers: std::ops::Range<u32>) {
        let mut pings = BTreeSet::from_iter(numbers.map(|it| it.to_string()));
        let mut photos = pings.clone();
        while !pings.is_empty() {
            pings.remove(str::from_utf8(&next(&mut self.pings).await.payload).unwrap());
        }
        while !photos.is_empty() {
            let photo = json(&next(&mut self.photos).await);
            photos.remove(photo["delivery"].as_str().unwrap());
        }
    }

    async fn given_up(&self) {
        let is_cut_off = async || self.backend.metric("homing_dispatch_connected").await == 0.0;
        until("the backend to give up its connection", is_cut_off).await;
    }
}

#[tokio::test]
#[ignore = "needs nats-server"]
async fn events_that_went_into_a_dead_connection_are_published_on_the_next() {
    let mut rig = Rig::start().await;
    rig.is_cut.send_replace(true);
    rig.send(1..10).await;
    rig.given_up().await;
    rig.is_cut.send_replace(false);
    rig.expect(1..10).await;
}

#[tokio::test]
#[ignore = "needs nats-server"]
async fn a_backend_that_is_stopped_waits_for_nats_to_take_its_events() {
    let mut rig = Rig::start().await;
    rig.is_cut.send_replace(true);
    rig.given_up().await;
    rig.send(1..10).await;
    rig.phone.courier.close();
    rig.backend.signal(Signal::SIGTERM);
    tokio::time::sleep(Duration::from_secs(4)).await;
    rig.is_cut.send_replace(false);
    rig.expect(1..10).await;
    until("the exit", async || !rig.backend.is_running()).await;
    assert!(!rig.fleet.log().contains("NATS has not taken"));
}

#[tokio::test]
#[ignore = "needs nats-server"]
async fn a_backend_that_cannot_wait_for_nats_says_what_it_drops() {
    let rig = Rig::start().await;
    rig.is_cut.send_replace(true);
    rig.given_up().await;
    rig.send(1..3).await;
    let backend = Pid::from_raw(rig.backend.pid);
    until("the exit", async || kill(backend, Signal::SIGTERM).is_err()).await;
    assert!(rig.fleet.log().contains("NATS has not taken"));
}

#[tokio::test]
#[ignore = "needs nats-server"]
async fn many_requests_for_who_is_online_are_all_answered_and_push_no_event_out() {
    let nats = Nats::start(1, &[]).await;
    let fleet = fleet(&nats, 1).await;
    let token = token(&fleet, &"\u{1}".repeat(64), "1h").await;
    let phones = Vec::from_iter((0..400).map(|_| Phone::with_token(&fleet, &token)));
    join_all(phones.iter().map(|phone| phone.courier.ping_confirmed(b""))).await;
    let dispatcher = Dispatcher(async_nats::connect(nats.urls()).await.unwrap());
    let mut pages = dispatcher.follow("pages").await;
    // The backend finds them all waiting, and their answers add up to over 25 MB.
    let backend = &fleet.nodes(Role::Backend)[0];
    pause(backend).await;
    for _ in 0..160 {
        let asked = (dispatcher.0).publish_with_reply("homing.online", "pages", "".into());
        asked.await.unwrap();
    }
    dispatcher.follow("nothing").await;
    backend.signal(Signal::SIGCONT);
    for _ in 0..160 {
        assert!(next(&mut pages).await.payload.len() > 160_000);
    }
    let saved = "homing_dispatch_events_total{outcome=\"saved\"}";
    until("every event", async || backend.metric(saved).await >= 800.0).await;
}

fn deny_publishing(settings: &std::path::Path, subjects: &str) {
    let user =
        format!("{{user: u, password: u, permissions: {{publish: {{deny: [{subjects:?}]}}}}}}");
    let text = format!("no_auth_user: u\nauthorization {{users: [{user}]}}\n");
    std::fs::write(settings, text).unwrap();
}

#[tokio::test]
#[ignore = "needs nats-server"]
async fn events_that_nats_refused_for_a_while_are_published_once_it_takes_them() {
    let settings = tempfile::NamedTempFile::new().unwrap();
    let deny = |subjects| deny_publishing(settings.path(), subjects);
    deny("other");
    let nats = Nats::start(1, &["-c", settings.path().to_str().unwrap()]).await;
    let fleet = fleet(&nats, 1).await;
    let mut pings = Dispatcher::connect(&nats)
        .await
        .follow("homing.ping.*")
        .await;
    let phone = Phone::of(&fleet, "ann").await;
    deny("homing.>");
    nats.signal(0, Signal::SIGHUP);
    let mut count = 0;
    until("a refused ping", async || {
        let ping = count.to_string();
        phone.courier.ping(ping.as_bytes()).await.unwrap();
        count += 1;
        fleet.log().contains("homing.ping.ann")
    })
    .await;
    deny("other");
    nats.signal(0, Signal::SIGHUP);
    let mut missing = BTreeSet::from_iter((0..count).map(|it| it.to_string()));
    while !missing.is_empty() {
        missing.remove(str::from_utf8(&next(&mut pings).await.payload).unwrap());
    }
}

#[tokio::test]
#[ignore = "needs nats-server"]
async fn a_driver_whom_nats_refuses_holds_up_nobody_and_loses_nothing() {
    let settings = tempfile::NamedTempFile::new().unwrap();
    deny_publishing(settings.path(), "homing.*.bob");
    let nats = Nats::start(1, &["-c", settings.path().to_str().unwrap()]).await;
    let fleet = fleet(&nats, 1).await;
    let dispatcher = Dispatcher::connect(&nats).await;
    let mut pings = dispatcher.follow("homing.ping.*").await;
    let mut photos = dispatcher.follow("homing.photo.*").await;
    let bob = Phone::of(&fleet, "bob").await;
    bob.upload("refused").await.unwrap();
    // With their headers, they are more than the largest batch holds.
    for _ in 0..600 {
        bob.courier.ping(&[0; 800]).await.unwrap();
    }

    let ann = Phone::of(&fleet, "ann").await;
    ann.upload("parcel").await.unwrap();
    ann.courier.ping_confirmed(b"first").await.unwrap();
    assert_eq!(next(&mut pings).await.payload, "first");
    assert_eq!(json(&next(&mut photos).await)["delivery"], "parcel");
    let backend = &fleet.nodes(Role::Backend)[0];
    assert!(backend.metric("homing_dispatch_denied_total").await > 0.0);

    deny_publishing(settings.path(), "other");
    nats.signal(0, Signal::SIGHUP);
    assert_eq!(json(&next(&mut photos).await)["delivery"], "refused");
    for _ in 0..600 {
        assert_eq!(next(&mut pings).await.subject.as_str(), "homing.ping.bob");
    }
}

#[tokio::test]
#[ignore = "needs nats-server"]
async fn pings_that_a_full_backend_leaves_with_their_phones_are_all_published_in_order() {
    let mut rig = Rig::start().await;
    rig.is_cut.send_replace(true);
    rig.given_up().await;
    // Each phone can keep its own, and the backend cannot keep them all.
    let drivers = (0..40).map(async |it| Phone::of(&rig.fleet, &format!("d{it}")).await);
    let phones = join_all(drivers).await;
    for number in 0..8 {
        for phone in &phones {
            phone.courier.ping(&[number; 60_000]).await.unwrap();
        }
    }
    let declined = "homing_dispatch_events_total{outcome=\"declined\"}";
    let is_full = async || rig.backend.metric(declined).await > 0.0;
    until("the backend to be full", is_full).await;
    assert!(rig.backend.metric("homing_dispatch_queued_bytes").await < 17e6);

    rig.is_cut.send_replace(false);
    let mut counts = BTreeMap::new();
    while counts.values().map(|&it| u32::from(it)).sum::<u32>() < 40 * 8 {
        let ping = next(&mut rig.pings).await;
        if ping.payload.len() == 60_000 {
            let count = counts.entry(ping.subject.to_string()).or_insert(0);
            assert!(ping.payload[0] <= *count, "a ping is skipped");
            *count += u8::from(ping.payload[0] == *count);
        }
    }
}
