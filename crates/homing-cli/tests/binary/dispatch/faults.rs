//! Dispatch while backends and NATS servers are killed, paused and drained.

use std::cell::{Cell, RefCell};
use std::time::UNIX_EPOCH;

use futures_util::future::join_all;
use homing_courier::ClientError;
use nix::sys::signal::Signal;

use super::doors::library;
use super::rig::{Dispatcher, Nats, Phone, fleet, json, next, show, token, update};
use super::sessions::abandon_session;
use crate::support::{Fleet, Role, any_port, until};

/// How updates are pushed.
enum Way {
    Nats(Dispatcher),
    Doors(homing_dispatcher::Dispatcher),
}

impl Way {
    async fn new(nats: &Nats, fleet: &Fleet, has_doors: bool) -> Self {
        match has_doors {
            true => Self::Doors(library(nats, fleet).await),
            false => Self::Nats(Dispatcher::connect(nats).await),
        }
    }

    async fn push(&self, driver: &str, sequence: u64) -> String {
        let dispatcher = match self {
            Self::Nats(dispatcher) => return dispatcher.push_once(driver, sequence, 1).await,
            Self::Doors(dispatcher) => dispatcher,
        };
        let outcome = dispatcher.push_update(homing_dispatcher::Update {
            driver: driver.into(),
            body: update(driver, sequence).into(),
            sequence: Some(sequence),
            ..Default::default()
        });
        format!("{:?}", outcome.await.verdict).to_lowercase()
    }
}

/// A stream of updates to each of many phones, every one pushed until it is read.
struct Traffic {
    /// For each driver, how many updates were reported as read, and how many the phone has read.
    counts: Vec<[Cell<u64>; 2]>,
    answers: RefCell<Vec<String>>,
}

impl Traffic {
    fn new(drivers: usize) -> Self {
        Self {
            counts: vec![Default::default(); drivers],
            answers: RefCell::default(),
        }
    }

    /// Runs `faults` once every phone is connected, and checks each update meanwhile.
    async fn during(&self, phones: Vec<Phone>, way: &Way, faults: impl Future) {
        join_all(phones.iter().map(|phone| phone.upload("1"))).await;
        let drive = async |(number, mut phone): (usize, Phone)| {
            let ([reported, read], driver) = (&self.counts[number], format!("d{number}"));
            let send = async {
                loop {
                    let answer = way.push(&driver, reported.get() + 1).await;
                    reported.set(reported.get() + u64::from(answer == "read"));
                    assert!(reported.get() <= read.get(), "{driver} has not read it");
                    self.answers.borrow_mut().push(answer);
                    tokio::time::sleep(std::time::Duration::from_millis(30)).await;
                }
            };
            let receive = async {
                loop {
                    let got = show(&mut phone.updates).await;
                    read.set(read.get() + 1);
                    assert_eq!(got, Some(update(&driver, read.get())));
                }
            };
            tokio::join!(send, receive);
        };
        tokio::select! {
            _ = join_all(phones.into_iter().enumerate().map(drive)) => unreachable!(),
            _ = faults => {}
        }
    }

    /// Waits until every driver has read more.
    async fn flows(&self) {
        let before = Vec::from_iter(self.counts.iter().map(|[reported, _]| reported.get()));
        for ([reported, _], before) in self.counts.iter().zip(before) {
            until("updates to flow", async || reported.get() > before + 1).await;
        }
    }

    fn has_had(&self, answer: &str) -> bool {
        self.answers.borrow().iter().any(|given| given == answer)
    }
}

async fn phones(fleet: &Fleet, count: usize) -> Vec<Phone> {
    join_all((0..count).map(async |number| Phone::of(fleet, &format!("d{number}")).await)).await
}

#[tokio::test]
#[ignore = "needs nats-server"]
async fn updates_are_read_once_and_in_order_while_backends_drain_die_and_pause() {
    backends_drain_die_and_pause(false).await;
}

#[tokio::test]
#[ignore = "needs nats-server"]
async fn updates_through_doors_are_read_once_and_in_order_while_backends_drain_die_and_pause() {
    backends_drain_die_and_pause(true).await;
}

async fn backends_drain_die_and_pause(has_doors: bool) {
    let nats = Nats::start(1, &[]).await;
    let mut fleet = fleet(&nats, 3).await;
    let (phones, traffic) = (phones(&fleet, 16).await, Traffic::new(16));
    let way = Way::new(&nats, &fleet, has_doors).await;
    let backends = fleet.nodes(Role::Backend);
    let faults = async {
        traffic.flows().await;
        backends[0].signal(Signal::SIGTERM);
        until("the drain", async || !backends[0].is_running()).await;
        traffic.flows().await;
        fleet.start_again(&backends[0]).await;
        fleet.kill(&backends[1]).await;
        traffic.flows().await;
        backends[2].signal(Signal::SIGSTOP);
        traffic.flows().await;
        backends[2].signal(Signal::SIGCONT);
        traffic.flows().await;
    };
    traffic.during(phones, &way, faults).await;
    assert!(!traffic.has_had("superseded"));
}

#[tokio::test]
#[ignore = "needs nats-server"]
async fn no_connected_driver_is_called_offline_while_nats_servers_die_and_pause() {
    nats_servers_die_and_pause(false).await;
}

#[tokio::test]
#[ignore = "needs nats-server"]
async fn no_door_calls_a_connected_driver_offline_while_nats_servers_die_and_pause() {
    nats_servers_die_and_pause(true).await;
}

async fn nats_servers_die_and_pause(has_doors: bool) {
    let mut nats = Nats::start(3, &[]).await;
    let fleet = fleet(&nats, 4).await;
    let way = Way::new(&nats, &fleet, has_doors).await;
    let (phones, traffic) = (phones(&fleet, 16).await, Traffic::new(16));
    let faults = async {
        traffic.flows().await;
        nats.kill(0).await;
        traffic.flows().await;
        nats.start_again(0).await;
        nats.signal(1, Signal::SIGSTOP);
        traffic.flows().await;
        for server in 0..3 {
            nats.kill(server).await;
        }
        nats.start_again(2).await;
        traffic.flows().await;
    };
    traffic.during(phones, &way, faults).await;
    assert!(!traffic.has_had("offline") && !traffic.has_had("superseded"));
}

#[tokio::test]
#[ignore = "needs nats-server"]
async fn phones_move_and_get_receipts_while_nats_hangs_and_memory_stays_bounded() {
    let nats = Nats::start(1, &[]).await;
    let fleet = fleet(&nats, 1).await;
    let backend = &fleet.nodes(Role::Backend)[0];
    // With the client's defaults, this consumer waits out the pause on one connection.
    let consumer = Dispatcher(async_nats::connect(nats.urls()).await.unwrap());
    let mut photos = consumer.follow("homing.photo.*").await;
    // One phone keeps too few pings to fill a backend.
    let phones = phones(&fleet, 40).await;
    let phone = &phones[0];

    nats.signal(0, Signal::SIGSTOP);
    until("pings to be left with the phone", async || {
        for phone in &phones {
            _ = phone.courier.ping(&[0; 60_000]).await;
        }
        backend
            .metric("homing_dispatch_events_total{outcome=\"declined\"}")
            .await
            > 0.0
    })
    .await;
    assert!(backend.metric("homing_dispatch_queued_bytes").await < 17e6);
    let is_cut_off = async || backend.metric("homing_dispatch_connected").await == 0.0;
    until("the backend to give up on the server", is_cut_off).await;
    phone.client.rebind().unwrap();
    phone.upload("meanwhile").await.unwrap();

    nats.signal(0, Signal::SIGCONT);
    assert_eq!(json(&next(&mut photos).await)["delivery"], "meanwhile");
}

#[tokio::test]
#[ignore = "needs nats-server"]
async fn a_backend_without_nats_sends_its_phones_away_only_while_others_have_it() {
    let mut nats = Nats::start(1, &[]).await;
    let mut fleet = fleet(&nats, 2).await;
    let [mut cut_off, other] = <[_; 2]>::try_from(fleet.nodes(Role::Backend)).ok().unwrap();
    fleet.kill(&cut_off).await;
    fleet.kill(&other).await;
    // This server takes connections and never answers.
    let mute = std::net::TcpListener::bind(any_port()).unwrap();
    let setting = format!("--set=dispatch.nats=nats://{}", mute.local_addr().unwrap());
    cut_off.argv.push(setting);
    fleet.start_again(&cut_off).await;
    let phones = phones(&fleet, 4).await;
    for phone in &phones {
        phone.upload("before").await.unwrap();
    }

    fleet.start_again(&other).await;
    let (way, traffic) = (Way::new(&nats, &fleet, false).await, Traffic::new(4));
    traffic.during(phones, &way, traffic.flows()).await;
    assert!(!traffic.has_had("offline"));
    assert!(cut_off.get("/ready").await.unwrap().1.contains("impaired"));

    nats.kill(0).await;
    until("both to be ready", async || {
        cut_off.is_ready().await && other.is_ready().await
    })
    .await;
    assert_eq!(fleet.log().matches("sending phones to them").count(), 1);
}

#[tokio::test]
#[ignore = "needs nats-server"]
async fn a_revoked_token_stays_out_after_every_backend_is_wiped_and_with_nats_gone() {
    let mut nats = Nats::start(1, &[]).await;
    let mut fleet = fleet(&nats, 2).await;
    let dispatcher = Dispatcher::connect(&nats).await;
    let (old, later) = (
        token(&fleet, "a/n", "1h").await,
        token(&fleet, "a/n", "3h").await,
    );
    let is_refused = async |phone: &Phone| match phone.upload("1").await {
        Err(ClientError::Rejected(_)) => true,
        other => other.map(|()| false).unwrap(),
    };
    let phone = Phone::with_token(&fleet, &old);
    assert!(!is_refused(&phone).await);

    let until_s = UNIX_EPOCH.elapsed().unwrap().as_secs() + 7200;
    assert_eq!(
        dispatcher.revoke("a/n", &until_s.to_string()).await,
        "revoked"
    );
    assert!(is_refused(&phone).await);

    nats.kill(0).await;
    let backends = fleet.nodes(Role::Backend);
    for backend in &backends {
        fleet.kill(backend).await;
    }
    for entry in std::fs::read_dir(fleet.dir().join("state"))
        .unwrap()
        .flatten()
    {
        if entry.file_name().to_string_lossy().starts_with("backend") {
            std::fs::remove_dir_all(entry.path()).unwrap();
        }
    }
    for backend in &backends {
        fleet.start_again(backend).await;
    }
    for _ in 0..8 {
        assert!(is_refused(&Phone::with_token(&fleet, &old)).await);
    }
    assert!(!is_refused(&Phone::with_token(&fleet, &later)).await);

    nats.start_again(0).await;
    assert_eq!(dispatcher.revoke("a/n", "").await, "revoked");
    assert!(is_refused(&Phone::with_token(&fleet, &later)).await);
    assert_eq!(dispatcher.revoke("a/n", "0").await, "revoked");
    assert!(!is_refused(&Phone::with_token(&fleet, &old)).await);
}

#[tokio::test]
#[ignore = "needs nats-server"]
async fn an_absent_driver_is_offline_while_one_worker_of_a_backend_waits_to_drain() {
    let nats = Nats::start(1, &[]).await;
    let fleet = Fleet::up(&["--nats", &nats.urls(), "--backends", "2", "--threads", "8"]).await;
    let dispatcher = Dispatcher::connect(&nats).await;
    assert_eq!(dispatcher.push("nobody", 1).await, "offline");

    abandon_session(&fleet, "ann").await;

    let backends = fleet.nodes(Role::Backend);
    let holder = &backends[usize::from(backends[0].metric("homing_sessions").await == 0.0)];
    holder.signal(Signal::SIGTERM);
    // By then the workers that have stopped know nothing of the fleet.
    tokio::time::sleep(std::time::Duration::from_secs(4)).await;
    assert_eq!(dispatcher.push("nobody", 1).await, "offline");
    assert!(holder.is_running());
}

#[tokio::test]
#[ignore = "needs nats-server"]
async fn two_backends_without_nats_send_their_phones_to_the_third() {
    those_without_nats_stand_aside_for(1).await;
}

#[tokio::test]
#[ignore = "needs nats-server"]
async fn three_backends_without_nats_send_their_phones_to_the_other_two() {
    those_without_nats_stand_aside_for(2).await;
}

/// One more than `few` backends lose NATS.
async fn those_without_nats_stand_aside_for(few: usize) {
    let nats = Nats::start(1, &[]).await;
    let mut fleet = fleet(&nats, 2 * few + 1).await;
    let mute = std::net::TcpListener::bind(any_port()).unwrap();
    let setting = format!("--set=dispatch.nats=nats://{}", mute.local_addr().unwrap());
    let mut cut_off = fleet.nodes(Role::Backend);
    let others = cut_off.split_off(few + 1);
    for backend in &cut_off {
        fleet.kill(backend).await;
    }
    // They return only once the others have stopped hearing them.
    for other in &others {
        let is_alone = async || other.metric("homing_dispatch_backends").await == few as f64;
        until("the others to be alone", is_alone).await;
    }
    for backend in &mut cut_off {
        backend.argv.push(setting.clone());
        backend.pid = fleet.spawn(backend);
    }
    let have_left = async || fleet.log().matches("sending phones to them").count() > few;
    until("all to stand aside", have_left).await;
    for other in &others {
        until("the others to be ready", async || other.is_ready().await).await;
    }
    let left = fleet.log().matches("sending phones to them").count();
    assert_eq!(left, few + 1);
}
