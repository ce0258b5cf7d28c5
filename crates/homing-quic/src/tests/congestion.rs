//! Uploads on lossy, long and changing paths.

use super::world::*;
use crate::{Dir, Path, StreamId};

const PHOTO: usize = 250_000;

fn connect(seed: u64, rtt_ms: u64, kbit: u64, loss: f64) -> World {
    let mut world = Setup {
        seed,
        ..Setup::new(rtt_ms)
    }
    .connect();
    (world.link().kbit, world.link().loss) = (Some(kbit), loss);
    world.server.echoes = false;
    world
}

/// Like `send`, and a pause follows.
fn upload(world: &mut World, len: usize) -> u64 {
    let (_, took) = send(world, len);
    world.run(5000);
    took
}

/// A photo's stream, and the milliseconds until the server has read its `len` bytes.
fn send(world: &mut World, len: usize) -> (StreamId, u64) {
    let id = world.phone.session.open(Dir::Bidi).unwrap();
    world.phone.session.mark_upload(id);
    let (photo, mut written, mut read) = (content(0, len), 0, 0);
    let took = world.run_until(60_000, |world| {
        if written < len {
            written += world
                .phone
                .session
                .write(id, &photo[written..])
                .unwrap_or(0);
            if written == len {
                world.phone.session.finish(id).unwrap();
            }
        }
        let server = world.server.session();
        if server.accept(Dir::Bidi).is_some() {
            server.mark_upload(id);
        }
        while let Ok(bytes @ [_, ..]) = server.peek(id) {
            let len = bytes.len();
            assert!(photo[read..].starts_with(bytes), "wrong bytes at {read}");
            server.consume(id, len);
            read += len;
        }
        read == len
    });
    (id, took.expect("the photo did not arrive"))
}

fn move_to(world: &mut World, network: u32, rtt_ms: u64, kbit: u64) {
    let name = world.network.add_link(rtt_ms);
    world.phone.local = name;
    world.link().kbit = Some(kbit);
    let path = Path {
        name,
        network,
        has_ports: false,
        has_tcp: false,
    };
    world.phone.session.migrate(world.now, path);
    world.run(3000);
    assert!(world.has_followed());
}

#[test]
fn random_loss_does_not_cut_the_rate() {
    for (seed, rtt_ms, loss) in [
        (1, 65, 0.02),
        (2, 65, 0.07),
        (3, 350, 0.07),
        (4, 700, 0.035),
    ] {
        let mut world = connect(seed, rtt_ms, 5000, loss);
        let took = upload(&mut world, 10 * PHOTO);
        // The link itself takes 4.2 s, and 4.5 s with 7% lost.
        assert!(took < 5000 + 5 * rtt_ms, "{took} ms at {rtt_ms} ms");
        assert!(world.phone.session.stats().bytes_sent < 12 * PHOTO as u64);
    }
}

#[test]
fn a_radio_that_loses_a_fifth_both_ways_is_still_filled() {
    let took = |seed| upload(&mut connect(seed, 80, 3000, 0.2), 10 * PHOTO);
    let mean = (0..8).map(took).sum::<u64>() / 8;
    // The link itself takes 8.7 s.
    assert!(mean < 12_000, "{mean} ms");
}

/// The bytes that the phone sends for one photo, in percent of it.
fn percent_sent(world: &mut World) -> u64 {
    let before = world.phone.session.stats().bytes_sent;
    send(world, PHOTO);
    (world.phone.session.stats().bytes_sent - before) * 100 / PHOTO as u64
}

#[test]
fn a_lone_upload_does_not_overflow_the_queue_of_a_narrow_link() {
    assert!(percent_sent(&mut connect(1, 30, 1000, 0.0)) <= 110);
    for rtt_ms in [30, 60, 2] {
        for kbit in [64, 100, 110, 128, 150, 200, 256] {
            let sent = percent_sent(&mut connect(1, rtt_ms, kbit, 0.0));
            assert!(
                sent <= 110,
                "the queue overflowed: {sent}% was sent at {kbit} kbit/s and {rtt_ms} ms"
            );
        }
    }
}

#[test]
fn an_upload_slows_to_the_rate_of_a_narrow_policer() {
    let sent = |kbit| {
        let mut world = connect(1, 30, kbit, 0.0);
        world.link().policed = Some(8000);
        percent_sent(&mut world)
    };
    assert!(sent(1000) < 200);
    let narrow = sent(64);
    assert!(narrow < 200, "most bytes were wasted: {narrow}% was sent");
}

#[test]
fn a_policer_that_has_gone_does_not_slow_a_return_to_its_network() {
    let mut world = connect(1, 140, 5000, 0.0);
    move_to(&mut world, 7, 140, 32);
    world.link().policed = Some(3000);
    upload(&mut world, PHOTO / 2);
    move_to(&mut world, 7, 140, 5000);
    let took = upload(&mut world, PHOTO);
    assert!(took < 1000, "{took} ms");
}

#[test]
fn the_next_photo_starts_at_the_links_rate() {
    let mut world = connect(1, 350, 5000, 0.0);
    let (first, second) = (upload(&mut world, PHOTO), upload(&mut world, PHOTO));
    // The link takes 420 ms over the photo, and the last byte travels for 175 ms.
    assert!(first > 900 && second < 650, "{first} and {second} ms");
}

#[test]
fn a_rate_is_remembered_across_a_move_back_and_used_on_no_other_network() {
    let mut world = connect(1, 350, 5000, 0.0);
    move_to(&mut world, 7, 350, 5000);
    upload(&mut world, PHOTO);
    move_to(&mut world, 8, 350, 5000);
    assert!(upload(&mut world, PHOTO) > 900);
    move_to(&mut world, 7, 350, 5000);
    assert!(upload(&mut world, PHOTO) < 650);
}

#[test]
fn a_rate_is_forgotten_after_half_an_hour() {
    let mut world = connect(1, 350, 5000, 0.0);
    upload(&mut world, PHOTO);
    world.run(1_801_000);
    assert!(upload(&mut world, PHOTO) > 900);
}

#[test]
fn a_remembered_rate_that_is_too_high_is_corrected_within_the_photo() {
    let mut world = connect(1, 60, 5000, 0.0);
    upload(&mut world, PHOTO);
    world.link().kbit = Some(500);
    let took = upload(&mut world, PHOTO);
    assert!(took < 5000, "{took} ms");
    assert!(world.phone.session.stats().congestion_window < 15_000);
}

#[test]
fn a_link_that_speeds_up_is_soon_filled() {
    let mut world = connect(1, 60, 1000, 0.0);
    upload(&mut world, PHOTO);
    world.link().kbit = Some(20_000);
    assert!(upload(&mut world, 10 * PHOTO) < 2200);
}

#[test]
fn spare_copies_save_most_photos_a_second_round_of_repairs() {
    let mut world = connect(1, 350, 5000, 0.07);
    upload(&mut world, 4 * PHOTO);
    // One round of repairs ends after about 1,000 ms. Without copies, 60% of photos need another.
    let late = (0..20).filter(|_| upload(&mut world, PHOTO) > 1150).count();
    assert!(late <= 4, "{late} of 20");
}

#[test]
fn a_path_that_loses_nothing_gets_no_spare_copies() {
    let mut world = connect(1, 350, 5000, 0.0);
    upload(&mut world, PHOTO);
    let before = world.phone.session.stats().packets_sent;
    upload(&mut world, PHOTO);
    let packets = world.phone.session.stats().packets_sent - before;
    assert!(packets <= PHOTO as u64 / 1350 + 3, "{packets}");
}

#[test]
fn the_receipt_of_an_upload_that_met_losses_goes_twice() {
    for (loss, copies) in [(0.0, 1), (0.07, 2)] {
        let mut world = connect(1, 350, 5000, loss);
        let id = send(&mut world, PHOTO).0;
        world.server.sent.clear();
        world.server.session().write(id, b"receipt").unwrap();
        world.server.session().finish(id).unwrap();
        world.run(50);
        let sent = world.server.sent_to(world.address(0), is_stream);
        assert_eq!(sent.len(), copies);
    }
}

#[test]
fn a_short_message_beside_a_photo_seldom_waits_for_a_repair() {
    let mut world = connect(1, 200, 5000, 0.05);
    world.server.echoes = true;
    let photo = world.phone.open();
    world.phone.send(photo, 100 * PHOTO as u64);
    let echo = |_: &usize| {
        let before = world.phone.flows[0].wanted;
        world.phone.send(0, 32);
        let took = world.run_until(5000, |world| world.phone.flows[0].echoed > before);
        took.unwrap() > 400
    };
    // A tenth of the messages or their answers are lost.
    let late = (0..100).filter(echo).count();
    assert!(late <= 3, "{late} of 100");
}
