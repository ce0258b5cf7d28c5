//! Updates for the drivers whose tokens name a topic.

use async_nats::Request;
use futures_util::future::join_all;
use homing_dispatcher::{Reached, Update, Verdict};
use nix::sys::signal::Signal;

use super::doors::library;
use super::rig::{Dispatcher, Nats, Phone, fleet, pause, show};
use crate::support::{Fleet, Role, until, within};

const TOPIC: &str = "depot 7.*";

async fn token(fleet: &Fleet, driver: &str, topic: &str, valid: &str) -> String {
    let args = [
        "token",
        driver,
        "--topic=all",
        "--topic",
        topic,
        "--valid",
        valid,
    ];
    String::from_utf8(fleet.homing(&args).await.stdout)
        .unwrap()
        .trim()
        .into()
}

/// On a busy machine a backend may report late.
async fn push_whole(
    dispatcher: &homing_dispatcher::Dispatcher,
    topic: &str,
    sequence: u64,
) -> Reached {
    let mut reached = Reached::default();
    until("a whole answer", async || {
        reached = dispatcher
            .push_topic(topic, "storm", Some(sequence))
            .await
            .unwrap();
        reached.is_whole
    })
    .await;
    reached
}

#[tokio::test]
#[ignore = "needs nats-server"]
async fn a_topic_reaches_its_members_once_and_names_those_who_have_not_read_it() {
    let nats = Nats::start(1, &[]).await;
    let fleet = fleet(&nats, 3).await;
    let dispatcher = library(&nats, &fleet).await;
    let mut phones = Vec::new();
    for number in 0..10 {
        let topic = if number < 8 { TOPIC } else { "depot 7" };
        let token = token(&fleet, &format!("d{number}"), topic, "1h").await;
        phones.push(Phone::with_token(&fleet, &token));
    }
    join_all(phones.iter().map(|it| it.upload("1"))).await;

    // The app of d0 reads nothing yet.
    let readers = join_all(phones[1..8].iter_mut().map(|it| show(&mut it.updates)));
    let (reached, shown) = tokio::join!(
        push_whole(&dispatcher, TOPIC, 1),
        within("updates", readers)
    );
    assert_eq!(shown, vec![Some(b"storm".to_vec()); 7]);
    let mut unread = Vec::from_iter(reached.drivers.iter().filter(|it| *it.1 != Verdict::Read));
    assert_eq!(
        (
            reached.drivers.len(),
            unread.pop().unwrap().0.as_str(),
            unread.len()
        ),
        (8, "d0", 0)
    );

    let retry = dispatcher.push_update(Update {
        driver: "d0".into(),
        body: "storm".into(),
        sequence: Some(reached.sequence),
        ..Update::default()
    });
    let (outcome, _) = tokio::join!(retry, show(&mut phones[0].updates));
    assert_eq!(outcome.verdict, Verdict::Read);
    let again = push_whole(&dispatcher, TOPIC, 1).await;
    assert_eq!(
        Vec::from_iter(again.drivers.into_values()),
        [Verdict::Read; 8]
    );
    assert!(phones.iter_mut().all(|it| it.updates.try_recv().is_err()));

    let plain = Dispatcher::connect(&nats).await;
    assert_eq!(
        plain.ask("homing.topic.all".into(), Request::new()).await,
        "invalid"
    );
    pause(&fleet.nodes(Role::Backend)[0]).await;
    assert!(
        !dispatcher
            .push_topic("nobody's", "", None)
            .await
            .unwrap()
            .is_whole
    );
    fleet.nodes(Role::Backend)[0].signal(Signal::SIGCONT);
}

#[tokio::test]
#[ignore = "needs nats-server"]
async fn a_fresh_token_changes_a_sessions_topics() {
    let nats = Nats::start(1, &[]).await;
    let fleet = fleet(&nats, 1).await;
    let dispatcher = library(&nats, &fleet).await;
    let mut ann = Phone::with_token(&fleet, &token(&fleet, "ann", "north", "1h").await);
    ann.upload("1").await.unwrap();
    let members = async |topic| push_whole(&dispatcher, topic, 1).await.drivers.len();
    assert_eq!(tokio::join!(members("north"), show(&mut ann.updates)).0, 1);
    ann.courier
        .set_token(&token(&fleet, "ann", "south", "2h").await)
        .await
        .unwrap();
    until("the new topic", async || members("south").await == 1).await;
    assert_eq!(members("north").await, 0);
}
