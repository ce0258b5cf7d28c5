//! Updates through backends' doors, by bare gRPC and by the library.

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;

use futures_util::future::join_all;
use homing_dispatcher::{Kind, Settings};
use homing_door::{Answer, Answers, Batch, Frames, MAX_BATCH_BYTES, Refusal, Update, Verdict};
use tokio_rustls::TlsConnector;

use super::rig::{Dispatcher, Nats, Phone, fleet, json, next, show, update};
use crate::support::{Fleet, Role, stock, until, within};

pub fn settings(fleet: &Fleet, holder: &str) -> Settings {
    let files = ["ca.pem", &format!("{holder}.pem"), &format!("{holder}.key")];
    let files = files.map(|it| fleet.dir().join(it));
    Settings::from_files("localhost".try_into().unwrap(), files).unwrap()
}

pub async fn library(nats: &Nats, fleet: &Fleet) -> homing_dispatcher::Dispatcher {
    let (nats, settings) = (
        Dispatcher::connect(nats).await.0,
        settings(fleet, "dispatcher"),
    );
    let dispatcher = homing_dispatcher::Dispatcher::connect(nats, settings).await;
    dispatcher.unwrap()
}

/// Each backend's ID and address.
pub async fn doors(nats: &Nats, count: usize) -> Vec<[String; 2]> {
    let dispatcher = Dispatcher::connect(nats).await;
    let mut notices = dispatcher.follow("notices").await;
    let asked = (dispatcher.0).publish_with_reply("homing.doors", "notices", "".into());
    asked.await.unwrap();
    let mut doors = Vec::new();
    for _ in 0..count {
        let notice = json(&next(&mut notices).await);
        doors.push(["backend", "address"].map(|it| notice[it].as_str().unwrap().into()));
    }
    doors
}

struct Call {
    batches: h2::SendStream<homing_door::Bytes>,
    stream: h2::RecvStream,
    frames: Frames,
    answers: VecDeque<Answer>,
    refusals: Vec<Refusal>,
}

impl Call {
    async fn open(address: &str, mut tls: rustls::ClientConfig) -> anyhow::Result<Self> {
        tls.alpn_protocols = vec![b"h2".into()];
        let socket = tokio::net::TcpStream::connect(address).await?;
        let tls = TlsConnector::from(Arc::new(tls)).connect("localhost".try_into()?, socket);
        // One test leaves many small frames unread.
        let mut h2 = h2::client::Builder::new();
        let (client, connection) = h2.data_frame_budget(1 << 20).handshake(tls.await?).await?;
        tokio::spawn(connection);
        let request = http::Request::post(format!("https://localhost{}", homing_door::PATH));
        let request = request
            .header("content-type", "application/grpc")
            .body(())?;
        let (response, batches) = client.ready().await?.send_request(request, false)?;
        Ok(Self {
            batches,
            stream: response.await?.into_body(),
            frames: Frames::default(),
            answers: VecDeque::new(),
            refusals: Vec::new(),
        })
    }

    async fn to(fleet: &Fleet, address: &str) -> Self {
        let tls = settings(fleet, "dispatcher").tls;
        Self::open(address, tls).await.unwrap()
    }

    async fn send(&mut self, updates: Vec<Update>) {
        let sent = homing_door::send(&mut self.batches, || Batch { updates });
        sent.await.unwrap();
    }

    fn send_bytes(&mut self, flag: u8, message: &[u8]) {
        let bytes = [&[flag][..], &(message.len() as u32).to_be_bytes(), message].concat();
        self.batches.send_data(bytes.into(), false).unwrap();
    }

    /// Says whether the call goes on.
    async fn read(&mut self) -> bool {
        let Some(mut bytes) = self.stream.data().await.transpose().unwrap() else {
            return false;
        };
        (self.stream.flow_control().release_capacity(bytes.len())).unwrap();
        while let Some(message) = self.frames.next(&mut bytes) {
            let answers = Answers::read(&message.unwrap()).unwrap();
            self.answers.extend(answers.answers);
            self.refusals.extend(answers.refusals);
        }
        true
    }

    async fn answer(&mut self) -> Answer {
        let answer = async {
            while self.answers.is_empty() {
                assert!(self.read().await);
            }
            self.answers.pop_front().unwrap()
        };
        within("an answer", answer).await
    }

    /// Retries as a dispatcher should.
    async fn push(&mut self, update: Update) -> Answer {
        let mut answer = Answer::default();
        until("a final answer", async || {
            self.send(vec![update.clone()]).await;
            answer = self.answer().await;
            !matches!(answer.verdict(), Verdict::Unknown | Verdict::BackedUp)
        })
        .await;
        assert_eq!(answer.tag, update.tag);
        answer
    }
}

fn route(driver: &str, sequence: u64) -> Update {
    Update {
        tag: sequence,
        driver: driver.into(),
        sequence,
        body: update(driver, sequence).into(),
        ..Update::default()
    }
}

#[tokio::test]
#[ignore = "needs nats-server"]
async fn any_door_takes_any_driver_and_its_answers_mean_what_those_of_nats_do() {
    let nats = Nats::start(1, &[]).await;
    let fleet = fleet(&nats, 3).await;
    let (doors, name) = (doors(&nats, 3).await, "ann.lee *>");
    let mut ann = Phone::of(&fleet, name).await;
    ann.upload("1").await.unwrap();
    let mut vias = Vec::new();
    for ([_, address], round) in doors.iter().zip(1..) {
        let (mut call, sequence) = (Call::to(&fleet, address).await, 10 * round);
        let (answer, shown) =
            tokio::join!(call.push(route(name, sequence)), show(&mut ann.updates));
        assert_eq!(answer.verdict(), Verdict::Read);
        assert_eq!(shown, Some(update(name, sequence)));
        vias.push(answer.via);
        // A retry may take the other way.
        let by_nats = Dispatcher::connect(&nats).await;
        assert_eq!(by_nats.push(name, sequence).await, "read");
        let late = call.push(route(name, sequence - 1)).await;
        assert_eq!(late.verdict(), Verdict::Superseded);
        assert_eq!(call.push(route("bob", 1)).await.verdict(), Verdict::Offline);
        let kept = Update {
            keep_seconds: 60,
            key: "route".into(),
            ..route("cat", round)
        };
        assert_eq!(call.push(kept).await.verdict(), Verdict::Kept);
        assert!(ann.updates.try_recv().is_err());
    }
    vias.dedup();
    assert!(vias.len() == 1 && doors.iter().any(|it| it[0] == vias[0]));
    let mut cat = Phone::of(&fleet, "cat").await;
    let kept = within("a kept update", show(&mut cat.updates)).await;
    assert_eq!(kept, Some(update("cat", 3)));
}

#[tokio::test]
#[ignore = "needs nats-server"]
async fn a_bad_batch_or_update_is_refused_by_itself() {
    let nats = Nats::start(1, &[]).await;
    let fleet = fleet(&nats, 1).await;
    let mut ann = Phone::of(&fleet, "ann").await;
    ann.upload("1").await.unwrap();
    let mut call = Call::to(&fleet, &doors(&nats, 1).await[0][1]).await;
    call.send(vec![route("ann", 1)]).await;
    call.send_bytes(0, &[0xff; 20]);
    call.send_bytes(0, &vec![0; 3 * MAX_BATCH_BYTES]);
    call.send_bytes(1, b"zipped");
    call.send(vec![route("ann", 9); 4097]).await;
    let spoilt = |tag, spoil: fn(&mut Update)| {
        let mut update = route("ann", tag);
        spoil(&mut update);
        update
    };
    call.send(vec![
        spoilt(11, |it| it.driver.clear()),
        spoilt(12, |it| it.sequence = 0),
        spoilt(13, |it| it.sequence = 7 << 50),
        spoilt(14, |it| it.body = vec![0; 65_537].into()),
        spoilt(15, |it| it.key = "route".into()),
        spoilt(16, |it| it.keep_seconds = u32::MAX),
        route("ann", 2),
    ])
    .await;
    // The call ends inside a batch, with two updates unread.
    (call.batches.send_data(vec![0, 0, 0, 0, 9, 1].into(), true)).unwrap();
    for sequence in [1, 2] {
        let shown = within("an update", show(&mut ann.updates)).await;
        assert_eq!(shown, Some(update("ann", sequence)));
    }
    within("the call's end", async { while call.read().await {} }).await;
    let trailers = call.stream.trailers().await.unwrap().unwrap();
    assert_eq!(trailers["grpc-status"], "3");

    let causes = [
        "failed to decode",
        "1048576 bytes",
        "compressed",
        "4096 updates",
    ];
    assert_eq!(call.refusals.len(), causes.len());
    for ((refusal, cause), batch) in call.refusals.iter().zip(causes).zip(1..) {
        assert!(
            refusal.batch == batch && refusal.error.contains(cause),
            "{refusal:?}"
        );
    }
    let told = |it: &Answer| (it.tag, it.verdict(), it.error.is_empty());
    let mut answers = Vec::from_iter(call.answers.iter().map(told));
    answers.sort();
    let read = (1..=2).map(|tag| (tag, Verdict::Read, true));
    let invalid = (11..=16).map(|tag| (tag, Verdict::Invalid, false));
    assert_eq!(answers, Vec::from_iter(read.chain(invalid)));
    assert!(ann.updates.try_recv().is_err());
}

#[tokio::test]
#[ignore = "needs nats-server"]
async fn a_door_opens_only_to_a_dispatchers_certificate() {
    let nats = Nats::start(1, &[]).await;
    let fleet = fleet(&nats, 1).await;
    let [_, address] = &doors(&nats, 1).await[0];
    let anonymous = stock::tls().with_root_certificates(stock::roots(&fleet.manifest.ca));
    for tls in [
        anonymous.with_no_client_auth(),
        settings(&fleet, "client").tls,
    ] {
        assert!(Call::open(address, tls).await.is_err());
    }
    // More connections than it has room for say nothing at all.
    let idle = join_all((0..300).map(|_| tokio::net::TcpStream::connect(address))).await;
    let mut call = Call::to(&fleet, address).await;
    assert_eq!(call.push(route("bob", 1)).await.verdict(), Verdict::Offline);
    drop(idle);

    let sets = [
        "--set=dispatch.nats=nats://127.0.0.1:1",
        "--set=dispatch.door.client_ca=ca.pem",
        "--set=forward.to=127.0.0.1:1",
    ];
    let check = fleet.homing(&[&["check"][..], &sets].concat()).await;
    let said = String::from_utf8_lossy(&check.stderr);
    assert!(said.contains("any driver could push"), "{said}");
}

#[tokio::test]
#[ignore = "needs nats-server"]
async fn a_dispatcher_that_reads_no_answers_runs_out_of_credit_and_loses_none() {
    let nats = Nats::start(1, &[]).await;
    let fleet = fleet(&nats, 1).await;
    let [_, address] = &doors(&nats, 1).await[0];
    let (mut deaf, mut sent) = (Call::to(&fleet, address).await, 0);
    // Each batch is one update, which is as much as a dispatcher can make a door hold for its credit.
    while let Ok(()) =
        tokio::time::timeout(Duration::from_secs(2), deaf.send(vec![route("", sent)])).await
    {
        sent += 1;
        assert!(sent < 100_000, "the door reads on");
    }
    let mut other = Call::to(&fleet, address).await;
    assert_eq!(
        other.push(route("bob", 1)).await.verdict(),
        Verdict::Offline
    );
    for tag in 0..sent {
        assert_eq!(deaf.answer().await.tag, tag);
    }
}

#[tokio::test]
#[ignore = "needs nats-server"]
async fn the_library_needs_no_nats_for_a_driver_that_it_knows() {
    let mut nats = Nats::start(1, &[]).await;
    let fleet = fleet(&nats, 3).await;
    let dispatcher = library(&nats, &fleet).await;
    let names = Vec::from_iter((0..9).map(|it| format!("d{it}")));
    let mut phones = join_all(names.iter().map(|it| Phone::of(&fleet, it))).await;
    join_all(phones.iter().map(|it| it.upload("1"))).await;
    for backend in fleet.nodes(Role::Backend) {
        let is_called = async || backend.metric("homing_dispatch_door_calls").await == 1.0;
        until("every door to be open", is_called).await;
    }
    for round in ["by any door", "by its own"] {
        join_all(names.iter().zip(&mut phones).map(async |(name, phone)| {
            let both =
                async { tokio::join!(dispatcher.push(name, round), show(&mut phone.updates)) };
            let (outcome, shown) = within(round, both).await;
            assert_eq!(
                (outcome.verdict, shown),
                (Verdict::Read, Some(round.into()))
            );
        }))
        .await;
        if round == "by any door" {
            nats.kill(0).await;
        }
    }
}

#[tokio::test]
#[ignore = "needs nats-server"]
async fn the_library_reads_each_event_once_while_servers_die_and_goes_on_from_a_position() {
    let mut nats = Nats::start(3, &[]).await;
    let fleet = fleet(&nats, 1).await;
    let dispatcher = library(&nats, &fleet).await;
    let mut events = dispatcher.events("HOMING", None).await.unwrap();
    let (ann, mut read) = (Phone::of(&fleet, "ann.lee").await, Vec::new());
    for server in 0..3 {
        for number in 0..10 {
            ann.courier.ping(&[server as u8, number]).await.unwrap();
        }
        nats.kill(server).await;
        while read.len() < 10 * (server + 1) {
            let event = within("an event", events.next()).await;
            assert_eq!(event.name, "ann.lee");
            read.extend((event.kind == Kind::Ping).then_some(event));
        }
        nats.start_again(server).await;
    }
    let sent = (0..3).flat_map(|server| (0..10).map(move |number| vec![server, number]));
    assert!(sent.eq(read.iter().map(|it| it.body.to_vec())));
    let mut again = None;
    until("the stream", async || {
        again = dispatcher
            .events("HOMING", Some(read[14].position))
            .await
            .ok();
        again.is_some()
    })
    .await;
    assert_eq!(within("an event", again.unwrap().next()).await, read[15]);
}
