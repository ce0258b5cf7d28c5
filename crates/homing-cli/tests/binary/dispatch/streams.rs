//! A JetStream stream gets every confirmed ping and every photo's event.

use std::collections::BTreeSet;
use std::ops::Range;
use std::time::Duration;

use async_nats::{Client, Request};
use nix::sys::signal::Signal;
use serde_json::{Value, json};
use tempfile::TempDir;

use super::rig::{Dispatcher, Nats, Phone, fleet, json, next};
use crate::support::{Fleet, Role, until};

struct Rig {
    nats: Nats,
    fleet: Fleet,
    dispatcher: Dispatcher,
    phone: Phone,
    _folder: TempDir,
}

/// Gives null for no answer.
async fn try_api(client: &Client, call: &str, body: &Value) -> Value {
    let request = Request::new().timeout(Some(Duration::from_secs(2)));
    let request = request.payload(body.to_string().into());
    let answer = client
        .send_request(format!("$JS.API.{call}"), request)
        .await;
    answer.map_or(Value::Null, |it| json(&it))
}

async fn api(client: &Client, call: &str, body: Value) -> Value {
    let mut answer = Value::Null;
    until(call, async || {
        answer = try_api(client, call, &body).await;
        answer.is_object() && answer["error"].is_null()
    })
    .await;
    answer
}

impl Rig {
    /// Only a single server takes `settings`.
    async fn start(servers: usize, settings: &str, mut stream: Value) -> Self {
        let folder = tempfile::tempdir().unwrap();
        let store = format!("{}/{{server}}", folder.path().display());
        let file = folder.path().join("nats.conf");
        std::fs::write(&file, settings).unwrap();
        let mut options = vec!["-js", "-sd", &store, "-n", "n{server}"];
        if servers == 1 {
            options.extend(["-c", file.to_str().unwrap()]);
        }
        let nats = Nats::start(servers, &options).await;
        let dispatcher = Dispatcher::connect(&nats).await;
        stream["name"] = "E".into();
        if stream["num_replicas"].is_null() {
            stream["num_replicas"] = servers.into();
        }
        api(&dispatcher.0, "STREAM.CREATE.E", stream).await;
        let fleet = fleet(&nats, 1).await;
        Self {
            phone: Phone::of(&fleet, "ann").await,
            nats,
            fleet,
            dispatcher,
            _folder: folder,
        }
    }

    async fn send(&self, numbers: Range<u32>) {
        for name in numbers.map(|it| it.to_string()) {
            let courier = &self.phone.courier;
            courier.ping_confirmed(name.as_bytes()).await.unwrap();
            self.phone.upload(&name).await.unwrap();
        }
    }

    /// The stream drops repeats, so it holds one ping and one photo's event for each number.
    async fn expect(&self, count: u32) {
        until("the stream to have every event", async || {
            let info = try_api(&self.dispatcher.0, "STREAM.INFO.E", &json!({})).await;
            info["state"]["messages"] == 2 * count
        })
        .await;
    }

    async fn unkept(&self) -> f64 {
        let backend = self.fleet.nodes(Role::Backend).remove(0);
        (backend.metric("homing_dispatch_dropped_total{kind=\"stream\"}")).await
    }
}

fn of_pings_and_photos() -> Value {
    json!({"subjects": ["homing.ping.*", "homing.photo.*"], "duplicate_window": 600_000_000_000_u64})
}

#[tokio::test]
#[ignore = "needs nats-server"]
async fn what_is_kept_through_an_outage_waits_for_the_streams_leader() {
    let mut rig = Rig::start(3, "", of_pings_and_photos()).await;
    rig.send(0..1).await;
    rig.expect(1).await;
    for server in 0..3 {
        rig.nats.kill(server).await;
    }
    rig.send(1..10).await;
    rig.nats.start_again(0).await;
    let backend = rig.fleet.nodes(Role::Backend).remove(0);
    let is_back = async || backend.metric("homing_dispatch_connected").await == 1.0;
    until("the backend to reconnect", is_back).await;
    rig.send(10..20).await;
    for server in 1..3 {
        rig.nats.start_again(server).await;
    }
    rig.expect(20).await;
    assert_eq!(rig.unkept().await, 0.0);
}

#[tokio::test]
#[ignore = "needs nats-server"]
async fn what_comes_while_a_stream_elects_a_leader_goes_again() {
    let mut rig = Rig::start(3, "", of_pings_and_photos()).await;
    rig.send(0..1).await;
    rig.expect(1).await;
    let info = api(&rig.dispatcher.0, "STREAM.INFO.E", json!({})).await;
    let leader = info["cluster"]["leader"].as_str().unwrap()[1..].parse();
    rig.nats.kill(leader.unwrap()).await;
    rig.send(1..10).await;
    rig.expect(10).await;
}

#[tokio::test]
#[ignore = "needs nats-server"]
async fn a_full_stream_is_counted_and_holds_no_subscriber_up() {
    let stream = json!({"subjects": ["homing.ping.ann"], "max_msgs": 2, "discard": "new"});
    let rig = Rig::start(1, "", stream).await;
    let mut pings = rig.dispatcher.follow("homing.ping.*").await;
    rig.send(0..5).await;
    let mut seen = BTreeSet::new();
    while seen.len() < 5 {
        seen.insert(next(&mut pings).await.payload);
    }
    until("the count", async || rig.unkept().await >= 3.0).await;
}

#[tokio::test]
#[ignore = "needs nats-server"]
async fn a_user_that_may_not_list_streams_still_publishes_and_is_told_the_remedy() {
    let settings = r#"no_auth_user: ann
        authorization { users: [{user: ann, password: any, permissions: {publish: {deny: "$JS.API.STREAM.LIST"}}}] }"#;
    let rig = Rig::start(1, settings, of_pings_and_photos()).await;
    rig.send(0..2).await;
    rig.expect(2).await;
    assert!(rig.fleet.log().contains("let this NATS user publish to"));
}

#[tokio::test]
#[ignore = "needs nats-server"]
async fn subscribers_do_not_wait_for_good_with_a_stream_that_has_no_quorum() {
    let mut rig = Rig::start(3, "", of_pings_and_photos()).await;
    rig.send(0..1).await;
    rig.expect(1).await;
    for server in 0..3 {
        rig.nats.kill(server).await;
    }
    rig.nats.start_again(0).await;
    let dispatcher = Dispatcher::connect(&rig.nats).await;
    let mut pings = dispatcher.follow("homing.ping.*").await;
    rig.send(1..2).await;
    tokio::time::sleep(Duration::from_secs(55)).await;
    while next(&mut pings).await.payload != "1" {}
    until("the count", async || rig.unkept().await >= 2.0).await;
}

#[tokio::test]
#[ignore = "needs nats-server"]
async fn a_stream_that_acknowledges_does_not_begin_another_wait_for_the_rest() {
    let mut stream = of_pings_and_photos();
    stream["num_replicas"] = 1.into();
    let mut rig = Rig::start(3, "", stream).await;
    rig.send(0..1).await;
    rig.expect(1).await;
    let info = api(&rig.dispatcher.0, "STREAM.INFO.E", json!({})).await;
    let leader = &info["cluster"]["leader"];
    for server in (0..3).filter(|it| *leader != format!("n{it}")) {
        rig.nats.kill(server).await;
    }
    let dispatcher = Dispatcher::connect(&rig.nats).await;
    let mut pings = dispatcher.follow("homing.ping.*").await;
    // A backend that has had to change its server waits once.
    rig.send(1..2).await;
    tokio::time::sleep(Duration::from_secs(55)).await;
    for number in 2..5 {
        rig.send(number..number + 1).await;
        while next(&mut pings).await.payload != number.to_string() {}
    }
}

#[tokio::test]
#[ignore = "needs nats-server"]
async fn a_backend_that_stops_publishes_what_waited_for_a_stream() {
    let mut rig = Rig::start(3, "", of_pings_and_photos()).await;
    rig.send(0..1).await;
    rig.expect(1).await;
    for server in 0..3 {
        rig.nats.kill(server).await;
    }
    rig.nats.start_again(0).await;
    let dispatcher = Dispatcher::connect(&rig.nats).await;
    let mut photos = dispatcher.follow("homing.photo.*").await;
    let backend = rig.fleet.nodes(Role::Backend).remove(0);
    let is_back = async || backend.metric("homing_dispatch_connected").await == 1.0;
    until("the backend to reconnect", is_back).await;
    rig.send(1..2).await;
    drop(rig.phone);
    let began = std::time::Instant::now();
    backend.signal(Signal::SIGTERM);
    while json(&next(&mut photos).await)["delivery"] != "1" {}
    // The drain's 30 s must leave time for a backlog, which the last second does not.
    assert!(began.elapsed() < Duration::from_secs(29));
}
