//! Mangled frames and header blocks must not panic the gateway, nor the library that parses them.

use std::sync::Arc;
use std::sync::atomic::{AtomicU32, Ordering::Relaxed};

use homing_gateway::{HTTP3_ALPN, HttpGateway};
use quinn::crypto::rustls::QuicClientConfig;

use crate::rig::{Rig, soon};

const HEADERS: u8 = 1;
/// In QPACK: GET https://a/, then a plain field and one that is Huffman-coded.
const BLOCK: &[u8] = b"\0\0\xd1\xd7\xc1\x50\x01a\x21x\x01y\x5f\x1d\x86\xa8\xeb\x10\x64\x9c\xbf";
/// A stream's type and its first frames: control, push, encoder, decoder and WebTransport.
const ONE_WAY: [&[u8]; 5] = [
    b"\0\x04\x04\x06\x3f\x01\x00\x07\x01\x00\x0d\x01\x09\x03\x01\x00",
    b"\x01\x00",
    b"\x02\x3f\x01\xc0\x01a",
    b"\x03\x80",
    b"\x40\x54\x00",
];

fn mangle(rng: &mut fastrand::Rng, bytes: &[u8]) -> Vec<u8> {
    let mut bytes = bytes.to_vec();
    for _ in 0..rng.usize(..4) {
        let at = rng.usize(..=bytes.len());
        let new: Vec<u8> = match rng.u8(..3) {
            0 => vec![0xff; rng.usize(..12)],
            1 => vec![rng.u8(..); rng.usize(..40)],
            _ => vec![rng.u8(..)],
        };
        bytes.splice(at..bytes.len().min(at + rng.usize(..3)), new);
    }
    bytes
}

fn request(rng: &mut fastrand::Rng) -> Vec<u8> {
    let mut stream = Vec::new();
    for kind in [HEADERS, 0, HEADERS].into_iter().take(rng.usize(1..4)) {
        let payload = mangle(rng, BLOCK);
        stream.extend([kind, 0x40, payload.len() as u8]);
        stream.extend(payload);
    }
    match rng.u8(..4) {
        0 => mangle(rng, &stream),
        _ => stream,
    }
}

#[tokio::test]
async fn no_stream_of_garbage_causes_a_panic() {
    static PANICS: AtomicU32 = AtomicU32::new(0);
    let report = std::panic::take_hook();
    std::panic::set_hook(Box::new(move |panic| {
        let thread = std::thread::current();
        let in_worker = thread.name().is_some_and(|it| it.starts_with("homing-"));
        PANICS.fetch_add(in_worker.into(), Relaxed);
        report(panic);
    }));
    let serve = |service, session| HttpGateway::new(service).serve(session);
    let mut rig = Rig::start(HTTP3_ALPN, serve).await;
    // With no service, every request that parses is answered at once.
    rig.service = None;
    let tls = QuicClientConfig::try_from(rig.config.tls.clone()).unwrap();
    let mut endpoint = quinn::Endpoint::client(([127, 0, 0, 1], 0).into()).unwrap();
    endpoint.set_default_client_config(quinn::ClientConfig::new(Arc::new(tls)));

    let (mut rng, mut answered) = (fastrand::Rng::with_seed(1), 0);
    for _ in 0..500 {
        let connecting = endpoint.connect(rig.config.server, "localhost").unwrap();
        let connection = soon(connecting).await.unwrap();
        let (mut send, mut recv) = connection.open_bi().await.unwrap();
        let mut one_way = connection.open_uni().await.unwrap();
        let start = rng.choice(ONE_WAY).unwrap();
        if rng.bool() {
            _ = one_way.write_all(&mangle(&mut rng, start)).await;
        }
        _ = send.write_all(&request(&mut rng)).await;
        _ = send.finish();
        answered += u32::from(soon(recv.read_to_end(4096)).await.is_ok());
        connection.close(0u8.into(), b"");
    }
    assert_eq!(PANICS.load(Relaxed), 0);
    assert!(answered > 10, "only {answered} got past the parser");
}
