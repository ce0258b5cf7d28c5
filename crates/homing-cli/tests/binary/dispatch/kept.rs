//! Updates for drivers who are away, lists of drivers, and presence.

use std::time::Duration;

use async_nats::{HeaderMap, Request};
use serde_json::{Value, json};

use super::rig::{Dispatcher, Nats, Phone, fleet, json, next, show};
use super::sessions::abandon_session;
use crate::support::{Role, until, within};

impl Dispatcher {
    /// Repeats the request while its answer mentions `unknown`.
    pub async fn insist(&self, subject: &str, headers: &[(&str, &str)], body: &[u8]) -> Value {
        let mut map = HeaderMap::new();
        for &(name, value) in headers {
            map.insert(&*format!("Homing-{name}"), value);
        }
        let mut known = None;
        until("an answer", async || {
            let request = Request::new()
                .headers(map.clone())
                .payload(body.to_vec().into());
            let request = request.timeout(Some(Duration::from_secs(20)));
            let answer = self
                .0
                .send_request(format!("homing.{subject}"), request)
                .await;
            known = answer.ok().map(|it| json(&it));
            (known.as_ref()).is_some_and(|it| !it.to_string().contains("unknown"))
        })
        .await;
        known.unwrap()
    }

    async fn keep(&self, sequence: usize, more: &[(&str, &str)], body: &[u8]) -> Value {
        let sequence = sequence.to_string();
        let headers = [&[("Sequence", &*sequence), ("Keep", "3600")], more].concat();
        self.insist("update.ann", &headers, body).await["result"].take()
    }
}

#[tokio::test]
#[ignore = "needs nats-server"]
async fn kept_updates_outlive_every_backend_and_come_in_order_unless_replaced_or_expired() {
    let nats = Nats::start(1, &[]).await;
    let mut fleet = fleet(&nats, 2).await;
    let dispatcher = Dispatcher::connect(&nats).await;
    let (route, large) = ([("Key", "route")], |number: usize| {
        vec![number as u8; 65_536]
    });
    assert_eq!(dispatcher.keep(2, &route, b"old route").await, "kept");
    assert_eq!(dispatcher.keep(3, &[("Keep", "1")], b"brief").await, "kept");
    for sequence in 4..14 {
        assert_eq!(
            dispatcher.keep(sequence, &[], &large(sequence)).await,
            "kept"
        );
    }
    assert_eq!(dispatcher.keep(14, &route, b"new route").await, "kept");
    assert_eq!(dispatcher.keep(14, &route, b"new route").await, "kept");
    assert_eq!(
        dispatcher.keep(1, &route, b"late route").await,
        "superseded"
    );
    for backend in fleet.nodes(Role::Backend) {
        fleet.kill(&backend).await;
        fleet.spawn(&backend);
    }
    tokio::time::sleep(Duration::from_secs(1)).await;

    let mut phone = Phone::of(&fleet, "ann").await;
    let reading = async {
        let last = [b"new route".to_vec(), b"live".to_vec()];
        for expected in (4..14).map(large).chain(last) {
            assert!(within("an update", show(&mut phone.updates)).await == Some(expected));
        }
    };
    tokio::join!(dispatcher.keep(15, &[], b"live"), reading);
    until("a repeat's `read`", async || {
        dispatcher.keep(4, &[], &large(4)).await == "read"
    })
    .await;
}

#[tokio::test]
#[ignore = "needs nats-server"]
async fn one_request_reaches_those_who_are_here_and_is_kept_for_the_rest() {
    let nats = Nats::start(1, &[]).await;
    let fleet = fleet(&nats, 3).await;
    let dispatcher = Dispatcher::connect(&nats).await;
    let mut ann = Phone::of(&fleet, "ann lee").await;
    ann.upload("1").await.unwrap();
    let away = Vec::from_iter((100..150).map(|it| it.to_string()));
    let names = format!("ann%20lee, {}", away.join(" "));
    let headers = [("Drivers", &*names), ("Sequence", "1")];
    let (answer, read) = tokio::join!(
        dispatcher.insist("updates", &headers, b"snow"),
        show(&mut ann.updates)
    );
    assert_eq!(
        answer["drivers"],
        json!({"read": ["ann lee"], "offline": away})
    );
    assert_eq!(read.unwrap(), b"snow");

    let headers = [
        ("Drivers", &*away.join(",")),
        ("Sequence", "2"),
        ("Keep", "600"),
    ];
    let answer = dispatcher.insist("updates", &headers, b"ice").await;
    assert_eq!(answer["drivers"], json!({"kept": away}));
    let mut late = Phone::of(&fleet, "149").await;
    assert_eq!(
        within("the update", show(&mut late.updates)).await.unwrap(),
        b"ice"
    );

    for headers in [
        &[][..],
        &[("Drivers", "100%")],
        &[("Drivers", "a"), ("Keep", "60")],
        &[("Drivers", "a"), ("Sequence", "1"), ("Keep", "1h")],
        &[("Drivers", "a"), ("Sequence", "1"), ("Key", "route")],
    ] {
        assert_eq!(
            dispatcher.insist("updates", headers, b"").await["result"],
            "invalid"
        );
    }
}

#[tokio::test]
#[ignore = "needs nats-server"]
async fn a_dead_app_is_announced_as_quiet_and_its_successor_reads_what_waited() {
    let nats = Nats::start(1, &[]).await;
    let fleet = fleet(&nats, 2).await;
    let dispatcher = Dispatcher::connect(&nats).await;
    let mut silences = dispatcher.follow("homing.quiet.*").await;
    let presence = async || dispatcher.insist("presence.ann", &[], b"").await;
    assert_eq!(presence().await["result"], "offline");
    abandon_session(&fleet, "ann").await;

    assert_eq!(dispatcher.keep(1, &[], b"route").await, "kept");
    let (quiet, presence) = (json(&next(&mut silences).await), presence().await);
    assert_eq!(
        (&presence["result"], &presence["session"]),
        (&json!("online"), &quiet["session"])
    );
    assert!(presence["heard_ms_ago"].as_u64() >= Some(1500));
    let mut phone = Phone::of(&fleet, "ann").await;
    assert_eq!(
        within("the update", show(&mut phone.updates))
            .await
            .unwrap(),
        b"route"
    );
}
