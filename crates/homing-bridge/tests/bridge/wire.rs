use homing_bridge::wire::{Ending, MAX_DATAGRAM, Message, Reader, proxy_header};
use homing_route::tunnel::{Header, Kind, TunnelKey};
use homing_udp::Framing;

use crate::clients::{frame, request};

#[test]
fn datagrams_come_out_whole_however_the_stream_is_cut() {
    for seed in 0..300 {
        let mut rng = fastrand::Rng::with_seed(seed);
        let mut datagram = |len| Vec::from_iter((0..len).map(|_| rng.u8(..)));
        let sent = [0, 125, 126, MAX_DATAGRAM, seed as usize, 5 * seed as usize].map(&mut datagram);
        let stream = [request(""), sent.iter().flat_map(|it| frame(it)).collect()].concat();
        let (mut reader, mut rest, mut got) = (Reader::default(), &stream[..], Vec::new());
        while !rest.is_empty() {
            let len = rng.usize(1..=1 << (seed % 14)).min(rest.len());
            let take = |message: Message<'_>| {
                if let Message::Datagram(it) = message {
                    got.push(it.unmask(&mut [0; MAX_DATAGRAM]).to_vec());
                }
                Ok(())
            };
            reader.read(rest.split_off(..len).unwrap(), take).unwrap();
        }
        assert_eq!(got, sent, "seed {seed}");
    }
}

#[test]
fn a_message_in_several_frames_is_one_datagram_whatever_comes_between() {
    let with_first_byte = |first: u8, bytes: &[u8]| [&[first], &frame(bytes)[1..]].concat();
    for seed in 0..300 {
        let mut rng = fastrand::Rng::with_seed(seed);
        let sent = Vec::from_iter((0..5 + 5 * seed).map(|_| rng.u8(..)));
        let (start, rest) = sent.split_at(rng.usize(..=sent.len()));
        let (middle, end) = rest.split_at(rng.usize(..=rest.len()));
        let frames = [
            (0x01, &b"some "[..]),
            (0x80, b"text"),
            (0x02, start),
            (0x89, b"ping"),
            (0x00, middle),
            (0x80, end),
            (0x82, b"next"),
        ];
        let frames = frames.map(|(first, bytes)| with_first_byte(first, bytes));
        let (mut reader, mut got) = (Reader::default(), Vec::new());
        for piece in [request(""), frames.concat()]
            .concat()
            .chunks(rng.usize(1..200))
        {
            let take = |message: Message<'_>| {
                if let Message::Datagram(it) | Message::Ping(it) = message {
                    got.push(it.unmask(&mut [0; MAX_DATAGRAM]).to_vec());
                }
                Ok(())
            };
            reader.read(piece, take).unwrap();
        }
        assert_eq!(got, [b"ping", &sent[..], b"next"], "seed {seed}");
    }
}

#[test]
fn only_a_request_for_a_bridge_is_ever_answered() {
    let long = format!("GET / HTTP/1.1\r\nCookie: {}", "x".repeat(5000));
    for sent in ["", "GET /", "GET /homing HTTP/1.1\r\n\r\n", "?\n", &long] {
        let (mut reader, mut answer) = (Reader::default(), Vec::new());
        _ = reader.read(sent.as_bytes(), |_| Ok(()));
        for (_, ending) in Ending::NAMED {
            reader.write_refusal(ending, &mut answer);
        }
        assert_eq!(answer, b"", "{sent}");
    }
}

#[test]
fn a_wrong_frame_is_refused_by_its_header() {
    let cases: [(&[u8], _); 9] = [
        (&[0x82, 0xfe, 0x05, 0xdd, 0, 0, 0, 0], Ending::Oversized),
        (
            &[
                0x82, 0xff, 255, 255, 255, 255, 255, 255, 255, 255, 0, 0, 0, 0,
            ],
            Ending::Oversized,
        ),
        (&[0x89, 0xfe, 0, 126, 0, 0, 0, 0], Ending::Oversized),
        (&[0x82, 0x01], Ending::Malformed),
        (&[0x80, 0x81, 0, 0, 0, 0], Ending::Malformed),
        (&[0x09, 0x81, 0, 0, 0, 0], Ending::Malformed),
        (
            &[0x02, 0x80, 0, 0, 0, 0, 0x82, 0x81, 0, 0, 0, 0],
            Ending::Malformed,
        ),
        (
            &[
                0x02, 0x81, 0, 0, 0, 0, 7, 0x80, 0xfe, 0x05, 0xdc, 0, 0, 0, 0,
            ],
            Ending::Oversized,
        ),
        (&[0xc2, 0x81, 0, 0, 0, 0], Ending::Malformed),
    ];
    for (header, ending) in cases {
        let stream = [&request(""), header].concat();
        assert_eq!(
            Reader::default().read(&stream, |_| Ok(())),
            Err(ending),
            "{header:?}"
        );
    }
}

#[test]
fn a_proxys_header_is_awaited_whole_in_both_versions() {
    let binary = [
        &b"\r\n\r\n\0\r\nQUIT\n\x21\x11\0\x0c"[..],
        &[192, 0, 2, 7, 10, 0, 0, 1, 0, 80, 1, 187],
    ];
    for (header, client) in [
        (
            &b"PROXY TCP4 192.0.2.7 10.0.0.1 80 443\r\n"[..],
            "192.0.2.7:80",
        ),
        (b"PROXY TCP6 2001:db8::7 ::1 80 443\r\n", "[2001:db8::7]:80"),
        (b"PROXY UNKNOWN\r\n", "none"),
        (&binary.concat(), "192.0.2.7:80"),
    ] {
        assert!((0..header.len()).all(|len| proxy_header(&header[..len]) == Ok(None)));
        let (found, len) = proxy_header(&[header, &[0x16, 0xff, b'\n']].concat())
            .unwrap()
            .unwrap();
        assert_eq!((found.client, len), (client.parse().ok(), header.len()));
    }
    assert_eq!(proxy_header(&[0x16, 3, 1]), Err(Ending::Proxy));
}

#[test]
fn a_sieve_can_shed_a_bridges_phones_and_nothing_else_that_comes_to_a_balancer() {
    for (kind, bridged) in Kind::ALL
        .into_iter()
        .flat_map(|it| [(it, false), (it, true)])
    {
        let header = Header {
            kind,
            bridged,
            ..Header::control(0)
        };
        let is_spared =
            Framing::Tunnel.is_between_nodes(&header.seal(&TunnelKey::new([0; 16]), &[]));
        assert_eq!(
            !is_spared,
            matches!(kind, Kind::ToBackend | Kind::Doubted | Kind::FromBridge)
        );
    }
}
