use std::net::UdpSocket;

use super::*;

const DATAGRAMS: [&[u8]; 3] = [&[0x50; 100], &[0xc0; 1200], &[0x50; 1200]];

fn address(port: u16) -> SocketAddr {
    ([127, 0, 0, 1], port).into()
}

#[test]
fn a_fast_upload_that_meets_some_loss_or_has_its_turn_is_no_flood() {
    for mut shedding in [Shedding::of_server(), Shedding::of_balancer()] {
        shedding.pressed_until = Duration::MAX;
        shedding.set(Duration::ZERO, [1.0, 1.0, 1.0, 0.9, 1.0], [0.0; 3]);
        shedding.former.clear();
        let mut senders = (5000..).map(|port| Sender::from(address(port)));
        let sender = senders
            .find(|it| shedding.setting.chance(Rank::Bulk, *it).1)
            .unwrap();
        for _ in 0..10_000 {
            match shedding.is_balancers {
                true => assert_eq!(shedding.judge(DATAGRAMS[2], || sender), Verdict::Serve),
                false => shedding.took(DATAGRAMS[2], || sender),
            }
        }
        shedding.hogs.review(PERIOD, 10_000, 0.0);
        assert_eq!(shedding.hogs.senders().len(), 0);
    }
}

/// A socket at another address, whose place on the circle is the same.
fn twin_of(sender: SocketAddr) -> UdpSocket {
    let twins = (2..=254).map(|host| ([127, 0, 0, host], sender.port() ^ 1 ^ u16::from(host)));
    let mut sockets = twins.filter_map(|it| UdpSocket::bind(SocketAddr::from(it)).ok());
    sockets.next().unwrap()
}

#[test]
fn the_kernel_thins_only_what_hogs_send() {
    let mut senders = Vec::from([(); 4].map(|()| UdpSocket::bind(address(0)).unwrap()));
    let hogs = [0, 1, 2].map(|it| senders[it].local_addr().unwrap());
    senders.extend(hogs.map(twin_of));
    let mut shedding = Shedding::of_server();
    for hog in hogs {
        shedding.hogs.count(hog.into(), (1000.0, 1000.0), true);
    }
    shedding.hogs.review(PERIOD, 0, 0.0);
    shedding.setting.shares[Rank::Hog as usize] = 0.0;
    let socket = Socket::bind(address(0), crate::Options::default()).unwrap();
    shedding.apply(&socket, Framing::Bare).unwrap();
    let mut expected = Vec::new();
    for (sender, datagram) in senders
        .iter()
        .flat_map(|it| DATAGRAMS.map(|bytes| (it, bytes)))
    {
        sender.send_to(datagram, socket.local_addr()).unwrap();
        let from = sender.local_addr().unwrap();
        assert_eq!(
            shedding.lets_in(Framing::Bare, from, datagram, 0),
            !hogs.contains(&from)
        );
        if !hogs.contains(&from) {
            expected.push((from, datagram.len()));
        }
    }
    let (mut batch, mut heard) = (crate::RecvBatch::new(16), Vec::new());
    while heard.len() + (socket.kernel_drops().unwrap() as usize) < 3 * senders.len() {
        _ = socket.recv(&mut batch);
        heard.extend(batch.iter_mut().map(|it| (it.from, it.bytes.len())));
    }
    heard.sort();
    expected.sort();
    assert_eq!(heard, expected);
}

#[test]
fn the_kernel_and_the_thread_agree_on_what_is_junk() {
    let mut shedding = Shedding::of_balancer();
    shedding.setting.shares[Rank::Hog as usize] = 0.0;
    let socket = Socket::bind(address(0), crate::Options::default()).unwrap();
    let sender = UdpSocket::bind(address(0)).unwrap();
    let (mut batch, mut random) = (crate::RecvBatch::new(1), fastrand::Rng::with_seed(1));
    for framing in [Framing::Bare, Framing::Tunnel] {
        shedding.apply(&socket, framing).unwrap();
        for len in [1, 5, 6, 29, 30, 31, 38, 999, 1000, 1199, 1200, 1400].repeat(100) {
            let byte = |_| [17, 0x50, random.u8(..), random.u8(..)][random.usize(..4)];
            let packet = Vec::from_iter((0..len).map(byte));
            let datagram = [&vec![0; framing.packet_at()], &packet[..]].concat();
            let drops = socket.kernel_drops().unwrap();
            sender.send_to(&datagram, socket.local_addr()).unwrap();
            while socket.recv(&mut batch).is_err() && socket.kernel_drops().unwrap() == drops {}
            let is_dropped = socket.kernel_drops().unwrap() > drops;
            assert_eq!(
                is_dropped,
                is_junk(&packet) || len == WATCH_LEN,
                "{packet:02x?}"
            );
        }
    }
}
