//! What the phone reports of its waits, and what that costs it.

use std::time::Duration;

use homing_courier::protocol::{Contents, Reason, Wait, WaitKind};

use crate::world::World;
use crate::{connected, ping};

fn reported(world: &World, kind: WaitKind) -> Vec<Wait> {
    let waits = world.seen.waits.iter().copied();
    waits.filter(|it| it.kind == kind).collect()
}

/// Ten minutes with a ping every 4 s and a photo every 4 min, and then five in which the app is idle.
/// Gives the time of each datagram too, in milliseconds.
fn shift(mut world: World) -> (World, Vec<u64>) {
    let mut times = Vec::new();
    for millis in 0..900_000 {
        if millis % 4000 == 2000 && millis < 600_000 {
            (world.phone.send_ping(Contents::Bytes(vec![7; 100].into()))).unwrap();
        }
        if millis % 240_000 == 100_500 && millis < 600_000 {
            world.send_photo(millis, 2000);
        }
        world.run(1);
        times.resize(world.seen.datagrams as usize, millis);
    }
    (world, times)
}

#[test]
fn reports_wake_no_radio_and_cost_a_few_bytes_a_minute() {
    let mut mute = World::new(1);
    mute.phone.stop_reporting_waits();
    let ((mute, mute_times), (world, times)) = (shift(mute), shift(World::new(1)));
    assert!(mute.seen.waits.is_empty());

    assert_eq!(times.len(), mute_times.len());
    // An acknowledgement may wait for so long, or not.
    assert!(
        times
            .iter()
            .zip(&mute_times)
            .all(|(a, b)| a.abs_diff(*b) <= 25)
    );
    let (bytes, mute_bytes) = (world.seen.bytes, mute.seen.bytes);
    println!(
        "{} datagrams of {bytes} bytes, against {} of {mute_bytes}",
        times.len(),
        mute_times.len()
    );
    assert!(bytes - mute_bytes < 200);

    let messages = reported(&world, WaitKind::Message);
    assert!(messages.iter().map(|it| u32::from(it.count)).sum::<u32>() >= 120);
    assert!(
        messages.iter().all(|it| (60..90).contains(&it.millis)),
        "{messages:?}"
    );
}

#[test]
fn an_outage_is_reported_with_its_length_once_it_ends() {
    let mut world = connected(2);
    world.loss_percent = 100;
    world.phone.send_ping(ping(0)).unwrap();
    world.send_photo(1, 50_000);
    world.run(5000);
    world.loss_percent = 0;
    world.run(5000);
    for kind in [WaitKind::Message, WaitKind::Photo] {
        let [wait] = reported(&world, kind)[..] else {
            panic!("{:?}", world.seen.waits);
        };
        assert!((5000..8000).contains(&wait.millis), "{wait:?}");
    }
    let is_silence =
        |it: &&Wait| [WaitKind::Silence, WaitKind::Connect(Reason::Silence)].contains(&it.kind);
    let longest = world
        .seen
        .waits
        .iter()
        .filter(is_silence)
        .map(|it| it.millis)
        .max();
    assert!((4000..8000).contains(&longest.unwrap()));
}

#[test]
fn each_new_session_says_why_it_was_opened_and_how_long_none_worked() {
    let mut world = connected(3);
    world.drain(world.owner().unwrap(), Duration::from_secs(2));
    world.run(5000);
    world.kill(world.owner().unwrap());
    world.phone.send_ping(ping(0)).unwrap();
    world.run(20_000);
    world.phone.send_ping(ping(1)).unwrap();
    world.run(1000);
    let connects = world
        .seen
        .waits
        .iter()
        .filter_map(|it| Some((it.kind.reason()?, it.millis)));
    let connects = Vec::from_iter(connects);
    assert!(
        matches!(
            connects[..],
            [("start", 100..300), ("drain", 0), ("silence", 900..5000)]
        ),
        "{connects:?}"
    );
}
