//! Both ends of the load for `bench/sidecar/cost.py`. They send no QUIC, so that they outrun the sidecar.
//!
//! sidecar_load echo IP:PORT
//! sidecar_load phones IP:PORT SIDECAR_FOLDER DATAGRAMS_A_SECOND SHORTEST LONGEST RUN

use std::error::Error;
use std::net::{IpAddr, Ipv4Addr, Ipv6Addr, SocketAddr};
use std::time::{Duration, Instant};

use homing_ids::{ID_LEN, Ids};
use homing_udp::{Envelope, Options, RecvBatch, SendBatch, Socket};
use rustix::event::{PollFd, PollFlags, poll};

const PHONES: u32 = 50_000;
const TIME: Duration = Duration::from_secs(3);
/// A datagram is a short header, its phone's number, a serial, and then the serial's first byte over and over.
const NUMBER_AT: usize = 1 + ID_LEN;
const FILL_AT: usize = NUMBER_AT + 12;

fn main() -> Result<(), Box<dyn Error>> {
    let arguments = Vec::from_iter(std::env::args().skip(1));
    match &arguments[..] {
        [_, public] => echo(&Socket::bind(public.parse()?, Options::default())?),
        [_, public, folder, rate, shortest, longest, run] => {
            let lens = shortest.parse()?..=longest.parse()?;
            phones(
                public.parse()?,
                &Ids::open(folder)?,
                rate.parse()?,
                lens,
                run.parse()?,
            )
        }
        _ => Err("see the top of its source".into()),
    }
}

fn echo(socket: &Socket) -> ! {
    let (mut received, mut answers) = (RecvBatch::new(64), SendBatch::new());
    loop {
        if socket.recv(&mut received).is_err() {
            _ = poll(&mut [PollFd::new(socket, PollFlags::IN)], None);
        }
        (received.iter_mut()).for_each(|it| answers.push(Envelope::to(it.from), &[it.bytes]));
        socket.send(&mut answers);
    }
}

fn phones(
    public: SocketAddr,
    ids: &Ids,
    rate: f64,
    lens: std::ops::RangeInclusive<usize>,
    run: usize,
) -> Result<(), Box<dyn Error>> {
    let address = |phone: u32| match public {
        SocketAddr::V4(_) => IpAddr::from(Ipv4Addr::from_bits(0x6440_0001 + phone)),
        SocketAddr::V6(_) => Ipv6Addr::from_bits((0xfd64 << 112) + u128::from(phone)).into(),
    };
    let socket = Socket::bind((Ipv6Addr::UNSPECIFIED, 0).into(), Options::default())?;
    let ids = Vec::from_iter((0..PHONES).map(|_| ids.mint()));
    let (mut received, mut batch) = (RecvBatch::new(64), SendBatch::new());
    let (mut rng, began) = (fastrand::Rng::new(), Instant::now());
    let (mut sent, mut wrong, mut trips) = (0, 0, Vec::new());
    while began.elapsed() < TIME + TIME / 10 {
        while (sent as f64) < rate * began.elapsed().min(TIME).as_secs_f64() && batch.len() < 64 {
            // A tenth of the phones send nearly half.
            let phone = (rng.f64().powi(3) * f64::from(PHONES)) as u32;
            let (len, from) = (rng.usize(lens.clone()), Some(address(phone)));
            for _ in 0..run {
                let serial = (began.elapsed().as_nanos() as u64).to_le_bytes();
                let head = [
                    &[0x40][..],
                    &ids[phone as usize],
                    &phone.to_le_bytes(),
                    &serial,
                ];
                let space = batch.space(len);
                space.fill(serial[0]);
                space[..FILL_AT].copy_from_slice(&head.concat());
                batch.commit(
                    Envelope {
                        from,
                        ..Envelope::to(public)
                    },
                    len,
                );
            }
            sent += run;
        }
        socket.send(&mut batch);
        if socket.recv(&mut received).is_err() {
            std::thread::sleep(Duration::from_micros(20));
        }
        let now = began.elapsed().as_nanos() as u64;
        // A balancer's doubts and notices are shorter.
        for it in received
            .iter_mut()
            .filter(|it| it.bytes.len() >= *lens.start())
        {
            let (phone, serial) = it.bytes[NUMBER_AT..FILL_AT].split_at(4);
            let is_right = it.to.ip() == address(u32::from_le_bytes(phone.try_into()?))
                && lens.contains(&it.bytes.len())
                && it.bytes[FILL_AT..]
                    .iter()
                    .fold(0, |odd, byte| odd | (byte ^ serial[0]))
                    == 0;
            wrong += usize::from(!is_right);
            trips.push((now - u64::from_le_bytes(serial.try_into()?)) / 1000);
        }
    }
    trips.sort_unstable();
    let (back, at) = (trips.len(), |part| {
        trips.get(trips.len() * part / 100).unwrap_or(&0)
    });
    println!("{sent} {back} {wrong} {} {}", at(50), at(99));
    Ok(())
}
