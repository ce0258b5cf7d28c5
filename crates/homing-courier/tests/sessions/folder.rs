//! What a client keeps on the phone's disk, across runs of the application.

use std::fs;
use std::path::{Path, PathBuf};
use std::time::Duration;

use homing_courier::protocol::test_photo;
use homing_courier::{ClientOptions, Config, CourierClient, Name, Refusal, UpdateOutcome, Updates};

use crate::depot::{Depot, config, driver, soon, token};
use crate::dispatch::id;

pub fn open(
    depot: &Depot,
    folder: &Path,
    token: &str,
) -> std::io::Result<(CourierClient, Updates)> {
    let options = ClientOptions {
        token: Some(token.to_owned()),
        folder: Some(folder.to_owned()),
        ..ClientOptions::default()
    };
    CourierClient::with_options(depot.client(), options)
}

pub async fn until(mut holds: impl FnMut() -> bool) {
    soon(async {
        while !holds() {
            tokio::time::sleep(Duration::from_millis(10)).await;
        }
    })
    .await
}

/// A folder in which these deliveries' photos wait, and the file of the first.
async fn folder_with(depot: &Depot, deliveries: u64) -> (tempfile::TempDir, PathBuf) {
    let folder = tempfile::tempdir().unwrap();
    let (courier, _) = open(depot, folder.path(), &token(1)).unwrap();
    for delivery in 0..deliveries {
        courier
            .enqueue(delivery.into(), vec![7; 1000])
            .await
            .unwrap();
    }
    let files = fs::read_dir(folder.path().join("v1/photos")).unwrap();
    let first = files.map(|file| file.unwrap().path()).min().unwrap();
    (folder, first)
}

fn photo(delivery: u64) -> Vec<u8> {
    test_photo(&driver(), &delivery.into(), 300_000 + delivery as usize)
}

#[tokio::test]
async fn queued_photos_and_their_outcomes_survive_the_application() {
    let limited = Config {
        max_photo_bytes: 300_038,
        ..config()
    };
    let (depot, _server) = Depot::start(limited).await;
    let folder = tempfile::tempdir().unwrap();
    let (courier, _) = open(&depot, folder.path(), &token(1)).unwrap();
    for delivery in 0..40 {
        let queued = courier.enqueue(delivery.into(), photo(delivery));
        queued.await.unwrap();
    }
    assert!(open(&depot, folder.path(), &token(1)).is_err());
    drop(courier);
    let photos = folder.path().join("v1/photos");
    fs::write(photos.join("40-3430.draft"), b"half a photo").unwrap();

    let (courier, _) = open(&depot, folder.path(), &token(u64::MAX)).unwrap();
    assert!(courier.queued().into_iter().eq((0..40).map(Name::from)));
    let mut outcomes = vec![soon(courier.next_outcome()).await.unwrap()];
    courier.confirm_outcome().unwrap();
    while !courier.queued().is_empty() {
        tokio::time::sleep(Duration::from_millis(10)).await;
    }
    drop(courier);

    let (courier, _) = open(&depot, folder.path(), &token(1)).unwrap();
    for _ in 1..40 {
        outcomes.push(soon(courier.next_outcome()).await.unwrap());
    }
    for delivery in 0..39 {
        assert!(outcomes.contains(&(delivery.into(), Ok(()))));
        assert!(depot.stored(delivery) == Some(photo(delivery)));
    }
    assert!(outcomes.contains(&(39.into(), Err(Refusal::TooLarge))));
    courier.confirm_outcome().unwrap();
    assert_eq!(fs::read_dir(photos).unwrap().count(), 0);
}

#[tokio::test]
async fn a_large_queued_photo_that_the_store_never_takes_holds_up_no_other() {
    let (depot, _server) = Depot::start(config()).await;
    let clear_the_way = depot.obstruct(0, 8_000_000).await;
    let folder = tempfile::tempdir().unwrap();
    let (courier, _) = open(&depot, folder.path(), &token(u64::MAX)).unwrap();
    courier.enqueue(0.into(), vec![7; 8_000_000]).await.unwrap();
    courier.enqueue(1.into(), photo(1)).await.unwrap();
    assert_eq!(soon(courier.next_outcome()).await, Ok((1.into(), Ok(()))));
    clear_the_way.await;
    assert_eq!(soon(courier.next_outcome()).await, Ok((0.into(), Ok(()))));
}

#[tokio::test]
async fn an_update_that_an_earlier_run_read_is_not_read_again() {
    let (depot, _server) = Depot::start(config()).await;
    let folder = tempfile::tempdir().unwrap();
    for run in 0..3_u64 {
        let (courier, mut updates) = open(&depot, folder.path(), &token(u64::MAX)).unwrap();
        soon(courier.upload(0.into(), vec![0])).await.unwrap();
        let send = |it| (depot.courier).send_numbered_update(&driver(), id(it), &it.to_be_bytes());
        // Each run repeats 100 updates, and the third has wrapped the log.
        let new = run * 600..(run + 1) * 600;
        let sent = (new.start.saturating_sub(100)..new.end).map(|it| send(it).unwrap());
        let sent: Vec<_> = sent.collect();
        for sequence in new {
            assert_eq!(soon(updates.recv()).await.unwrap(), sequence.to_be_bytes());
        }
        updates.confirm();
        for pending in sent {
            assert_eq!(soon(pending).await, UpdateOutcome::Read);
        }
    }
}

#[tokio::test]
async fn a_folder_is_never_sent_under_another_drivers_name() {
    let (depot, _server) = Depot::start(config()).await;
    let folder = tempfile::tempdir().unwrap();
    let (courier, _) = open(&depot, folder.path(), &token(u64::MAX)).unwrap();
    soon(courier.ping_confirmed(b"")).await.unwrap();
    drop(courier);
    let other = config().token_keys[0].sign(&"bob".parse().unwrap(), u64::MAX);
    let error = open(&depot, folder.path(), &other).unwrap_err();
    assert_eq!(error.kind(), std::io::ErrorKind::PermissionDenied);
}

#[tokio::test]
async fn a_retake_never_overtakes_the_first_photo_while_the_store_fails() {
    let (depot, _server) = Depot::start(config()).await;
    let clear_the_way = depot.obstruct(0, 1).await;
    let folder = tempfile::tempdir().unwrap();
    let (courier, _) = open(&depot, folder.path(), &token(u64::MAX)).unwrap();
    for take in [1, 2] {
        courier.enqueue(0.into(), vec![take]).await.unwrap();
    }
    until(|| depot.store.stats().failures >= 5).await;
    clear_the_way.await;
    for outcome in [Ok(()), Err(Refusal::Conflict)] {
        assert_eq!(soon(courier.next_outcome()).await, Ok((0.into(), outcome)));
    }
    assert_eq!(depot.stored(0), Some(vec![1]));
}

#[tokio::test]
async fn each_delivery_keeps_its_first_photo_however_often_the_folder_is_reopened() {
    let (depot, _server) = Depot::start(config()).await;
    let (folder, mut dice) = (tempfile::tempdir().unwrap(), fastrand::Rng::with_seed(24));
    let reopen = || open(&depot, folder.path(), &token(u64::MAX)).unwrap().0;
    let (mut courier, mut takes) = (reopen(), [0_u8; 20]);
    for _ in 0..60 {
        let delivery = dice.usize(..takes.len());
        let queued = courier.enqueue((delivery as u64).into(), vec![takes[delivery]]);
        queued.await.unwrap();
        takes[delivery] += 1;
        if dice.u8(..3) == 0 {
            tokio::time::sleep(Duration::from_millis(dice.u64(..10))).await;
            drop(courier);
            courier = reopen();
        }
    }
    let mut heard = [0_u8; 20];
    while heard != takes {
        let (delivery, outcome) = soon(courier.next_outcome()).await.unwrap();
        let index: usize = delivery.as_str().parse().unwrap();
        assert_eq!(
            outcome.err(),
            (heard[index] > 0).then_some(Refusal::Conflict)
        );
        assert_eq!(depot.stored(index as u64), Some(vec![0]));
        heard[index] += 1;
    }
}

#[tokio::test]
async fn an_unreadable_photo_holds_up_no_other_and_is_sent_once_it_can_be_read() {
    let (depot, _server) = Depot::start(config()).await;
    let (folder, first) = folder_with(&depot, 31).await;
    let aside = folder.path().join("aside");
    fs::rename(&first, &aside).unwrap();
    std::os::unix::fs::symlink(folder.path(), &first).unwrap();
    let (courier, _) = open(&depot, folder.path(), &token(u64::MAX)).unwrap();
    until(|| courier.queued() == [0.into()]).await;
    fs::rename(aside, first).unwrap();
    until(|| depot.stored(0).is_some()).await;
}

#[tokio::test]
async fn a_photo_that_is_damaged_or_gone_is_refused_and_not_sent() {
    let (depot, _server) = Depot::start(config()).await;
    let mishaps: [fn(&Path) -> std::io::Result<()>; 3] = [
        |file| fs::write(file, [7; 500]),
        |file| fs::write(file, [0; 1000]),
        |file| fs::remove_file(file),
    ];
    for mishap in mishaps {
        let (folder, first) = folder_with(&depot, 1).await;
        let (courier, _) = open(&depot, folder.path(), &token(u64::MAX)).unwrap();
        mishap(&first).unwrap();
        let outcome = soon(courier.next_outcome()).await;
        assert_eq!(outcome, Ok((0.into(), Err(Refusal::Malformed))));
        assert_eq!(depot.stored(0), None);
    }
}

#[tokio::test]
async fn a_folder_that_is_away_for_a_moment_loses_no_photo() {
    let (depot, _server) = Depot::start(config()).await;
    let (folder, _) = folder_with(&depot, 1).await;
    let (courier, _) = open(&depot, folder.path(), &token(u64::MAX)).unwrap();
    let [here, away] = ["v1", "away"].map(|name| folder.path().join(name));
    fs::rename(&here, &away).unwrap();
    soon(courier.upload(1.into(), vec![1])).await.unwrap();
    fs::rename(away, here).unwrap();
    assert_eq!(soon(courier.next_outcome()).await, Ok((0.into(), Ok(()))));
}

#[tokio::test]
async fn reading_an_update_needs_no_new_room_on_the_disk() {
    use std::os::unix::fs::MetadataExt;
    let (depot, _server) = Depot::start(config()).await;
    let folder = tempfile::tempdir().unwrap();
    let (courier, mut updates) = open(&depot, folder.path(), &token(u64::MAX)).unwrap();
    let blocks = || {
        folder
            .path()
            .join("v1/updates")
            .metadata()
            .unwrap()
            .blocks()
    };
    let before = blocks();
    soon(courier.upload(0.into(), vec![0])).await.unwrap();
    let sent = depot
        .courier
        .send_numbered_update(&driver(), id(1), b"route");
    soon(updates.recv()).await.unwrap();
    updates.confirm();
    assert_eq!(soon(sent.unwrap()).await, UpdateOutcome::Read);
    assert_eq!(blocks(), before);
}

/// A copy of the log stands for what the application's death at that moment would leave.
#[tokio::test]
async fn an_update_that_was_being_handed_over_when_the_application_died_is_unknown() {
    let (depot, _server) = Depot::start(config()).await;
    let folder = tempfile::tempdir().unwrap();
    let log = folder.path().join("v1/updates");
    let send = |it| {
        (depot
            .courier
            .send_numbered_update(&driver(), id(it), &[it as u8]))
        .unwrap()
    };
    let (courier, mut updates) = open(&depot, folder.path(), &token(u64::MAX)).unwrap();
    soon(courier.upload(0.into(), vec![0])).await.unwrap();
    let _sent = [send(1), send(2)];
    for sequence in [1, 2] {
        assert_eq!(soon(updates.recv()).await, Some(vec![sequence]));
    }
    let at_death = fs::read(&log).unwrap();
    updates.confirm();
    drop(courier);
    let confirmed = fs::read(&log).unwrap();

    for (left, second) in [
        (at_death, UpdateOutcome::Unknown),
        (confirmed, UpdateOutcome::Read),
    ] {
        until(|| depot.courier.present().is_empty()).await;
        fs::write(&log, left).unwrap();
        let (courier, mut updates) = open(&depot, folder.path(), &token(u64::MAX)).unwrap();
        soon(courier.upload(0.into(), vec![0])).await.unwrap();
        assert_eq!(soon(send(1)).await, UpdateOutcome::Read);
        assert_eq!(soon(send(2)).await, second);
        let _third = send(3);
        assert_eq!(soon(updates.recv()).await, Some(vec![3]));
    }
}

#[tokio::test]
async fn runs_that_share_a_folder_are_one_phone_and_others_are_not() {
    let (depot, _server) = Depot::start(config()).await;
    let [one, other] = [(); 2].map(|()| tempfile::tempdir().unwrap());
    let mut instances = Vec::new();
    for folder in [&one, &one, &other] {
        let (courier, _) = open(&depot, folder.path(), &token(u64::MAX)).unwrap();
        soon(courier.upload(0.into(), vec![0])).await.unwrap();
        instances.push(
            depot
                .courier
                .visit(&driver())
                .unwrap()
                .origin
                .unwrap()
                .instance,
        );
    }
    assert_ne!(instances[0], instances[1]);
    assert_eq!(instances[0] >> 32, instances[1] >> 32);
    assert_ne!(instances[0] >> 32, instances[2] >> 32);
}

#[tokio::test]
async fn an_update_that_is_peeked_at_is_read_only_once_it_is_confirmed() {
    let (depot, _server) = Depot::start(config()).await;
    let folder = tempfile::tempdir().unwrap();
    let send = |it| (depot.courier).send_numbered_update(&driver(), id(it), &[it as u8]);
    let (courier, mut updates) = open(&depot, folder.path(), &token(u64::MAX)).unwrap();
    soon(courier.upload(0.into(), vec![0])).await.unwrap();
    let (mut first, second) = (send(1).unwrap(), send(2).unwrap());
    assert_eq!(soon(updates.peek()).await, Some(vec![1]));
    let stall = tokio::time::timeout(Duration::from_millis(500), &mut first);
    assert!(stall.await.is_err());
    assert_eq!(soon(updates.peek()).await, Some(vec![1]));
    updates.confirm();
    assert_eq!(soon(first).await, UpdateOutcome::Read);
    assert_eq!(soon(updates.peek()).await, Some(vec![2]));
    drop(courier);
    assert_eq!(soon(second).await, UpdateOutcome::Unknown);

    until(|| depot.courier.present().is_empty()).await;
    let (courier, _updates) = open(&depot, folder.path(), &token(u64::MAX)).unwrap();
    soon(courier.upload(0.into(), vec![0])).await.unwrap();
    assert_eq!(soon(send(1).unwrap()).await, UpdateOutcome::Read);
    assert_eq!(soon(send(2).unwrap()).await, UpdateOutcome::Unknown);
}

#[tokio::test]
async fn an_outcome_that_is_peeked_at_stays_in_the_folder_until_it_is_confirmed() {
    let (depot, _server) = Depot::start(config()).await;
    let folder = tempfile::tempdir().unwrap();
    let reopen = || open(&depot, folder.path(), &token(u64::MAX)).unwrap().0;
    let courier = reopen();
    for take in [1, 2] {
        courier.enqueue(0.into(), vec![take]).await.unwrap();
    }
    until(|| courier.queued().is_empty()).await;
    drop(courier);
    for outcome in [Ok(()), Err(Refusal::Conflict)] {
        let courier = reopen();
        assert_eq!(soon(courier.peek_outcome()).await, Ok((0.into(), outcome)));
        courier.close();
        assert!(courier.confirm_outcome().is_err());

        // A confirmation takes only an outcome that this client has given.
        let courier = reopen();
        courier.confirm_outcome().unwrap();
        assert_eq!(soon(courier.peek_outcome()).await, Ok((0.into(), outcome)));
        courier.confirm_outcome().unwrap();
        courier.confirm_outcome().unwrap();
    }
    let photos = fs::read_dir(folder.path().join("v1/photos"));
    assert_eq!(photos.unwrap().count(), 0);
}

#[test]
fn an_update_is_not_shown_until_its_record_is_synced_and_a_close_before_then_keeps_it() {
    let mut runtime = tokio::runtime::Builder::new_current_thread();
    let runtime = runtime.max_blocking_threads(1).enable_all().build();
    runtime.unwrap().block_on(async {
        let (depot, _server) = Depot::start(config()).await;
        let folder = tempfile::tempdir().unwrap();
        let send = || (depot.courier).send_numbered_update(&driver(), id(1), b"route");
        let (courier, mut updates) = open(&depot, folder.path(), &token(u64::MAX)).unwrap();
        soon(courier.upload(0.into(), vec![0])).await.unwrap();
        // The one thread that could sync is kept busy.
        let (release, released) = std::sync::mpsc::channel::<()>();
        tokio::task::spawn_blocking(move || released.recv());
        send().unwrap();
        let early = tokio::time::timeout(Duration::from_millis(500), updates.recv());
        assert!(early.await.is_err());
        drop((courier, release));

        until(|| depot.courier.present().is_empty()).await;
        let (courier, mut updates) = open(&depot, folder.path(), &token(u64::MAX)).unwrap();
        soon(courier.upload(0.into(), vec![0])).await.unwrap();
        send().unwrap();
        assert_eq!(soon(updates.recv()).await.unwrap(), b"route");
    });
}

#[tokio::test]
async fn an_update_from_recv_is_read_only_when_the_application_asks_for_the_next() {
    let (depot, _server) = Depot::start(config()).await;
    let (courier, mut updates) = CourierClient::new(depot.client(), &token(u64::MAX));
    soon(courier.upload(0.into(), vec![0])).await.unwrap();
    let mut sent = depot.courier.send_update(&driver(), b"route").unwrap();
    soon(updates.recv()).await.unwrap();
    let stall = tokio::time::timeout(Duration::from_secs(1), &mut sent);
    assert!(stall.await.is_err());
    tokio::select! {
        outcome = soon(sent) => assert_eq!(outcome, UpdateOutcome::Read),
        again = updates.recv() => panic!("{again:?}"),
    }
}

#[tokio::test]
async fn a_kept_update_comes_to_each_run_until_one_confirms_it() {
    let (depot, _server) = Depot::start(config()).await;
    let folder = tempfile::tempdir().unwrap();
    let run = async || {
        until(|| depot.courier.present().is_empty()).await;
        let (courier, updates) = open(&depot, folder.path(), &token(u64::MAX)).unwrap();
        soon(courier.upload(0.into(), vec![0])).await.unwrap();
        let visit = depot.courier.visit(&driver()).unwrap();
        let label = homing_courier::UpdateLabel {
            is_kept: true,
            ..id(1).into()
        };
        let sent = (depot.courier).send_update_on(&driver(), visit, label, b"route");
        (courier, updates, sent.unwrap())
    };
    let (courier, mut updates, _) = run().await;
    soon(updates.peek()).await.unwrap();
    drop(courier);

    let (courier, updates, sent) = run().await;
    drop(updates);
    assert_eq!(soon(sent.answer()).await, None);
    drop(courier);

    let (courier, mut updates, sent) = run().await;
    assert_eq!(soon(updates.peek()).await.unwrap(), b"route");
    updates.confirm();
    assert_eq!(soon(sent).await, UpdateOutcome::Read);
    drop(courier);

    let (_courier, _unread, sent) = run().await;
    assert_eq!(soon(sent).await, UpdateOutcome::Read);
}

#[tokio::test]
async fn an_outcome_from_next_outcome_stays_in_the_folder_until_the_next_is_asked_for() {
    let (depot, _server) = Depot::start(config()).await;
    let (folder, _) = folder_with(&depot, 2).await;
    for expected in [&[0_u64][..], &[0, 1], &[1]] {
        let (courier, _) = open(&depot, folder.path(), &token(u64::MAX)).unwrap();
        for &delivery in expected {
            let outcome = soon(courier.next_outcome()).await;
            assert_eq!(outcome, Ok((delivery.into(), Ok(()))));
        }
    }
}

/// These files are as release 0.2.0 writes them. It names the owner only after a first session.
#[tokio::test]
async fn a_folder_of_the_last_release_opens_whole() {
    for is_owned in [true, false] {
        let (depot, _server) = Depot::start(config()).await;
        let folder = tempfile::tempdir().unwrap();
        let layout = folder.path().join("v1");
        fs::create_dir_all(layout.join("photos")).unwrap();
        let record = [1_u64, 0, 5, 0].map(u64::to_be_bytes).concat();
        let files = [
            ("lock", &b""[..]),
            ("updates", &record),
            ("photos/0-31.0", b""),
            ("photos/1-32.18", b"refused"),
            ("photos/2-33", b"first"),
            ("photos/3-33", b"retake"),
            ("photos/4-34.draft", b"half"),
        ];
        for (name, bytes) in files
            .into_iter()
            .chain(is_owned.then_some(("driver", &b"ann"[..])))
        {
            fs::write(layout.join(name), bytes).unwrap();
        }

        let (courier, _updates) = open(&depot, folder.path(), &token(u64::MAX)).unwrap();
        assert_eq!(courier.queued(), [3.into(), 3.into()]);
        let conflict = Err(Refusal::Conflict);
        for (delivery, outcome) in [(1, Ok(())), (2, conflict), (3, Ok(())), (3, conflict)] {
            assert_eq!(
                soon(courier.next_outcome()).await,
                Ok((delivery.into(), outcome))
            );
        }
        courier.confirm_outcome().unwrap();
        assert_eq!(depot.stored(3).unwrap(), b"first");
        let retry = depot
            .courier
            .send_numbered_update(&driver(), id(5), b"route");
        assert_eq!(soon(retry.unwrap()).await, UpdateOutcome::Read);
        assert_eq!(fs::read(layout.join("driver")).unwrap(), b"ann");
        assert_eq!(fs::read_dir(layout.join("photos")).unwrap().count(), 0);
    }
}

/// Later releases add checksums, the phone's number, and two bytes at the end of each record.
#[tokio::test]
async fn a_folder_with_checksums_and_marked_records_opens_whole() {
    let (depot, _server) = Depot::start(config()).await;
    let folder = tempfile::tempdir().unwrap();
    let layout = folder.path().join("v1");
    fs::create_dir_all(layout.join("photos")).unwrap();
    let records = [[1_u64, 0, 5, 0x0100], [2, 0, 6, 0x0201]].concat();
    let records = Vec::from_iter(records.into_iter().flat_map(u64::to_be_bytes));
    for (name, bytes) in [
        ("driver", &b"ann"[..]),
        ("phone", &[0, 0, 0, 9]),
        ("updates", &records),
        ("photos/0-31-e3b0c44298fc1c14.0", b""),
        ("photos/1-32-a7937b64b8caa58f", b"first"),
    ] {
        fs::write(layout.join(name), bytes).unwrap();
    }

    let (courier, _updates) = open(&depot, folder.path(), &token(u64::MAX)).unwrap();
    for delivery in [1, 2] {
        let outcome = soon(courier.next_outcome()).await;
        assert_eq!(outcome, Ok((delivery.into(), Ok(()))));
    }
    assert_eq!(depot.stored(2).unwrap(), b"first");
    let origin = depot.courier.visit(&driver()).unwrap().origin;
    assert_eq!(origin.unwrap().instance >> 32, 9);
    for (sequence, outcome) in [(5, UpdateOutcome::Read), (6, UpdateOutcome::Unknown)] {
        let retry = (depot.courier).send_numbered_update(&driver(), id(sequence), b"route");
        assert_eq!(soon(retry.unwrap()).await, outcome);
    }
}
