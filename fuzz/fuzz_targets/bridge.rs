//! What a client sends to a bridge: a proxy's header, a hello, the request and frames.
#![no_main]

use homing_bridge::wire::{Ending, MAX_DATAGRAM, Message, Reader, proxy_header, write_pong};

const REQUEST: &[u8] = b"GET /homing HTTP/1.1\r\nConnection: Upgrade\r\nUpgrade: websocket\r\n\
    Sec-WebSocket-Version: 13\r\nSec-WebSocket-Key: a\r\nSec-WebSocket-Protocol: homing.1\r\n";

libfuzzer_sys::fuzz_target!(|input: (u8, &[u8])| {
    let (piece, bytes) = (usize::from(input.0) + 1, input.1);
    if let Ok(Some((header, len))) = proxy_header(bytes) {
        assert_eq!(proxy_header(&bytes[..len]), Ok(Some((header, len))));
        assert_eq!(proxy_header(&bytes[..piece % len]), Ok(None));
    }
    // As a request, as a forwarded address and as frames, the bytes mean the same however they are cut.
    for [start, more] in [
        [&[][..], b""],
        [REQUEST, b"X-Forwarded-For:"],
        [REQUEST, b"\r\n"],
    ] {
        let stream = [start, more, bytes].concat();
        assert_eq!(read(&stream, piece), read(&stream, usize::MAX));
    }
});

fn read(stream: &[u8], piece: usize) -> (Vec<Vec<u8>>, Result<(), Ending>) {
    let (mut reader, mut messages) = (Reader::default(), Vec::new());
    let mut take = |message: Message<'_>| {
        let mut bytes = Vec::new();
        match message {
            Message::Datagram(it) => bytes.extend(it.unmask(&mut [0; MAX_DATAGRAM])),
            Message::Ping(it) => write_pong(&it, &mut bytes),
            other => bytes = format!("{other:?}").into(),
        }
        messages.push(bytes);
        Ok(())
    };
    let outcome = stream
        .chunks(piece)
        .try_for_each(|it| reader.read(it, &mut take));
    (messages, outcome)
}
