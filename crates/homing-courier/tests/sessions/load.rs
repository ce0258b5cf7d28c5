use std::future::poll_fn;

use homing::quic::Event as Transport;
use homing::{CloseReason, Session};
use homing_courier::protocol::{
    Contents, Event, Flow, LoadPlan, Outgoing, PhoneSession, PlannedUpdate, Schedule, UpdateFlow,
};
use homing_courier::{Config, Fault, Load, Name, Refusal};

use crate::depot::{Depot, config, soon, token};

const FLOW: UpdateFlow = UpdateFlow {
    every_us: 30_000,
    min_bytes: 0,
    max_bytes: 3000,
    lasting_us: 300_000,
};

fn under_load() -> Config {
    Config {
        load: Some(Load {
            backend: 7,
            hot_factor: 3.0,
            discard_photos: true,
        }),
        ..config()
    }
}

fn phone(plan: &LoadPlan) -> PhoneSession {
    PhoneSession::new(&token(u64::MAX), Some(plan)).unwrap()
}

/// Runs the phone until `enough` holds of its events, or the session ends.
async fn collect(
    session: &Session,
    phone: &mut PhoneSession,
    enough: impl Fn(&[Event]) -> bool,
) -> Vec<Event> {
    let mut events = Vec::new();
    session.with_connection(|session| phone.flush(session));
    while !enough(&events) {
        let event = soon(poll_fn(|cx| session.poll_event(cx))).await;
        if event == Transport::Closed {
            break;
        }
        session
            .with_connection(|session| {
                phone.handle_event(session, event, |event| events.push(event))
            })
            .unwrap();
    }
    events
}

#[test]
fn a_schedule_has_the_planned_rate_and_sizes() {
    let flow = UpdateFlow {
        min_bytes: 10,
        max_bytes: 12,
        lasting_us: 300_000_000,
        ..FLOW
    };
    let plan = LoadPlan {
        updates: Some(flow),
        ..LoadPlan::default()
    };
    let updates: Vec<_> = Schedule::new(plan, 3.0).collect();
    assert!((29_300..30_700).contains(&updates.len()));
    assert!(
        updates
            .iter()
            .all(|update| (10..=12).contains(&update.bytes))
    );
    // Of exponential gaps, 1/e are longer than the mean.
    let long = updates
        .windows(2)
        .filter(|pair| pair[1].after_us - pair[0].after_us > 10_000);
    assert!((10_600..11_500).contains(&long.count()));
}

#[tokio::test]
async fn a_phone_under_load_gets_its_owner_its_updates_its_echo_and_its_receipt() {
    let (depot, _server) = Depot::start(under_load()).await;
    let extra_updates = vec![PlannedUpdate {
        after_us: 100_000,
        bytes: 2_000_000,
    }];
    let plan = LoadPlan {
        session: 4,
        seed: 9,
        updates: Some(FLOW),
        extra_updates,
    };
    let (session, mut phone) = (depot.client().session().await.unwrap(), phone(&plan));
    session.with_connection(|session| {
        phone.send_item(
            session,
            &Outgoing::new(0, Name::from(1), Contents::Test(300_000)),
        );
        phone.send_ping(session, 0, &Contents::Test(200_000));
        phone.send_probe(session);
    });
    let planned: Vec<_> = Schedule::new(plan, 3.0).collect();
    let mut events = collect(&session, &mut phone, |events| {
        events.len() == planned.len() + 4
    })
    .await;

    let others: Vec<_> = events
        .extract_if(.., |event| {
            matches!(event, Event::Echo { .. } | Event::Confirmed(_))
        })
        .collect();
    let Event::Welcomed(Some(owner)) = events[0] else {
        panic!("{events:?}")
    };
    assert_eq!((owner.backend, owner.hot_factor), (7, 3.0));
    let expected = planned.iter().map(|update| Event::TestUpdate {
        written_us: owner.clock_us + update.after_us,
        bytes: update.bytes,
    });
    assert_eq!(
        events[1..],
        expected.chain([Event::UpdatesEnded]).collect::<Vec<_>>()
    );
    assert!(
        matches!(others[0], Event::Echo { number: 0, arrived_us } if arrived_us >= owner.clock_us)
    );
    assert_eq!(others[1], Event::Confirmed(Name::from(1).into()));
    assert_eq!(depot.stored(1), None);
}

#[tokio::test]
async fn the_backend_reports_wrong_bytes() {
    let (depot, _server) = Depot::start(under_load()).await;
    let (session, mut phone) = (
        depot.client().session().await.unwrap(),
        phone(&LoadPlan::default()),
    );
    session.with_connection(|session| {
        phone.send_ping(session, 0, &Contents::Test(10));
        let planted = [0x10, 0, 0, 0, 4, 0, 0, 0, 0];
        session
            .write(homing_courier::protocol::CONTROL_STREAM, &planted)
            .unwrap();
        phone.send_item(
            session,
            &Outgoing::new(0, Name::from(1), Contents::Bytes(vec![0; 100].into())),
        );
    });
    let events = collect(&session, &mut phone, |events| events.len() == 5).await;
    assert!(events.contains(&Event::WrongByte {
        flow: Flow::Ping,
        offset: 10
    }));
    assert!(events.contains(&Event::WrongByte {
        flow: Flow::Photo,
        offset: 0
    }));
    assert!(events.contains(&Event::Refused(Name::from(1).into(), Refusal::WrongByte)));
}

#[tokio::test]
async fn load_is_refused_unless_the_config_allows_it() {
    let (depot, _server) = Depot::start(config()).await;
    let session = depot.client().session().await.unwrap();
    assert_eq!(
        collect(&session, &mut phone(&LoadPlan::default()), |_| false).await,
        []
    );
    assert!(
        matches!(session.closed().await, CloseReason::Application { code, .. } if code == Fault::LoadOff.code())
    );
}
