//! Packs of pings, as both libraries read them.

use homing_dispatcher::{Kind, Position};
use homing_packs::Ping;

use super::doors::library;
use super::languages::start;
use super::rig::{Dispatcher, Nats, Phone};
use crate::support::{Fleet, within};

#[tokio::test]
#[ignore = "needs nats-server and Python's packages"]
async fn both_libraries_give_each_packed_ping_once_though_they_restart_after_each() {
    let nats = Nats::start(1, &[]).await;
    let packs = r#"--set=dispatch.streams.packs=["HOMING"]"#;
    let fleet = Fleet::up(&["--nats", &nats.urls(), "--backends=1", "--threads=1", packs]).await;
    let ann = Phone::of(&fleet, "ann.lee").await;
    for ping in ["1", "2", "3"] {
        ann.courier.ping(ping.as_bytes()).await.unwrap();
    }
    ann.courier.ping_confirmed(b"4").await.unwrap();
    // Bob's first run repeats a ping, and has another held up until his next run has pinged.
    let mut pack = Vec::new();
    for (run, number) in [(1, 0), (1, 0), (2, 0), (1, 1), (2, 0), (2, 1)] {
        let (driver, body) = ("bob".into(), format!("{run}.{number}").into());
        Ping {
            driver,
            run,
            number,
            time_ms: 9,
            session_ms: run,
            body,
        }
        .pack_into(&mut pack);
    }
    let writer = Dispatcher::connect(&nats).await.0;
    for body in [b"no pack".to_vec(), pack] {
        writer.request("homing.pings.0", body.into()).await.unwrap();
    }

    let (dispatcher, mut memory, mut position) = (
        library(&nats, &fleet).await,
        Default::default(),
        Position::START,
    );
    let script = "crates/homing-dispatcher/python/check_packs.py";
    let (_python, mut lines) = start(&["python3", script, &nats.urls()]);
    let anns = ["1", "2", "3", "4"].map(|it| format!("ann.lee {it} false"));
    let bobs = ["1.0 false", "2.0 false", "1.1 true", "2.1 false"].map(|it| format!("bob {it}"));
    for wanted in anns.into_iter().chain(bobs) {
        let mut events = dispatcher.events("HOMING", Some(position)).await.unwrap();
        events.recall(memory).unwrap();
        let ping = loop {
            let event = within("an event", events.next()).await;
            if event.kind == Kind::Ping {
                break event;
            }
        };
        (memory, position) = (events.memory(), ping.position);
        let body = str::from_utf8(&ping.body).unwrap();
        assert_eq!(format!("{} {body} {}", ping.name, ping.is_outdated), wanted);
        let line = within("Python's ping", lines.next_line()).await;
        assert_eq!(line.unwrap().unwrap().to_lowercase(), wanted);
    }
}
