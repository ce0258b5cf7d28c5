//! Runs the real rules of receipts against a modelled ledger and bucket, from a seed.
//!
//! Phones send rival photos through backends that are paused and killed, while the services go down,
//! fail over and lose answers, and an operator clears orphans, erases photos and revokes a driver.
//! `SEEDS=100000 cargo test -p homing-store --test simulation` plays more.

mod drafts;
mod world;

use std::cell::RefCell;
use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::pin::Pin;
use std::task::{Context, Waker};

use fastrand::Rng;
use homing_ledger::{
    Claim, Digest, Erase, Get, Import, LedgerId, Model, NumberEvents, Photo, PhotoKey, Quota,
    ReadEvents, Revoke,
};
use homing_store::rules::{self, Answer, Services};

use world::{State, World};

const DRIVERS: [&str; 2] = ["ann", "bob"];
const DELIVERIES: u8 = 4;
/// A driver may store this many photos.
const QUOTA: u64 = 3;
const STEPS: usize = 1500;

/// A broken rule, which the checks must notice.
#[derive(Clone, Copy, Debug, PartialEq)]
enum Flaw {
    None,
    KeysAreReused,
    OrphansAreNotBarred,
    UnknownCountsAsCommitted,
    FailoverLosesCommits,
}

type Delivery = (String, String);
type Task<'a> = Pin<Box<dyn Future<Output = ()> + 'a>>;

/// What phones and the operator were told.
#[derive(Default)]
struct History {
    receipts: BTreeMap<Delivery, Digest>,
    conflicts: Vec<(Delivery, Digest)>,
    /// The operator has asked to erase these.
    erased: BTreeSet<Delivery>,
    is_bob_revoked: bool,
    violation: Option<String>,
}

struct Run {
    world: World,
    history: RefCell<History>,
    flaw: Flaw,
}

fn photo_key((driver, delivery): &Delivery, key: &str) -> PhotoKey {
    PhotoKey {
        driver: driver.clone(),
        item: delivery.into(),
        key: key.into(),
    }
}

fn get((driver, delivery): &Delivery) -> Get {
    let (driver, item) = (driver.clone(), delivery.into());
    Get { driver, item }
}

impl Run {
    fn fail(&self, violation: String) {
        self.history.borrow_mut().violation.get_or_insert(violation);
    }

    /// What a backend does with one whole photo.
    async fn upload(&self, delivery: &Delivery, digest: Digest) -> io::Result<Answer> {
        let name = match self.flaw {
            Flaw::KeysAreReused => digest[0].into(),
            _ => self.world.state().random.u64(..),
        };
        let claim = Claim {
            driver: delivery.0.clone(),
            item: delivery.1.clone().into(),
            digest,
            bytes: 1,
            key: format!("{}/{}/{name}", delivery.0, delivery.1),
            label: "label".into(),
            quota: Quota {
                stored_bytes: QUOTA * Quota::charge(1),
                ..Quota::default()
            },
            ..Claim::default()
        };
        self.world.put(claim.key.clone(), digest).await?;
        let mut answer = rules::settle(&self.world, &claim).await;
        if answer.is_err() && self.flaw == Flaw::UnknownCountsAsCommitted {
            return Ok(Answer::Receipt(Photo::default()));
        }
        while answer.is_err() && self.world.state().random.bool() {
            answer = rules::settle(&self.world, &claim).await;
        }
        let answer = answer?;
        if !matches!(&answer, Answer::Receipt(photo) if photo.key == claim.key) {
            _ = rules::discard(&self.world, photo_key(delivery, &claim.key)).await;
        }
        Ok(answer)
    }

    /// Says whether the phone got an answer.
    async fn send(&self, delivery: Delivery, digest: Digest) -> bool {
        let was_revoked = self.history.borrow().is_bob_revoked && delivery.0 == "bob";
        match self.upload(&delivery, digest).await {
            Ok(Answer::Receipt(_)) => {
                let first = *(self.history.borrow_mut().receipts)
                    .entry(delivery.clone())
                    .or_insert(digest);
                if first != digest || was_revoked {
                    self.fail(format!("{delivery:?} gets a receipt that it must not"));
                }
            }
            Ok(Answer::Conflict) => self.history.borrow_mut().conflicts.push((delivery, digest)),
            Ok(Answer::Revoked | Answer::OverQuota) => {}
            Ok(Answer::WriteAgain) | Err(_) => return false,
        }
        true
    }

    async fn clear(&self, key: String) -> io::Result<()> {
        let parts = Vec::from_iter(key.split('/').map(String::from));
        let delivery = (parts[0].clone(), parts[1].clone());
        if self.flaw != Flaw::OrphansAreNotBarred {
            return rules::discard(&self.world, photo_key(&delivery, &key))
                .await
                .map(drop);
        }
        match self.world.run(&get(&delivery)).await? {
            Some(photo) if photo.key == key => Ok(()),
            _ => self.world.delete(&key).await,
        }
    }

    async fn erase(&self, delivery: Delivery) -> io::Result<()> {
        let Some(photo) = self.world.run(&get(&delivery)).await? else {
            return Ok(());
        };
        rules::examine(&self.world, &photo).await?;
        self.history.borrow_mut().erased.insert(delivery);
        let erase = Erase {
            photo: photo.photo_key(),
            forget: false,
        };
        self.world.run(&erase).await?;
        self.world.delete(&photo.key).await
    }

    async fn revoke(&self) {
        let revoke = Revoke {
            driver: "bob".into(),
            sequence: Some(1),
            until_s: u64::MAX,
        };
        let is_revoked = self.world.run(&revoke).await.is_ok();
        self.history.borrow_mut().is_bob_revoked |= is_revoked;
    }

    fn row(&self, delivery: &Delivery) -> Option<Photo> {
        self.world.state().ledger.run(0, &get(delivery))
    }

    fn check_that_receipts_have_photos(&self) {
        let receipts = self.history.borrow().receipts.clone();
        for (delivery, digest) in receipts {
            let stored = (self.row(&delivery))
                .and_then(|it| self.world.state().bucket.get(&it.key).copied());
            if stored != Some(digest) && !self.history.borrow().erased.contains(&delivery) {
                self.fail(format!("the receipt for {delivery:?} has no photo"));
            }
        }
    }

    fn check_the_end(&self, deliveries: &[Delivery]) {
        let conflicts = self.history.borrow().conflicts.clone();
        for (delivery, digest) in conflicts {
            if self
                .row(&delivery)
                .is_none_or(|it| it.digest == Some(digest))
            {
                self.fail(format!("{delivery:?} was refused with no rival"));
            }
        }
        let rows = Vec::from_iter(deliveries.iter().filter_map(|it| self.row(it)));
        for driver in DRIVERS {
            if rows
                .iter()
                .filter(|it| it.driver == driver && !it.erased)
                .count() as u64
                > QUOTA
            {
                self.fail(format!("{driver} is over the quota"));
            }
        }
        let events = {
            let ledger = &mut self.world.state().ledger;
            ledger.run(0, &NumberEvents { limit: 1000 });
            ledger
                .run(
                    0,
                    &ReadEvents {
                        after: 0,
                        limit: 1000,
                    },
                )
                .events
        };
        for row in rows.iter().filter(|it| !it.key.ends_with("/old")) {
            let own =
                (events.iter()).filter(|it| (&it.driver, &it.item) == (&row.driver, &row.item));
            if Vec::from_iter(own.map(|it| &it.key)) != [&row.key] {
                self.fail(format!("{} lacks its one event", row.key));
            }
        }
    }
}

fn finish<T>(task: impl Future<Output = T>) -> T {
    let mut task = std::pin::pin!(task);
    loop {
        if let std::task::Poll::Ready(value) =
            task.as_mut().poll(&mut Context::from_waker(Waker::noop()))
        {
            return value;
        }
    }
}

/// Gives the first violation, if there is one, and how many receipts and conflicts there were.
fn play(seed: u64, flaw: Flaw) -> (Option<String>, [usize; 2]) {
    let mut random = Rng::with_seed(seed);
    let mut state = State {
        random: random.fork(),
        ledger: Model::open(LedgerId([1; 16]), "label"),
        now_us: 0,
        bucket: BTreeMap::from([("ann/0/old".into(), [0; 32])]),
        in_flight: Vec::new(),
        is_ledger_down: false,
        is_bucket_down: false,
        loss: random.u8(..40),
    };
    // An earlier release gave this photo its receipt.
    let photo = Photo {
        driver: "ann".into(),
        item: "0".into(),
        bytes: 1,
        key: "ann/0/old".into(),
        ..Photo::default()
    };
    state.ledger.run(
        0,
        &Import {
            photo,
            announce: false,
        },
    );
    let mut standby = state.ledger.clone();
    let run = &Run {
        world: World::new(state),
        history: RefCell::default(),
        flaw,
    };
    let deliveries =
        Vec::from_iter(DRIVERS.iter().flat_map(|&driver| {
            (0..DELIVERIES).map(move |it| (driver.to_owned(), it.to_string()))
        }));
    (run.history.borrow_mut().receipts).insert(deliveries[0].clone(), [0; 32]);

    // Each task has a speed of its own, so that some stay paused for most of the run.
    let mut tasks: Vec<(Task, u8)> = Vec::new();
    for step in 0..STEPS {
        // Deliveries come into use one by one, so that each one's first photo meets faults.
        let delivery = deliveries[random.usize(..=step * deliveries.len() / STEPS)].clone();
        let (digest, speed) = ([random.u8(..2); 32], [2, 30, 100, 100][random.usize(..4)]);
        let task: Option<Task> = match random.u16(..1000) {
            0..70 => Some(Box::pin(
                async move { _ = run.send(delivery, digest).await },
            )),
            70..110 => {
                let keys = Vec::from_iter(run.world.state().bucket.keys().cloned());
                let key = random.choice(keys);
                key.map(|key| Box::pin(async move { _ = run.clear(key).await }) as Task)
            }
            110..112 => Some(Box::pin(async move { _ = run.erase(delivery).await })),
            112 if step > STEPS * 3 / 4 => Some(Box::pin(run.revoke())),
            113..125 if !tasks.is_empty() => {
                drop(tasks.swap_remove(random.usize(..tasks.len())));
                None
            }
            125..150 => {
                let state = &mut *run.world.state();
                // A failover is an outage, after which the standby has every commit.
                if state.is_ledger_down && flaw == Flaw::FailoverLosesCommits {
                    state.ledger = standby.clone();
                } else if state.is_ledger_down {
                    state.ledger = state.ledger.clone();
                } else if flaw == Flaw::FailoverLosesCommits && random.bool() {
                    standby = state.ledger.clone();
                }
                (state.is_ledger_down, state.is_bucket_down) =
                    (random.u8(..6) == 0, random.u8(..8) == 0);
                None
            }
            150..170 => {
                let state = &mut *run.world.state();
                if !state.in_flight.is_empty() {
                    state
                        .in_flight
                        .swap_remove(random.usize(..state.in_flight.len()))(
                        state
                    );
                }
                None
            }
            _ => None,
        };
        tasks.extend(task.map(|task| (task, speed)));
        let cx = &mut Context::from_waker(Waker::noop());
        tasks.retain_mut(|(task, speed)| {
            random.u8(..) >= *speed || task.as_mut().poll(cx).is_pending()
        });
        if step % 50 == 0 {
            run.check_that_receipts_have_photos();
        }
    }

    {
        let state = &mut *run.world.state();
        (state.loss, state.is_ledger_down, state.is_bucket_down) = (0, false, false);
        std::mem::take(&mut state.in_flight)
            .into_iter()
            .for_each(|it| it(state));
    }
    tasks.into_iter().for_each(|(task, _)| finish(task));
    run.check_that_receipts_have_photos();
    for delivery in &deliveries {
        if !(0..2).all(|photo| finish(run.send(delivery.clone(), [photo; 32]))) {
            run.fail(format!(
                "{delivery:?} gets no answer once the faults have ended"
            ));
        }
    }
    run.check_that_receipts_have_photos();
    run.check_the_end(&deliveries);
    let history = run.history.take();
    (
        history.violation,
        [history.receipts.len(), history.conflicts.len()],
    )
}

#[test]
fn no_mix_of_faults_gives_a_wrong_answer() {
    let seeds = std::env::var("SEEDS").map_or(100, |it| it.parse().unwrap());
    for seed in 0..seeds {
        let (violation, [receipts, conflicts]) = play(seed, Flaw::None);
        assert_eq!(violation, None, "seed {seed}");
        assert!(receipts > 1 && conflicts > 1, "seed {seed} tests nothing");
    }
}

#[test]
fn each_broken_rule_is_noticed() {
    for flaw in [
        Flaw::KeysAreReused,
        Flaw::OrphansAreNotBarred,
        Flaw::UnknownCountsAsCommitted,
        Flaw::FailoverLosesCommits,
    ] {
        // A barred key that is used again also blocks its delivery, which is not the point here.
        let is_wrong = |seed| {
            play(seed, flaw)
                .0
                .is_some_and(|it| !it.contains("no answer"))
        };
        assert!((0..100).any(is_wrong), "{flaw:?}");
    }
}
