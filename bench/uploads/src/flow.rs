//! The application on one session: photos that draw a receipt, and small echoes beside them.
//! Every byte that arrives is checked.

use std::collections::VecDeque;
use std::sync::LazyLock;

use rand::prelude::*;

use crate::stacks::{End, Streams};

const ECHO: usize = 32;
const RECEIPT: usize = 32;
/// A prime, so that no misplaced packet can match.
const PERIOD: usize = 1_000_003;

static CONTENT: LazyLock<Vec<u8>> = LazyLock::new(|| {
    let bytes = StdRng::seed_from_u64(0).random_iter();
    bytes.take(PERIOD).collect()
});

/// One direction of a stream. It carries `CONTENT` over and over.
#[derive(Default)]
pub struct Pipe {
    written: usize,
    pub read: usize,
}

impl Pipe {
    /// Returns whether this call wrote the last of `total` bytes.
    pub fn write(&mut self, end: &mut dyn Streams, stream: u64, total: usize) -> bool {
        while self.written < total {
            let rest = &CONTENT[self.written % PERIOD..];
            match end.write(stream, &rest[..rest.len().min(total - self.written)]) {
                0 => break,
                len => self.written += len,
            }
            if self.written == total {
                return true;
            }
        }
        false
    }

    pub fn read(&mut self, end: &mut dyn Streams, stream: u64) {
        end.read(stream, &mut |mut bytes| {
            while !bytes.is_empty() {
                let expected = &CONTENT[self.read % PERIOD..];
                let len = expected.len().min(bytes.len());
                assert!(bytes[..len] == expected[..len], "wrong bytes");
                (bytes, self.read) = (&bytes[len..], self.read + len);
            }
        });
        assert!(self.read <= self.written, "bytes that were never sent");
    }
}

struct Exchange {
    stream: u64,
    accepted: bool,
    /// What the sender has to send.
    len: usize,
    there: Pipe,
    back: Pipe,
}

pub struct Flow {
    /// The end that sends photos, and the one that takes them.
    pub ends: [Box<dyn End>; 2],
    /// The datagrams, and their bytes, that each end has sent.
    pub sent: [(usize, usize); 2],
    pub echo_times: Vec<u64>,
    echoes_sent: VecDeque<u64>,
    echo: Option<Exchange>,
    photo: Option<Exchange>,
}

impl Flow {
    pub fn new(ends: [Box<dyn End>; 2]) -> Self {
        Self {
            ends,
            sent: [(0, 0); 2],
            echo_times: Vec::new(),
            echoes_sent: VecDeque::new(),
            echo: None,
            photo: None,
        }
    }

    pub fn is_connected(&mut self) -> bool {
        self.ends.iter_mut().all(|end| end.is_connected())
    }

    pub fn send_photo(&mut self, len: usize) {
        self.photo = Some(self.open(len, true));
    }

    pub fn send_echo(&mut self, now: u64) {
        let mut echo = self.echo.take().unwrap_or_else(|| self.open(0, false));
        echo.len += ECHO;
        self.echo = Some(echo);
        self.echoes_sent.push_back(now);
    }

    pub fn has_receipt(&self) -> bool {
        let photo = self.photo.as_ref();
        photo.is_some_and(|photo| photo.back.read == RECEIPT)
    }

    pub fn is_echoed(&self) -> bool {
        self.echoes_sent.is_empty()
    }

    pub fn delivered(&self) -> usize {
        self.photo.as_ref().map_or(0, |photo| photo.there.read)
    }

    /// Reads and writes what both applications can.
    pub fn work(&mut self, now: u64) {
        if !self.is_connected() {
            return;
        }
        let [sender, taker] = self.ends.each_mut().map(|end| end.streams());
        while let Some(stream) = taker.accept() {
            for (exchange, is_photo) in [(&mut self.photo, true), (&mut self.echo, false)] {
                if let Some(exchange) = exchange.as_mut().filter(|it| it.stream == stream) {
                    taker.classify(stream, is_photo);
                    exchange.accepted = true;
                }
            }
        }
        if let Some(echo) = &mut self.echo {
            echo.there.write(sender, echo.stream, echo.len);
            if echo.accepted {
                echo.there.read(taker, echo.stream);
                echo.back.write(taker, echo.stream, echo.there.read);
            }
            echo.back.read(sender, echo.stream);
            let waiting = (echo.len - echo.back.read).div_ceil(ECHO);
            let answered = self.echoes_sent.drain(..self.echoes_sent.len() - waiting);
            self.echo_times.extend(answered.map(|sent| now - sent));
        }
        if let Some(photo) = &mut self.photo {
            if photo.there.write(sender, photo.stream, photo.len) {
                sender.finish(photo.stream);
            }
            if photo.accepted {
                photo.there.read(taker, photo.stream);
            }
            if photo.there.read == photo.len && photo.back.write(taker, photo.stream, RECEIPT) {
                taker.finish(photo.stream);
            }
            photo.back.read(sender, photo.stream);
        }
    }

    fn open(&mut self, len: usize, is_photo: bool) -> Exchange {
        let stream = self.ends[0].streams().open();
        self.ends[0].streams().classify(stream, is_photo);
        Exchange {
            stream,
            accepted: false,
            len,
            there: Pipe::default(),
            back: Pipe::default(),
        }
    }
}
