//! Items that pass each other, and uploads that resume.

use std::collections::BTreeMap;
use std::time::Duration;

use homing::quic::StreamId;
use homing_courier::protocol::{Contents, Outgoing, PhoneEvent, Sessions};
use homing_courier::{Headers, ItemId, Name, Priority, SMALL_ITEM_BYTES};

use crate::connected;
use crate::world::{ONE_WAY, World, photo};

fn item(ticket: u64, size: usize, is_named: bool) -> Outgoing {
    let id = ItemId {
        delivery: ticket.into(),
        name: is_named.then(|| Name::from(0)),
    };
    Outgoing::new(ticket, id, Contents::Bytes(photo(ticket, size).into()))
}

#[test]
fn a_small_item_gets_its_receipt_within_a_round_trip_and_50_ms_while_photos_go() {
    for after_ms in (0..6000).step_by(130) {
        let mut world = connected(after_ms);
        world.uplink_bits_per_s = 2_000_000;
        (0..3).for_each(|it| world.send_photo(it, 500_000));
        world.run(after_ms);
        let began = world.now;
        world.phone.send_item(item(3, 300, true));
        world.run(200);
        let took = (world.outcomes().iter()).find_map(|it| (it.0 == 3).then(|| it.2 - began));
        assert!(
            took.is_some_and(|it| it <= 2 * ONE_WAY + Duration::from_millis(50)),
            "{after_ms}: {took:?}"
        );
    }
}

#[test]
fn a_slow_upload_shows_its_progress_and_leaves_no_piece_when_it_is_cancelled() {
    let mut world = connected(1);
    world.uplink_bits_per_s = 400_000;
    world.phone.send_item(item(0, 1_000_000, false));
    world.run(10_000);
    let progress = world.phone.progress(&mut world.dialer);
    assert!(
        (400_000..500_000).contains(&progress[0].sent),
        "{progress:?}"
    );
    assert_eq!(world.seen.shelf.drafts.len(), 1);
    world.phone.cancel_item(&mut world.dialer, 0);
    world.run(30_000);
    assert!(world.seen.shelf.drafts.is_empty() && world.seen.shelf.stored.is_empty());
}

/// What an application keeps on its disk, by ticket.
type Folder = BTreeMap<u64, Outgoing>;

fn run(world: &mut World, folder: &mut Folder, millis: u64) {
    let seen = world.seen.events.len();
    world.run(millis);
    for (_, event) in &world.seen.events[seen..] {
        match event {
            PhoneEvent::ItemSaved(ticket, saved) => {
                folder.get_mut(ticket).unwrap().saved = Some(*saved)
            }
            PhoneEvent::ItemDone(item, outcome) => {
                assert!(outcome.is_ok() && folder.remove(&item.ticket).is_some())
            }
            _ => {}
        }
    }
}

fn strike(world: &mut World, folder: &Folder, kind: u64) {
    let (owner, spell) = (
        world.owner().unwrap_or(0),
        Duration::from_millis(world.dice.below(6000)),
    );
    match kind {
        0 => world.kill(owner),
        1 => world.drain(owner, spell),
        2 => world.backends[owner].paused_until = world.now + spell,
        _ => {
            // What it hears in its last moments never reaches the disk.
            let millis = world.dice.below(50);
            world.run(millis);
            world.kill_app();
            folder
                .values()
                .for_each(|it| world.phone.send_item(it.clone()));
        }
    }
}

#[test]
fn a_fault_at_any_moment_costs_a_slow_upload_little() {
    let bytes_sent = |fault: Option<(u64, u64)>| {
        let mut world = connected(fault.map_or(0, |it| it.1));
        world.uplink_bits_per_s = 250_000;
        let mut folder = Folder::from([(0, item(0, 600_000, false))]);
        world.phone.send_item(folder[&0].clone());
        if let Some((kind, after_ms)) = fault {
            run(&mut world, &mut folder, after_ms);
            strike(&mut world, &folder, kind);
        }
        run(&mut world, &mut folder, 45_000);
        assert!(folder.is_empty());
        world.seen.bytes
    };
    let undisturbed = bytes_sent(None);
    for fault in (0..4).cycle().zip((0..21_000).step_by(330)) {
        let sent = bytes_sent(Some(fault));
        assert!(
            sent <= undisturbed + 120_000,
            "{fault:?}: {sent} for {undisturbed}"
        );
    }
}

#[test]
fn a_backend_that_wakes_shares_a_slow_upload_only_until_its_first_piece() {
    let mut world = connected(0);
    world.uplink_bits_per_s = 250_000;
    let mut folder = Folder::from([(0, item(0, 600_000, false))]);
    world.phone.send_item(folder[&0].clone());
    run(&mut world, &mut folder, 1000);
    world.backends[0].paused_until = world.now + Duration::from_secs(3);
    run(&mut world, &mut folder, 45_000);
    assert!(folder.is_empty());
    assert!(world.seen.bytes < 750_000, "{}", world.seen.bytes);
}

#[test]
fn through_any_deaths_of_apps_and_backends_every_item_is_stored_whole_and_in_its_order() {
    let number = |name, default| std::env::var(name).map_or(default, |it| it.parse().unwrap());
    let (first, seeds, mut resumed) = (number("FIRST_SEED", 0), number("SEEDS", 30), 0);
    // Seeds 304 and 649 give up an item on one session while a later one waits for it there.
    let plain = (first..first + seeds)
        .chain([304, 649])
        .map(|it| (it, false));
    for (seed, has_outages) in plain.chain((first..first + seeds).map(|it| (it, true))) {
        println!("seed {seed}, with outages: {has_outages}");
        let (mut world, mut folder, mut all) = (World::new(seed), Folder::new(), Folder::new());
        world.uplink_bits_per_s = 200_000 + world.dice.below(400_000);
        let loses_pieces = seed % 3 == 0;
        for ticket in 0..200 {
            match world.dice.below(40) {
                kind @ 0..4 => strike(&mut world, &folder, kind),
                4 => world.loss_percent = [0, 0, 5, 20][world.dice.below(4) as usize],
                5 if loses_pieces => world.seen.shelf.drafts.clear(),
                6 => {
                    if let Some((ticket, _)) = folder.pop_first() {
                        world.phone.cancel_item(&mut world.dialer, ticket);
                        all.remove(&ticket);
                    }
                }
                kind @ 7..12 => {
                    let size = world.dice.below(if kind < 9 { 700_000 } else { 6000 });
                    let item = Outgoing {
                        priority: [Priority::Low, Priority::Normal, Priority::High]
                            [world.dice.below(3) as usize],
                        headers: Headers::new((ticket % 2 == 0).then(|| ("n", ticket.to_string())))
                            .unwrap(),
                        ..item(ticket, size as usize, world.dice.below(3) > 0)
                    };
                    world.phone.send_item(item.clone());
                    all.insert(ticket, item.clone());
                    folder.insert(ticket, item);
                }
                kind @ 12..16 if has_outages => world.seen.shelf.is_away = kind == 12,
                _ => {}
            }
            let millis = world.dice.below(700);
            run(&mut world, &mut folder, millis);
        }
        (world.loss_percent, world.seen.shelf.is_away) = (0, false);
        while !folder.is_empty() {
            run(&mut world, &mut folder, 1000);
            assert!(world.now.as_micros() < 600_000_000, "{:?}", folder.keys());
        }
        let commits = &world.seen.shelf.commits;
        let place = |item: &Outgoing| {
            commits
                .iter()
                .position(|it| *it == item.id.delivery)
                .unwrap()
        };
        let rank = |it: &Outgoing| {
            (
                it.priority,
                it.priority > Priority::Low
                    && it.id.name.is_some()
                    && it.contents.size() <= SMALL_ITEM_BYTES,
            )
        };
        for (ticket, item) in &all {
            for (_, earlier) in all
                .range(..=ticket)
                .filter(|(_, it)| rank(it) >= rank(item))
            {
                assert!(
                    place(earlier) <= place(item),
                    "{ticket} passed {}",
                    earlier.ticket
                );
            }
        }
        resumed +=
            world.count(|it| matches!(it, PhoneEvent::ItemBegan { part, .. } if part.start > 0));
    }
    assert!(resumed as u64 > seeds);
}

#[test]
fn photos_that_wait_for_the_store_are_not_sent_again_until_it_is_back() {
    const SIZE: usize = 200_000;
    for (seed, photos) in [(1, 1), (2, 4)] {
        let mut world = connected(seed);
        world.seen.shelf.is_away = true;
        (0..photos).for_each(|it| world.send_photo(it, SIZE));
        world.run(10_000);
        let first = world.seen.bytes;
        world.run(110_000);
        assert!(first < 2 * SIZE, "{first} bytes in the first 10 s");
        assert!(world.seen.bytes - first < SIZE / 10);
        assert!(world.outcomes().is_empty());

        world.seen.shelf.is_away = false;
        let before = world.seen.bytes;
        world.run(90_000);
        let in_order = Vec::from_iter((0..photos).map(Name::from));
        assert_eq!(world.seen.shelf.commits, in_order);
        assert!(world.seen.bytes - before < photos as usize * SIZE * 12 / 10);
    }
}

#[test]
fn a_marker_follows_its_delivery_however_often_the_store_fails() {
    for seed in 0..60 {
        let mut world = connected(seed);
        let id = |delivery: u64, name: u64| ItemId::from((delivery.into(), name.into()));
        for delivery in 0..6 {
            for name in 0..4 {
                let size = [10, 40_000][usize::from(name < 3) * world.dice.below(2) as usize];
                let is_low = name == 3 || world.dice.below(2) == 0;
                world.phone.send_item(Outgoing {
                    id: id(delivery, name),
                    priority: if is_low {
                        Priority::Low
                    } else {
                        Priority::Normal
                    },
                    ..item(delivery * 4 + name, size, true)
                });
            }
        }
        while world.phone.awaits_answer() {
            world.backends[0].store_fails = world.dice.below(3) == 0;
            let millis = 1 + world.dice.below(30);
            world.run(millis);
            assert!(world.now.as_micros() < 600_000_000, "seed {seed}");
        }
        for delivery in 0..6 {
            let place = |name| {
                (world.seen.shelf.order.iter())
                    .position(|it| *it == id(delivery, name))
                    .unwrap()
            };
            assert!((0..3).all(|name| place(name) < place(3)), "seed {seed}");
        }
    }
}

#[test]
fn a_backend_defers_the_item_behind_one_that_is_abandoned_but_not_behind_one_that_is_cancelled() {
    for (code, starts) in [(0x10, 3), (0x17, 2)] {
        let mut world = connected(1);
        world.uplink_bits_per_s = 100_000;
        for (ticket, size) in [(0, 16_000), (1, 10)] {
            let priority = Priority::Low;
            world.phone.send_item(Outgoing {
                priority,
                ..item(ticket, size, ticket == 1)
            });
        }
        world.run(30);
        world.dialer.with(0, |it| it.reset(StreamId(8), code));
        world.run(10_000);
        assert_eq!(
            world.count(|it| matches!(it, PhoneEvent::ItemBegan { .. })),
            starts
        );
        assert_eq!(world.seen.shelf.commits, [1.into()]);
    }
}
