//! A worker's memory budget, and the turns that uploads take.

use std::net::SocketAddr;
use std::time::Duration;

use super::crowd::*;
use super::world::*;
use crate::*;

#[test]
fn strangers_share_an_eighth_of_the_budget_and_a_newcomer_is_not_the_one_to_go() {
    let mut crowd = Crowd::new();
    crowd.releases_closed = true;
    let driver = crowd.join(Account::named(b"ann"));
    for _ in 0..6 {
        let stranger = crowd.join(Account::Stranger);
        let newcomer = crowd.join(Account::Stranger);
        crowd.stuff(stranger, 98);
        assert!(!crowd.is_open(stranger) && crowd.is_open(newcomer));
        crowd.served(newcomer).set_account(Account::Own);
    }
    assert!(crowd.is_open(driver));
    assert!(crowd.most_buffered < MEMORY as u64 / 7);
    assert_eq!(crowd.stats().evictions, 6);
    let Some(CloseReason::PeerTransport(error)) = crowd.phones[1].0.close_reason() else {
        panic!("the stranger was not told why");
    };
    assert_eq!(error.code, ErrorCode::CONNECTION_REFUSED);
}

#[test]
fn idle_strangers_cannot_fill_the_table_and_the_oldest_go_first() {
    let mut crowd = Crowd::new();
    crowd.listener.set_config(ServerConfig {
        memory: 1 << 20,
        ..ServerConfig::new(tls::server(1))
    });
    for _ in 0..60 {
        crowd.join(Account::Stranger);
    }
    crowd.run(2);
    let open: Vec<_> = (0..60).filter(|&phone| crowd.is_open(phone)).collect();
    // The part has 32 places, and the latest handshake needed five of them.
    assert!((23..=27).contains(&open.len()), "{open:?}");
    assert_eq!(open[0], 60 - open.len());
}

#[test]
fn one_driver_holds_a_quarter_of_the_budget_over_all_its_sessions() {
    let mut crowd = Crowd::new();
    crowd.releases_closed = true;
    let other = crowd.join(Account::named(b"bob"));
    crowd.stuff(other, 4);
    let before = crowd.stats().buffered_bytes;
    for _ in 0..12 {
        let session = crowd.join(Account::named(b"ann"));
        crowd.stuff(session, 10);
    }
    assert!(crowd.is_open(other) && crowd.is_open(12) && !crowd.is_open(1));
    assert!(crowd.most_buffered - before <= MEMORY as u64 / 4);
}

#[test]
fn sessions_with_no_account_keep_to_the_workers_budget_and_the_largest_go() {
    let mut crowd = Crowd::new();
    crowd.releases_closed = true;
    let modest = crowd.join(Account::Own);
    crowd.stuff(modest, 2);
    for _ in 0..8 {
        let session = crowd.join(Account::Own);
        crowd.stuff(session, 60);
    }
    assert!(crowd.is_open(modest) && crowd.stats().evictions > 0);
    assert!(crowd.most_buffered <= MEMORY as u64);
}

#[test]
fn what_a_peer_will_not_read_counts_too_and_all_is_given_back() {
    let mut crowd = Crowd::new();
    let deaf = TransportConfig {
        stream_window: 1,
        ..Default::default()
    };
    let phone = crowd.join_with(Account::named(b"ann"), deaf);
    while let Some(id) = crowd.served(phone).open(Dir::Bidi) {
        crowd.served(phone).write(id, &[7; 60_000]).unwrap();
        crowd.run(1);
    }
    assert!(!crowd.is_open(phone) && crowd.most_buffered <= MEMORY as u64 / 4);
    let id = crowd.phones[phone].1.unwrap();
    crowd.listener.release(crowd.now, id);
    crowd.run(3100);
    assert_eq!(crowd.stats().buffered_bytes, 0);
}

#[test]
fn an_evicted_session_that_was_never_read_keeps_its_bytes_and_no_cut_stream_looks_finished() {
    let mut crowd = Crowd::new();
    let phone = crowd.join(Account::Stranger);
    let session = &mut crowd.phones[phone].0;
    let [whole, cut] = [(); 2].map(|()| session.open(Dir::Bidi).unwrap());
    session.write(whole, b"whole").unwrap();
    session.finish(whole).unwrap();
    session.write(cut, b"cut").unwrap();
    crowd.stuff(phone, 90);
    assert!(!crowd.is_open(phone));
    let (served, buffer) = (crowd.served(phone), &mut [0; 9]);
    assert_eq!([(); 2].map(|()| served.read(whole, buffer)), [Ok(5), Ok(0)]);
    let reads = [(); 2].map(|()| served.read(cut, buffer));
    assert_eq!(reads, [Ok(3), Err(ReadError::Closed)]);
}

/// Fills a session whose application has begun to read its first stream, which has arrived whole.
fn join_reader(crowd: &mut Crowd) -> (usize, StreamId) {
    let phone = crowd.join(Account::Own);
    let session = &mut crowd.phones[phone].0;
    let id = session.open(Dir::Bidi).unwrap();
    session.write(id, &[9; 1000]).unwrap();
    session.finish(id).unwrap();
    crowd.run(5);
    assert_eq!(crowd.served(phone).read(id, &mut [0]), Ok(1));
    crowd.stuff(phone, 30);
    (phone, id)
}

#[test]
fn a_session_closed_for_memory_keeps_the_bytes_that_are_being_read() {
    let mut crowd = Crowd::new();
    let mut readers = Vec::new();
    while crowd.stats().evictions == 0 {
        readers.push(join_reader(&mut crowd));
    }
    assert!(readers.iter().any(|&(phone, _)| crowd.is_open(phone)));
    for (phone, id) in readers {
        assert_eq!(crowd.served(phone).read(id, &mut [0; 2000]), Ok(999));
        assert_eq!(crowd.served(phone).peek(id), Ok(&[][..]));
    }
}

/// Whether a new message reaches the server's application.
fn is_heard(crowd: &mut Crowd, phone: usize) -> bool {
    let id = crowd.phones[phone].0.open(Dir::Uni).unwrap();
    crowd.phones[phone].0.write(id, b"ping").unwrap();
    crowd.run(100);
    crowd.served(phone).read(id, &mut [0; 4]) == Ok(4)
}

#[test]
fn a_worker_that_is_full_of_unread_bytes_drops_none_and_acknowledges_no_more() {
    let mut crowd = Crowd::with_memory(4 << 20);
    let (bystander, mut sent) = (crowd.join(Account::Own), Vec::new());
    let awaited = begin_reading(&mut crowd, bystander);
    for _ in 0..30 {
        let phone = crowd.join(Account::Own);
        crowd.stuff(phone, 10);
        sent.extend((0..10).map(|index| (phone, StreamId(4 * index))));
    }
    assert!(crowd.stats().evictions > 0);
    // It looks at its memory once for each batch of packets.
    assert!(crowd.most_buffered <= (6 << 20) + (200 << 10));
    crowd.phones[bystander].0.write(awaited, b"b").unwrap();
    crowd.run(5);
    assert_eq!(crowd.served(bystander).read(awaited, &mut [0]), Ok(1));
    assert!(!is_heard(&mut crowd, bystander));
    for (phone, id) in sent {
        let acknowledged = crowd.phones[phone].0.watch_delivery(id).map(|it| it.start);
        let readable = crowd.served(phone).peek(id).map_or(0, <[u8]>::len);
        assert!(readable as u64 >= acknowledged.unwrap_or(1), "{phone}");
    }
    crowd.releases_closed = true;
    crowd.run(5000);
    assert!(is_heard(&mut crowd, bystander));
}

/// A session of this gateway's client sends what nobody reads, and is closed for memory.
fn leave_remains(crowd: &mut Crowd, client: &[u8]) {
    let phone = crowd.join(Account::gateway(client));
    crowd.stuff(phone, 30);
    (crowd.listener).evict(crowd.now, crowd.phones[phone].1.unwrap().0);
    crowd.run(1);
}

#[test]
fn gateways_clients_that_fill_a_worker_are_held_back_and_stop_no_driver_and_no_modest_client() {
    let mut crowd = Crowd::new();
    let driver = crowd.join(Account::named(b"ann"));
    let modest = crowd.join(Account::gateway(b"bob"));
    for client in 0..20 {
        let phone = crowd.join(Account::gateway(&[client]));
        crowd.stuff(phone, 30);
    }
    assert!((MEMORY..MEMORY / 8 * 9).contains(&(crowd.most_buffered as usize)));
    assert!(is_heard(&mut crowd, driver) && is_heard(&mut crowd, modest));
    let id = crowd.begin_upload(driver);
    assert!(crowd.pour(driver, id, 300) > 1 << 20);
    assert_eq!(crowd.stats().evictions, 0);
}

#[test]
fn the_remains_of_one_clients_sessions_stop_that_client_and_no_other() {
    let mut crowd = Crowd::new();
    let other = crowd.join(Account::gateway(b"bob"));
    let quiet = crowd.join(Account::gateway(b"ann"));
    for _ in 0..20 {
        leave_remains(&mut crowd, b"ann");
    }
    assert!(is_heard(&mut crowd, other) && !is_heard(&mut crowd, quiet));
    crowd.releases_closed = true;
    crowd.run(5000);
    assert!(is_heard(&mut crowd, quiet));
}

/// A stream whose reader has read its first byte, and waits for more.
fn begin_reading(crowd: &mut Crowd, phone: usize) -> StreamId {
    let id = crowd.phones[phone].0.open(Dir::Bidi).unwrap();
    crowd.phones[phone].0.write(id, b"a").unwrap();
    crowd.run(5);
    let reads = [(); 2].map(|()| crowd.served(phone).read(id, &mut [0]));
    assert_eq!(reads, [Ok(1), Err(ReadError::Blocked)]);
    id
}

#[test]
fn a_waiting_reader_gets_its_bytes_or_an_end_whatever_its_client_has_left() {
    let mut crowd = Crowd::new();
    let phone = crowd.join(Account::gateway(b"ann"));
    let id = begin_reading(&mut crowd, phone);
    for _ in 0..20 {
        leave_remains(&mut crowd, b"ann");
    }
    crowd.phones[phone].0.write(id, b"b").unwrap();
    crowd.run(5);
    let reads = [(); 2].map(|()| crowd.served(phone).read(id, &mut [0]));
    assert_eq!(reads, [Ok(1), Err(ReadError::Blocked)]);
    crowd.stuff(phone, 30);
    crowd.run(1000);
    assert_eq!(crowd.served(phone).peek(id), Err(ReadError::Closed));
}

/// A stream that is being read, whose client has filled the worker from other sessions.
fn begin_reading_held_back(crowd: &mut Crowd) -> (usize, StreamId) {
    let phone = crowd.join(Account::gateway(b"ann"));
    let id = begin_reading(crowd, phone);
    for _ in 0..20 {
        let other = crowd.join(Account::gateway(b"ann"));
        crowd.stuff(other, 30);
        crowd.cut_off.insert(other);
    }
    (phone, id)
}

#[test]
fn a_waiting_reader_gets_its_bytes_though_its_session_is_held_back_and_sends_unwanted_ones() {
    let mut crowd = Crowd::new();
    let (phone, id) = begin_reading_held_back(&mut crowd);
    crowd.phones[phone].0.write(id, b"b").unwrap();
    crowd.run(5);
    let reads = [(); 2].map(|()| crowd.served(phone).read(id, &mut [0]));
    assert_eq!(reads, [Ok(1), Err(ReadError::Blocked)]);
    crowd.stuff(phone, 30);
    crowd.run(5000);
    assert!(crowd.served(phone).is_over_memory_share());
    crowd.phones[phone].0.write(id, &[7; 20_000]).unwrap();
    let mut read = 0;
    for _ in 0..10_000 {
        crowd.run(1);
        read += crowd.served(phone).read(id, &mut [0; 3000]).unwrap_or(0);
    }
    assert_eq!((read, crowd.stats().evictions), (20_000, 0));
}

#[test]
fn a_held_back_stream_takes_whole_bursts_while_its_reader_keeps_up() {
    let mut crowd = Crowd::new();
    let (phone, id) = begin_reading_held_back(&mut crowd);
    let read = crowd.pour(phone, id, 300);
    assert!(crowd.served(phone).is_over_memory_share());
    assert!(read > 1 << 20, "{read}");
}

#[test]
fn a_held_back_stream_goes_on_as_soon_as_its_reader_does() {
    let mut crowd = Crowd::new();
    let (phone, id) = begin_reading_held_back(&mut crowd);
    crowd.phones[phone].0.write(id, &[7; 60_000]).unwrap();
    crowd.run(10_000);
    let mut read = 0;
    for _ in 0..500 {
        read += crowd.served(phone).read(id, &mut [0; 60_000]).unwrap_or(0);
        crowd.run(1);
    }
    assert!(crowd.served(phone).is_over_memory_share());
    assert_eq!(read, 60_000);
}

#[test]
fn what_a_gateways_session_is_sent_counts_before_the_worker_next_sends() {
    let mut crowd = Crowd::new();
    let phone = crowd.join(Account::gateway(b"ann"));
    crowd.run(1);
    let before = crowd.stats().buffered_bytes;
    for stream in 0..10 {
        crowd.forge(phone, &[&[0x08, 4 * stream][..], &[7; 1100]].concat());
    }
    assert!(crowd.stats().buffered_bytes >= before + 10 * 1100);
}

#[test]
fn what_gateways_clients_hold_and_leave_stops_no_driver_and_no_modest_client() {
    let mut crowd = Crowd::new();
    let driver = crowd.join(Account::named(b"ann"));
    let modest = crowd.join(Account::gateway(b"bob"));
    for client in 0..20 {
        leave_remains(&mut crowd, &[client]);
    }
    assert!(crowd.most_buffered > MEMORY as u64 / 4 * 5);
    assert!(is_heard(&mut crowd, driver) && is_heard(&mut crowd, modest));
    let id = crowd.begin_upload(driver);
    assert!(crowd.pour(driver, id, 300) > 1 << 20);
}

#[test]
fn a_driver_is_bounded_though_its_closed_sessions_are_kept() {
    let mut crowd = Crowd::new();
    for _ in 0..20 {
        let session = crowd.join(Account::named(b"ann"));
        crowd.stuff(session, 10);
    }
    assert!(crowd.stats().evictions > 0);
    // The remains pass their sixteenth by at most one session.
    assert!(crowd.most_buffered as usize <= MEMORY / 4 + MEMORY / 16 + (700 << 10));
}

#[test]
fn phones_that_spend_their_credit_together_wait_and_keep_their_sessions() {
    const PHOTO: usize = 200_000;
    let mut crowd = Crowd::with_memory(32 << 20);
    let mut uploads = Vec::new();
    for name in 0..250 {
        let phone = crowd.join(Account::named(&[name]));
        let id = crowd.begin_upload(phone);
        let read = crowd.pour(phone, id, 1);
        crowd.served(phone).streams.grant_turn(id, 512 << 10);
        uploads.push((phone, id, read));
    }
    // The application takes 40 kB of one upload in each millisecond.
    for ms in 0..20_000 {
        for &(phone, id, _) in &uploads {
            _ = crowd.phones[phone].0.write(id, &[7; 8000]);
        }
        crowd.run(1);
        assert_eq!(crowd.stats().evictions, 0);
        let at = ms % uploads.len();
        let (phone, id, read) = &mut uploads[at];
        let served = crowd.served(*phone);
        *read += served.read(*id, &mut [0; 40_000]).unwrap_or(0);
        if *read >= PHOTO {
            served.stop(*id, 0);
            uploads.swap_remove(at);
            if uploads.is_empty() {
                return;
            }
        }
    }
    panic!("{} uploads hang", uploads.len());
}

#[test]
fn an_upload_needs_no_credit_for_a_photo_on_a_healthy_server() {
    let mut world = Setup::new(350).connect();
    world.echo(3_000_000);
    world.server.echoes = false;
    let id = world.phone.session.open(Dir::Bidi).unwrap();
    world.phone.session.mark_upload(id);
    // No credit can come back within a round trip, and a stream's first window is 70 KiB.
    let before = world.phone.session.stats().bytes_sent;
    for _ in 0..340 {
        _ = world.phone.session.write(id, &[7; 8000]);
        world.run(1);
    }
    assert!(world.phone.session.stats().bytes_sent - before > 100_000);
    world.run(1000);
    assert!(world.server.session().is_established());
}

#[test]
fn while_memory_is_short_our_client_sends_only_an_opening_and_a_stock_one_its_first_window() {
    let mut crowd = Crowd::new();
    let ours = crowd.join(Account::named(b"ann"));
    let stock = TransportConfig {
        extensions: false,
        ..Default::default()
    };
    let stock = crowd.join_with(Account::named(b"bob"), stock);
    let hoarder = crowd.hoard(MEMORY * 6 / 10);
    crowd.ping(ours);
    assert_eq!(crowd.phones[ours].0.fleet_load(crowd.now), Load::Busy);

    let ids = [ours, stock].map(|phone| crowd.begin_upload(phone));
    assert_eq!(crowd.pour(ours, ids[0], 300), 1000);
    assert!((60_000..75_000).contains(&crowd.pour(stock, ids[1], 300)));
    assert_eq!(crowd.stats().uploads_waiting, 2);

    crowd.served(hoarder).set_application_bytes(0);
    for (phone, id) in [ours, stock].into_iter().zip(ids) {
        assert!(crowd.pour(phone, id, 600) > 2_000_000);
    }
    assert_eq!(crowd.phones[ours].0.fleet_load(crowd.now), Load::Normal);
}

#[test]
fn news_of_the_load_stops_a_young_upload_and_not_one_that_is_far_along() {
    for (head, goes_on) in [(20_000, false), (140_000, true)] {
        let mut crowd = Crowd::new();
        let phone = crowd.join(Account::Own);
        let id = crowd.begin_upload(phone);
        let mut read = 0;
        while read < head {
            read += crowd.pour(phone, id, 1);
        }
        let hoarder = crowd.hoard(MEMORY / 8 * 5);
        crowd.pour(phone, id, 12);
        assert_eq!(crowd.pour(phone, id, 5) > 0, goes_on, "{head}");
        crowd.served(hoarder).set_application_bytes(0);
        assert!(crowd.pour(phone, id, 300) > 1 << 20, "{head}");
    }
}

#[test]
fn a_workers_own_queue_makes_it_full_only_while_small_packets_are_turned_away() {
    let mut crowd = Crowd::new();
    // Its handshake is mostly large datagrams, as uploads are.
    let phone = crowd.join(Account::Own);
    let id = crowd.begin_upload(phone);
    crowd.pour(phone, id, 50);
    let mut load_after = |ms, queue_ms, is_swamped| {
        for _ in 0..ms {
            let queue = Duration::from_millis(queue_ms);
            crowd.listener.on_own_queue(crowd.now, queue, is_swamped);
            crowd.run(1);
        }
        crowd.stats().load
    };
    assert_eq!(load_after(500, 5, false), Load::Normal);
    assert_eq!(load_after(500, 140, false), Load::Busy);
    assert_eq!(load_after(1, 40, true), Load::Full);
    assert_eq!(load_after(1100, 0, false), Load::Busy);
    assert_eq!(load_after(1100, 0, false), Load::Normal);
}

#[test]
fn backlogs_of_messages_wait_for_a_busy_workers_credit_though_requests_are_lost() {
    let mut crowd = Crowd::new();
    let phones: Vec<_> = (0..20).map(|_| crowd.join(Account::Own)).collect();
    let id = phones
        .iter()
        .map(|&it| crowd.phones[it].0.open(Dir::Bidi).unwrap())
        .max()
        .unwrap();
    let mut waiting = phones.clone();
    let mut ask = |crowd: &mut Crowd| {
        waiting.retain(|&it| !crowd.phones[it].0.take_backlog_credit(id, 20_000));
        waiting.len()
    };
    assert!(crowd.phones[0].0.take_backlog_credit(id, 20_000));
    queue_for(&mut crowd, 0, 100);
    queue_for(&mut crowd, 9, 200);
    phones.iter().for_each(|&phone| crowd.ping(phone));
    assert_eq!(ask(&mut crowd), 20);
    crowd.cut_off.extend(10..20);
    queue_for(&mut crowd, 9, 50);
    crowd.cut_off.clear();
    queue_for(&mut crowd, 9, 1000);
    assert!((15..20).contains(&ask(&mut crowd)));
    queue_for(&mut crowd, 0, 2000);
    assert_eq!(ask(&mut crowd), 0);
}

#[test]
fn a_rush_of_uploads_is_news_to_phones_that_are_quiet() {
    for (uploads, load) in [(60, Load::Normal), (70, Load::Busy)] {
        let mut crowd = Crowd::new();
        let [eager, quiet] = [(); 2].map(|()| crowd.join(Account::Own));
        queue_for(&mut crowd, 0, 100);
        queue_for(&mut crowd, 9, 200);
        (0..uploads).for_each(|_| _ = crowd.begin_upload(eager));
        queue_for(&mut crowd, 9, 1200);
        assert_eq!(crowd.phones[quiet].0.fleet_load(crowd.now), load);
    }
}

#[test]
fn the_news_of_a_rush_does_not_wait_for_a_full_workers_credit() {
    let mut crowd = Crowd::new();
    let phones = [(); 40].map(|()| crowd.join(Account::Own));
    for ms in (0..1400).step_by(10) {
        (crowd.listener).on_lane_pressed(crowd.now, 0, f32::INFINITY, Duration::ZERO);
        if ms == 200 {
            (0..70).for_each(|_| _ = crowd.begin_upload(phones[0]));
        }
        crowd.run(10);
    }
    let has_heard = |it: &usize| crowd.phones[*it].0.fleet_load(crowd.now) == Load::Full;
    assert_eq!(phones.into_iter().filter(has_heard).count(), 40);
}

/// Reports this delay every 10 ms.
fn queue_for(crowd: &mut Crowd, delay_ms: u64, ms: u64) {
    for _ in 0..ms / 10 {
        let delay = Duration::from_millis(delay_ms);
        crowd.listener.on_queue_delay(crowd.now, 0, delay);
        crowd.run(10);
    }
}

#[test]
fn a_driver_with_many_uploads_waiting_does_not_keep_a_later_one_behind_them() {
    let mut crowd = Crowd::new();
    let greedy = [(); 2].map(|()| crowd.join(Account::named(b"ann")));
    let other = crowd.join(Account::named(b"bob"));
    queue_for(&mut crowd, 0, 100);
    queue_for(&mut crowd, 7, 200);
    for phone in greedy.into_iter().cycle().take(60) {
        crowd.begin_upload(phone);
    }
    let id = crowd.begin_upload(other);
    assert!(crowd.stats().uploads_waiting >= 55);
    assert!(crowd.pour(other, id, 2500) > 100_000);
    assert!(crowd.stats().uploads_waiting >= 20);
}

/// A full worker, which has an update for each of its 40 phones.
fn full_crowd_with_updates() -> Crowd {
    let mut crowd = Crowd::new();
    let phones: Vec<_> = (0..40).map(|_| crowd.join(Account::Own)).collect();
    // A delay counts for less while only large datagrams, such as handshakes, have come.
    for port in 1..=100 {
        let remote = SocketAddr::from(([10, 0, 0, 2], port));
        let route = Route { remote, local: 0 };
        (crowd.listener).receive(crowd.now, route, Ecn::NotEct, &mut [0x40; 60]);
    }
    queue_for(&mut crowd, 0, 1000);
    queue_for(&mut crowd, 120, 200);
    for &phone in &phones {
        let id = crowd.served(phone).open(Dir::Uni).unwrap();
        crowd.served(phone).write(id, b"update").unwrap();
    }
    crowd
}

#[test]
fn an_answer_that_a_pause_has_made_late_does_not_wait_for_credit_too() {
    let mut crowd = full_crowd_with_updates();
    crowd.ping(39);
    queue_for(&mut crowd, 120, 100);
    let asked = crowd.now;
    crowd.phones[39].0.ping();
    crowd.run(1);
    assert!(crowd.phones[39].0.last_answer() < asked);
    crowd.now += Duration::from_millis(100);
    crowd.run(1);
    assert!(crowd.phones[39].0.last_answer() > asked);
}

#[test]
fn a_follow_up_that_gets_through_is_answered_in_place_of_the_packet_that_was_shed() {
    let mut crowd = full_crowd_with_updates();
    crowd.ping(39);
    queue_for(&mut crowd, 1000, 100);
    crowd.ping(39);
    let asked = crowd.now;
    let phone = &mut crowd.phones[39].0;
    phone.ping();
    while phone
        .poll_transmit(asked, &mut [0; crate::MAX_DATAGRAM])
        .is_some()
    {}
    queue_for(&mut crowd, 1000, 1000);
    assert!(crowd.phones[39].0.last_answer() > asked);
    let sent = crowd.phones[39].0.stats().packets_sent;
    queue_for(&mut crowd, 1000, 8000);
    assert_eq!(crowd.phones[39].0.stats().packets_sent, sent);
}

#[test]
fn while_the_fleet_is_full_an_answer_passes_updates_and_all_arrive_afterwards() {
    let mut crowd = full_crowd_with_updates();
    crowd.ping(39);
    queue_for(&mut crowd, 120, 200);
    let has_update = |crowd: &Crowd, phone: usize| crowd.phones[phone].0.open_streams() > 0;
    let updated = |crowd: &Crowd| (0..39).filter(|&it| has_update(crowd, it)).count();
    assert!((1..10).contains(&updated(&crowd)), "{}", updated(&crowd));
    assert!(crowd.phones[39].0.accept(Dir::Uni).is_some());
    assert_eq!(crowd.phones[39].0.fleet_load(crowd.now), Load::Full);
    let wait = crowd.phones[39].0.queue_wait(crowd.now);
    // The peak of 120 ms and 300 ms more, rounded down to what a frame can say.
    assert_eq!(wait, Duration::from_millis(2 * 3 * 64));

    queue_for(&mut crowd, 0, 3000);
    assert_eq!((updated(&crowd), crowd.stats().load), (39, Load::Normal));
}

/// Sixty phones, each of which has lost an update and has not been heard for 25 s.
fn crowd_after_an_outage(delay_ms: u64) -> Crowd {
    let mut crowd = Crowd::new();
    for _ in 0..60 {
        crowd.join(Account::Own);
    }
    queue_for(&mut crowd, 0, 100);
    for phone in 0..60 {
        let id = crowd.served(phone).open(Dir::Uni).unwrap();
        crowd.served(phone).write(id, b"update").unwrap();
    }
    let buffer = &mut [0; MAX_DATAGRAM];
    while crowd.listener.poll_transmit(crowd.now, buffer).is_some() {}
    crowd.now += Duration::from_secs(25);
    let delay = Duration::from_millis(delay_ms);
    crowd.listener.on_queue_delay(crowd.now, 0, delay);
    crowd
}

#[test]
fn a_newcomer_is_put_off_while_returning_phones_wait() {
    for (delay_ms, retries) in [(0, 0), (12, 1)] {
        let mut crowd = crowd_after_an_outage(delay_ms);
        queue_for(&mut crowd, delay_ms, 50);
        let config = Setup::new(0).client_config();
        let mut newcomer = Connection::connect(crowd.now, &config, 0, [9; 32]).unwrap();
        let mut first = [0; MAX_DATAGRAM];
        let len = newcomer.poll_transmit(crowd.now, &mut first).unwrap().len;
        let remote = SocketAddr::from(([10, 0, 0, 2], 1));
        crowd.listener.put_sessions_first();
        (crowd.listener).receive(
            crowd.now,
            Route { remote, local: 0 },
            Ecn::NotEct,
            &mut first[..len],
        );
        crowd.listener.admit_waiting(crowd.now, true);
        let stats = crowd.listener.stats();
        assert_eq!(
            (stats.retries_sent, stats.handshakes_in_progress),
            (retries, 1 - retries)
        );
    }
}

#[test]
fn phones_that_return_together_are_answered_at_once_unless_there_is_a_queue() {
    for (delay_ms, answered_at_once) in [(0, 60..=60), (12, 0..=20)] {
        let mut crowd = crowd_after_an_outage(delay_ms);
        let updated = |crowd: &Crowd| {
            crowd
                .phones
                .iter()
                .filter(|it| it.0.open_streams() > 0)
                .count()
        };
        queue_for(&mut crowd, delay_ms, 50);
        assert!(
            answered_at_once.contains(&updated(&crowd)),
            "{}",
            updated(&crowd)
        );
        queue_for(&mut crowd, 0, 2000);
        assert_eq!(updated(&crowd), 60);
    }
}

#[test]
fn a_busy_worker_under_a_flood_answers_only_a_repeated_first_packet() {
    let mut crowd = Crowd::with_memory(256 << 20);
    let config = Setup::new(0).client_config();
    let mut forger = Connection::connect(crowd.now, &config, 0, [9; 32]).unwrap();
    let mut first = [0; MAX_DATAGRAM];
    let len = forger.poll_transmit(crowd.now, &mut first).unwrap().len;
    let retries_for = |crowd: &mut Crowd, ports: std::ops::Range<u16>| {
        let before = crowd.listener.stats().retries_sent;
        for port in ports {
            let remote = SocketAddr::from(([10, 0, 0, 2], port));
            let route = Route { remote, local: 0 };
            (crowd.listener).receive(crowd.now, route, Ecn::NotEct, &mut first[..len].to_vec());
        }
        crowd.listener.stats().retries_sent - before
    };
    assert_eq!(retries_for(&mut crowd, 0..266), 10);
    for _ in 0..20 {
        crowd.now += Duration::from_millis(10);
        let delay = Duration::from_millis(20);
        crowd.listener.on_queue_delay(crowd.now, 0, delay);
    }
    assert_eq!(retries_for(&mut crowd, 300..310), 0);
    assert_eq!(retries_for(&mut crowd, 300..310), 10);
}

#[test]
fn an_upload_with_no_head_start_gets_its_next_turn_when_it_is_the_only_one() {
    let mut crowd = Crowd::new();
    let phone = crowd.join(Account::Own);
    // The phone gives its head start to an upload that the server no longer has.
    let session = &mut crowd.phones[phone].0;
    let earlier = session.open(Dir::Bidi).unwrap();
    session.mark_upload(earlier);
    let id = crowd.begin_upload(phone);
    crowd.pour(phone, id, 2);
    crowd.served(phone).streams.grant_turn(id, 0);
    assert!(crowd.pour(phone, id, 300) > 200_000);
}

#[test]
fn an_upload_goes_on_though_the_load_that_stopped_it_passed_before_it_was_marked() {
    let mut crowd = Crowd::new();
    let (phone, hoarder) = (crowd.join(Account::Own), crowd.hoard(MEMORY / 8 * 5));
    crowd.run(30);
    let session = &mut crowd.phones[phone].0;
    let id = session.open(Dir::Bidi).unwrap();
    session.mark_upload(id);
    assert!(crowd.pour(phone, id, 50) > 2000);
    assert_eq!(crowd.phones[phone].0.fleet_load(crowd.now), Load::Busy);
    crowd.served(hoarder).set_application_bytes(0);
    assert_eq!(crowd.pour(phone, id, 2000), 0);
    crowd.served(phone).mark_upload(id);
    assert!(crowd.pour(phone, id, 300) > 1 << 20);
}
