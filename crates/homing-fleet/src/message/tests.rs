use std::num::NonZeroU16;

use homing_route::tunnel::TunnelKeys;

use super::*;
use crate::admin::PART_BYTES;
use crate::balancer::hearing::{GOSSIP_TO_NEWCOMER, MAX_PUBLICS};
use crate::epoch::Epoch;
use crate::{Role, Secrets, Time};

const KEYS: TunnelKeys = TunnelKeys {
    current: TunnelKey::new([1; 16]),
    other: None,
};

/// The largest message of each kind.
fn largest() -> Vec<Message> {
    let address: SocketAddr = "[fd00:ffff::ffff]:65535".parse().unwrap();
    let secrets = SecretUse::of(&Secrets::new([1; 32]).with_new([2; 32]).unwrap());
    let mut epoch = Epoch::new(Time::ZERO, u32::MAX, u32::MAX);
    (0..7).for_each(|back| epoch.hold(u32::MAX - back, Time::NEVER));
    let news = |balancers| News {
        epoch_number: u32::MAX,
        epoch: epoch.news(Time::ZERO),
        secret_holds: vec![(secrets.old, u32::MAX); 2],
        balancers: vec![address; balancers],
    };
    let report = |role| Report {
        role,
        state: State::Ready,
        epoch: u32::MAX,
        oldest_epoch: Some(u32::MAX),
        sessions: u32::MAX,
        busy: true,
        weight: u16::MAX,
        secrets,
    };
    let worker = WorkerNews {
        port: u16::MAX,
        incarnation: u32::MAX,
        progress: Progress::Running,
        state: State::Ready,
        is_impaired: true,
        takes_bundles: true,
        busy: true,
        weight: u16::MAX,
        sessions: u32::MAX,
        oldest_epoch: Some(u32::MAX),
    };
    let life = Life {
        worker: address,
        incarnation: u32::MAX,
    };
    let finding = Finding::Unproved {
        reached: Some(u32::MAX),
        may_speak: 2000,
        counted: u32::MAX,
    };
    let bodies = [
        Body::Backend(BackendBeat {
            news: news(1),
            secrets,
            named: Ipv4Addr::BROADCAST,
            worker_count: u16::MAX,
            workers: vec![worker; PAGE],
            has_no_other: true,
            zone: Some(Zone::named("a")),
            note_age_ms: Some(u32::MAX),
            is_holding: true,
            vacant: Some(u32::MAX),
            refusers: u32::MAX,
            region: Some(Region::named("a")),
            applications: Some(Applications::of(&[])),
            pools: Some(Membership {
                serves: Serves::new(
                    (0..Serves::MOST as u16).map(|it| (address.ip(), u16::MAX - it).into()),
                )
                .unwrap(),
                has_room: u32::MAX,
                outworn_epoch: Some(u32::MAX),
            }),
        }),
        Body::Balancer(BalancerBeat {
            news: news(GOSSIP_TO_NEWCOMER),
            report: report(Role::Balancer {
                workers: u32::MAX,
                balancers: u16::MAX,
                quorum: Some(NonZeroU16::MAX),
            }),
            publics: vec![address; MAX_PUBLICS],
            lacks_route: true,
            takes_bundles: true,
            answer: Some(Answer {
                can_route: true,
                dead: vec![u32::MAX; PAGE],
                ready: Loads {
                    sessions: u32::MAX,
                    weight: u32::MAX,
                    is_busy: true,
                },
                others: Takers {
                    workers: u32::MAX,
                    ready: u32::MAX,
                    impaired: u32::MAX,
                },
            }),
            offer: Offer::Ready,
            note_age_ms: Some(u32::MAX),
            workers_reached: (u32::MAX, u32::MAX),
            vacant: Some([u32::MAX; 2]),
            region: Some(Region::named("a")),
            ready_in_region: Some(Loads {
                sessions: u32::MAX,
                weight: u32::MAX,
                is_busy: true,
            }),
        }),
        Body::Offers(Offers {
            rest: Some(Offer::Ready),
            named: vec![(address, Offer::Ready); PAGE],
        }),
        Body::Bridge(BridgeBeat {
            report: report(Role::Bridge {
                balancers: u16::MAX,
            }),
            entrance: Some(Entrance {
                public: address,
                ports: vec![u16::MAX; crate::bridge::MAX_SOCKETS],
                is_of_a_pool: true,
            }),
        }),
        Body::Neighbours(Neighbours {
            own: vec![[u8::MAX; 4]; Serves::MOST_IN_A_FLEET / 2],
            foreign: vec![[u8::MAX; 4]; Serves::MOST_IN_A_FLEET / 2],
        }),
        Body::Testimony(vec![(life, finding); PAGE]),
        Body::Response(Response::Part {
            index: u8::MAX,
            count: u8::MAX,
            bytes: vec![0; PART_BYTES],
        }),
    ];
    let stamp = Stamp {
        run: u64::MAX,
        micros: u64::MAX,
    };
    bodies
        .map(|body| Message {
            from: Some(address),
            stamp,
            serial: u64::MAX,
            echo: stamp,
            body,
        })
        .into()
}

#[test]
fn the_largest_heartbeats_fit_an_mtu_of_1500_over_ipv6() {
    for message in largest() {
        let len = message.seal(&KEYS.current, 0).len();
        assert!(len <= 1400, "{len} bytes: {message:?}");
    }
}

#[test]
fn a_heartbeat_is_outdated_if_it_lacks_any_byte_that_cf46680e_sends() {
    for (message, later_bytes) in largest().into_iter().zip([183, 17]) {
        let sealed = message.seal(&KEYS.current, 0);
        for lacking in 0..later_bytes + 33 {
            let parsed = Message::parse(&sealed[HEADER_LEN..sealed.len() - lacking]).unwrap();
            let is_outdated = matches!(parsed.body, Body::Outdated);
            assert_eq!(is_outdated, lacking > later_bytes, "{lacking}: {parsed:?}");
            assert_eq!((parsed.from, parsed.echo), (message.from, message.echo));
        }
    }
}

#[test]
fn a_message_with_a_later_releases_field_keeps_its_others() {
    for message in largest() {
        let sealed = message.seal(&KEYS.current, 0);
        let longer = Message::parse(&[&sealed[HEADER_LEN..], &[7, 7]].concat()).unwrap();
        assert_eq!(longer.seal(&KEYS.current, 0), sealed);
    }
}
