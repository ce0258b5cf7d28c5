//! The Rust library beside a stream that is far ahead, drops messages, or is lost and made anew.

use std::sync::atomic::Ordering::Relaxed;

use homing_dispatcher::{Events, Kind, Position};
use serde_json::{Value, json};

use super::doors::{library, settings};
use super::rig::{Dispatcher, Nats, Phone, fleet};
use crate::support::within;

#[tokio::test]
#[ignore = "needs nats-server"]
async fn the_library_reads_a_stream_that_was_made_anew_from_its_start() {
    let nats = Nats::start(1, &[]).await;
    let fleet = fleet(&nats, 1).await;
    let (ann, dispatcher) = (Phone::of(&fleet, "ann").await, library(&nats, &fleet).await);
    let after = async |position| dispatcher.events("HOMING", Some(position)).await.unwrap();
    let (mut running, mut saved) = (after(Position::START).await, Position::START);
    let operator = Dispatcher::connect(&nats).await.0;
    for pings in [0..3, 3..12] {
        for ping in pings.clone() {
            ann.courier.ping_confirmed(&[ping]).await.unwrap();
        }
        for ping in pings {
            let mut reached = saved;
            // One reader runs all along, and the other restarts for each ping.
            for events in [&mut running, &mut after(saved).await] {
                let (mut event, mut losses) = (within("an event", events.next()).await, 0);
                while event.kind != Kind::Ping {
                    losses += u8::from(event.body == r#"{"messages":null}"#);
                    event = within("an event", events.next()).await;
                }
                assert_eq!((&*event.body, losses), (&[ping][..], u8::from(ping == 3)));
                reached = event.position;
            }
            saved = reached;
        }
        let config = json!({"name": "HOMING", "subjects": ["homing.ping.*"]}).to_string();
        for (verb, body) in [("DELETE", String::new()), ("CREATE", config)] {
            let subject = format!("$JS.API.STREAM.{verb}.HOMING");
            operator.request(subject, body.into()).await.unwrap();
        }
    }
}

/// A ping's text, or how many messages were missed.
async fn read(events: &mut Events, count: usize) -> (Vec<Value>, Position) {
    let (mut given, mut position) = (Vec::new(), Position::START);
    for _ in 0..count {
        let event = within("an event", events.next()).await;
        position = event.position;
        given.push(match event.kind {
            Kind::Missed => {
                serde_json::from_slice::<Value>(&event.body).unwrap()["messages"].take()
            }
            _ => str::from_utf8(&event.body).unwrap().into(),
        });
    }
    (given, position)
}

#[tokio::test]
#[ignore = "needs nats-server"]
async fn the_library_tells_of_the_messages_that_a_stream_has_dropped() {
    let nats = Nats::start(1, &[]).await;
    let fleet = fleet(&nats, 1).await;
    let dispatcher = library(&nats, &fleet).await;
    let operator = Dispatcher::connect(&nats).await.0;
    let ask = async |subject: &'static str, body: &str| {
        operator
            .request(subject, body.to_owned().into())
            .await
            .unwrap();
    };
    let after = async |position| dispatcher.events("HOMING", Some(position)).await.unwrap();
    for text in ["a", "b", "c", "d", "e", "f"] {
        ask("homing.ping.ann", text).await;
    }
    let saved = read(&mut after(Position::START).await, 1).await.1;
    // The first is what a limit of age or size does.
    ask("$JS.API.STREAM.PURGE.HOMING", r#"{"seq": 4}"#).await;
    ask("$JS.API.STREAM.MSG.DELETE.HOMING", r#"{"seq": 5}"#).await;
    let wanted = [json!(2), json!("d"), json!(1), json!("f")];
    let (given, last) = read(&mut after(saved).await, 4).await;
    assert_eq!(given, wanted);
    let (given, _) = read(&mut after(Position::START).await, 3).await;
    assert_eq!(given, wanted[1..]);
    let mut position = saved;
    for wanted in wanted {
        let given;
        (given, position) = read(&mut after(position).await, 1).await;
        assert_eq!(given, [wanted]);
    }
    ask("homing.ping.ann", "g").await;
    ask("$JS.API.STREAM.PURGE.HOMING", "").await;
    assert_eq!(read(&mut after(last).await, 1).await.0, [1]);
}

/// A reader that is ahead of a stream, or has read another message at its place, has read one that is now lost.
#[tokio::test]
#[ignore = "needs nats-server"]
async fn the_library_reads_a_stream_that_has_gone_back_from_its_start() {
    let nats = Nats::start(1, &[]).await;
    let fleet = fleet(&nats, 1).await;
    let dispatcher = library(&nats, &fleet).await;
    let operator = Dispatcher::connect(&nats).await.0;
    let after = async |position| dispatcher.events("HOMING", Some(position)).await.unwrap();
    let save = async |text: &'static str| operator.request("homing.ping.ann", text.into()).await;
    save("a").await.unwrap();
    let first = read(&mut after(Position::START).await, 1).await.1;
    tokio::time::sleep(std::time::Duration::from_millis(5)).await;
    save("b").await.unwrap();
    for sequence in [2, 3] {
        let (given, _) = read(&mut after(Position { sequence, ..first }).await, 3).await;
        assert_eq!(given, [Value::Null, json!("a"), json!("b")]);
    }
}

#[tokio::test]
#[ignore = "needs nats-server"]
async fn the_library_catches_up_without_asking_for_more_than_nats_will_hold() {
    let nats = Nats::start(1, &[]).await;
    let fleet = fleet(&nats, 1).await;
    let client = Dispatcher::connect(&nats).await.0;
    let settings = settings(&fleet, "dispatcher");
    let dispatcher = homing_dispatcher::Dispatcher::connect(client.clone(), settings).await;
    let sizes = [vec![1; 2500], vec![96_000; 300], vec![1; 100]].concat();
    for &size in &sizes {
        let saved = client.request("homing.ping.ann", vec![0; size].into());
        saved.await.unwrap();
    }
    let dispatcher = dispatcher.unwrap();
    let events = dispatcher.events("HOMING", Some(Position::START));
    let (mut events, mut taken) = (events.await.unwrap(), 0);
    for size in sizes {
        assert_eq!(within("an event", events.next()).await.body.len(), size);
        client.flush().await.unwrap();
        taken += size as u64;
        let came = client.statistics().in_bytes.load(Relaxed);
        assert!(came < taken + (10 << 20), "{came} for {taken}");
    }
}
