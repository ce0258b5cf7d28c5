//! The watch over the port that carries the session, for signs of a firewall that cuts or polices UDP.

use std::time::Duration;

use crate::paths::{Meter, rate};
use crate::streams::Transfer;
use crate::wire::header::MIN_DATAGRAM;
use crate::{Kind, Path, Time, path_of};

/// A dead balancer or a lost packet costs one port. So many in a row were cut, if each was lost this
/// soon, or after as many datagrams as the last. One that takes several packets with it counts twice.
const CUTS: u8 = 4;
/// Neither a radio nor a slow link ends so many ports of a transfer after as many datagrams.
const SURE_CUTS: u8 = 6;
const SHORT_LIFE: Duration = Duration::from_millis(1500);
const SEVERAL_PACKETS: u64 = 3;
/// A port that has brought more datagrams than this is not compared with the last.
const LONG_FLOW: u64 = 128;
/// UDP may be policed if a transfer has under this many bytes a second, and loses this part of them
/// and this many. A link that is merely slow queues what it cannot carry.
const POLICED_RATE: u64 = 64_000;
const POLICED_LOSS_PART: u64 = 8;
const POLICED_LOSS: u64 = 9600;
/// On a long path, a start or a little random loss holds a sender to this many bytes a round trip.
/// A rate above that is a policer's only if most is lost.
const SMALL_WINDOW: u64 = 4800;
/// A sender that has found a policer's rate loses little, so a download that stays slow for this long needs no loss.
const LASTING_SECONDS: u64 = 10;
/// TCP has beaten UDP for good once it is so many times as fast.
const SURE_LEAD: u64 = 4;
/// A link that takes longer than this over a full packet is slow of itself.
pub(super) const SLOW_PACKET: Duration = Duration::from_millis(15);
/// A transfer has ended if it has paused for this long.
const PAUSE: Duration = Duration::from_secs(1);
/// Until it has brought this much it may be messages or padding, and data that fills no datagram ends it too.
const BULK: u64 = 7000;
const LONGEST_ACK: usize = 200;

/// What the watched session says of its active port.
pub(crate) struct Reading<'a> {
    pub path: Path,
    pub port: u32,
    pub upload: &'a Meter,
    /// One more than the number of the backend's newest packet.
    pub packets_expected: u64,
    pub least_rtt: Duration,
    pub time_of_full_packet: Option<Duration>,
    /// Small packets are answered, and full ones never.
    pub is_narrow: bool,
    pub is_busy: bool,
    /// Its round trip is near its least.
    pub is_steady: bool,
    /// The backend's packets are often lost, which only a download's policer would do.
    pub has_bad_radio: bool,
}

#[derive(Clone, Copy)]
pub(super) enum Fault {
    Cut,
    Policed { rate: u64 },
}

#[derive(Default)]
pub(super) struct Flow {
    port: u32,
    since: Time,
    /// How many have come to this port, and to the one before.
    datagrams: (u64, u64),
    pub cuts: u8,
    /// The last was of a transfer, and like the one before.
    is_regular: bool,
    download: Download,
    /// The bytes delivered and lost when the present upload and download began.
    before: [(u64, u64); 2],
    /// What is left of the larger of those, and when there last was one.
    bytes_left: u64,
    last_transfer: Time,
    /// When there last was none, nor had been for a while.
    paused_at: Time,
    /// Since when its sender has had more to send.
    full_since: Time,
}

#[derive(Default)]
struct Download {
    meter: Meter,
    /// What `packets_expected` would be, had none been lost since the last reading.
    packets: Option<u64>,
    last_full: Option<Time>,
}

impl Flow {
    pub fn on_datagram(&mut self, now: Time, port: u32, len: usize) {
        let download = &mut self.download;
        self.datagrams.0 += u64::from(port == self.port);
        download.packets = download.packets.map(|it| it + 1);
        if port == self.port && len >= MIN_DATAGRAM {
            download.meter.on_delivered(len as u16);
            download.last_full = Some(now);
        } else if len > LONGEST_ACK {
            self.full_since = now;
            download.last_full = download.last_full.filter(|_| download.is_bulk());
        }
    }

    /// Where UDP `is_on_trial`, a low rate alone is a fault.
    pub fn follow(&mut self, now: Time, reading: &Reading<'_>, is_on_trial: bool) -> Option<Fault> {
        let missing = self.download.follow(now, reading);
        if self.port != reading.port {
            let is_bulk = reading.upload.is_uploading() || self.download.is_bulk();
            // A search that began before the transfer did shows nothing of it.
            let is_cut = is_bulk && now >= self.paused_at + reading.least_rtt;
            self.change_port(now, reading.port, is_cut, missing);
        }
        let meters = [reading.upload, &self.download.meter];
        let left = meters[0].bytes_left().max(meters[1].bytes_left());
        let has_paused = now >= self.last_transfer + PAUSE;
        self.bytes_left = left;
        if has_paused {
            self.paused_at = now;
        }
        if left > 0 {
            self.last_transfer = now;
        }
        let policed_rate = POLICED_RATE.min(rate(SMALL_WINDOW, reading.least_rtt));
        let mut fault = (self.cuts >= CUTS).then_some(Fault::Cut);
        for (meter, before) in meters.into_iter().zip(&mut self.before) {
            if has_paused {
                self.full_since = now;
                *before = (meter.delivered(), meter.lost());
            }
            let delivered = meter.delivered().saturating_sub(before.0);
            let lost = meter.lost().saturating_sub(before.1);
            let lasted = (now - self.full_since).as_secs();
            let is_lasting = !reading.upload.is_uploading()
                && lasted >= LASTING_SECONDS
                && delivered < policed_rate * lasted;
            let is_lossy = lost > POLICED_LOSS.max((delivered + lost) / POLICED_LOSS_PART);
            // A port that goes on delivering, and yet loses most, need not wait for its rate to be known.
            let is_plain =
                (POLICED_LOSS..lost).contains(&delivered) && now >= self.since + SHORT_LIFE;
            let slow = meter.rate().filter(|rate| (1..policed_rate).contains(rate));
            let policed = slow
                .filter(|_| is_lossy || is_lasting || is_on_trial)
                .or(is_plain.then_some(POLICED_RATE / 4));
            fault = fault.or(policed.map(|rate| Fault::Policed { rate }));
        }
        let is_the_radios = reading.has_bad_radio && !self.download.meter.is_uploading();
        let blames_firewall = reading.is_steady && !(reading.is_busy || is_the_radios);
        let fault = fault.filter(|_| blames_firewall || is_on_trial);
        fault.or(reading.is_narrow.then_some(Fault::Cut))
    }

    pub fn is_surely_cut(&self, reading: &Reading<'_>) -> bool {
        self.cuts >= SURE_CUTS && self.is_regular && !reading.is_busy
    }

    /// A transfer pauses for its writer, and as it changes ports.
    pub fn is_transferring(&self, now: Time) -> bool {
        now < self.last_transfer.max(self.since) + SHORT_LIFE
    }

    /// Whether its transfer is clearly faster than `rate`, once that can be said. On a lossy path TCP
    /// starts well and then collapses, so a small lead settles nothing.
    pub fn beats(&self, now: Time, reading: &Reading<'_>, rate: u64) -> Option<bool> {
        let own = reading.upload.rate().max(self.download.meter.rate())?;
        let is_behind = own < rate * 3 / 2 && now >= self.since + 2 * SHORT_LIFE;
        (is_behind || own >= rate * SURE_LEAD).then_some(!is_behind)
    }

    pub fn bytes_left_on(&self, port: u32) -> u64 {
        self.bytes_left * u64::from(self.port == port)
    }

    fn change_port(&mut self, now: Time, port: u32, is_bulk: bool, missing: u64) {
        let (latest, earlier) = self.datagrams;
        let is_brief = now < self.since + SHORT_LIFE;
        let is_alike = latest < LONG_FLOW && latest.abs_diff(earlier) <= latest / 4;
        let lost_several = is_bulk || (missing >= SEVERAL_PACKETS && !is_brief);
        let weight = if lost_several { 2 } else { is_brief.into() };
        self.cuts = (self.cuts * u8::from(is_brief || is_alike)).saturating_add(weight);
        self.is_regular = is_bulk && is_alike && latest >= SEVERAL_PACKETS;
        let way = |port| (path_of(port), Kind::of(port));
        if way(self.port) != way(port) {
            *self = Self::default();
        }
        (self.port, self.since, self.datagrams) = (port, now, (0, latest));
    }
}

impl Download {
    fn is_bulk(&self) -> bool {
        self.meter.bytes_left() >= BULK
    }

    /// Returns how many packets have gone missing since the last call.
    fn follow(&mut self, now: Time, reading: &Reading<'_>) -> u64 {
        let counted = self.packets.replace(reading.packets_expected);
        let missing = counted.map_or(0, |it| reading.packets_expected.saturating_sub(it));
        self.last_full.take_if(|at| *at + PAUSE < now);
        let lost = missing.min(32) as u16 * MIN_DATAGRAM as u16;
        self.meter
            .on_lost(lost * u16::from(self.meter.is_uploading()));
        // Its slices end only as full datagrams come, so that its end is not taken for slowness.
        if self.last_full.is_none_or(|at| at == now) {
            let (bytes, is_open) = (0, true);
            let transfer = self.last_full.map(|_| Transfer { bytes, is_open });
            self.meter.follow(now, transfer, reading.least_rtt);
        }
        missing
    }
}
