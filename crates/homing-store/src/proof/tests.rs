//! Seeded fleets of 1 to 12 backends meet wrong stores, lost state, restarts, pauses and partitions.
//! Every receipt must come from a store that has every earlier receipt's photo.
//!
//! Two things leave no evidence, and are not done here: the loss of every node's memory at once,
//! and a copy that lacks only the receipts from beyond a partition.

mod folders;
mod world;

use bytes::Bytes;

use super::*;
use crate::Races;
use crate::trail::step::forget_the_dead;
use world::{Bucket, Disk, SECOND, World, now};

const DAY: u64 = 24 * 3600 * 1_000_000;
/// What settings call the fleet's first store.
const HOME: usize = 0;

struct Story {
    world: World,
    store: Bucket,
    location: usize,
    /// Buckets that lack photos which the whole fleet has had time to hear of.
    wrong: Vec<Bucket>,
    old_disks: Vec<Disk>,
}

impl Story {
    async fn new(seed: u64, backends: usize) -> Self {
        let mut world = World::new(seed, backends);
        let store = Bucket::default()
            .create(now() + world.random.u64(..2) * DAY)
            .await;
        for index in 0..backends {
            world.start(index, HOME, &store).await;
        }
        let mut story = Self {
            world,
            store,
            location: HOME,
            wrong: vec![Bucket::default()],
            old_disks: vec![Disk::default()],
        };
        story.recover("the first start").await;
        story
    }

    fn size(&self) -> usize {
        self.world.machines.len()
    }

    async fn recover(&mut self, after: &str) {
        for _ in 0..30 {
            self.world.run(SECOND).await;
            if self.world.giving_receipts().len() == self.size() {
                return;
            }
        }
        panic!(
            "after {after}, only {:?} give receipts",
            self.world.giving_receipts()
        );
    }

    /// Makes an old copy, a new store and an old disk, and gives receipts that they know nothing of.
    async fn age(&mut self) {
        self.wrong.push(self.store.copy());
        self.wrong.push(Bucket::default().create(now()).await);
        let index = self.world.random.usize(..self.size());
        self.old_disks.push(self.world.machines[index].disk.clone());
        if self.world.random.u8(..8) == 0 {
            self.world.set_clock_ahead(index, 30 * DAY);
        }
        let receipts = self.world.receipts.len();
        self.world.run(15 * SECOND).await;
        assert!(self.world.receipts.len() > receipts);
    }

    fn any_wrong(&mut self) -> Bucket {
        self.world.random.choice(&self.wrong).unwrap().clone()
    }

    /// Backend 0 keeps its disk. If it `stays`, it also keeps running on the right store, and then
    /// the others may start on a copy of any age.
    async fn storm(&mut self, stays: bool) {
        for _ in 0..40 {
            let index = self.world.random.usize(..self.size());
            let elsewhere = self.world.random.usize(1000..);
            let (store, wrong) = (self.store.clone(), self.any_wrong());
            let (world, is_spared) = (&mut self.world, stays && index == 0);
            let (fault, place) = (world.random.u8(..10), world.random.u8(..4));
            world.record(format!(
                "fault {fault}, {place} at {index}; 0 stays: {stays}"
            ));
            match fault {
                0 => world.machines[index].bucket = None,
                1 => world
                    .machines
                    .iter_mut()
                    .for_each(|it| it.side = world.random.usize(..2)),
                2 => world.machines.iter_mut().for_each(|it| it.side = 0),
                _ if is_spared => world.machines[index].bucket = Some(store),
                3 if index > 0 => world.kill(index),
                4 => world.machines[index].bucket = Some(wrong),
                _ => {
                    if index > 0 && world.random.bool() {
                        let disk = world.random.choice(&self.old_disks).unwrap();
                        world.machines[index].disk = disk.clone();
                    }
                    match place {
                        0 if stays => world.start(index, elsewhere, &store.copy()).await,
                        0 | 1 => world.start(index, elsewhere, &wrong).await,
                        2 => world.start(index, self.location, &wrong).await,
                        _ => world.start(index, self.location, &store).await,
                    }
                }
            }
            let ticks = [0, 0, 1, SECOND, 4 * SECOND][world.random.usize(..5)];
            world.run(ticks).await;
        }
        for index in 0..self.size() {
            let machine = &mut self.world.machines[index];
            (machine.side, machine.bucket) = (0, Some(self.store.clone()));
            if !(stays && index == 0) {
                self.world.start(index, self.location, &self.store).await;
            }
        }
        self.recover("a storm").await;
    }

    /// The store fails, and all that it held is copied into a new bucket at its address.
    async fn rescue(&mut self) {
        (self.world.machines.iter_mut()).for_each(|it| it.bucket = None);
        self.world.run(3 * SECOND).await;
        let bucket = self.store.half_copy().await;
        for index in 0..self.size() {
            self.world.machines[index].bucket = Some(bucket.clone());
            if self.world.random.bool() {
                self.world.start(index, self.location, &bucket).await;
            }
        }
        self.world.run(20 * SECOND).await;
        assert_eq!(self.world.giving_receipts(), [0; 0]);
        self.world.accept(&bucket, now()).await;
        (self.store, self.wrong) = (bucket, vec![Bucket::default()]);
        self.recover("a rescue").await;
    }

    /// The store goes back, or the fleet is given another, and later the operator accepts it.
    async fn replace_store(&mut self) {
        let (bucket, restarts) = (self.any_wrong().copy(), self.world.random.bool());
        self.location += usize::from(restarts && self.world.random.bool());
        // Either the balancers or backend 0 keep their memory.
        let has_new_balancers = self.world.random.bool();
        if has_new_balancers {
            self.world.greatest_ever = Default::default();
        }
        for index in 0..self.size() {
            self.world.machines[index].bucket = Some(bucket.clone());
            if restarts {
                if (index > 0 || !has_new_balancers) && self.world.random.bool() {
                    self.world.machines[index].disk = Disk::default();
                }
                self.world.start(index, self.location, &bucket).await;
            }
        }
        self.world.run(20 * SECOND).await;
        assert_eq!(self.world.giving_receipts(), [0; 0]);
        let clock = now() - DAY + self.world.random.u64(..3) * DAY;
        // Wrong clocks do no harm once backends wait at the store, and an empty bucket is no store yet.
        if !bucket.has(crate::layout::LABEL).await {
            self.world.accept(&bucket, clock).await;
            self.world.run(3 * SECOND).await;
        }
        self.world.accept(&bucket, clock).await;
        (self.store, self.wrong) = (bucket, vec![Bucket::default()]);
        self.recover("`homing photos create`").await;
    }

    /// The store goes back, and one backend misses its acceptance. It returns after the next loss.
    async fn miss_an_acceptance(&mut self) {
        let (size, bucket) = (self.size(), self.store.copy());
        self.age().await;
        let world = &mut self.world;
        let away = world.random.usize(..size);
        let [is_paused, waits_alone, is_copied] = [(); 3].map(|()| world.random.bool());
        let others = Vec::from_iter((0..size).filter(|&it| it != away));
        if waits_alone {
            others.iter().for_each(|&it| world.bury(it));
        }
        (world.machines.iter_mut()).for_each(|it| it.bucket = Some(bucket.clone()));
        world.run(20 * SECOND).await;
        world.machines[away].is_paused = is_paused;
        world.machines[away].bucket = None;
        world.accept(&bucket, now()).await;
        for &index in others.iter().filter(|_| waits_alone) {
            world.start(index, self.location, &bucket).await;
        }
        let (backup, receipts) = (bucket.copy(), world.receipts.len());
        world.run(20 * SECOND).await;
        let is_loss = is_copied || world.receipts.len() > receipts;
        let next = match is_copied {
            true => bucket.half_copy().await,
            false => backup,
        };
        (world.machines.iter_mut()).for_each(|it| it.bucket = Some(next.clone()));
        world.machines[away].is_paused = false;
        world.run(20 * SECOND).await;
        assert!(!is_loss || world.giving_receipts().is_empty());
        world.accept(&next, now()).await;
        (self.store, self.wrong) = (next, vec![Bucket::default()]);
        self.recover("a missed acceptance").await;
    }
}

#[tokio::test]
async fn an_acceptance_that_arrives_with_a_copy_is_not_the_operators() {
    let (mut story, bucket) = (Story::new(0, 3).await, Bucket::default());
    story.age().await;
    let parts: [fn(&str) -> bool; 2] = [
        |key| key == crate::layout::LABEL,
        |key| key.starts_with(crate::layout::CHECKS),
    ];
    for part in parts {
        story.store.copy_into(&bucket, part).await;
        (story.world.machines.iter_mut()).for_each(|it| it.bucket = Some(bucket.clone()));
        story.world.run(20 * SECOND).await;
        assert_eq!(story.world.giving_receipts(), [0; 0]);
    }
}

#[tokio::test]
async fn a_stores_own_acceptance_that_comes_back_from_a_backup_excuses_nothing_since() {
    let mut story = Story::new(0, 3).await;
    let (backup, bucket) = (story.store.copy(), story.store.copy());
    story.age().await;
    let objects = bucket.shelf().objects;
    let mut checks = objects.under(crate::layout::CHECKS);
    while let Some(object) = futures_util::StreamExt::next(&mut checks).await {
        objects.delete(&object.unwrap().key).await.unwrap();
    }
    (story.world.machines.iter_mut()).for_each(|it| it.bucket = Some(bucket.clone()));
    story.world.run(20 * SECOND).await;
    (backup.copy_into(&bucket, |key| key.starts_with(crate::layout::CHECKS))).await;
    story.world.run(20 * SECOND).await;
    assert_eq!(story.world.giving_receipts(), [0; 0]);
    story.world.accept(&bucket, 0).await;
    story.recover("`homing photos create`").await;
}

#[tokio::test]
async fn an_acceptance_of_a_backup_excuses_nothing_in_a_copy_of_it() {
    for is_created_first in [false, true] {
        let (mut story, bucket) = (Story::new(0, 3).await, Bucket::default());
        if is_created_first {
            bucket.clone().create(now()).await;
        }
        story.age().await;
        (story.world.machines.iter_mut()).for_each(|it| it.bucket = None);
        story.world.run(3 * SECOND).await;
        let backup = story.store.half_copy().await.create(now() + 60 * DAY).await;
        (backup.copy_into(&bucket, |key| key.starts_with(crate::layout::CHECKS))).await;
        Races::settle(&bucket.shelf().objects).await.unwrap();
        (story.world.machines.iter_mut()).for_each(|it| it.bucket = Some(bucket.clone()));
        story.world.run(20 * SECOND).await;
        assert_eq!(story.world.giving_receipts(), [0; 0]);
        story.world.accept(&bucket, now()).await;
        story.recover("`homing photos create`").await;
    }
}

#[tokio::test]
async fn steps_that_are_copied_in_after_an_acceptance_wait_for_the_next() {
    for is_copied_first in [false, true] {
        let (mut story, bucket) = (
            Story::new(0, 3).await,
            Bucket::default().create(now()).await,
        );
        let is_check = |key: &str| key.starts_with(crate::layout::CHECKS);
        if is_copied_first {
            story.store.copy_into(&bucket, is_check).await;
            bucket.clone().create(now()).await;
        }
        story.age().await;
        (0..3).for_each(|it| story.world.bury(it));
        story.store.copy_into(&bucket, is_check).await;
        story.world.start(0, 1, &bucket).await;
        story.world.run(20 * SECOND).await;
        assert_eq!(story.world.giving_receipts(), [0; 0]);

        // The operator's clock is behind every step, and the backend does not see the acceptance appear.
        story.world.bury(0);
        story.world.accept(&bucket, 0).await;
        for index in 0..3 {
            story.world.start(index, 1, &bucket).await;
        }
        story.recover("the move").await;
    }
}

#[tokio::test]
async fn an_acceptance_of_a_copy_excuses_no_receipt_that_the_fleets_store_gives_afterwards() {
    for seed in 0..32 {
        let [is_ahead, is_stopped, is_repeated, loses_disks] = [1, 2, 4, 8].map(|it| seed & it > 0);
        let Story {
            mut world, store, ..
        } = Story::new(seed, 3).await;
        if is_ahead {
            world.set_clock_ahead(0, DAY);
        }
        world.upload(0).await;
        world.run(5 * SECOND).await;
        world.has_phones = false;
        let copy = Bucket::default();
        store.copy_into(&copy, |_| true).await;
        world.start(2, HOME + 1, &copy).await;
        world.run(20 * SECOND).await;
        if is_stopped {
            world.bury(2);
        }
        for _ in 0..if is_repeated { 5 } else { 1 } {
            world.accept(&copy, now()).await;
        }
        let receipts = world.receipts.len();
        world.upload(seed as usize / 16).await;
        assert_eq!(world.receipts.len(), receipts + 1);

        (0..3).for_each(|it| world.bury(it));
        for index in 0..3 {
            if loses_disks {
                world.machines[index].disk = Disk::default();
            }
            world.start(index, HOME + 1, &copy).await;
        }
        world.run(20 * SECOND).await;
        assert_eq!(world.giving_receipts(), [0; 0]);
        world.accept(&copy, now()).await;
        world.run(20 * SECOND).await;
        assert_eq!(world.giving_receipts(), [0, 1, 2]);
    }
}

/// `HOMING_SEEDS` sets how many stories are run.
#[tokio::test]
async fn no_receipt_is_false_and_the_right_store_is_always_taken_again() {
    let seeds = std::env::var("HOMING_SEEDS").map_or(120, |it| it.parse().unwrap());
    for seed in 0..seeds {
        let mut story = Story::new(seed, 1 + seed as usize % 12).await;
        for _ in 0..4 {
            story.age().await;
            match story.world.random.u8(..5) {
                0 => story.replace_store().await,
                kind => story.storm(kind < 3).await,
            }
        }
        story.age().await;
        story.rescue().await;
        story.miss_an_acceptance().await;
    }
}

#[tokio::test]
async fn backends_that_first_start_with_a_store_each_give_no_receipt_until_one_is_accepted() {
    for backends in [2, 9] {
        let (mut world, mut buckets) = (World::new(1, backends), Vec::new());
        for index in 0..backends {
            buckets.push(Bucket::default().create(now()).await);
            world.start(index, HOME, &buckets[index]).await;
        }
        world.run(30 * SECOND).await;
        assert!(world.receipts.is_empty());
        world.accept(&buckets[1], now()).await;
        world.run(30 * SECOND).await;
        assert_eq!(world.giving_receipts(), [1]);
    }
}

#[tokio::test]
async fn newcomers_on_a_new_store_or_a_fresh_copy_take_over_only_when_the_operator_says_so() {
    for is_copy in [false, true] {
        let mut story = Story::new(1, 7).await;
        let other = match is_copy {
            true => story.store.copy(),
            false => Bucket::default().create(now()).await,
        };
        let world = &mut story.world;
        for index in 2..7 {
            world.machines[index].disk = Disk::default();
            world.start(index, HOME + 1, &other).await;
        }
        world.run(20 * SECOND).await;
        assert_eq!(world.giving_receipts(), [0, 1]);
        (0..2).for_each(|index| world.kill(index));
        world.machines[2].disk = Disk::default();
        world.start(2, HOME + 1, &other).await;
        world.run(30 * SECOND).await;
        assert_eq!(world.giving_receipts(), [0; 0]);
        world.accept(&other, now()).await;
        world.run(10 * SECOND).await;
        assert_eq!(world.giving_receipts(), [2, 3, 4, 5, 6]);
    }
}

#[tokio::test]
async fn beside_a_silent_backend_only_one_that_remembers_the_store_takes_it_unaided() {
    for remembers in [true, false] {
        let Story {
            mut world, store, ..
        } = Story::new(1, 2).await;
        world.machines[0].side = 1;
        world.machines[0].bucket = None;
        if !remembers {
            world.machines[1].disk = Disk::default();
        }
        world.start(1, HOME, &store).await;
        world.run(30 * SECOND).await;
        assert_eq!(world.giving_receipts() == [1], remembers);
        world.accept(&store, now()).await;
        world.run(5 * SECOND).await;
        assert_eq!(world.giving_receipts(), [1]);
    }
}

#[tokio::test]
async fn a_backend_that_may_not_found_does_not_hold_up_one_that_may() {
    for (seed, moved) in (0..8).zip([1, 2].into_iter().cycle()) {
        let Story {
            mut world, store, ..
        } = Story::new(seed, 3).await;
        (world.machines[0].side, world.machines[0].bucket) = (1, None);
        for index in [1, 2] {
            world
                .start(index, HOME + usize::from(index == moved), &store)
                .await;
        }
        world.run(30 * SECOND).await;
        assert_eq!(world.giving_receipts(), [1, 2]);
    }
}

#[tokio::test]
async fn a_backend_that_was_away_during_a_restore_stops_nobody_though_steps_are_ahead_of_the_clock()
{
    for seed in 0..24 {
        let mut story = Story::new(seed, 3).await;
        let (backup, away) = (story.store.copy(), seed as usize % 3);
        story.world.set_clock_ahead(0, DAY);
        story.world.run(70 * SECOND + seed).await;
        story.world.kill(away);
        (story.world.machines.iter_mut()).for_each(|it| it.bucket = Some(backup.clone()));
        story.world.run(15 * SECOND).await;
        story.world.accept(&backup, now()).await;
        story.world.run(10 * SECOND).await;
        story.world.start(away, HOME, &backup).await;
        story.recover("a backend's return").await;
    }
}

#[tokio::test]
async fn a_running_fleet_goes_on_when_its_bucket_is_labelled_anew() {
    let mut story = Story::new(1, 3).await;
    let objects = story.store.shelf().objects;
    objects.delete(crate::layout::LABEL).await.unwrap();
    story.world.accept(&story.store, now() - DAY).await;
    story.world.run(5 * SECOND).await;
    story.recover("a new label").await;
}

#[tokio::test]
async fn a_store_that_goes_back_by_one_receipt_stops_the_whole_fleet() {
    for seed in 0..24 {
        let Story {
            mut world, store, ..
        } = Story::new(seed, 1 + seed as usize % 12).await;
        let (mut copy, receipts) = (store.copy(), world.receipts.len());
        while world.receipts.len() == receipts {
            copy = store.copy();
            world.run(1).await;
        }
        (world.machines.iter_mut()).for_each(|it| it.bucket = Some(copy.clone()));
        world.run(5 * SECOND).await;
        assert_eq!(world.giving_receipts(), [0; 0]);
    }
}

#[tokio::test]
async fn the_balancers_remember_the_store_of_backends_that_have_all_lost_their_disks() {
    for (backends, is_wrong) in [(1, false), (1, true), (5, false), (5, true)] {
        let mut story = Story::new(1, backends).await;
        let copy = story.store.copy();
        story.age().await;
        (0..backends).for_each(|index| story.world.kill(index));
        story.world.run(60 * SECOND).await;
        for index in 0..backends {
            let bucket = if is_wrong { &copy } else { &story.store };
            story.world.machines[index].disk = Disk::default();
            story.world.start(index, HOME, bucket).await;
        }
        story.world.run(20 * SECOND).await;
        assert_eq!(story.world.giving_receipts().is_empty(), is_wrong);
    }
}

#[tokio::test]
async fn a_receipt_outlives_its_backend_and_that_backends_disk() {
    for seed in 0..100 {
        let Story {
            mut world, store, ..
        } = Story::new(seed, 12).await;
        world.has_phones = false;
        world.run(30 * SECOND).await;
        let copy = store.copy();
        // Another may be paused just before a step of its own, which must not hide the receipt's.
        world.beat(1, true);
        world.upload(0).await;
        world.bury(0);
        (world.machines.iter_mut()).for_each(|it| it.bucket = Some(copy.clone()));
        if seed % 2 == 0 {
            world.act(1, Some(Errand::Post)).await;
        }
        world.upload(1).await;
        world.run(20 * SECOND).await;
        assert_eq!(world.giving_receipts(), [0; 0]);
    }
}

#[tokio::test]
async fn an_idle_backend_names_the_fleets_last_receipt_as_the_end_of_what_is_lost() {
    let Story {
        mut world, store, ..
    } = Story::new(1, 2).await;
    world.has_phones = false;
    let copy = store.copy();
    world.upload(1).await;
    world.run(30 * SECOND).await;
    world.set_clock_ahead(0, 2 * DAY);
    world.upload(0).await;
    (world.machines.iter_mut()).for_each(|it| it.bucket = Some(copy.clone()));
    world.run(10 * SECOND).await;
    let [busy, idle] = [0, 1].map(|it| world.lack(it).unwrap().to_string());
    assert_eq!(idle, busy);
}

#[tokio::test]
async fn two_groups_that_began_on_different_stores_both_stop_until_one_is_accepted() {
    let mut world = World::new(1, 5);
    let mut buckets = Vec::new();
    for (side, group) in [(0, 0..2), (1, 2..5)] {
        buckets.push(Bucket::default().create(now()).await);
        for index in group {
            world.machines[index].side = side;
            world.start(index, side, &buckets[side]).await;
        }
    }
    world.has_phones = false;
    world.run(10 * SECOND).await;
    assert_eq!(world.giving_receipts().len(), 5);
    (world.machines.iter_mut()).for_each(|it| it.side = 0);
    world.run(10 * SECOND).await;
    assert_eq!(world.giving_receipts(), [0; 0]);
    world.accept(&buckets[0], now()).await;
    world.run(10 * SECOND).await;
    assert_eq!(world.giving_receipts(), [0, 1]);
}

#[tokio::test]
async fn a_busy_fleet_leaves_few_objects_behind() {
    use futures_util::TryStreamExt;
    const BACKENDS: usize = 3;
    // The store has an acceptance under two names, and the key that tests refusals. Each backend keeps
    // its mark, its posted step, the step that moves, and the posted step before.
    const LASTING: usize = 3 + 4 * BACKENDS;
    let Story {
        mut world, store, ..
    } = Story::new(1, BACKENDS).await;
    let list = async || -> HashSet<String> {
        let listing = store.shelf().objects.under(crate::layout::CHECKS);
        listing.map_ok(|it| it.key).try_collect().await.unwrap()
    };
    let mut earlier = list().await;
    for turn in 0..45 {
        world.has_phones = turn < 43;
        let before = world.receipts.len();
        world.run(14 * SECOND).await;
        let (left, recent) = (list().await, world.receipts.len() - before);
        assert_eq!(recent > 0, world.has_phones);
        // A post's step and mark linger, for the backends that hear of them late, but never this long.
        let old = left.intersection(&earlier).count();
        assert!(old <= LASTING, "{old}");
        // A backend posts for each receipt, and at most once besides.
        let most = LASTING + 2 * (recent + BACKENDS);
        assert!(left.len() <= most, "{} {recent}", left.len());
        earlier = left;
    }
}

#[tokio::test]
async fn what_dead_backends_left_is_aged_by_the_stores_clock_and_steps_outlast_marks() {
    let root = tempfile::tempdir().unwrap();
    let store = crate::PhotoStore::open(root.path()).unwrap();
    let shelf = &store.0.shelf;
    // The store's clock is 30 days behind this machine's.
    let keys = [
        ("a/probe", 30, true),
        ("b/mark", 31, true),
        ("c/mark", 40, false),
        ("c/17", 40, true),
        ("d/17", 400, false),
        (&format!("e/{}", now()), 400, true),
    ];
    let key = |name| format!("v1/checks/{name}");
    for (name, days, _) in keys {
        shelf.write(&key(name), Bytes::new()).await.unwrap();
        let time = std::time::SystemTime::now() - Duration::from_micros(days * DAY);
        let file = std::fs::File::open(root.path().join(key(name))).unwrap();
        file.set_modified(time).unwrap();
    }
    forget_the_dead(shelf.objects.clone(), key("a/probe"))
        .await
        .unwrap();
    for (name, _, stays) in keys {
        assert_eq!(root.path().join(key(name)).exists(), stays, "{name}");
    }
}

#[tokio::test]
async fn an_acceptance_is_dated_by_the_earlier_of_the_stores_clock_and_the_operators() {
    let shelf = Bucket::default().shelf();
    for clock in [now() - DAY, now() + DAY] {
        let dated = Acceptance::date(&shelf, clock).await.unwrap();
        assert!(dated.abs_diff(now().min(clock)) < DAY / 24);
    }
}

#[tokio::test]
async fn a_restored_store_keeps_the_steps_that_date_it() {
    let Story {
        mut world, store, ..
    } = Story::new(1, 1).await;
    let copy = store.copy();
    let date = Acceptance::give(&copy.copy().shelf(), now()).await.unwrap();
    world.run(8 * SECOND).await;
    world.machines[0].bucket = Some(copy.clone());
    world.run(30 * SECOND).await;
    let later = Acceptance::give(&copy.shelf(), now()).await.unwrap();
    assert!(date.is_some() && later == date);
}

/// Release 0.2 names a mark at random, and looks for it under the whole of a note's name.
#[tokio::test]
async fn a_backend_of_the_last_release_is_witnessed_and_finds_the_marks_that_it_looks_for() {
    let (shelf, trail) = (Bucket::default().create(1).await.shelf(), Trail::new(now));
    let site = Site {
        shelf: &shelf,
        trail: &trail,
        identity: shelf.identify().await.unwrap(),
        lineage: Lineage::Original,
    };
    let (mut proof, mut at) = (
        Proof::new(&trail, false, Memory::default(), None),
        Instant::now(),
    );
    let old = "0".repeat(24);
    let peers = Peers {
        noted: 1,
        notes: vec![[&[1], old.as_bytes()].concat()],
        has_greatest: true,
        ..Peers::default()
    };
    let sign = async |name: &str, what| {
        let key = format!("v1/checks/{name}/{what}");
        shelf.write(&key, Bytes::new()).await.unwrap();
    };
    let name = |proof: &Proof| String::from_utf8(proof.note(&trail, true)[1..].into()).unwrap();
    sign(&old, "mark").await;
    for is_witnessed in [false, false, false, true, true] {
        at += Duration::from_secs(2);
        let verdict = proof.advance(site, Some(&peers), true, at).await.unwrap();
        assert!(verdict.is_err() || is_witnessed);
        let mark = format!("v1/checks/{}/mark", name(&proof));
        assert!(shelf.objects.exists(&mark).await.unwrap());
        if is_witnessed {
            sign(&name(&proof), "witness").await;
        }
    }
    assert_eq!(
        proof.advance(site, Some(&peers), true, at).await.unwrap(),
        Ok(())
    );
    let witness = format!("v1/checks/{old}/witness");
    assert!(shelf.objects.exists(&witness).await.unwrap());
}
