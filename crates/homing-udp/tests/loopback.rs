use std::collections::HashSet;
use std::net::{IpAddr, SocketAddr};
use std::time::{Duration, Instant};

use homing_udp::{
    Class, Envelope, Framing, Options, RecvBatch, SendBatch, Sieve, Socket, unbundle,
};

fn bind(address: &str, options: Options) -> Socket {
    Socket::bind(address.parse().unwrap(), options).unwrap()
}

fn soon<T>(mut attempt: impl FnMut() -> Option<T>) -> T {
    let deadline = Instant::now() + Duration::from_secs(10);
    loop {
        if let Some(value) = attempt() {
            return value;
        }
        assert!(Instant::now() < deadline, "nothing arrived");
        std::thread::sleep(Duration::from_millis(1));
    }
}

/// The next `count` datagrams: from, to, ECN and bytes.
fn receive(socket: &Socket, count: usize) -> Vec<(SocketAddr, SocketAddr, u8, Vec<u8>)> {
    let (mut batch, mut received) = (RecvBatch::new(4), Vec::new());
    while received.len() < count {
        soon(|| socket.recv(&mut batch).ok());
        received.extend(
            batch
                .iter_mut()
                .map(|d| (d.from, d.to, d.ecn, d.bytes.to_vec())),
        );
    }
    received
}

#[test]
fn mixed_sizes_and_destinations_arrive_whole_and_in_order() {
    let sender = bind("127.0.0.1:0", Options::default());
    let receivers = [(); 3].map(|()| bind("127.0.0.1:0", Options::default()));
    let mut batch = SendBatch::new();
    for seed in 0..100 {
        let mut rng = fastrand::Rng::with_seed(seed);
        let mut expected = [const { Vec::new() }; 3];
        for _ in 0..100 {
            let len = rng.choice([1200, 1200, 1200, 40, 700]).unwrap();
            let bytes: Vec<u8> = (0..len).map(|_| rng.u8(..)).collect();
            let to = rng.usize(..3);
            batch.push(
                Envelope::to(receivers[to].local_addr()),
                &[&bytes[..10], &bytes[10..]],
            );
            expected[to].push(bytes);
        }
        let sent = sender.send(&mut batch);
        assert_eq!((sent.datagrams, sent.failed), (100, 0));
        for (receiver, expected) in receivers.iter().zip(expected) {
            let received: Vec<_> = receive(receiver, expected.len())
                .into_iter()
                .map(|d| d.3)
                .collect();
            assert_eq!(received, expected, "seed {seed}");
        }
    }
}

/// A tunnel datagram of the phone with this port.
fn tunnelled(phone: u8, len: usize, rng: &mut fastrand::Rng) -> Vec<u8> {
    let mut bytes = vec![1; len];
    bytes[7] = phone;
    rng.fill(&mut bytes[24..]);
    bytes
}

fn unbundler() -> Socket {
    let options = Options {
        unbundle: true,
        ..Options::default()
    };
    bind("127.0.0.1:0", options)
}

#[test]
fn bundled_datagrams_arrive_whole_and_in_each_phones_order() {
    let sender = bind("127.0.0.1:0", Options::default());
    let (receivers, mut batch) = ([(); 3].map(|()| unbundler()), SendBatch::new());
    for seed in 0..300 {
        let mut rng = fastrand::Rng::with_seed(seed);
        let mut expected = [const { Vec::new() }; 3];
        let (lens, nodes) = ([50, 99, 622, 623, 1246, 1247, 1250, 1450], rng.usize(1..=3));
        let lens = &lens[..rng.usize(1..=lens.len())];
        for _ in 0..100 {
            let (to, len) = (rng.usize(..nodes), *rng.choice(lens).unwrap());
            let bytes = tunnelled(rng.u8(..20), len, &mut rng);
            batch.space(len).copy_from_slice(&bytes);
            batch.commit_bundled(receivers[to].local_addr(), len);
            expected[to].push(bytes);
        }
        let sent = sender.send(&mut batch);
        assert_eq!((sent.datagrams, sent.failed), (100, 0));
        for (receiver, mut expected) in receivers.iter().zip(expected) {
            let received = receive(receiver, expected.len()).into_iter();
            let mut received: Vec<_> = received.map(|d| d.3).collect();
            received.sort_by_key(|it| it[7]);
            expected.sort_by_key(|it| it[7]);
            assert_eq!(received, expected, "seed {seed}");
        }
    }
}

#[test]
fn unequal_datagrams_share_one_trip_in_bundles_no_longer_than_an_initial() {
    let [sender, receiver] = [(); 2].map(|()| bind("127.0.0.1:0", Options::default()));
    let (mut batch, mut rng) = (SendBatch::new(), fastrand::Rng::with_seed(0));
    for phone in 0..40 {
        let bytes = tunnelled(phone, rng.usize(71..1200), &mut rng);
        batch.space(bytes.len()).copy_from_slice(&bytes);
        batch.commit_bundled(receiver.local_addr(), bytes.len());
    }
    sender.send(&mut batch);
    let mut received = RecvBatch::new(1);
    soon(|| receiver.recv(&mut received).ok());
    assert!(received.iter_mut().all(|it| it.bytes.len() <= 1250));
    let counts = received.iter_mut().map(|it| unbundle(it.bytes).count());
    assert_eq!(counts.sum::<usize>(), 40);
}

#[test]
fn a_bundle_that_was_cut_short_gives_what_is_left() {
    let bundle = [&[2, 0, 0, 60][..], &[1; 60], &[0, 70], &[1; 70], &[0; 9]].concat();
    let parts = |len: usize| unbundle(&bundle[..len]).collect::<Vec<_>>();
    assert_eq!(parts(bundle.len()), [4..64, 66..136]);
    assert_eq!(parts(100), [4..64, 66..100]);
    assert_eq!([66, 4, 1].map(|len| parts(len).len()), [1, 0, 0]);
}

#[test]
fn interleaved_datagrams_travel_as_one_run_for_each_destination() {
    let sender = bind("127.0.0.1:0", Options::default());
    let receivers = [(); 2].map(|()| bind("127.0.0.1:0", Options::default()));
    let mut batch = SendBatch::new();
    for receiver in receivers.iter().cycle().take(40) {
        batch.push(Envelope::to(receiver.local_addr()), &[&[7; 1000]]);
    }
    assert!((1..=2).contains(&batch.destinations()));
    sender.send(&mut batch);
    assert_eq!(batch.destinations(), 0);
    let mut received = RecvBatch::new(32);
    assert_eq!(soon(|| receivers[0].recv(&mut received).ok()), 1);
    assert_eq!(received.iter_mut().count(), 20);
}

#[test]
fn wildcard_sockets_report_and_choose_addresses_and_ecn() {
    let options = Options {
        ecn: true,
        ..Options::default()
    };
    let has_ipv6 = std::net::UdpSocket::bind("[::1]:0").is_ok();
    let cases = [
        ("0.0.0.0:0", "127.1.2.3", "127.4.5.6"),
        ("[::]:0", "127.1.2.3", "127.4.5.6"),
        ("[::]:0", "::1", "::1"),
    ];
    for (wildcard, from, to) in &cases[..if has_ipv6 { 3 } else { 1 }] {
        let (sender, receiver) = (bind(wildcard, options), bind(wildcard, options));
        let from = SocketAddr::new(from.parse::<IpAddr>().unwrap(), sender.local_addr().port());
        let to = SocketAddr::new(to.parse().unwrap(), receiver.local_addr().port());
        let mut batch = SendBatch::new();
        for _ in 0..2 {
            batch.push(
                Envelope {
                    to,
                    from: Some(from.ip()),
                    ecn: 2,
                },
                &[b"hello"],
            );
        }
        sender.send(&mut batch);
        assert_eq!(
            receive(&receiver, 2),
            vec![(from, to, 2, b"hello".to_vec()); 2]
        );
    }
}

#[test]
fn a_closed_port_is_reported_and_costs_other_destinations_nothing() {
    let sender = bind(
        "127.0.0.1:0",
        Options {
            closed_ports: true,
            ..Options::default()
        },
    );
    let open = bind("127.0.0.1:0", Options::default());
    let closed = SocketAddr::from(([127, 0, 0, 2], open.local_addr().port()));
    let mut batch = SendBatch::new();
    for len in 1..=10 {
        batch.push(Envelope::to(closed), &[&vec![0; len]]);
        batch.push(Envelope::to(open.local_addr()), &[&vec![0; len]]);
    }
    assert_eq!(sender.send(&mut batch).failed, 0);
    assert_eq!(receive(&open, 10).len(), 10);
    let report = soon(|| {
        let mut buffer = [1; 16];
        let (address, quote) = sender.take_closed_port(&mut buffer)?;
        Some((address, quote.to_vec()))
    });
    assert_eq!(report, (closed, vec![0]));
}

#[test]
fn a_datagram_that_is_too_large_fails_alone() {
    let (sender, receiver) = (
        bind("127.0.0.1:0", Options::default()),
        bind("127.0.0.1:0", Options::default()),
    );
    let mut batch = SendBatch::new();
    for len in [66_000, 10] {
        batch.push(Envelope::to(receiver.local_addr()), &[&vec![1; len]]);
    }
    assert_eq!(sender.send(&mut batch).failed, 1);
    assert_eq!(receive(&receiver, 1)[0].3, [1; 10]);
}

#[test]
fn a_socket_bound_to_send_has_its_address_or_is_refused() {
    if std::net::UdpSocket::bind("[::1]:0").is_err() {
        return;
    }
    let bind_to_send = |address| Socket::bind_to_send(address, Options::default());
    let phone = bind("[::1]:0", Options::default());
    // The second port is taken on another address, so its wildcard cannot be bound.
    let other = std::net::UdpSocket::bind("127.0.0.1:0").unwrap();
    for port in [0, other.local_addr().unwrap().port()] {
        let sender = bind_to_send((std::net::Ipv6Addr::LOCALHOST, port).into()).unwrap();
        let mut batch = SendBatch::new();
        batch.push(Envelope::to(phone.local_addr()), &[b"hello"]);
        sender.send(&mut batch);
        assert_eq!(receive(&phone, 1)[0].0, sender.local_addr());
    }
    assert!(bind_to_send("[2001:db8::1]:0".parse().unwrap()).is_err());
}

#[test]
fn a_socket_that_steps_aside_takes_nothing_and_still_sends() {
    let shared = Options {
        reuse_port: true,
        ..Options::default()
    };
    let serving = bind("127.0.0.1:0", shared);
    let address = serving.local_addr();
    let aside = Socket::bind(address, shared).unwrap();
    aside.step_aside().unwrap();
    let phones: Vec<_> = (0..40)
        .map(|_| bind("127.0.0.1:0", Options::default()))
        .collect();
    let mut batch = SendBatch::new();
    let mut send = |from: &Socket, to| {
        batch.push(Envelope::to(to), &[b"hello"]);
        from.send(&mut batch);
    };

    phones.iter().for_each(|phone| send(phone, address));
    assert_eq!(receive(&serving, 40).len(), 40);
    send(&aside, phones[0].local_addr());
    assert_eq!(receive(&phones[0], 1)[0].0, address);
}

#[test]
fn overflow_is_counted() {
    let sender = std::net::UdpSocket::bind("127.0.0.1:0").unwrap();
    let receiver = bind(
        "127.0.0.1:0",
        Options {
            buffer_bytes: 4096,
            ..Options::default()
        },
    );
    for _ in 0..100 {
        sender.send_to(&[0; 1000], receiver.local_addr()).unwrap();
    }
    soon(|| (receiver.kernel_drops().unwrap() > 50).then_some(()));
}

#[test]
fn a_batch_taken_in_parts_gives_each_datagram_once() {
    let [sender, receiver] = [(); 2].map(|()| bind("127.0.0.1:0", Options::default()));
    let (mut out, mut batch) = (SendBatch::new(), RecvBatch::new(4));
    for seed in 0..100 {
        let mut rng = fastrand::Rng::with_seed(seed);
        let sent: Vec<_> = (0..40)
            .map(|index| {
                vec![
                    index;
                    if rng.u8(..8) == 0 {
                        rng.usize(1..900)
                    } else {
                        900
                    }
                ]
            })
            .collect();
        for bytes in &sent {
            out.push(Envelope::to(receiver.local_addr()), &[bytes]);
        }
        sender.send(&mut out);
        let mut taken = Vec::new();
        while taken.len() < sent.len() {
            if !batch.has_untaken() {
                soon(|| receiver.recv(&mut batch).ok());
            }
            let (count, len) = (rng.usize(1..12), rng.usize(1..9000));
            let part = batch.take(count, len).into_iter_mut();
            let shown: Vec<_> = part.map(|(_, bytes)| bytes.to_vec()).collect();
            let (_, before_last) = shown.split_last().unwrap();
            assert!(shown.len() <= count && before_last.concat().len() < len);
            taken.extend(shown);
        }
        assert_eq!(taken, sent, "seed {seed}");
    }
}

#[test]
fn a_sieve_lets_in_whole_senders_by_class() {
    for address in ["127.0.0.1:0", "[::1]:0"] {
        let receiver = bind(address, Options::default());
        let senders = [(); 200].map(|()| std::net::UdpSocket::bind(address).unwrap());
        let datagrams: [&[u8]; 3] = [&[0xc0; 999], &[0xc0; 1000], &[0x40; 1000]];
        assert_eq!(datagrams.map(Class::of), Class::ALL);
        // For each class, the senders that got both of their datagrams through, and no other did.
        let let_in_apart = |shares, start, uploads_start| {
            let sieve = Sieve {
                shares,
                start,
                uploads_start,
                ..Sieve::OPEN
            };
            receiver.set_sieve(&sieve, Framing::Bare).unwrap();
            datagrams.map(|datagram| {
                let dropped = receiver.kernel_drops().unwrap();
                for sender in senders.iter().flat_map(|sender| [sender; 2]) {
                    sender.send_to(datagram, receiver.local_addr()).unwrap();
                }
                let (mut batch, mut heard) = (RecvBatch::new(64), Vec::new());
                soon(|| {
                    _ = receiver.recv(&mut batch);
                    heard.extend(batch.iter_mut().map(|it| it.from));
                    let dropped = receiver.kernel_drops().unwrap() - dropped;
                    (heard.len() + dropped as usize == 2 * senders.len()).then_some(())
                });
                let whole = HashSet::<_>::from_iter(heard.iter().copied());
                assert_eq!(heard.len(), 2 * whole.len());
                for sender in senders.iter().map(|it| it.local_addr().unwrap()) {
                    assert_eq!(whole.contains(&sender), sieve.lets_in(sender, datagram, 0));
                }
                whole
            })
        };
        let let_in = |shares, start| let_in_apart(shares, start, None);
        let [small, first_half, bulk] = let_in([1.0, 0.5, 0.0], 0.0);
        assert_eq!((small.len(), bulk.len()), (200, 0));
        assert!(!first_half.is_empty() && first_half.len() < 200);
        let [small, handshakes, second_half] = let_in([0.5, 1.0, 0.5], 0.5);
        assert_eq!((&small, handshakes.len()), (&second_half, 200));
        assert_eq!(let_in([0.0, 1.0, 0.5], 0.5).map(|it| it.len()), [0, 200, 0]);
        assert_eq!(first_half.symmetric_difference(&second_half).count(), 200);
        let [small, _, bulk] = let_in_apart([0.5; 3], 0.0, Some(0.5));
        assert_eq!([small, bulk], [first_half, second_half]);

        receiver.remove_sieve().unwrap();
        for sender in &senders {
            sender.send_to(b"small", receiver.local_addr()).unwrap();
        }
        assert_eq!(receive(&receiver, 200).len(), 200);
    }
}

#[test]
fn a_socket_tells_how_long_its_last_datagram_has_waited() {
    let (sender, receiver) = (
        std::net::UdpSocket::bind("127.0.0.1:0").unwrap(),
        bind("127.0.0.1:0", Options::default()),
    );
    assert!(receiver.last_wait().is_err());
    let pause = Duration::from_millis(20);
    // The kernel takes a moment to begin noting arrivals.
    soon(|| {
        let sent = Instant::now();
        sender.send_to(b"hello", receiver.local_addr()).unwrap();
        std::thread::sleep(2 * pause);
        receive(&receiver, 1);
        let wait = receiver.last_wait().unwrap();
        assert!(wait <= sent.elapsed() + pause);
        (wait >= pause).then_some(())
    });
}

#[test]
fn a_sieve_thins_one_senders_bulk_at_random() {
    let receiver = bind("127.0.0.1:0", Options::default());
    let sieve = Sieve {
        shares: [1.0, 1.0, 0.75],
        ..Sieve::OPEN
    };
    receiver.set_sieve(&sieve, Framing::Bare).unwrap();
    let sender = std::net::UdpSocket::bind("127.0.0.1:0").unwrap();
    let mut batch = RecvBatch::new(64);
    for _ in 0..2000 {
        sender
            .send_to(&[0x40; 1200], receiver.local_addr())
            .unwrap();
        _ = receiver.recv(&mut batch);
    }
    assert!((350..650).contains(&receiver.kernel_drops().unwrap()));
}

#[test]
fn a_sieve_passes_a_sample_of_what_it_turns_away_to_be_told() {
    let receiver = bind("127.0.0.1:0", Options::default());
    let sieve = Sieve {
        shares: [0.0, 1.0, 0.0],
        start: 0.0,
        uploads_start: Some(0.0),
        newcomers: 0.0,
        told: [0.25, 0.75, 0.5],
    };
    receiver.set_sieve(&sieve, Framing::Bare).unwrap();
    let sender = std::net::UdpSocket::bind("127.0.0.1:0").unwrap();
    let mut batch = RecvBatch::new(64);
    for (datagram, dropped) in [
        (&[0x40; 100][..], 1500),
        (&[0xc0; 1200], 500),
        (&[0x40; 1200], 1000),
    ] {
        let before = receiver.kernel_drops().unwrap();
        for _ in 0..2000 {
            sender.send_to(datagram, receiver.local_addr()).unwrap();
            _ = receiver.recv(&mut batch);
        }
        assert!((receiver.kernel_drops().unwrap() - before).abs_diff(dropped) < 150);
    }
}
