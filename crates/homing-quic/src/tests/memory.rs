//! The memory accounts count what the allocator gave out, and nobody waits for what they cannot get back.

use std::sync::Arc;
use std::time::Duration;

use super::crowd::*;
use super::world::*;
use crate::*;

const PEERS: usize = 8;
/// The accounts round each session down to a multiple of this.
const UNIT: usize = 4 << 10;

fn stream_frame(id: u64, offset: u64, len: usize) -> Vec<u8> {
    [varints(&[0x0e, id, offset, len as u64]), vec![7; len]].concat()
}

/// A session whose phone says only what the test forges.
fn puppet(crowd: &mut Crowd, account: Account) -> usize {
    let phone = crowd.join(account);
    crowd.run(30);
    crowd.cut_off.insert(phone);
    phone
}

/// Lets time pass in steps that cost little.
fn wait(crowd: &mut Crowd, ms: u64) {
    for _ in 0..ms / 50 {
        crowd.now += Duration::from_millis(49);
        crowd.run(1);
    }
}

/// What one peer that does `act` is charged, and what the listener gives back to the allocator for it.
fn weigh(config: &ServerConfig, act: impl Fn(&mut Crowd)) -> (usize, usize) {
    let mut crowd = Crowd::serving(config.clone());
    (0..PEERS).for_each(|_| act(&mut crowd));
    crowd.run(1);
    assert_eq!(crowd.stats().evictions, 0);
    let charged = crowd.stats().buffered_bytes as usize;
    let listener = crowd.listener;
    let freed = -allocation_counter::measure(|| drop(listener)).bytes_current;
    (charged / PEERS, freed as usize / PEERS)
}

fn weigh_beyond_idle(config: &ServerConfig, act: impl Fn(&mut Crowd)) -> (usize, usize) {
    let (_, idle) = weigh(config, |crowd| _ = puppet(crowd, Account::Own));
    let (charged, real) = weigh(config, act);
    (charged, real - idle)
}

/// The allocator has given out at most a quarter more than the charge.
#[track_caller]
fn assert_charged_by(config: ServerConfig, act: impl Fn(&mut Crowd)) {
    let (charged, real) = weigh_beyond_idle(&config, act);
    assert!(real > UNIT, "{real} bytes are too few to tell");
    assert!(charged >= UNIT, "{real} bytes are free of charge");
    assert!(real <= charged / 4 * 5 + UNIT, "{charged} for {real}");
    // The count leaves out what the ciphers allocate in C.
    assert!(charged <= 3 * real, "{charged} for {real}");
}

#[track_caller]
fn assert_charged(act: impl Fn(&mut Crowd, usize)) {
    assert_charged_by(ServerConfig::new(tls::server(1)), |crowd| {
        let phone = puppet(crowd, Account::Own);
        act(crowd, phone);
        assert!(crowd.served(phone).is_established());
    });
}

/// A client whose hello is longer by about this much.
fn wordy_client(filler: usize) -> ClientConfig {
    let mut tls = tls::client();
    (tls.alpn_protocols).extend(vec![vec![b'x'; 249]; filler / 250]);
    ClientConfig {
        tls: Arc::new(tls),
        ..Setup::new(0).client_config()
    }
}

/// Sends a client's hello from `ip`, or `percent` of it, and answers a Retry. It does nothing more.
fn half_open(crowd: &mut Crowd, ip: [u8; 4], filler: usize, percent: usize) {
    let phone = crowd.dial(&wordy_client(filler));
    crowd.cut_off.insert(phone);
    let mut left = match percent {
        100 => usize::MAX,
        _ => (filler + 1200) * percent / 100,
    };
    loop {
        left = left.saturating_sub(send_first_flight(crowd, ip, phone, left));
        if !take_retry(crowd, phone) {
            return;
        }
    }
}

/// Sends what the phone has, until `most` bytes have gone, and says how many did.
fn send_first_flight(crowd: &mut Crowd, ip: [u8; 4], phone: usize, most: usize) -> usize {
    let (mut buffer, mut sent) = ([0; MAX_DATAGRAM], 0);
    while sent < most
        && let Some(Transmit { len, .. }) =
            crowd.phones[phone].0.poll_transmit(crowd.now, &mut buffer)
    {
        sent += len;
        crowd.hear(ip, phone, &mut buffer[..len]);
    }
    sent
}

/// Drops all that the listener sends, but for a Retry to this phone.
fn take_retry(crowd: &mut Crowd, phone: usize) -> bool {
    let (now, mut buffer, mut is_retried) = (crowd.now, [0; MAX_DATAGRAM], false);
    while let Some(Transmit { route, len }) = crowd.listener.poll_transmit(now, &mut buffer) {
        if buffer[0] & 0xf0 == 0xf0 && usize::from(route.remote.port()) == phone {
            let route = Route {
                remote: PUBLIC,
                local: 0,
            };
            let session = &mut crowd.phones[phone].0;
            is_retried |= (session.receive(now, route, Ecn::NotEct, &mut buffer[..len])).is_ok();
        }
    }
    is_retried
}

#[test]
fn handshakes_are_charged_whether_their_hellos_are_short_long_or_unfinished() {
    for (chain, filler, percent) in [
        (1, 0, 100),
        (30, 0, 100),
        (1, 4000, 100),
        (1, 26_000, 100),
        (1, 26_000, 70),
    ] {
        assert_charged_by(ServerConfig::new(tls::server(chain)), |crowd| {
            half_open(crowd, [10, 0, 0, 1], filler, percent)
        });
    }
}

#[test]
fn tls_data_beyond_a_gap_is_charged() {
    assert_charged_by(ServerConfig::new(tls::server(1)), |crowd| {
        let phone = crowd.dial(&wordy_client(0));
        crowd.cut_off.insert(phone);
        for at in 1..30 {
            let frame = [varints(&[0x06, at * 1050, 1000]), vec![7; 1000]].concat();
            let packet = (crowd.phones[phone].0).forge_long(crowd.now, Space::Initial, &frame);
            crowd.hear([10, 0, 0, 1], phone, &mut packet.unwrap());
        }
    });
}

#[test]
fn empty_streams_are_charged() {
    assert_charged(|crowd, phone| crowd.forge(phone, &stream_frame(396, 0, 0)));
}

#[test]
fn unread_bytes_are_charged_in_order_scattered_or_far_ahead() {
    for (count, len, first, step) in [(60, 1000, 0, 1000), (2000, 1, 1, 2), (200, 1, 60_000, 2)] {
        assert_charged(|crowd, phone| {
            for piece in 0..count {
                crowd.forge(phone, &stream_frame(0, first + piece * step, len));
            }
        });
    }
}

#[test]
fn unacknowledged_bytes_are_charged() {
    assert_charged(|crowd, phone| {
        let id = crowd.served(phone).open(Dir::Uni).unwrap();
        crowd.served(phone).write(id, &[7; 60_000]).unwrap();
    });
}

#[test]
fn unacknowledged_probes_are_charged() {
    assert_charged(|crowd, phone| {
        crowd.served(phone).ping();
        for _ in 0..300 {
            crowd.forge(phone, &[0x01]);
            crowd.now += Duration::from_millis(60);
            crowd.run(1);
        }
        let tracked = crowd.served(phone).tracked_packets();
        assert!(tracked > 100, "{tracked}");
    });
}

#[test]
fn the_records_of_packets_with_many_frames_are_charged() {
    assert_charged(|crowd, phone| {
        let open = |_| crowd.served(phone).open(Dir::Uni).unwrap();
        let streams: Vec<_> = (0..12).map(open).collect();
        for _ in 0..80 {
            for &id in &streams {
                crowd.served(phone).write(id, b"x").unwrap();
            }
            let buffer = &mut [0; MAX_DATAGRAM];
            while crowd.listener.poll_transmit(crowd.now, buffer).is_some() {}
        }
    });
}

#[test]
fn claims_from_many_addresses_and_gaps_in_packet_numbers_leave_no_more_than_is_charged() {
    let (charged, real) = weigh_beyond_idle(&ServerConfig::new(tls::server(1)), |crowd| {
        let phone = puppet(crowd, Account::Own);
        for host in 0..200 {
            let [_, mut packet] =
                [(); 2].map(|()| crowd.phones[phone].0.forge(crowd.now, &[0x01; 1000]));
            crowd.hear([10, 0, 1, host], phone, &mut packet);
        }
        crowd.run(1);
    });
    assert!(
        real > 2000 && real <= charged + UNIT,
        "{charged} for {real}"
    );
}

#[test]
fn a_session_whose_peer_is_out_of_reach_stays_within_what_a_session_is_allowed() {
    let mut crowd = Crowd::new();
    let phone = puppet(&mut crowd, Account::Own);
    let id = crowd.served(phone).open(Dir::Uni).unwrap();
    crowd.served(phone).write(id, b"update").unwrap();
    wait(&mut crowd, 170_000);
    assert!(crowd.served(phone).tracked_packets() < 8);
    assert_eq!(crowd.stats().buffered_bytes, 0);
    crowd.cut_off.clear();
    wait(&mut crowd, 4500);
    assert_eq!(crowd.phones[phone].0.peek(id), Ok(&b"update"[..]));
}

#[test]
fn a_closed_session_holds_nothing_once_it_is_released() {
    let mut crowd = Crowd::new();
    let phone = puppet(&mut crowd, Account::Own);
    crowd.forge(phone, &stream_frame(396, 0, 1000));
    crowd.run(1);
    assert!(crowd.stats().buffered_bytes > 20_000);
    (crowd.listener).release(crowd.now, crowd.phones[phone].1.unwrap());
    crowd.run(1);
    assert_eq!(crowd.listener.stats().sessions, 1, "it lingers");
    assert_eq!(crowd.stats().buffered_bytes, 0);
}

#[test]
fn strangers_with_many_streams_cost_a_newcomer_nothing_and_are_each_evicted_once() {
    let mut crowd = Crowd::new();
    for _ in 0..100 {
        let newcomer = crowd.join(Account::Stranger);
        let stranger = puppet(&mut crowd, Account::Stranger);
        crowd.forge(stranger, &stream_frame(396, 0, 1));
        crowd.run(2);
        assert!(crowd.is_open(newcomer));
        crowd.served(newcomer).set_account(Account::Own);
    }
    let sessions = crowd.listener.sessions();
    let closed = sessions.filter(|(_, it)| !it.is_established()).count();
    assert!((30..60).contains(&closed), "{closed}");
    assert_eq!(crowd.stats().evictions, closed as u64);
}

const HOARD: usize = MEMORY / 4 * 3;

/// Handshakes then have only the strangers' part.
fn with_nothing_to_lend(mut crowd: Crowd) -> Crowd {
    crowd.hoard(HOARD);
    crowd
}

/// Floods fill both: one that has nothing to lend, and one that lends a 32nd.
fn flooded_workers(new: impl Fn() -> Crowd) -> [Crowd; 2] {
    let mut lender = new();
    lender.hoard(MEMORY / 32 * 19);
    [with_nothing_to_lend(new()), lender]
}

#[test]
fn a_flood_of_handshakes_borrows_what_is_free_and_evicts_no_session() {
    let mut crowd = Crowd::with_memory(MEMORY / 4);
    let newcomer = crowd.join(Account::Stranger);
    (0..250).for_each(|host| half_open(&mut crowd, [10, 0, 1, host], 0, 100));
    assert!(crowd.is_open(newcomer) && crowd.stats().evictions == 0);
    let charged = crowd.stats().buffered_bytes as usize;
    assert!(
        (MEMORY / 8..=MEMORY / 16 * 3).contains(&charged),
        "{charged}"
    );
}

#[test]
fn a_flood_of_handshakes_is_turned_away_and_evicts_no_session() {
    let mut crowd = with_nothing_to_lend(Crowd::new());
    let newcomer = crowd.join(Account::Stranger);
    (0..200).for_each(|host| half_open(&mut crowd, [10, 0, 1, host], 0, 100));
    assert!(crowd.is_open(newcomer) && crowd.stats().evictions == 0);
    let charged = crowd.stats().buffered_bytes as usize - HOARD;
    assert!((MEMORY / 16..=MEMORY / 8).contains(&charged), "{charged}");
}

#[test]
fn handshakes_whose_clients_are_silent_give_way() {
    // They fill the worker, or the share of the newcomer's own address.
    for ip in [|host| [10, 0, 1, host], |_| [10, 0, 0, 1]] {
        for mut crowd in flooded_workers(Crowd::new) {
            (0..200).for_each(|host| half_open(&mut crowd, ip(host), 0, 100));
            wait(&mut crowd, 2100);
            let phone = crowd.dial(&wordy_client(0));
            crowd.run(10);
            assert!(crowd.is_open(phone));
        }
    }
}

#[test]
fn a_few_addresses_that_take_every_handshake_keep_no_other_out() {
    for mut crowd in flooded_workers(Crowd::new) {
        (0..200).for_each(|count| half_open(&mut crowd, [10, 0, 1, count / 50], 0, 100));
        wait(&mut crowd, 100);
        let phone = crowd.dial(&wordy_client(0));
        crowd.run(10);
        assert!(crowd.is_open(phone) && crowd.stats().evictions > 0);
    }
}

/// A phone that fell silent with a gap in an upload.
fn vanish_in_upload(crowd: &mut Crowd) -> usize {
    let name = crowd.phones.len().to_le_bytes();
    let phone = puppet(crowd, Account::named(&name));
    for (stream, piece) in (0..4).flat_map(|stream| (1..60).map(move |piece| (stream, piece))) {
        crowd.forge(phone, &stream_frame(4 * stream, piece * 1000, 1000));
    }
    crowd.run(1);
    phone
}

/// A phone that fell silent with updates on their way to it.
fn vanish_in_download(crowd: &mut Crowd) -> usize {
    let phone = puppet(crowd, Account::Own);
    for _ in 0..4 {
        let id = crowd.served(phone).open(Dir::Uni).unwrap();
        crowd.served(phone).write(id, &[7; 60_000]).unwrap();
    }
    crowd.run(1);
    phone
}

fn assert_an_upload_flows(crowd: &mut Crowd) {
    let phone = crowd.join(Account::named(b"healthy"));
    let id = crowd.begin_upload(phone);
    assert!(crowd.pour(phone, id, 300) > 1 << 20);
}

#[test]
fn phones_that_vanish_stop_no_upload_and_keep_their_sessions() {
    for vanish in [vanish_in_upload, vanish_in_download] {
        let (mut crowd, mut silent) = (Crowd::new(), Vec::new());
        while crowd.stats().buffered_bytes < MEMORY as u64 / 4 * 3 {
            silent.push(vanish(&mut crowd));
        }
        assert_eq!(crowd.stats().load, Load::Busy);
        wait(&mut crowd, 3100);
        assert_eq!(crowd.stats().load, Load::Normal);
        assert_an_upload_flows(&mut crowd);
        assert!(silent.iter().all(|&it| crowd.served(it).is_established()));
        // What they hold counts again when they are back.
        silent.iter().for_each(|&it| crowd.forge(it, &[0x01]));
        crowd.run(1);
        assert_eq!(crowd.stats().load, Load::Busy);
    }
}

#[test]
fn when_vanished_phones_fill_the_budget_they_go_before_a_larger_holder_that_is_heard() {
    let mut crowd = Crowd::new();
    let sender = crowd.join(Account::Own);
    crowd.stuff(sender, 8);
    let first = vanish_in_upload(&mut crowd);
    while crowd.stats().evictions == 0 {
        wait(&mut crowd, 500);
        vanish_in_upload(&mut crowd);
    }
    assert!(crowd.is_open(sender) && !crowd.served(first).is_established());
    assert!(crowd.stats().buffered_bytes < MEMORY as u64 / 10 * 9);
    wait(&mut crowd, 3100);
    assert_an_upload_flows(&mut crowd);
}

#[test]
fn bytes_that_wait_for_the_application_keep_memory_short_though_their_phones_are_quiet() {
    let mut crowd = Crowd::new();
    while crowd.stats().buffered_bytes < MEMORY as u64 / 8 * 5 {
        let phone = crowd.join(Account::Own);
        crowd.stuff(phone, 20);
    }
    wait(&mut crowd, 5000);
    assert_eq!(crowd.stats().load, Load::Busy);
}

#[test]
fn uploads_that_have_only_begun_are_charged_and_do_not_wait_for_each_other() {
    let mut crowd = Crowd::new();
    for _ in 0..60 {
        let phone = puppet(&mut crowd, Account::Own);
        crowd.forge(phone, &stream_frame(396, 0, 0));
        while let Some(id) = crowd.served(phone).accept(Dir::Bidi) {
            crowd.served(phone).mark_upload(id);
        }
    }
    crowd.run(1);
    assert!(crowd.stats().buffered_bytes > MEMORY as u64 / 2);
    assert_an_upload_flows(&mut crowd);
}

#[test]
fn a_gateways_client_gives_way_as_one_holder_and_never_makes_memory_short() {
    let mut crowd = Crowd::new();
    let hold = |crowd: &mut Crowd, client: &[u8], bytes| {
        let phone = crowd.join(Account::gateway(client));
        crowd.served(phone).set_application_bytes(bytes);
        crowd.run(5);
        phone
    };
    let modest = hold(&mut crowd, b"ann", MEMORY / 3);
    let mut greedy: Vec<_> = (0..20)
        .map(|_| hold(&mut crowd, b"bob", MEMORY / 32))
        .collect();
    assert_eq!(
        (crowd.stats().evictions, crowd.stats().load),
        (0, Load::Normal)
    );
    greedy.extend((0..20).map(|_| hold(&mut crowd, b"bob", MEMORY / 32)));
    assert!(crowd.is_open(modest) && !crowd.is_open(greedy[0]));
}

#[test]
fn handshakes_over_slow_paths_are_not_displaced_before_they_could_finish() {
    for mut crowd in flooded_workers(Crowd::new) {
        // Each Retry takes 2.3 s to come back, and so will each server's flight.
        let rush = |crowd: &mut Crowd, hosts: std::ops::Range<u8>| {
            let phones = Vec::from_iter(hosts.map(|host| (host, crowd.dial(&wordy_client(0)))));
            for _ in 0..2 {
                for &(host, phone) in &phones {
                    crowd.cut_off.insert(phone);
                    send_first_flight(crowd, [10, 0, 1, host], phone, usize::MAX);
                    take_retry(crowd, phone);
                }
                wait(crowd, 2300);
            }
        };
        rush(&mut crowd, 0..200);
        let before = crowd.stats().evictions;
        let late = crowd.dial(&wordy_client(0));
        crowd.cut_off.insert(late);
        for _ in 0..2 {
            send_first_flight(&mut crowd, [10, 0, 2, 1], late, usize::MAX);
            take_retry(&mut crowd, late);
        }
        assert_eq!(before, 0);
        // Only those whose round trip was never timed have made way for the quick newcomer.
        assert!(crowd.listener.stats().handshakes_in_progress > 30);
    }
}

#[test]
fn long_hellos_are_evicted_before_an_ordinary_handshake_that_is_older() {
    for mut crowd in flooded_workers(Crowd::new) {
        let phone = crowd.dial(&wordy_client(0));
        crowd.cut_off.insert(phone);
        send_first_flight(&mut crowd, [10, 0, 0, 1], phone, usize::MAX);
        let first_id = crowd.listener.handshakes_mut().next().unwrap().first_id();
        wait(&mut crowd, 1000);
        (0..60).for_each(|host| half_open(&mut crowd, [10, 0, 1, host], 26_000, 100));
        crowd.run(1);
        assert!(crowd.stats().evictions > 0);
        let mut handshakes = crowd.listener.handshakes_mut();
        assert!(handshakes.any(|it| it.first_id() == first_id && it.close_reason().is_none()));
    }
}

#[test]
fn handshakes_that_answered_their_retries_late_still_give_way() {
    let config = ServerConfig {
        memory: MEMORY,
        retry_above: 0,
        ..ServerConfig::new(tls::server(1))
    };
    for mut crowd in flooded_workers(|| Crowd::serving(config.clone())) {
        let phones = Vec::from_iter((0..200).map(|host| (host, crowd.dial(&wordy_client(0)))));
        for pause in [4500, 7100] {
            for &(host, phone) in &phones {
                crowd.cut_off.insert(phone);
                send_first_flight(&mut crowd, [10, 0, 1, host], phone, usize::MAX);
                take_retry(&mut crowd, phone);
            }
            wait(&mut crowd, pause);
        }
        let phone = crowd.dial(&wordy_client(0));
        crowd.run(10);
        assert!(crowd.is_open(phone));
    }
}

/// Begins `count` handshakes, from addresses that `ip` gives, whose Retries come back after `rtt_ms`.
fn slow_rush(crowd: &mut Crowd, count: usize, ip: impl Fn(usize) -> [u8; 4], rtt_ms: u64) {
    let phones = Vec::from_iter((0..count).map(|_| crowd.dial(&wordy_client(0))));
    for pause in [rtt_ms, 50] {
        for &phone in &phones {
            crowd.cut_off.insert(phone);
            send_first_flight(crowd, ip(phone), phone, usize::MAX);
            take_retry(crowd, phone);
        }
        wait(crowd, pause);
    }
}

#[test]
fn a_rush_of_handshakes_borrows_free_memory_and_gives_it_back() {
    let mut crowd = Crowd::with_memory(32 << 20);
    let driver = crowd.join(Account::named(b"ann"));
    let hoarder = crowd.join(Account::Own);
    slow_rush(&mut crowd, 900, |_| [10, 0, 1, 1], 2300);
    let begun = crowd.listener.stats().handshakes_in_progress;
    assert!(begun >= 750, "{begun}");
    assert_eq!(
        (crowd.stats().evictions, crowd.stats().load),
        (0, Load::Normal)
    );
    crowd.served(driver).set_application_bytes(7 << 20);
    crowd.served(hoarder).set_application_bytes(8 << 20);
    crowd.run(5);
    assert!(crowd.stats().evictions > 0 && crowd.stats().buffered_bytes <= 28 << 20);
    assert!(crowd.is_open(driver) && crowd.is_open(hoarder));
}

#[test]
fn handshakes_that_answer_their_retries_late_leave_places_for_quick_ones() {
    let mut crowd = Crowd::new();
    slow_rush(&mut crowd, 800, |it| [10, 0, 1, it as u8], 4500);
    assert!(crowd.stats().buffered_bytes <= MEMORY as u64 / 4 * 3);
    let phone = crowd.dial(&wordy_client(0));
    crowd.run(10);
    assert!(crowd.is_open(phone) && crowd.stats().evictions == 0);
}
