//! The balancer's two inputs: tunnel datagrams, and datagrams from the public side.
#![no_main]

use std::net::Ipv4Addr;
use std::sync::LazyLock;

use homing_route::tunnel::{HEADER_LEN, Header, TunnelKey, TunnelKeys};
use homing_route::{BackendRange, Decision, KeyTable, route};

static ID_KEYS: LazyLock<KeyTable> =
    LazyLock::new(|| KeyTable::new(9, |_, epoch| Some([epoch as u8; 16])));

libfuzzer_sys::fuzz_target!(|datagram: &[u8]| {
    homing_udp::unbundle(datagram).fold(0, |end, part| {
        assert!(end <= part.start && part.end <= datagram.len());
        assert!(!part.is_empty() || datagram.is_empty());
        part.end
    });

    let keys = TunnelKeys {
        current: TunnelKey::new([1; 16]),
        other: Some(TunnelKey::new([2; 16])),
    };
    // The fuzzer sees the operands of comparisons, so it does find MACs. What opens must then be,
    // bit for bit, what one of the keys seals.
    if let Ok((header, payload)) = Header::open(&keys, datagram) {
        let mut sealers = [keys.current].into_iter().chain(keys.other);
        assert!(sealers.any(|key| header.seal(&key, payload) == datagram[..HEADER_LEN]));
    }

    // Whatever a node with the key could send opens to the fields that it sealed.
    if let Some((bytes, payload)) = datagram.split_first_chunk::<HEADER_LEN>()
        && let Some(Header {
            kind,
            ecn,
            epoch,
            client,
            public,
            bridged,
        }) = Header::read_unchecked(bytes)
    {
        let header = Header {
            kind,
            ecn,
            epoch,
            client: client.into(),
            public: public.into(),
            bridged,
        };
        let sealed = [&header.seal(&keys.current, payload), payload].concat();
        assert_eq!(Header::open(&keys, &sealed), Ok((header, payload)));
    }

    let range = BackendRange::new(Ipv4Addr::LOCALHOST.into(), 32, 7000..=7000).unwrap();
    assert!(
        !matches!(route(datagram, &*ID_KEYS, &range), Decision::Owner { .. }),
        "an ID was guessed"
    );
});
