//! Many phones on one thread. Each runs the real client's cores, from a loopback address of its own.

use std::cmp::Reverse;
use std::collections::BinaryHeap;
use std::net::{IpAddr, Ipv4Addr};
use std::os::fd::AsFd;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;

use anyhow::Result;
use homing::quic::dialer::{DialerEvent, SessionNumber};
use homing::quic::{Dialer, Ecn, Event, Route, Time};
use homing_courier::protocol::{self, Contents, PhoneEvent};
use homing_udp::{Envelope, Options, RecvBatch, SendBatch, Socket};
use nix::poll::{PollFd, PollFlags, poll};

use crate::processes::Cluster;
use crate::record::{Label, PING_BYTES, PING_EVERY_US, Record, UPDATE_BYTES};

const FIRST_ADDRESS: u32 = Ipv4Addr::new(127, 16, 0, 0).to_bits();
/// The gap between one thread's handshakes.
const DIAL_GAP_US: u64 = 600;
/// One phone in this many sends a probe, halfway between pings. Its echo involves no NATS.
const PROBING: usize = 10;

pub struct Crowd {
    record: &'static Record,
    socket: Socket,
    phones: Vec<Phone>,
    /// This thread has every `step`th phone.
    step: usize,
    timers: BinaryHeap<Reverse<(u64, usize)>>,
    outgoing: SendBatch,
}

struct Phone {
    number: usize,
    token: String,
    dialer: Dialer,
    courier: protocol::Phone,
    timer_us: u64,
    ping_at_us: u64,
    probe_at_us: u64,
    pings: u64,
    /// The phase and the time of the last probe.
    probed: (usize, u64),
}

impl Crowd {
    pub fn new(
        cluster: &Cluster,
        record: &'static Record,
        first: usize,
        step: usize,
    ) -> Result<Self> {
        let (config, key) = (Arc::new(cluster.client_config()?), cluster.token_key()?);
        let numbers = (first..record.read.len()).step_by(step);
        let phones = numbers.zip(0..).map(|(number, index)| Phone {
            number,
            token: key.sign(&(number as u64).into(), u32::MAX.into()),
            dialer: Dialer::new(config.clone(), std::array::from_fn(|_| fastrand::u8(..))),
            courier: protocol::Phone::new(fastrand::u64(..)),
            timer_us: record.now_us() + index * DIAL_GAP_US,
            ping_at_us: u64::MAX,
            probe_at_us: u64::MAX,
            pings: 0,
            probed: (0, 0),
        });
        let phones = Vec::from_iter(phones);
        let timers = phones.iter().enumerate();
        Ok(Self {
            record,
            socket: Socket::bind((Ipv4Addr::UNSPECIFIED, 0).into(), Options::default())?,
            timers: timers
                .map(|(index, it)| Reverse((it.timer_us, index)))
                .collect(),
            phones,
            step,
            outgoing: SendBatch::new(),
        })
    }

    pub fn run(mut self) {
        let mut incoming = RecvBatch::new(32);
        loop {
            let _ = self.socket.recv(&mut incoming);
            for datagram in incoming.iter_mut() {
                let IpAddr::V4(to) = datagram.to.ip() else {
                    continue;
                };
                let index = to.to_bits().wrapping_sub(FIRST_ADDRESS) as usize / self.step;
                let Some(phone) = self.phones.get_mut(index) else {
                    continue;
                };
                let now = Time::from_micros(self.record.now_us());
                let route = Route {
                    remote: datagram.from,
                    local: 0,
                };
                let _ = phone
                    .dialer
                    .receive(now, route, Ecn::NotEct, datagram.bytes);
                self.settle(index, now);
            }
            let mut fired = 0;
            while let Some(&Reverse((at_us, index))) = self.timers.peek()
                && at_us <= self.record.now_us()
                && fired < 16
            {
                self.timers.pop();
                if self.phones[index].timer_us == at_us {
                    let now = Time::from_micros(self.record.now_us());
                    self.phones[index].wake(self.record, now);
                    self.settle(index, now);
                    fired += 1;
                }
            }
            self.socket.send(&mut self.outgoing);
            if !incoming.is_full() && fired < 16 {
                let _ = poll(
                    &mut [PollFd::new(self.socket.as_fd(), PollFlags::POLLIN)],
                    1_u8,
                );
            }
        }
    }

    fn settle(&mut self, index: usize, now: Time) {
        let phone = &mut self.phones[index];
        phone.act(self.record, now);
        let from = Some(Ipv4Addr::from_bits(FIRST_ADDRESS + phone.number as u32).into());
        while let Some((_, transmit)) = phone.dialer.poll_transmit(now, self.outgoing.space(1500)) {
            let envelope = Envelope {
                from,
                ..Envelope::to(transmit.route.remote)
            };
            self.outgoing.commit(envelope, transmit.len);
        }
        let timeout = phone
            .dialer
            .next_timeout()
            .map_or(u64::MAX, Time::as_micros);
        let due_us = timeout.min(phone.ping_at_us).min(phone.probe_at_us);
        if due_us < phone.timer_us {
            phone.timer_us = due_us;
            self.timers.push(Reverse((due_us, index)));
        }
    }
}

impl Phone {
    fn wake(&mut self, record: &Record, now: Time) {
        let now_us = now.as_micros();
        self.timer_us = u64::MAX;
        if self.dialer.active_path().is_none() {
            self.dialer.migrate(now, 0);
        }
        self.dialer.dial(now);
        self.dialer.handle_timeout(now);
        let Some(phase) = record.phase() else {
            return (self.ping_at_us, self.probe_at_us) = (u64::MAX, u64::MAX);
        };
        if now_us >= self.ping_at_us {
            self.ping_at_us += PING_EVERY_US;
            let label = Label {
                phone: self.number,
                number: self.pings,
                phase,
                sent_us: now_us,
            };
            _ = (self.courier).send_ping(Contents::Bytes(label.message(PING_BYTES).into()));
            self.pings += 1;
            record.tallies[phase].pings.fetch_add(1, Relaxed);
        }
        if now_us >= self.probe_at_us {
            self.probe_at_us += PING_EVERY_US;
            self.probed = (phase, now_us);
            self.courier.send_probe(&mut self.dialer);
        }
    }

    fn act(&mut self, record: &Record, now: Time) {
        let now_us = now.as_micros();
        while let Some(event) = self.dialer.poll_event() {
            match event {
                DialerEvent::Session(session, event) => {
                    if event == Event::Connected {
                        let opened =
                            self.courier
                                .open(&mut self.dialer, session.0, &self.token, None);
                        opened.expect("the token is well formed");
                    }
                    self.courier
                        .handle_event(&mut self.dialer, session.0, event, now_us);
                }
                _ => self.dialer.dial(now),
            }
        }
        while let Some((.., update)) = self.courier.next_update(&mut self.dialer) {
            let expected = record.read[self.number].fetch_add(1, Relaxed) + 1;
            match Label::check(update, self.number, UPDATE_BYTES) {
                Some(label) if label.number == expected => {
                    record.tallies[label.phase]
                        .update_read
                        .add(now_us.saturating_sub(label.sent_us));
                }
                Some(_) => record.fault("updates repeated or out of order"),
                None => record.fault("updates with a wrong byte"),
            }
            self.courier.finish_update(&mut self.dialer, true);
        }
        for event in self.courier.advance(&mut self.dialer, now_us) {
            match event {
                PhoneEvent::Session(_, protocol::Event::Welcomed(_))
                    if self.ping_at_us == u64::MAX =>
                {
                    record.welcomed.fetch_add(1, Relaxed);
                    self.ping_at_us = now_us + fastrand::u64(..PING_EVERY_US);
                    if self.number.is_multiple_of(PROBING) {
                        self.probe_at_us = self.ping_at_us + PING_EVERY_US / 2;
                    }
                }
                PhoneEvent::Session(_, protocol::Event::Echo { .. }) => {
                    record.tallies[self.probed.0]
                        .probe_echoed
                        .add(now_us - self.probed.1);
                }
                PhoneEvent::Broken(_, fault) => record.fault(fault.to_string()),
                PhoneEvent::Ended(session, _) => {
                    self.dialer.release(now, SessionNumber(session));
                    self.dialer.dial(now);
                }
                _ => {}
            }
        }
    }
}
