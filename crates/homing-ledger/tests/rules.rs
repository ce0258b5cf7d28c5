//! The same tests, run on the model and on each database.

mod support;

use std::collections::{HashMap, HashSet};

use homing_ledger::*;

const LABEL: &str = "label";

enum Subject {
    Model(Model, u64),
    Real(
        Ledger,
        #[expect(dead_code, reason = "it is kept for its drop")] Option<tempfile::TempDir>,
    ),
}

impl Subject {
    async fn model() -> Self {
        Self::Model(Model::new(LedgerId([1; 16])), 1_800_000_000_000_000)
            .opened()
            .await
    }

    async fn sqlite() -> Self {
        let folder = support::new_folder();
        let ledger = Ledger::new(Location::File(folder.path().join("ledger")));
        ledger.create().await.unwrap();
        Self::Real(ledger, Some(folder)).opened().await
    }

    async fn postgres() -> Self {
        let ledger = Ledger::new(Location::postgres(&support::new_database().await).unwrap());
        ledger.create().await.unwrap();
        Self::Real(ledger, None).opened().await
    }

    async fn opened(mut self) -> Self {
        let head = self.run(ReadHead).await;
        assert_eq!((head.state, head.site), (State::Importing, None));
        self.run(SetSite(site(LABEL))).await;
        self.run(SetState(State::Open)).await;
        self
    }

    async fn run<T: Operation>(&mut self, operation: T) -> T::Output {
        match self {
            Self::Model(model, now_us) => {
                *now_us += 1000;
                model.run(*now_us, &operation)
            }
            Self::Real(ledger, _) => ledger.run(&operation).await.unwrap(),
        }
    }

    async fn events(&mut self) -> Vec<Event> {
        self.run(NumberEvents { limit: 1000 }).await;
        self.run(ReadEvents {
            after: 0,
            limit: 1000,
        })
        .await
        .events
    }
}

fn site(label: &str) -> Site {
    Site {
        label: label.into(),
        label_written: "then".into(),
        bucket: "photos".into(),
        endpoints: vec!["http://a".into(), "http://b".into()],
    }
}

fn claim(delivery: &str, digest: u8, key: &str) -> Claim {
    Claim {
        driver: "ann".into(),
        item: delivery.into(),
        digest: [digest; 32],
        bytes: 100,
        key: key.into(),
        label: LABEL.into(),
        token_expiry_s: 1000,
        ..Claim::default()
    }
}

fn at(delivery: &str, key: &str) -> PhotoKey {
    PhotoKey {
        driver: "ann".into(),
        item: delivery.into(),
        key: key.into(),
    }
}

fn old_photo(driver: &str, delivery: &str, at_us: u64) -> Photo {
    Photo {
        driver: driver.into(),
        item: delivery.into(),
        bytes: 100,
        key: format!("v1/{driver}/{delivery}"),
        at_us,
        ..Photo::default()
    }
}

fn revoke(sequence: Option<u64>, until_s: u64) -> Revoke {
    Revoke {
        driver: "ann".into(),
        sequence,
        until_s,
    }
}

fn renew(backend: u64) -> Renew {
    Renew {
        backend,
        name: format!("backend {backend}"),
        ..Renew::default()
    }
}

/// The members, the lapsed and the unannounced, once the roll has taken these changes.
fn lists(roll: &mut Roll, renewed: &Renewed) -> [Vec<u64>; 3] {
    assert!(roll.apply(&renewed.roll));
    [&roll.members, &roll.lapsed, &roll.unannounced].map(|it| it.keys().copied().collect())
}

async fn each_item_of_a_delivery_keeps_its_own_headers_and_small_body(mut ledger: Subject) {
    let item = |name: &str, headers: &str, key| Claim {
        item: ItemId {
            delivery: "a".into(),
            name: name.into(),
        },
        extras: Extras {
            headers: headers.into(),
            body: (name == "note").then(|| vec![0, 255]),
        },
        ..claim("", 1, key)
    };
    let claims = [
        item("", "", "k1"),
        claim("a\0note", 2, "k2"),
        item("door", "h", "k3"),
        item("note", "h", "k4"),
    ];
    for claim in &claims {
        assert!(matches!(ledger.run(claim.clone()).await, Claimed::New(_)));
    }
    assert!(matches!(
        ledger.run(item("note", "h", "k5")).await,
        Claimed::Repeat(_)
    ));
    assert_eq!(
        ledger.run(item("note", "other", "k6")).await,
        Claimed::Conflict
    );
    let mut list = List {
        driver: Some("ann".into()),
        limit: 1,
        ..List::default()
    };
    for (claim, event) in claims.iter().zip(ledger.events().await) {
        list.after = ledger.run(list.clone()).await.pop();
        assert_eq!(list.after.as_ref().unwrap().item, claim.item);
        assert_eq!(
            (&event.item, event.extras.as_ref()),
            (&claim.item, Some(&claim.extras))
        );
    }
    let (photo, forget) = (list.after.unwrap().photo_key(), false);
    assert!(ledger.run(Erase { photo, forget }).await);
    assert_eq!(ledger.events().await[3].extras, None);
}

async fn pieces_take_quota_until_their_draft_ends(mut ledger: Subject) {
    let draft = |number| DraftId {
        driver: "ann".into(),
        number,
    };
    let two = 2 * Quota::charge(100);
    let add = |number, start, quota| AddPiece {
        draft: draft(number),
        item: "a".into(),
        piece: Piece {
            start,
            bytes: 100,
            key: format!("{number}.{start}"),
        },
        token_expiry_s: 1000,
        quota,
    };
    for (number, stored_bytes, daily_bytes) in
        [(1, two, u64::MAX), (u64::MAX, u64::MAX, two), (3, two, two)]
    {
        let quota = Quota {
            stored_bytes,
            daily_bytes,
        };
        use Added::*;
        for (start, added) in [
            (100, Lost),
            (0, Recorded),
            (0, Recorded),
            (101, Lost),
            (50, Recorded),
            (150, Refused),
        ] {
            assert_eq!(
                ledger.run(add(number, start, quota)).await,
                added,
                "{start}"
            );
        }
        assert_eq!(
            ledger
                .run(Claim {
                    quota,
                    ..claim("b", 1, "k")
                })
                .await,
            Claimed::OverQuota
        );
        ledger.run(ForgetDraft(draft(number))).await;
        let pieces = ledger.run(ReadDraft(draft(number))).await;
        assert_eq!(pieces, [0, 50].map(|start| add(number, start, quota).piece));
        assert!(matches!(
            ledger.run(ListDrafts::default()).await[..],
            [Draft {
                bytes: 150,
                has_ended: false,
                ..
            }]
        ));
        for _ in 0..2 {
            assert_eq!(ledger.run(TakeDueDraft).await, None);
            assert_eq!(ledger.run(EndDraft(draft(number))).await, pieces);
        }
        assert_eq!(ledger.run(ReadDraft(draft(number))).await, []);
        assert_eq!(ledger.run(add(number, 150, quota)).await, Lost);
        ledger.run(ForgetDraft(draft(number))).await;
    }
    ledger.run(revoke(None, 1000)).await;
    assert_eq!(
        ledger.run(add(4, 0, Quota::default())).await,
        Added::Refused
    );
    assert_eq!(ledger.run(ListDrafts::default()).await, []);
}

async fn a_delivery_takes_one_photo_and_one_event(mut ledger: Subject) {
    let origin = Origin {
        backend: u64::MAX,
        note: b"note".to_vec(),
    };
    let first = Claim {
        origin: origin.clone(),
        ..claim("d", 1, "k1")
    };
    let Claimed::New(photo) = ledger.run(first.clone()).await else {
        panic!()
    };
    assert_eq!((photo.key.as_str(), photo.bytes), ("k1", 100));
    assert!(photo.at_us > 1_700_000_000_000_000);
    assert_eq!(ledger.run(first).await, Claimed::Repeat(photo.clone()));
    assert_eq!(
        ledger.run(claim("d", 1, "k2")).await,
        Claimed::Repeat(photo.clone())
    );
    assert_eq!(ledger.run(claim("d", 2, "k3")).await, Claimed::Conflict);
    let Photo {
        driver,
        item,
        digest,
        bytes,
        key,
        at_us,
        ..
    } = photo;

    assert_eq!(
        ledger.events().await,
        [Event {
            number: 1,
            epoch: 1,
            driver,
            item,
            extras: Some(Extras::default()),
            digest,
            bytes,
            key,
            at_us,
            origin,
            backend_number: 1
        }]
    );
}

async fn names_stay_text(mut ledger: Subject) {
    for name in [
        "",
        "a\0b",
        "'; DROP TABLE photos; --",
        "\\x41",
        ":now $1",
        "12",
        "é\n",
    ] {
        let odd = Claim {
            driver: name.into(),
            ..claim(name, 1, name)
        };
        assert!(matches!(ledger.run(odd).await, Claimed::New(_)), "{name:?}");
        let listed = ledger
            .run(List {
                driver: Some(name.into()),
                ..List::default()
            })
            .await;
        assert_eq!(
            listed
                .iter()
                .map(|photo| &photo.item.delivery)
                .collect::<Vec<_>>(),
            [name]
        );
    }
}

async fn only_an_open_ledger_of_this_store_gives_receipts(mut ledger: Subject) {
    ledger.run(SetSite(site("moved"))).await;
    assert_eq!(ledger.run(ReadHead).await.site, Some(site("moved")));
    assert_eq!(ledger.run(claim("d", 1, "k")).await, Claimed::WrongStore);
    ledger.run(SetSite(site(LABEL))).await;
    for state in [State::Importing, State::Restored] {
        ledger.run(SetState(state)).await;
        assert_eq!(ledger.run(claim("d", 1, "k")).await, Claimed::Closed(state));
    }
    assert_eq!(ledger.run(SetState(State::Open)).await, State::Restored);
    let epoch = ledger.run(AcceptLoss).await;
    assert!(epoch > 1 && ledger.run(AcceptLoss).await > epoch);
    assert_eq!(ledger.run(SetState(State::Open)).await, State::Open);
    assert!(matches!(
        ledger.run(claim("d", 1, "k")).await,
        Claimed::New(_)
    ));
}

async fn a_barred_key_is_never_claimed(mut ledger: Subject) {
    assert!(ledger.run(Bar(at("d", "k1"))).await);
    assert_eq!(ledger.run(claim("d", 1, "k1")).await, Claimed::Barred);
    assert!(matches!(
        ledger.run(claim("d", 1, "k2")).await,
        Claimed::New(_)
    ));
    assert_eq!(
        ledger
            .run(vec![Bar(at("d", "k1")), Bar(at("d", "k2"))])
            .await,
        [true, false]
    );
    assert!(matches!(
        ledger.run(claim("d", 1, "k2")).await,
        Claimed::Repeat(_)
    ));
}

async fn erasing_keeps_the_digest_and_frees_the_quota(mut ledger: Subject) {
    let quota = Quota {
        stored_bytes: Quota::charge(150),
        ..Quota::default()
    };
    let limited = |delivery, key| Claim {
        quota,
        ..claim(delivery, 1, key)
    };
    assert!(matches!(
        ledger.run(limited("a", "k1")).await,
        Claimed::New(_)
    ));
    assert_eq!(ledger.run(limited("b", "k2")).await, Claimed::OverQuota);
    assert!(matches!(
        ledger.run(limited("a", "k3")).await,
        Claimed::Repeat(_)
    ));
    let erase = |key, forget| Erase {
        photo: at("a", key),
        forget,
    };
    assert_eq!(
        ledger
            .run(vec![
                erase("other", true),
                erase("k1", false),
                erase("k1", false)
            ])
            .await,
        [false, true, false]
    );
    assert!(ledger.run(Bar(at("a", "k1"))).await);
    assert!(
        matches!(ledger.run(claim("a", 1, "k1")).await, Claimed::Repeat(photo) if photo.erased)
    );
    assert_eq!(ledger.run(claim("a", 2, "k4")).await, Claimed::Conflict);
    assert!(matches!(
        ledger.run(limited("b", "k2")).await,
        Claimed::New(_)
    ));

    assert!(!ledger.run(erase("k1", true)).await);
    assert_eq!(
        ledger
            .run(Get {
                driver: "ann".into(),
                item: "a".into()
            })
            .await,
        None
    );
    assert_eq!(ledger.run(claim("a", 1, "k1")).await, Claimed::Barred);
    assert_eq!(ledger.run(limited("a", "k4")).await, Claimed::OverQuota);
    assert!(matches!(
        ledger.run(claim("a", 2, "k4")).await,
        Claimed::New(_)
    ));
}

async fn an_import_can_be_repeated_and_is_hashed_later(mut ledger: Subject) {
    let photo = old_photo("ann", "d", 5);
    let import = Import {
        photo: photo.clone(),
        announce: false,
    };
    let rival = Import {
        photo: Photo {
            key: "rival".into(),
            ..photo.clone()
        },
        announce: true,
    };
    assert_eq!(
        ledger
            .run(vec![import.clone(), import.clone(), rival])
            .await,
        vec![Some(photo.clone()); 3]
    );
    assert_eq!(
        ledger.run(claim("d", 1, "k")).await,
        Claimed::Undigested(photo.clone())
    );
    assert_eq!(ledger.events().await, []);
    let set = |digest| SetDigest {
        photo: photo.photo_key(),
        digest: [digest; 32],
        announce: Some(Origin::default()),
    };
    ledger.run(vec![set(1), set(2)]).await;
    assert!(
        matches!(ledger.run(claim("d", 1, "k")).await, Claimed::Repeat(held) if held.key == photo.key)
    );
    assert_eq!(ledger.events().await.len(), 1);
    let quota = Quota {
        stored_bytes: 2 * Quota::charge(100),
        ..Quota::default()
    };
    assert!(matches!(
        ledger
            .run(Claim {
                quota,
                ..claim("e", 1, "k")
            })
            .await,
        Claimed::New(_)
    ));
    assert_eq!(
        ledger
            .run(Claim {
                quota,
                ..claim("f", 1, "l")
            })
            .await,
        Claimed::OverQuota
    );
    ledger
        .run(Erase {
            photo: photo.photo_key(),
            forget: true,
        })
        .await;
    assert_eq!(ledger.run(import).await, None);
}

async fn a_good_copy_replaces_a_missing_photo(mut ledger: Subject) {
    ledger.run(claim("d", 1, "k1")).await;
    ledger.run(Bar(at("d", "barred"))).await;
    for (new_key, digest, held) in [
        ("k2", 2, "k1"),
        ("barred", 1, "k1"),
        ("k2", 1, "k2"),
        ("k3", 1, "k2"),
    ] {
        let replace = ReplaceKey {
            old: at("d", "k1"),
            new_key: new_key.into(),
            digest: [digest; 32],
            origin: Origin::default(),
        };
        assert_eq!(ledger.run(replace).await.unwrap().key, held);
    }
    assert_eq!(ledger.run(claim("d", 1, "k1")).await, Claimed::Barred);
    let keys: Vec<_> = ledger
        .events()
        .await
        .into_iter()
        .map(|event| event.key)
        .collect();
    assert_eq!(keys, ["k1", "k2"]);
}

async fn pages_list_each_photo_once(mut ledger: Subject) {
    let mut photos = Vec::new();
    for driver in ["ann", "bob"] {
        photos.extend((0..10).map(|n| old_photo(driver, &format!("d{n}"), n % 4)));
    }
    ledger
        .run(
            photos
                .iter()
                .map(|photo| Import {
                    photo: photo.clone(),
                    announce: false,
                })
                .collect::<Vec<_>>(),
        )
        .await;
    for driver in [Some("bob".to_owned()), None] {
        let mut list = List {
            driver: driver.clone(),
            since_us: 1,
            before_us: 3,
            after: None,
            limit: 3,
        };
        let mut listed = Vec::new();
        while let page @ [.., last] = &ledger.run(list.clone()).await[..] {
            listed.extend_from_slice(page);
            list.after = Some(last.clone());
        }
        let mut expected = photos.clone();
        expected.retain(|photo| {
            (1..3).contains(&photo.at_us)
                && driver.as_ref().is_none_or(|name| *name == photo.driver)
        });
        if driver.is_none() {
            expected.sort_by_key(|photo| photo.at_us);
        }
        assert_eq!(listed, expected);
    }
}

async fn events_have_no_gap_and_stay_until_published(mut ledger: Subject) {
    for n in 0..5 {
        let origin = Origin {
            backend: n % 2,
            note: Vec::new(),
        };
        ledger
            .run(Claim {
                origin,
                ..claim(&format!("d{n}"), 1, &format!("k{n}"))
            })
            .await;
    }
    let cursors = ledger.run(vec![NumberEvents { limit: 3 }; 2]).await;
    assert!(
        cursors
            .iter()
            .map(|cursor| (cursor.numbered, cursor.pending))
            .eq([(3, true), (5, false)])
    );
    let mark = |epoch, version, published| MarkRelay {
        epoch,
        version,
        published,
        note: vec![version as u8],
    };
    let marks = vec![
        mark(1, 0, 3),
        mark(1, 0, 4),
        mark(2, 1, 4),
        mark(1, 1, 2),
        mark(1, 2, 6),
    ];
    assert_eq!(ledger.run(marks).await, [true, false, false, true, true]);
    let EventPage { events, cursor } = ledger.run(ReadEvents { after: 0, limit: 9 }).await;
    assert_eq!(
        (cursor.published, cursor.version, cursor.note),
        (3, 3, vec![2])
    );
    let numbers = events.iter().map(|event| {
        (
            event.number,
            event.backend_number,
            event.item.delivery.clone(),
        )
    });
    assert!(numbers.eq((0..5).map(|n| (n + 1, n / 2 + 1, format!("d{n}")))));
    let trim = |before_us, limit| TrimEvents { before_us, limit };
    let trims = vec![
        trim(events[0].at_us, 9),
        trim(u64::MAX, 1),
        trim(u64::MAX, u64::MAX),
        trim(u64::MAX, 9),
    ];
    assert_eq!(ledger.run(trims).await, [0, 1, 2, 0]);
    let page = ledger.run(ReadEvents { after: 0, limit: 1 }).await;
    assert_eq!((page.events[0].number, page.cursor.trimmed), (4, 3));

    ledger.run(mark(1, 3, 5)).await;
    assert_eq!(ledger.run(trim(u64::MAX, 9)).await, 2);
    ledger.run(claim("last", 1, "last")).await;
    assert_eq!(ledger.run(trim(u64::MAX, 9)).await, 0);
    ledger.run(SetState(State::Restored)).await;
    assert_eq!(ledger.events().await, []);
    let epoch = ledger.run(AcceptLoss).await;
    assert!(
        matches!(&ledger.events().await[..], [event] if (event.number, event.epoch) == (6, epoch))
    );
}

async fn events_that_no_relay_has_ever_come_for_can_be_trimmed(mut ledger: Subject) {
    for name in ["a", "b", "c"] {
        ledger.run(claim(name, 1, name)).await;
    }
    let trim = |before_us, limit| TrimEvents { before_us, limit };
    let trims = vec![trim(0, 9), trim(u64::MAX, 2)];
    assert_eq!(ledger.run(trims).await, [0, 2]);
    let events = ledger.events().await;
    assert!(matches!(&events[..], [event] if (event.number, &*event.item.delivery) == (1, "c")));
}

async fn the_greatest_revocation_stands(mut ledger: Subject) {
    ledger.run(claim("d", 1, "k")).await;
    let first = ledger.run(revoke(Some(5), 1000)).await;
    assert!(!first.superseded);
    assert_eq!(ledger.run(revoke(Some(5), 1000)).await, first);
    assert_eq!(ledger.run(claim("d", 1, "k")).await, Claimed::Revoked);
    assert!(matches!(
        ledger
            .run(Claim {
                token_expiry_s: 1001,
                ..claim("e", 1, "l")
            })
            .await,
        Claimed::New(_)
    ));
    for late in [revoke(Some(4), 0), revoke(Some(5), 0)] {
        assert_eq!(
            ledger.run(late).await,
            Revoked {
                superseded: true,
                ..first.clone()
            }
        );
    }
    assert!(ledger.run(revoke(None, 0)).await.superseded);
    let picked = ledger.run(revoke(None, u64::MAX)).await.standing.sequence;
    assert!(picked > 1_700_000_000_000_000);
    ledger.run(revoke(Some(picked + 1), 0)).await;
    assert!(matches!(
        ledger
            .run(Claim {
                token_expiry_s: 0,
                ..claim("f", 1, "m")
            })
            .await,
        Claimed::New(_)
    ));
    ledger.run(revoke(Some(u64::MAX - 1), 0)).await;
    let last = ledger.run(revoke(None, u64::MAX)).await;
    assert_eq!((last.standing.sequence, last.superseded), (u64::MAX, false));
    assert!(ledger.run(revoke(None, 0)).await.superseded);
    assert_eq!(
        ledger
            .run(Claim {
                token_expiry_s: u64::MAX,
                ..claim("g", 1, "n")
            })
            .await,
        Claimed::Revoked
    );
}

async fn revocations_come_in_pages(mut ledger: Subject) {
    let all = (0..600).map(|n| Revoke {
        driver: format!("driver {n}"),
        sequence: Some(1),
        until_s: 1,
    });
    ledger.run(all.collect::<Vec<_>>()).await;
    let first = ledger.run(renew(1)).await.revocations;
    let rest = ledger
        .run(ReadRevocations {
            after: first.revision,
            epoch: first.epoch,
        })
        .await;
    assert_eq!(
        (
            first.more,
            rest.more,
            first.revocations.len() + rest.revocations.len()
        ),
        (true, false, 600)
    );
    let standing = ledger.run(revoke(Some(1), 7)).await.standing;
    let caught_up = Renew {
        epoch: rest.epoch,
        revision: rest.revision,
        ..renew(1)
    };
    assert_eq!(
        ledger.run(caught_up.clone()).await.revocations.revocations,
        [standing]
    );
    ledger.run(AcceptLoss).await;
    assert_eq!(
        ledger.run(caught_up).await.revocations.revocations,
        first.revocations
    );
}

async fn a_lease_lapses_only_at_the_count_that_was_watched(mut ledger: Subject) {
    let first = ledger.run(renew(u64::MAX)).await;
    let watcher = ledger.run(renew(2)).await;
    let mut roll = Roll::default();
    assert_eq!(lists(&mut roll, &watcher)[0], [2, u64::MAX]);
    assert_eq!((first.joined, watcher.joined), (Some(1), Some(2)));
    let steady = Renew {
        epoch: 1,
        roll_version: roll.version,
        quiet_us: 3_600_000_000,
        ..renew(u64::MAX)
    };
    let renewed = ledger.run(steady.clone()).await;
    assert_eq!(
        (renewed.roll.leases, renewed.joined, renewed.quiet),
        (vec![], Some(1), vec![])
    );
    assert!(!ledger.run(Lapse(watcher.quiet[0])).await);

    let quiet = ledger.run(renew(2)).await.quiet[0];
    assert_eq!(ledger.run(vec![Lapse(quiet); 2]).await, [true; 2]);
    ledger.run(revoke(Some(1), 1)).await;
    let listed = lists(&mut roll, &ledger.run(renew(2)).await);
    assert_eq!(
        (roll.version, listed),
        (3, [vec![2], vec![u64::MAX], vec![]])
    );
    let back = ledger.run(steady).await;
    assert_eq!(
        (back.joined, back.revocations.revocations.len()),
        (Some(4), 1)
    );
    assert_eq!(lists(&mut roll, &back), [vec![2, u64::MAX], vec![], vec![]]);
    assert!(!ledger.run(Lapse(quiet)).await);
}

async fn renewals_tell_what_the_others_have(mut ledger: Subject) {
    ledger.run(vec![renew(1), renew(2)]).await;
    let revision = ledger.run(revoke(Some(1), 1)).await.revision;
    let applied = |backend, epoch| Renew {
        epoch,
        revision,
        ..renew(backend)
    };
    let renewals = ledger
        .run(vec![applied(1, 1), applied(2, 9), applied(2, 1)])
        .await;
    assert!(
        renewals
            .iter()
            .map(|renewed| renewed.roll.least_applied)
            .eq([0, 0, revision])
    );
    let noted = ledger
        .run(Renew {
            note: 7,
            roll_version: 2,
            ..applied(1, 1)
        })
        .await;
    assert_eq!((noted.joined, noted.roll.leases[0].note), (Some(1), 7));
}

async fn a_mailbox_is_bounded_and_comes_in_pages(mut ledger: Subject) {
    let keep = |slot: u64, sequence| Keep {
        driver: "ann".into(),
        id: KeptId {
            sequence,
            slot,
            has_key: true,
            sender: Some(1),
        },
        body: vec![0; 65_536],
        for_us: 3_600_000_000,
    };
    ledger
        .run(Keep {
            for_us: 0,
            ..keep(99, 0)
        })
        .await;
    for sequence in 0..64 {
        assert_eq!(ledger.run(keep(!sequence, sequence)).await, Kept::Yes);
    }
    let tries = vec![keep(7, 64), keep(!5, 5), keep(!5, u64::MAX), keep(!5, 6)];
    assert_eq!(
        ledger.run(tries).await,
        [Kept::Full, Kept::Yes, Kept::Yes, Kept::Superseded]
    );
    ledger.run(ClearExpired).await;
    let (mut read, mut answered, mut pages) = (Vec::new(), Vec::new(), 0);
    while pages == 0 || !answered.is_empty() {
        let page = ledger
            .run(Collect {
                driver: "ann".into(),
                answered,
            })
            .await;
        answered = Vec::from_iter(page.updates.iter().map(|it| it.0));
        read.extend(answered.iter().map(|it| it.sequence));
        assert!(page.more || read.len() == 64);
        pages += 1;
    }
    assert!(pages > 8 && read.into_iter().eq((0..5).chain(6..64).chain([u64::MAX])));
}

async fn a_key_keeps_its_highest_sequence(mut ledger: Subject) {
    let driver = || "ann".to_owned();
    let id = |slot, sequence| KeptId {
        sequence,
        slot,
        has_key: true,
        sender: Some(u64::MAX),
    };
    let keep = |id, for_us| Keep {
        driver: driver(),
        id,
        body: vec![1],
        for_us,
    };
    let collect = |answered| Collect {
        driver: driver(),
        answered,
    };
    let hour = 3_600_000_000;
    // The replacement is read from the mailbox, expires there, or is read at once.
    let first = vec![
        keep(id(0, 2), hour),
        keep(id(1, 2), 0),
        keep(id(2, 1), hour),
    ];
    ledger.run(first).await;
    ledger
        .run(Retire {
            driver: driver(),
            id: id(2, 2),
        })
        .await;
    assert_eq!(ledger.run(collect(vec![id(0, 2)])).await.updates, []);
    ledger.run(ClearExpired).await;
    for slot in 0..3 {
        let asked = [1, 2].map(|it| IsReplaced {
            driver: driver(),
            id: id(slot, it),
        });
        assert_eq!(ledger.run(Vec::from(asked)).await, [true, false]);
        let tries = Vec::from([1, 3].map(|it| keep(id(slot, it), hour)));
        assert_eq!(ledger.run(tries).await, [Kept::Superseded, Kept::Yes]);
    }
    let page = ledger.run(collect(Vec::new())).await;
    assert_eq!(page.updates, [0, 1, 2].map(|it| (id(it, 3), vec![1])));

    // Each stays replaced however many follow it, and another key has an order of its own.
    ledger
        .run(Vec::from_iter((4..80).map(|it| keep(id(0, it), 2 * hour))))
        .await;
    ledger.run(ClearExpired).await;
    let tries = Vec::from([0, 1, 2, 9].map(|slot| keep(id(slot, 2), hour)));
    let kept = ledger.run(tries).await;
    assert_eq!(
        (&kept[..3], kept[3]),
        (&[Kept::Superseded; 3][..], Kept::Yes)
    );

    // One that found no room replaces nothing.
    let large = Keep {
        body: vec![0; 4 << 20],
        ..keep(id(3, 2), hour)
    };
    assert_eq!(ledger.run(large).await, Kept::Full);
    assert_eq!(ledger.run(keep(id(3, 1), hour)).await, Kept::Yes);
}

async fn a_goodbye_is_final(mut ledger: Subject) {
    ledger.run(renew(1)).await;
    ledger
        .run(Vec::from([1, 2].map(|backend| Goodbye {
            backend,
            owes_events: false,
        })))
        .await;
    for backend in [1, 2] {
        let late = ledger.run(renew(backend)).await;
        assert_eq!(
            (late.joined, lists(&mut Roll::default(), &late)),
            Default::default()
        );
    }
}

async fn a_copy_that_takes_only_changes_equals_the_whole_roll(mut ledger: Subject) {
    let (mut random, mut copy) = (fastrand::Rng::with_seed(1), Roll::default());
    let mut longest = [0; 3];
    for step in 0..300 {
        let backend = random.u64(1..6) + step / 10;
        let whole = ledger.run(renew(0)).await;
        if random.bool() {
            let changes = ledger
                .run(Renew {
                    roll_version: copy.version,
                    ..renew(0)
                })
                .await;
            let listed = lists(&mut copy, &changes);
            assert_eq!(listed, lists(&mut Roll::default(), &whole));
            longest = std::array::from_fn(|it| listed[it].len().max(longest[it]));
        }
        match (
            random.u8(..8),
            random.choice(whole.quiet),
            copy.unannounced.values().next(),
        ) {
            (0, ..) => {
                ledger
                    .run(Goodbye {
                        backend,
                        owes_events: random.bool(),
                    })
                    .await
            }
            (1 | 2, Some(quiet), _) => assert!(ledger.run(Lapse(quiet)).await),
            (
                3,
                _,
                Some(&Lease {
                    backend, joined, ..
                }),
            ) => ledger.run(Announced { backend, joined }).await,
            _ => {
                _ = ledger
                    .run(Renew {
                        note: random.u8(..2).into(),
                        publishes: true,
                        ..renew(backend)
                    })
                    .await
            }
        }
    }
    assert!(longest.iter().all(|&it| it > 1));
}

#[test]
fn a_copy_of_the_roll_that_a_restore_has_left_behind_starts_again() {
    let mut ledger = Model::open(LedgerId([1; 16]), LABEL);
    let (mut backup, mut copy) = (ledger.clone(), Roll::default());
    assert!(copy.apply(&ledger.run(0, &renew(1)).roll));
    backup.run(0, &renew(2));
    let mut read = |copy: &Roll| {
        backup.run(
            0,
            &Renew {
                roll_version: copy.version,
                ..renew(1)
            },
        )
    };
    let changes = read(&copy);
    assert!(!copy.apply(&changes.roll));
    let whole = read(&copy);
    assert_eq!(lists(&mut copy, &whole)[0], [1, 2]);
}

/// Keys are few and are used again and again, as if by backends that wake at any time.
async fn no_order_of_requests_loses_or_doubles_a_photo(mut ledger: Subject) {
    for seed in 0..20 {
        let (mut random, driver) = (fastrand::Rng::with_seed(seed), format!("driver {seed}"));
        let (mut deleted, mut digests) = (HashSet::new(), HashMap::new());
        let list = List {
            driver: Some(driver.clone()),
            ..List::default()
        };
        let mut photos: Vec<Photo> = Vec::new();
        for _ in 0..40 {
            let (delivery, digest) = (random.u8(..4).to_string(), random.u8(..2));
            let [key, other] =
                [(); 2].map(|()| format!("{driver}/{delivery}/{digest}.{}", random.u8(..3)));
            let photo = PhotoKey {
                driver: driver.clone(),
                item: delivery.clone().into(),
                key: key.clone(),
            };
            match random.u8(..6) {
                0 => deleted.extend(ledger.run(Bar(photo)).await.then_some(key)),
                1 => {
                    let forget = random.bool();
                    ledger.run(Erase { photo, forget }).await;
                    if forget && photos.iter().any(|held| held.key == key) {
                        digests.remove(&delivery);
                    }
                    deleted.insert(key);
                }
                2 => {
                    let replace = ReplaceKey {
                        old: photo,
                        new_key: other,
                        digest: [digest; 32],
                        origin: Origin::default(),
                    };
                    ledger.run(replace).await;
                }
                _ => {
                    let quota = Quota {
                        stored_bytes: 2 * Quota::charge(100),
                        ..Quota::default()
                    };
                    let is_full = photos.iter().filter(|held| !held.erased).count() == 2;
                    match ledger
                        .run(Claim {
                            driver: driver.clone(),
                            quota,
                            ..claim(&delivery, digest, &key)
                        })
                        .await
                    {
                        Claimed::New(_) => {
                            assert!(digests.insert(delivery, digest).is_none() && !is_full)
                        }
                        Claimed::Repeat(_) => assert_eq!(digests[&delivery], digest),
                        Claimed::Conflict => assert_ne!(digests[&delivery], digest),
                        Claimed::OverQuota => assert!(is_full),
                        other => assert_eq!(other, Claimed::Barred),
                    }
                }
            }
            photos = ledger.run(list.clone()).await;
            assert_eq!(photos.len(), digests.len(), "seed {seed}");
            assert!(
                photos
                    .iter()
                    .all(|held| held.erased || !deleted.contains(&held.key)),
                "seed {seed}"
            );
        }
    }
}

macro_rules! suite {
    ($($test:ident),* $(,)?) => {$(
        mod $test {
            use super::Subject;

            #[tokio::test]
            async fn model() {
                super::$test(Subject::model().await).await;
            }

            #[tokio::test]
            async fn sqlite() {
                super::$test(Subject::sqlite().await).await;
            }

            #[tokio::test]
            #[ignore = "needs PostgreSQL, which e2e/suite.py starts"]
            async fn postgres() {
                super::$test(Subject::postgres().await).await;
            }
        }
    )*};
}

suite!(
    a_delivery_takes_one_photo_and_one_event,
    each_item_of_a_delivery_keeps_its_own_headers_and_small_body,
    pieces_take_quota_until_their_draft_ends,
    names_stay_text,
    only_an_open_ledger_of_this_store_gives_receipts,
    a_barred_key_is_never_claimed,
    erasing_keeps_the_digest_and_frees_the_quota,
    an_import_can_be_repeated_and_is_hashed_later,
    a_good_copy_replaces_a_missing_photo,
    pages_list_each_photo_once,
    events_have_no_gap_and_stay_until_published,
    events_that_no_relay_has_ever_come_for_can_be_trimmed,
    the_greatest_revocation_stands,
    revocations_come_in_pages,
    a_lease_lapses_only_at_the_count_that_was_watched,
    renewals_tell_what_the_others_have,
    a_goodbye_is_final,
    a_mailbox_is_bounded_and_comes_in_pages,
    a_key_keeps_its_highest_sequence,
    a_copy_that_takes_only_changes_equals_the_whole_roll,
    no_order_of_requests_loses_or_doubles_a_photo,
);

#[test]
fn the_daily_quota_starts_again_each_day() {
    const DAY_US: u64 = 86_400_000_000;
    let mut ledger = Model::open(LedgerId([1; 16]), LABEL);
    let quota = Quota {
        daily_bytes: 2 * Quota::charge(100),
        ..Quota::default()
    };
    let accepted = [0, 1, DAY_US - 1, DAY_US, DAY_US + 1, DAY_US + 2].map(|now_us| {
        let name = now_us.to_string();
        ledger.run(
            now_us,
            &Claim {
                quota,
                ..claim(&name, 1, &name)
            },
        ) != Claimed::OverQuota
    });
    assert_eq!(accepted, [true, true, false, true, true, false]);
}

#[test]
fn a_clone_of_the_model_is_a_backup() {
    let mut ledger = Model::open(LedgerId([1; 16]), LABEL);
    ledger.run(0, &claim("a", 1, "k1"));
    let mut backup = ledger.clone();
    ledger.run(0, &claim("b", 1, "k2"));
    assert_eq!(backup.run(0, &List::default()).len(), 1);
}

#[test]
fn a_bar_outlasts_its_row_whatever_the_clock_shows() {
    let (mut model, mut random) = (
        Model::open(LedgerId([1; 16]), LABEL),
        fastrand::Rng::with_seed(1),
    );
    let fresh =
        |model: &mut Model, n| format!("k{}", key_ending(model.run(0, &ReadHead).age, 0, n));
    let mut keys = Vec::new();
    for n in 0..1000 {
        keys.push(fresh(&mut model, n));
        assert!(model.run(random.u64(..1 << 50), &Bar(at("d", &keys[n as usize]))));
        let late = claim("d", 1, &keys[random.usize(..keys.len())]);
        assert_eq!(model.run(0, &late), Claimed::Barred);
    }
    let new = claim("d", 1, &fresh(&mut model, 1000));
    assert!(matches!(model.run(0, &new), Claimed::New(_)));

    // Only a row stops an import.
    keys.retain(|key| {
        let photo = Photo {
            key: key.clone(),
            ..old_photo("ann", key, 1)
        };
        let announce = false;
        model.run(0, &Import { photo, announce }).is_none()
    });
    assert!((200..=240).contains(&keys.len()), "{}", keys.len());
}

#[test]
fn a_bar_outlasts_its_bytes_and_no_more() {
    let mut model = Model::open(LedgerId([1; 16]), LABEL);
    let (key, mut now) = (format!("k{}", key_ending(0, 0, 0)), 0);
    let mut bar_a_day_later = |model: &mut Model| {
        for n in 1..1440 {
            now += 60_000_000;
            model.run(now, &Bar(at("d", &format!("k{}", key_ending(0, 0, n)))));
        }
        model.run(now, &ReadBar(at("d", &key)))
    };
    assert!(model.run(0, &Condemn(at("d", &key))));
    assert_eq!(bar_a_day_later(&mut model), Some(Barred::AsSpare));
    assert!(model.run(0, &Bar(at("d", &key))));
    assert_eq!(bar_a_day_later(&mut model), None);
}
