//! What a handle adds to the rules: races, parts, and files that come and go.

mod support;

use std::collections::HashSet;
use std::path::Path;

use futures_util::FutureExt;
use futures_util::future::join_all;
use homing_ledger::*;

fn claim(driver: &str, delivery: &str, digest: u8) -> Claim {
    Claim {
        driver: driver.into(),
        item: delivery.into(),
        digest: [digest; 32],
        bytes: 1,
        key: format!("{driver}/{delivery}.{digest}"),
        label: "label".into(),
        ..Claim::default()
    }
}

async fn opened(location: &Location) -> Ledger {
    let ledger = Ledger::new(location.clone());
    // SQLite can refuse one of two creators at once.
    while let Err(error) = ledger.create().await {
        assert!(error.to_string().contains("locked"), "{error}");
    }
    ledger
        .run_everywhere(&SetSite(Site {
            label: "label".into(),
            ..Site::default()
        }))
        .await
        .unwrap();
    ledger.run_everywhere(&SetState(State::Open)).await.unwrap();
    ledger
}

/// A busy machine may outlast a call's patience.
async fn insist<T: Operation>(ledger: &Ledger, operation: T) -> T::Output {
    loop {
        match ledger.run(&operation).await {
            Ok(output) => return output,
            Err(error) => assert!(
                !matches!(error, Error::Refused(_)) && !error.to_string().contains("deadlock"),
                "{error}"
            ),
        }
    }
}

async fn races_have_one_winner(location: Location) {
    let backends = join_all([(); 4].map(|()| opened(&location))).await;
    let drivers: Vec<_> = (0..20).map(|n| format!("driver {n}")).collect();
    for round in 0..10_u64 {
        let delivery = &round.to_string();
        let races = drivers.iter().map(async |driver| {
            let claims = (backends.iter().zip(0..))
                .map(|(ledger, digest)| insist(ledger, claim(driver, delivery, digest)));
            let bar = Bar(PhotoKey {
                driver: driver.clone(),
                item: delivery.into(),
                key: claim(driver, delivery, 0).key,
            });
            let (claims, barred) = tokio::join!(join_all(claims), insist(&backends[1], bar));
            let won = Vec::from_iter(
                claims
                    .iter()
                    .map(|claimed| matches!(claimed, Claimed::New(_) | Claimed::Repeat(_))),
            );
            assert_eq!(won.iter().filter(|won| **won).count(), 1, "{claims:?}");
            assert_ne!(won[0], barred);
        });
        let relays = backends
            .iter()
            .map(|ledger| insist(ledger, NumberEvents { limit: 7 }));
        tokio::join!(join_all(races), join_all(relays));
    }
    insist(&backends[0], NumberEvents { limit: 999 }).await;
    let events = insist(
        &backends[0],
        ReadEvents {
            after: 0,
            limit: 999,
        },
    )
    .await
    .events;
    assert!(events.iter().map(|event| event.number).eq(1..=200));
    assert_eq!(
        events
            .iter()
            .map(|event| &event.key)
            .collect::<HashSet<_>>()
            .len(),
        200
    );
    assert!(drivers.iter().all(|driver| {
        events
            .iter()
            .filter(|event| event.driver == *driver)
            .is_sorted_by_key(|event| &event.item)
    }));

    for backend in 0..100 {
        let revoke = Revoke {
            driver: backend.to_string(),
            sequence: Some(1),
            until_s: 1,
        };
        let renew = Renew {
            backend,
            ..Renew::default()
        };
        let revoking = async {
            let revoked = insist(&backends[0], revoke).await;
            let own = Renew {
                backend: 100,
                ..Renew::default()
            };
            (revoked, insist(&backends[0], own).await.roll)
        };
        let ((revoked, roll), renewed) = tokio::join!(revoking, insist(&backends[1], renew));
        let is_on_the_roll = roll.leases.iter().any(|it| it.backend == backend);
        assert!(is_on_the_roll || renewed.revocations.revocations.contains(&revoked.standing));
    }
}

#[tokio::test]
async fn races_in_sqlite_have_one_winner() {
    let folder = support::new_folder();
    races_have_one_winner(Location::File(folder.path().join("ledger"))).await;
}

#[tokio::test]
#[ignore = "needs PostgreSQL, which e2e/suite.py starts"]
async fn races_in_postgres_have_one_winner() {
    races_have_one_winner(Location::postgres(&support::new_database().await).unwrap()).await;
}

#[tokio::test]
#[ignore = "needs PostgreSQL, which e2e/suite.py starts"]
async fn claims_that_share_their_statements_are_judged_as_each_is_alone() {
    let ledger = opened(&Location::postgres(&support::new_database().await).unwrap()).await;
    let (mut model, mut dice) = (
        Model::open(LedgerId([1; 16]), "label"),
        fastrand::Rng::with_seed(1),
    );
    let revoke = Revoke {
        driver: "0".into(),
        sequence: Some(1),
        until_s: u64::MAX,
    };
    insist(&ledger, revoke.clone()).await;
    model.run(0, &revoke);
    let timeless = |claimed| match claimed {
        Claimed::New(it) => Claimed::New(Photo { at_us: 0, ..it }),
        Claimed::Repeat(it) => Claimed::Repeat(Photo { at_us: 0, ..it }),
        other => other,
    };
    let mut verdicts = HashSet::new();
    for _ in 0..20 {
        let claims = Vec::from_iter((0..30).map(|_| {
            let mut claim = claim(
                &dice.u8(..20).to_string(),
                &dice.u8(..12).to_string(),
                dice.u8(..2),
            );
            claim.quota.stored_bytes = dice.u64(5..15) * Quota::charge(1);
            claim.extras.headers = vec![b'"'; usize::from(claim.digest[0])];
            match dice.u8(..20) {
                0 => claim.label = "another".into(),
                1 => claim.key = Claim::UNWRITTEN.into(),
                _ => {}
            }
            ledger.expect_claim(&claim.driver);
            claim
        }));
        let answers = join_all(claims.iter().map(|it| ledger.run(it))).await;
        for (claim, answer) in claims.iter().zip(answers) {
            let alone = model.run(0, claim);
            verdicts.insert(std::mem::discriminant(&alone));
            assert_eq!(timeless(answer.unwrap()), alone, "{claim:?}");
        }
    }
    assert_eq!(verdicts.len(), 7);
}

#[tokio::test]
#[ignore = "needs PostgreSQL, which e2e/suite.py starts"]
async fn each_part_keeps_to_its_own_drivers() {
    let (first, second) = (support::new_database().await, support::new_database().await);
    let at = |setting: String| Location::postgres(&setting).unwrap();
    let ledger = opened(&at(format!("{first} {second}"))).await;
    let claims: Vec<_> = (0..600)
        .map(|n| claim(&format!("driver {n}"), "d", 1))
        .collect();
    let answers = ledger.run_all(claims.clone()).await.unwrap();
    assert!(
        claims
            .iter()
            .zip(answers)
            .all(|(claim, answer)| matches!(answer, Claimed::New(photo) if photo.key == claim.key))
    );
    let listed = ledger.run_everywhere(&List::default()).await.unwrap();
    assert!(listed[0].len() + listed[1].len() == 600 && listed[0].len().abs_diff(300) < 50);

    let again = claim(&listed[1][0].driver, "d", 2);
    let is_refused = |answer| matches!(answer, Err(Error::Refused(Refusal::OtherPart { .. })));
    assert!(is_refused(ledger.run_on(0, &again).await));
    for wrong in [
        first.clone(),
        second.clone(),
        format!("{second} {first}"),
        format!("{first} {first}"),
    ] {
        assert!(is_refused(Ledger::new(at(wrong)).run(&again).await));
    }

    let unsplit = Ledger::new(at(first.clone()));
    let renew = |publishes| homing_ledger::Renew {
        publishes,
        ..Default::default()
    };
    let (follows, dispatches, list) = (renew(false), renew(true), List::default());
    let answers = tokio::join!(
        unsplit.run(&follows),
        unsplit.run(&dispatches),
        unsplit.run(&list),
        unsplit.run(&again),
    );
    assert!(answers.0.is_ok() && answers.1.is_err() && answers.2.is_err() && is_refused(answers.3));

    let revoke = |sequence, until_s| Revoke {
        driver: again.driver.clone(),
        sequence: Some(sequence),
        until_s,
    };
    // As if a backend had died between the two commits. Even a superseded request finishes its work.
    ledger.run(&revoke(2, 9)).await.unwrap();
    assert!(ledger.revoke(&revoke(1, 0)).await.unwrap().superseded);
    assert_eq!(ledger.run(&again).await, Ok(Claimed::Revoked));
    ledger.revoke(&revoke(3, 0)).await.unwrap();
    assert_eq!(ledger.run(&again).await, Ok(Claimed::Conflict));
}

async fn eventually(
    ledger: &Ledger,
    claim: Claim,
    wanted: impl Fn(Result<Claimed, Error>) -> bool,
) {
    for _ in 0..6000 {
        if wanted(ledger.run(&claim).await) {
            return;
        }
        tokio::time::sleep(std::time::Duration::from_millis(10)).await;
    }
    panic!("the answer stays {:?}", ledger.run(&claim).await);
}

fn copy_folder(from: &Path, to: &Path) {
    std::fs::create_dir(to).unwrap();
    for file in std::fs::read_dir(from).unwrap().map(Result::unwrap) {
        std::fs::copy(file.path(), to.join(file.file_name())).unwrap();
    }
}

#[tokio::test]
async fn a_file_that_is_missing_foreign_or_restored_gives_no_receipt() {
    let root = support::new_folder();
    let [store, backup, away, foreign] =
        ["store", "backup", "away", "foreign"].map(|name| root.path().join(name));
    let rename = |from, to| std::fs::rename(from, to).unwrap();
    std::fs::create_dir(&store).unwrap();
    let location = Location::File(store.join("ledger"));
    let ledger = opened(&location).await;
    copy_folder(&store, &backup);
    assert!(matches!(
        insist(&ledger, claim("ann", "d", 1)).await,
        Claimed::New(_) | Claimed::Repeat(_)
    ));
    let rival = || claim("ann", "d", 2);

    rename(&store, &away);
    std::fs::create_dir(&store).unwrap();
    eventually(&ledger, rival(), |answer| {
        matches!(answer, Err(Error::Refused(Refusal::Missing(_))))
    })
    .await;
    assert_eq!(std::fs::read_dir(&store).unwrap().count(), 0);

    let _other = opened(&location).await;
    eventually(&ledger, rival(), |answer| {
        matches!(answer, Err(Error::Refused(Refusal::OtherLedger { .. })))
    })
    .await;

    rename(&store, &foreign);
    rename(&backup, &store);
    eventually(&ledger, rival(), |answer| answer.is_ok()).await;
    assert_eq!(
        insist(&Ledger::new(location), rival()).await,
        Claimed::Closed(State::Restored)
    );
}

#[tokio::test]
#[ignore = "needs PostgreSQL, which e2e/suite.py starts"]
async fn a_ledger_in_use_can_be_split() {
    let first = support::new_database().await;
    let at = |setting: &str| Location::postgres(setting).unwrap();
    let claims =
        |digest| Vec::from_iter((0..100).map(|n| claim(&format!("driver {n}"), "d", digest)));
    let whole = opened(&at(&first)).await;
    whole.run_all(claims(1)).await.unwrap();
    whole.run(&NumberEvents { limit: 60 }).await.unwrap();
    drop(whole);

    let second = support::copy_database(&first).await;
    let script = |part: &str, parts: &str| {
        include_str!("../../../deploy/split-ledger.sql")
            .replace(":parts", parts)
            .replace(":part", part)
    };
    for (url, part) in [(&first, "1"), (&second, "2"), (&second, "2")] {
        support::administer(url, &script(part, "2")).await.unwrap();
    }
    for (part, parts) in [("1", "1"), ("2", "3"), ("3", "4"), ("6", "4")] {
        assert!(
            support::administer(&second, &script(part, parts))
                .await
                .is_err()
        );
    }

    let split = Ledger::new(at(&format!("{first} {second}")));
    assert_eq!(
        split.run_all(claims(2)).await.unwrap(),
        vec![Claimed::Conflict; 100]
    );
    assert_eq!(
        split
            .run_everywhere(&List::default())
            .await
            .unwrap()
            .concat()
            .len(),
        100
    );
    split
        .run_everywhere(&NumberEvents { limit: 100 })
        .await
        .unwrap();
    let pages = split
        .run_everywhere(&ReadEvents {
            after: 0,
            limit: 100,
        })
        .await
        .unwrap();
    assert_eq!(pages[1].events[0].number, 1);
    let mut keys = Vec::from_iter(
        pages
            .into_iter()
            .flat_map(|page| page.events)
            .map(|event| event.key),
    );
    let mut expected = Vec::from_iter(claims(1).into_iter().map(|claim| claim.key));
    keys.sort();
    expected.sort();
    assert_eq!(keys, expected);
}

#[tokio::test]
#[ignore = "needs PostgreSQL, which e2e/suite.py starts"]
async fn tables_restored_under_an_open_connection_are_noticed() {
    let url = support::new_database().await;
    let ledger = opened(&Location::postgres(&url).unwrap()).await;
    insist(&ledger, claim("ann", "d", 1)).await;
    support::administer(&url, "TRUNCATE homing.photos, homing.witnesses")
        .await
        .unwrap();
    assert_eq!(
        insist(&ledger, claim("ann", "d", 2)).await,
        Claimed::Closed(State::Restored)
    );
}

#[tokio::test]
#[ignore = "needs PostgreSQL, which e2e/suite.py starts"]
async fn a_backend_leaves_a_long_queue_to_join_and_keeps_its_connection() {
    let url = support::new_database().await;
    let ledger = opened(&Location::postgres(&url).unwrap()).await;
    let renewal = |backend| Renew {
        backend,
        ..Renew::default()
    };
    insist(&ledger, renewal(1)).await;
    let (other, connection) =
        tokio_postgres::connect(url.split('?').next().unwrap(), tokio_postgres::NoTls)
            .await
            .unwrap();
    tokio::spawn(connection);
    let connections = async || -> Vec<i32> {
        let query = "SELECT array_agg(pid ORDER BY pid) FROM pg_stat_activity
            WHERE datname = current_database() AND application_name LIKE 'homing %'";
        other.query_one(query, &[]).await.unwrap().get(0)
    };
    let before = connections().await;
    other
        .batch_execute("SELECT pg_advisory_lock(0)")
        .await
        .unwrap();
    let error = ledger.run(&renewal(2)).await.unwrap_err().to_string();
    assert!(error.contains("a long queue"), "{error}");
    assert_eq!(ledger.run(&renewal(1)).await.unwrap().joined, Some(1));
    assert!(connections().await.iter().all(|it| before.contains(it)));
    other
        .batch_execute("SELECT pg_advisory_unlock(0)")
        .await
        .unwrap();
    assert_eq!(insist(&ledger, renewal(2)).await.joined, Some(2));
}

#[tokio::test]
async fn a_full_lane_refuses_nothing_in_another() {
    let silent = std::net::TcpListener::bind("127.0.0.1:0").unwrap();
    let url = format!("postgres://homing@{}/homing", silent.local_addr().unwrap());
    let ledger = Ledger::new(Location::postgres(&url).unwrap());
    let mut waiting = Vec::new();
    let mut is_refused = |lane| {
        let ledger = ledger.in_lane(lane);
        let mut request = Box::pin(async move { ledger.run(&ReadHead).await });
        let answer = (&mut request).now_or_never();
        waiting.push(request);
        answer.is_some_and(|it| it.unwrap_err().to_string().contains("too many requests"))
    };
    let mut taken = 0;
    while !is_refused(Lane::Updates) {
        taken += 1;
        assert!(taken < 10_000);
    }
    assert!(taken >= 1024);
    for lane in [
        Lane::Leases,
        Lane::Revocations,
        Lane::Receipts,
        Lane::Mailboxes,
    ] {
        assert!(!is_refused(lane));
    }
}
