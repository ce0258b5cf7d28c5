//! The JetStream streams get every event, in order.

use std::cell::Cell;
use std::collections::BTreeSet;
use std::ops::Range;
use std::time::Duration;

use async_nats::{Client, Request, Subscriber};
use base64::Engine;
use base64::engine::general_purpose::STANDARD;
use futures_util::{FutureExt, StreamExt};
use homing_courier::{ClientError, PingOutcome};
use nix::sys::signal::Signal;
use serde_json::{Value, json};
use tempfile::TempDir;

use super::rig::{Dispatcher, Nats, Phone, json, next};
use crate::support::{Fleet, Role, until, within};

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
    let request = request.payload(if body.is_null() {
        "".into()
    } else {
        body.to_string().into()
    });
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
    /// The stream E is named for each kind that it keeps. Only a single server takes `settings`.
    async fn start(servers: usize, settings: &str, stream: Value) -> Self {
        Self::naming(servers, settings, stream, &[]).await
    }

    /// `more` has other pairs for `dispatch.streams`.
    async fn naming(servers: usize, settings: &str, mut stream: Value, more: &[&str]) -> Self {
        let subjects = stream["subjects"].as_array().unwrap().iter();
        let kinds = subjects.map(|it| it.as_str().unwrap().split('.').nth(1).unwrap());
        let pairs = kinds.map(|kind| format!("{kind}=E"));
        let pairs = pairs.chain(more.iter().map(ToString::to_string));
        let named = Vec::from_iter(pairs.map(|it| format!("--set=dispatch.streams.{it}")));
        let folder = tempfile::tempdir().unwrap();
        let file = folder.path().join("nats.conf");
        std::fs::write(&file, settings).unwrap();
        let mut options = Vec::new();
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
        let urls = nats.urls();
        let mut words = vec!["--nats", &urls, "--backends", "1", "--threads", "1"];
        words.extend(named.iter().map(String::as_str));
        let fleet = Fleet::up(&words).await;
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
            courier.ping(name.as_bytes()).await.unwrap();
            self.phone.upload(&name).await.unwrap();
        }
    }

    /// The stream drops repeats, so it holds one ping and one photo's event for each number.
    async fn expect(&self, count: u32) {
        self.holds("E", 2 * count).await;
    }

    async fn holds(&self, stream: &str, count: u32) {
        until("the stream to have every event", async || {
            let call = format!("STREAM.INFO.{stream}");
            try_api(&self.dispatcher.0, &call, &json!({})).await["state"]["messages"] == count
        })
        .await;
    }

    async fn leader(&self, stream: &str) -> usize {
        let (call, mut name) = (format!("STREAM.INFO.{stream}"), Value::Null);
        until("the end of an election", async || {
            name = api(&self.dispatcher.0, &call, json!({})).await["cluster"]["leader"].take();
            name.is_string()
        })
        .await;
        name.as_str().unwrap()[1..].parse().unwrap()
    }

    /// Sends the first events, leaves only one of three servers, and subscribes there.
    async fn lose_quorum(&mut self, subject: &'static str) -> Subscriber {
        self.send(0..1).await;
        self.settled().await;
        for server in 0..3 {
            self.nats.kill(server).await;
        }
        self.nats.start_again(0).await;
        Dispatcher::connect(&self.nats).await.follow(subject).await
    }

    async fn regain_quorum(&mut self) {
        for server in 1..3 {
            self.nats.start_again(server).await;
        }
    }

    async fn restart_backend(&mut self) {
        let backend = self.fleet.nodes(Role::Backend).remove(0);
        self.fleet.kill(&backend).await;
        self.fleet.start_again(&backend).await;
    }

    async fn metric(&self, name: &str) -> f64 {
        self.fleet.nodes(Role::Backend)[0].metric(name).await
    }

    /// Waits until the first ping has been saved, and nothing else waits.
    async fn settled(&self) {
        until("the stream to acknowledge", async || {
            self.metric("homing_dispatch_events_total{outcome=\"saved\"}")
                .await
                > 0.0
                && self.metric("homing_dispatch_queued_bytes").await == 0.0
        })
        .await;
    }

    /// Whether `homing check` passes with these pairs for `dispatch.streams`, and what it says.
    async fn check(&self, streams: &str) -> (bool, String) {
        let nats = format!("--set=dispatch.nats='{}'", self.nats.urls());
        let streams = format!("--set=dispatch.streams={{{streams}}}");
        let check = self.fleet.homing(&["check", &nats, &streams]).await;
        let said = String::from_utf8([check.stdout, check.stderr].concat());
        (check.status.success(), said.unwrap())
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
    rig.regain_quorum().await;
    rig.expect(20).await;
}

#[tokio::test]
#[ignore = "needs nats-server"]
async fn what_comes_while_a_stream_elects_a_leader_goes_again() {
    let mut rig = Rig::start(3, "", of_pings_and_photos()).await;
    rig.send(0..1).await;
    rig.expect(1).await;
    rig.nats.kill(rig.leader("E").await).await;
    rig.send(1..10).await;
    rig.expect(10).await;
}

#[tokio::test]
#[ignore = "needs nats-server"]
async fn a_full_stream_holds_no_subscriber_up_and_gets_the_rest_when_it_has_room() {
    let mut stream =
        json!({"name": "E", "subjects": ["homing.ping.*"], "max_msgs": 2, "discard": "new"});
    let rig = Rig::start(1, "", stream.clone()).await;
    let mut pings = rig.dispatcher.follow("homing.ping.*").await;
    rig.send(0..5).await;
    let mut seen = BTreeSet::new();
    while seen.len() < 5 {
        seen.insert(next(&mut pings).await.payload);
    }
    let wait = "homing_dispatch_event_wait_seconds";
    until("the wait to show", async || rig.metric(wait).await > 0.0).await;
    stream["max_msgs"] = 5.into();
    api(&rig.dispatcher.0, "STREAM.UPDATE.E", stream).await;
    rig.holds("E", 5).await;
}

#[tokio::test]
#[ignore = "needs nats-server"]
async fn a_user_that_may_not_ask_about_streams_has_its_pings_saved_all_the_same() {
    let settings = r#"no_auth_user: ann
        authorization { users: [{user: ann, password: any, permissions: {publish: {deny: ["$JS.API.STREAM.LIST", "$JS.API.STREAM.INFO.*"]}}}] }"#;
    let rig = Rig::start(1, settings, of_pings_and_photos()).await;
    let outcome = within("an outcome", rig.phone.courier.ping_confirmed(b"")).await;
    assert_eq!(outcome.unwrap(), PingOutcome::Saved);
    let (passes, said) = rig.check("ping='E'").await;
    assert!(passes && said.contains("E is not checked"), "{said}");
}

#[tokio::test]
#[ignore = "needs nats-server"]
async fn a_ping_is_only_sent_if_the_settings_opt_out() {
    let rig = Rig::naming(
        1,
        "",
        json!({"subjects": ["homing.photo.*"]}),
        &["ping=none"],
    )
    .await;
    let stream = json!({"name": "F", "subjects": ["homing.ping.*"]});
    api(&rig.dispatcher.0, "STREAM.CREATE.F", stream).await;
    let outcome = within("an outcome", rig.phone.courier.ping_confirmed(b"")).await;
    assert_eq!(outcome.unwrap(), PingOutcome::Sent);
    let (passes, said) = rig.check("photo='E', ping='none'").await;
    assert!(
        passes && said.contains("name it in dispatch.streams.ping"),
        "{said}"
    );
}

#[tokio::test]
#[ignore = "needs nats-server"]
async fn check_says_what_keeps_a_stream_from_acknowledging_and_what_it_could_lose() {
    let stream = json!({"subjects": ["homing.ping.*"], "storage": "memory", "retention": "interest", "duplicate_window": 1_000_000_000});
    let rig = Rig::start(1, "", stream).await;
    let mute = json!({"name": "F", "subjects": ["other.*"], "no_ack": true});
    api(&rig.dispatcher.0, "STREAM.CREATE.F", mute).await;
    let (passes, said) = rig.check("ping='E'").await;
    assert!(passes, "{said}");
    for remedy in [
        "file storage",
        "3 replicas",
        "limits retention",
        "duplicate_window",
        "sync_interval: always",
    ] {
        assert!(said.contains(remedy), "{said}");
    }
    for (streams, fault) in [
        ("ping='G'", "there is no stream G"),
        ("arrived='E'", "E lacks the subject homing.arrived.*"),
        ("photo='F'", "turn no_ack off"),
        ("ping='E', domain='hub'", "set dispatch.streams.domain"),
        ("photo='none'", "only pings can do without a stream"),
        ("ping='a.b'", "expected a name in JetStream"),
    ] {
        let (passes, said) = rig.check(streams).await;
        assert!(!passes && said.contains(fault), "{said}");
    }
}

#[tokio::test]
#[ignore = "needs nats-server"]
async fn subscribers_do_not_wait_with_a_stream_which_gets_its_events_in_order_when_it_is_back() {
    let mut rig = Rig::start(3, "", of_pings_and_photos()).await;
    let mut pings = rig.lose_quorum("homing.ping.*").await;
    for number in 1..5 {
        rig.send(number..number + 1).await;
        while next(&mut pings).await.payload != number.to_string() {}
        // The later ones come after the first is known to be missed.
        tokio::time::sleep(Duration::from_secs(1)).await;
    }
    rig.regain_quorum().await;
    rig.send(5..10).await;
    rig.expect(10).await;
    let mut kept = Vec::new();
    for seq in 1..=20 {
        let got = api(&rig.dispatcher.0, "STREAM.MSG.GET.E", json!({"seq": seq})).await;
        if got["message"]["subject"] == "homing.ping.ann" {
            kept.push(got["message"]["data"].clone());
        }
    }
    let digits_in_base64 = ["MA", "MQ", "Mg", "Mw", "NA", "NQ", "Ng", "Nw", "OA", "OQ"];
    assert_eq!(kept, digits_in_base64.map(|it| format!("{it}==")));
}

#[tokio::test]
#[ignore = "needs nats-server"]
async fn a_lost_stream_costs_another_nothing() {
    let stream = json!({"subjects": ["homing.ping.*"], "num_replicas": 1});
    let mut rig = Rig::naming(3, "", stream, &["photo=F"]).await;
    let lost = rig.leader("E").await;
    rig.nats.kill(lost).await;
    rig.send(0..5).await;
    rig.holds("F", 5).await;
    rig.nats.start_again(lost).await;
    rig.holds("E", 5).await;
}

#[tokio::test]
#[ignore = "needs nats-server"]
async fn a_ping_that_its_stream_lacks_outlives_its_backend() {
    let mut rig = Rig::start(3, "", json!({"subjects": ["homing.ping.*"]})).await;
    let mut pings = rig.lose_quorum("homing.ping.*").await;
    // So many draw the word that lets a phone forget them.
    rig.send(1..100).await;
    while next(&mut pings).await.payload != "99" {}
    rig.restart_backend().await;
    rig.send(100..101).await;
    rig.regain_quorum().await;
    rig.holds("E", 101).await;
}

#[tokio::test]
#[ignore = "needs nats-server"]
async fn a_backend_that_stops_waits_for_a_stream_and_its_subscribers_do_not() {
    let mut rig = Rig::start(3, "", of_pings_and_photos()).await;
    let mut photos = rig.lose_quorum("homing.photo.*").await;
    rig.send(1..2).await;
    rig.fleet.nodes(Role::Backend)[0].signal(Signal::SIGTERM);
    while json(&next(&mut photos).await)["delivery"] != "1" {}
    rig.regain_quorum().await;
    rig.expect(2).await;
}

#[tokio::test]
#[ignore = "needs nats-server"]
async fn a_ping_over_the_servers_or_the_streams_limit_is_refused_and_holds_up_no_other() {
    let mut stream = of_pings_and_photos();
    stream["max_msg_size"] = 10_000.into();
    let rig = Rig::start(1, "max_payload: 64KB", stream).await;
    for size in [65_536, 10_000] {
        let ping = vec![0; size];
        let outcome = within("a refusal", rig.phone.courier.ping_confirmed(&ping)).await;
        assert!(
            matches!(outcome, Err(ClientError::PingRefused)),
            "{outcome:?}"
        );
    }
    rig.send(0..3).await;
    rig.expect(3).await;
    rig.settled().await;
    let refused = "homing_dispatch_events_total{outcome=\"refused\"}";
    assert_eq!(rig.metric(refused).await, 2.0);
    let (_, said) = rig.check("").await;
    assert!(said.contains("max_payload is 65536"), "{said}");
}

#[tokio::test]
#[ignore = "needs nats-server"]
async fn a_leader_that_steps_down_puts_no_ping_out_of_order() {
    let rig = Rig::start(3, "", of_pings_and_photos()).await;
    let mut pings = rig.dispatcher.follow("homing.ping.*").await;
    // A subscription takes a moment to reach the other servers, and a later one follows it.
    let mut marks = rig.dispatcher.follow("mark").await;
    for url in rig.nats.urls().split(',') {
        let other = async_nats::connect(url).await.unwrap();
        until("a route", async || {
            other.publish("mark", url.to_owned().into()).await.unwrap();
            let mut heard = std::iter::from_fn(|| marks.next().now_or_never().flatten());
            heard.any(|it| it.payload == url)
        })
        .await;
    }
    let (client, mut count) = (&rig.dispatcher.0, 1_u32);
    rig.phone.courier.ping_confirmed(b"0").await.unwrap();
    next(&mut pings).await;
    for _ in 0..3 {
        let has_stepped_down = Cell::new(false);
        let step_down = async {
            api(client, "STREAM.LEADER.STEPDOWN.E", json!({})).await;
            has_stepped_down.set(true);
        };
        let ping = async {
            let mut more = 40;
            while more > 0 {
                more -= u32::from(has_stepped_down.get());
                let body = count.to_string();
                let courier = &rig.phone.courier;
                courier.ping(body.as_bytes()).await.unwrap();
                while next(&mut pings).await.payload != body {}
                count += 1;
            }
        };
        tokio::join!(step_down, ping);
        rig.holds("E", count).await;
    }
    for number in 0..count {
        let got = api(client, "STREAM.MSG.GET.E", json!({"seq": number + 1})).await;
        assert_eq!(got["message"]["data"], STANDARD.encode(number.to_string()));
    }
}

#[tokio::test]
#[ignore = "needs nats-server"]
async fn a_driver_whom_nats_refuses_does_not_keep_the_others_from_a_stream() {
    let settings = r#"no_auth_user: any
        authorization { users: [{user: any, password: any, permissions: {publish: {deny: "homing.ping.bob"}}}] }"#;
    let rig = Rig::start(1, settings, of_pings_and_photos()).await;
    let bob = Phone::of(&rig.fleet, "bob").await;
    let backend = rig.fleet.nodes(Role::Backend).remove(0);
    let mut count = 0;
    until("the stream to get Ann's pings", async || {
        for courier in [&bob.courier, &rig.phone.courier].repeat(5) {
            courier.ping(b"").await.unwrap();
        }
        count += 5;
        let info = try_api(&rig.dispatcher.0, "STREAM.INFO.E", &json!({})).await;
        info["state"]["messages"].as_u64() > Some(300)
    })
    .await;
    rig.holds("E", count).await;
    assert!(backend.metric("homing_dispatch_denied_total").await > 0.0);
}

#[tokio::test]
#[ignore = "needs nats-server"]
async fn create_completes_the_streams_and_names_one_that_is_in_its_way() {
    let rig = Rig::start(
        1,
        "",
        json!({"subjects": ["homing.ping.*"], "max_msgs": 77}),
    )
    .await;
    let client = &rig.dispatcher.0;
    let nats = format!("--set=dispatch.nats='{}'", rig.nats.urls());
    let create = async |streams: &str| {
        let streams = format!("--set=dispatch.streams={{{streams}}}");
        let words = ["streams", "create", "--max-age=1h", &nats, &streams];
        let output = rig.fleet.homing(&words).await;
        (
            output.status.code(),
            String::from_utf8(output.stderr).unwrap(),
        )
    };
    let (code, said) = create("").await;
    let remedy = "E already keeps homing.ping.*: name it in dispatch.streams.ping";
    assert!(code == Some(2) && said.contains(remedy), "{said}");

    api(client, "STREAM.DELETE.HOMING", json!(null)).await;
    let streams = "ping='E', gone='E'";
    let (passes, said) = rig.check(streams).await;
    assert!(
        !passes && said.contains("run `homing streams create`"),
        "{said}"
    );
    for _ in 0..2 {
        assert_eq!(create(streams).await, (Some(0), String::new()));
        assert!(rig.check(streams).await.0);
    }
    let config = async |name| api(client, name, json!({})).await["config"].take();
    assert_eq!(config("STREAM.INFO.E").await["max_msgs"], 77);
    assert_eq!(
        config("STREAM.INFO.HOMING").await["max_age"],
        3_600_000_000_000_u64
    );
}
