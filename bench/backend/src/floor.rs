//! The least that any server on a UDP socket spends on an upload: receiving each datagram,
//! removing its protection, checksumming it, and acknowledging each burst. It keeps no session.

use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicUsize};
use std::thread;
use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use homing_udp::{Envelope, RecvBatch, SendBatch, Socket};
use ring::aead::{AES_128_GCM, Aad, LessSafeKey, Nonce, UnboundKey, quic};

use crate::measure::Options;
use crate::table::Row;
use crate::work::{self, NOISE, Receipt};
use crate::{process, servers};

const KEY: [u8; 16] = [7; 16];
const HEADER_LEN: usize = 20;
const CONTENT_LEN: usize = work::DATAGRAM as usize - HEADER_LEN - 16;
/// A photo of 250 kB takes five flights of slow start, of 38 datagrams on average.
const BURST: usize = 38;
const ACK_LEN: usize = 40;
/// Datagrams sent and not yet read, over all senders: 16 uploads with a burst each.
const WINDOW: usize = 16 * BURST;
const NAP: Duration = Duration::from_micros(20);

pub fn run(options: &Options, record: &mut dyn FnMut(Row, f64)) -> Result<()> {
    for (label, runs) in [
        ("Upload's floor, µs per MB", false),
        ("... with GSO, µs per MB", true),
    ] {
        record(Row::Note(label.into()), measure(options, runs)?);
    }
    Ok(())
}

fn measure(options: &Options, runs: bool) -> Result<f64> {
    let (receiver, mut datagram) = (servers::bind()?, NOISE[..HEADER_LEN + CONTENT_LEN].to_vec());
    let (header, content) = datagram.split_at_mut(HEADER_LEN);
    let tag = packet_key()?.seal_in_place_separate_tag(nonce(), Aad::from(header), content)?;
    datagram.extend(tag.as_ref());
    let (unread, over) = (AtomicUsize::new(0), AtomicBool::new(false));
    let send = |socket: Socket| {
        let (mut batch, mut acknowledgements) = (SendBatch::new(), RecvBatch::new(64));
        while !over.load(Relaxed) {
            let _ = socket.recv(&mut acknowledgements);
            if unread.load(Relaxed) >= WINDOW {
                thread::sleep(NAP);
                continue;
            }
            unread.fetch_add(BURST, Relaxed);
            for sent in 1..=BURST {
                batch.push(Envelope::to(receiver.local_addr()), &[&datagram]);
                if !runs || sent == BURST {
                    socket.send(&mut batch);
                }
            }
        }
    };
    let senders = (0..options.load_threads).map(|_| servers::bind());
    let senders: Vec<_> = senders.collect::<Result<_>>()?;
    thread::scope(|scope| {
        for socket in senders {
            scope.spawn(|| send(socket));
        }
        let slots = if runs { 4 } else { 64 };
        let cost = receive(&receiver, slots, &unread, options.phase_length());
        over.store(true, Relaxed);
        cost
    })
}

/// Microseconds of CPU for each megabyte.
fn receive(socket: &Socket, slots: usize, unread: &AtomicUsize, lasts: Duration) -> Result<f64> {
    let (key, mut batch) = (packet_key()?, RecvBatch::new(slots));
    let header_key = quic::HeaderProtectionKey::new(&quic::AES_128, &KEY)?;
    let (mut receipt, mut total, mut replies) = (Receipt::default(), 0, SendBatch::new());
    let own_cpu = || process::task_cpu("/proc/thread-self".as_ref());
    let (start, before) = (Instant::now(), own_cpu()?);
    while start.elapsed() < lasts {
        if socket.recv(&mut batch).is_err() {
            thread::sleep(NAP);
        }
        let mut count = 0;
        for datagram in batch.iter_mut() {
            let (header, sealed) = datagram.bytes.split_at_mut(HEADER_LEN);
            std::hint::black_box(header_key.new_mask(&sealed[..16])?);
            receipt.add(key.open_in_place(nonce(), Aad::from(header), sealed)?);
            count += 1;
            if (total + count) % BURST == 0 {
                // Lengths that rise keep GSO from joining what would go to different phones.
                let len = ACK_LEN + replies.len();
                replies.push(Envelope::to(datagram.from), &[&NOISE[..len]]);
            }
        }
        socket.send(&mut replies);
        unread.fetch_sub(count, Relaxed);
        total += count;
    }
    let spent = own_cpu()? - before;
    let mut expected = Receipt::default();
    (0..total).for_each(|_| expected.add(&NOISE[HEADER_LEN..][..CONTENT_LEN]));
    ensure!(receipt.to_bytes() == expected.to_bytes(), "wrong bytes");
    Ok(spent.as_secs_f64() * 1e12 / (total * CONTENT_LEN) as f64)
}

fn packet_key() -> Result<LessSafeKey> {
    Ok(LessSafeKey::new(UnboundKey::new(&AES_128_GCM, &KEY)?))
}

/// Every datagram is the same one.
fn nonce() -> Nonce {
    Nonce::assume_unique_for_key([0; 12])
}
