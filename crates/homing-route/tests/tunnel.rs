use homing_route::tunnel::{
    COVERED_LEN, HEADER_LEN, Header, Kind, OpenError, TunnelKey, TunnelKeys,
};

const KEY: TunnelKey = TunnelKey::new([1; 16]);
const KEYS: TunnelKeys = TunnelKeys {
    current: KEY,
    other: None,
};

fn header(client: &str, public: &str) -> Header {
    Header {
        kind: Kind::ToPhone,
        ecn: 2,
        epoch: 0x0102_0304,
        client: client.parse().unwrap(),
        public: public.parse().unwrap(),
        bridged: false,
    }
}

fn sealed(header: &Header, payload: &[u8]) -> Vec<u8> {
    [&header.seal(&KEY, payload), payload].concat()
}

#[test]
fn every_kind_and_family_comes_back() {
    for addresses in [
        header("192.0.2.1:1000", "203.0.113.7:443"),
        header("[2001:db8::1]:1000", "[2001:db8::7]:443"),
        Header {
            bridged: true,
            ..header("192.0.2.1:1000", "[fd00::7]:7300")
        },
    ] {
        for kind in Kind::ALL {
            for len in [0, 1, COVERED_LEN, 1400] {
                let (header, payload) = (Header { kind, ..addresses }, vec![9; len]);
                assert_eq!(
                    Header::open(&KEYS, &sealed(&header, &payload)),
                    Ok((header, &payload[..]))
                );
            }
        }
    }
}

#[test]
fn the_list_of_kinds_holds_each_that_can_be_read() {
    let mut bytes = Header::control(0).seal(&KEY, &[]);
    let readable = (0..64).filter_map(|number| {
        bytes[1] = number << 2;
        Some(
            Header::read_unchecked(&bytes)
                .filter(|it| !it.bridged)?
                .kind,
        )
    });
    assert_eq!(Vec::from_iter(readable), Kind::ALL);
}

#[test]
fn the_fields_have_the_documented_layout() {
    let bytes = header("192.0.2.1:1000", "203.0.113.7:443").seal(&KEY, b"payload");
    let mapped = [0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0xff, 0xff];
    let fields: [&[u8]; 7] = [
        &[1, 0b110, 1, 2, 3, 4],
        &[3, 232],
        &mapped,
        &[192, 0, 2, 1],
        &mapped,
        &[203, 0, 113, 7],
        &[1, 187],
    ];
    assert_eq!(bytes[..42], fields.concat());
}

#[test]
fn no_covered_bit_can_change() {
    let data = header("192.0.2.1:1000", "203.0.113.7:443");
    let probe = Header {
        kind: Kind::Probe,
        ..data
    };
    for (header, covered) in [(data, COVERED_LEN), (Header::control(5), 100), (probe, 100)] {
        for bit in 0..(HEADER_LEN + covered) * 8 {
            let mut datagram = sealed(&header, &[9; 100]);
            datagram[bit / 8] ^= 1 << (bit % 8);
            assert!(
                Header::open(&KEYS, &datagram).is_err(),
                "{:?}, bit {bit}",
                header.kind
            );
        }
    }
}

#[test]
fn the_length_cannot_change() {
    let mut datagram = sealed(&header("192.0.2.1:1000", "203.0.113.7:443"), &[0; 100]);
    let true_len = datagram.len();
    datagram.resize(1500, 0);
    for len in 0..=1500 {
        assert_eq!(
            Header::open(&KEYS, &datagram[..len]).is_ok(),
            len == true_len
        );
    }
}

#[test]
fn either_secret_opens_and_no_other() {
    let (datagram, current) = (
        sealed(&Header::control(5), b"hello"),
        TunnelKey::new([2; 16]),
    );
    assert!(
        Header::open(
            &TunnelKeys {
                current,
                other: Some(KEY)
            },
            &datagram
        )
        .is_ok()
    );
    assert_eq!(
        Header::open(
            &TunnelKeys {
                current,
                other: None
            },
            &datagram
        ),
        Err(OpenError::WrongMac)
    );
}

#[test]
fn a_run_opens_only_if_each_datagram_would_and_under_one_header() {
    let data = header("192.0.2.1:1000", "203.0.113.7:443");
    let run = [(1, 100), (2, 100), (3, 10)].map(|(byte, len)| sealed(&data, &vec![byte; len]));
    let replacing = TunnelKeys {
        current: TunnelKey::new([2; 16]),
        other: Some(KEY),
    };
    for keys in [KEYS, replacing] {
        assert_eq!(Header::open_run(&keys, &run), Some(data));
    }
    for index in 0..run.len() {
        let with = |datagram| {
            let mut run = run.clone();
            run[index] = datagram;
            Header::open_run(&KEYS, &run)
        };
        for bit in 0..run[index].len().min(HEADER_LEN + COVERED_LEN) * 8 {
            let mut datagram = run[index].clone();
            datagram[bit / 8] ^= 1 << (bit % 8);
            assert_eq!(with(datagram), None, "bit {bit} of {index}");
        }
        for len in 0..run[index].len() {
            assert_eq!(with(run[index][..len].to_vec()), None);
        }
        assert_eq!(with(sealed(&Header { ecn: 3, ..data }, &[1; 100])), None);
    }
}
