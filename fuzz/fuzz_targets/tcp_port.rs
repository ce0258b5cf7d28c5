//! Whatever a proxy or a bridge sends to a client, it gets datagrams of a bounded length or an error.
#![no_main]

#[allow(dead_code)]
#[path = "../../crates/homing/src/client/tcp/wire.rs"]
mod wire;

use std::collections::VecDeque;
use std::io::{self, Read, Write};

use wire::{Datagrams, Head, Received};

/// If it `consents`, it puts a right answer to the upgrade before its bytes.
struct Peer {
    bytes: VecDeque<u8>,
    consents: bool,
    is_blocked: bool,
}

impl Read for Peer {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        self.is_blocked = !self.is_blocked;
        match self.is_blocked {
            true => Err(io::ErrorKind::WouldBlock.into()),
            false => (&mut self.bytes).take(97).read(buffer),
        }
    }
}

impl Write for Peer {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        if std::mem::take(&mut self.consents) {
            let (_, key) = str::from_utf8(bytes).unwrap().split_once("Key: ").unwrap();
            let key = tungstenite::handshake::derive_accept_key(&key.as_bytes()[..24]);
            let head = format!("HTTP/1.1 101 OK\r\nSec-WebSocket-Accept: {key}\r\n\r\n");
            head.bytes().rev().for_each(|it| self.bytes.push_front(it));
        }
        Ok(bytes.len())
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}

libfuzzer_sys::fuzz_target!(|bytes: &[u8]| {
    if Head::default().expect_tunnel(bytes).is_ok() {
        assert!(bytes.windows(2).any(|it| it == b" 2"));
    }
    for consents in [false, true] {
        let peer = Peer {
            bytes: bytes.to_vec().into(),
            consents,
            is_blocked: false,
        };
        let mut datagrams = Datagrams::new(peer, "fleet.example:443").unwrap();
        loop {
            match datagrams.receive() {
                Ok(Received::Datagram(datagram)) => assert!(consents && datagram.len() <= 1500),
                Err(error) if error.kind() != io::ErrorKind::WouldBlock => break,
                _ => {}
            }
        }
    }
});
