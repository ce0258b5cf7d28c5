//! What a phone has learned of how each network treats UDP.
//!
//! A firewall that drops UDP shows as silence. One that cuts each flow short, or polices UDP, passes
//! every handshake and challenge, and shows only under bulk data. UDP is then barred for a term, and
//! stays suspect until it has carried such data again.

use std::time::Duration;

use crate::paths::Meter;
use crate::{Kind, Path, Time};

const MOST_NETWORKS: usize = 16;
/// A dead balancer costs one port. So many in a row, each lost this soon after it answered, were cut.
/// One that is lost under an upload counts twice, since no single lost packet does that.
const CUTS: u8 = 4;
const SHORT_LIFE: Duration = Duration::from_millis(1500);
/// UDP may be policed if an upload has under this many bytes a second, and loses this part of them.
const POLICED_RATE: u64 = 64_000;
const POLICED_LOSS_PART: u64 = 5;
/// UDP that has carried this much is trusted again.
const BULK: u64 = 200_000;
/// A session on TCP tries UDP after the first of these, and then twice as long each time.
const RETRY_GAPS: (Duration, Duration) = (Duration::from_secs(1), Duration::from_secs(16));
/// The same for the terms of a bar.
const TERMS: (Duration, Duration) = (Duration::from_secs(16), Duration::from_secs(256));
/// If TCP proves no faster, the link itself is slow. That is believed for this long.
const SLOW_LINK_TERM: Duration = Duration::from_secs(600);

#[derive(Clone, Copy, Default, PartialEq, Eq)]
pub(crate) enum Udp {
    #[default]
    Unknown,
    Works,
    /// A session has needed TCP here, and UDP has carried no bulk data since.
    Suspect,
}

#[derive(Default)]
pub(crate) struct Firewalls {
    /// The one that was met last is last.
    networks: Vec<Network>,
    flow: Flow,
}

#[derive(Default)]
struct Network {
    id: u32,
    udp: Udp,
    is_barred: bool,
    term: Duration,
    /// When a session on TCP next tries UDP, which ends a bar, and the gap before that try.
    retry_at: Time,
    retry_gap: Duration,
    /// The rate that UDP was barred for, until TCP has been measured.
    rate_to_beat: Option<u64>,
    slow_until: Time,
}

/// The port that carries the session.
#[derive(Default)]
struct Flow {
    port: u32,
    since: Time,
    /// How many ports before it were lost in quick succession.
    cuts: u8,
    /// The bytes delivered and lost when the present upload began.
    before_upload: (u64, u64),
}

impl Firewalls {
    pub fn udp(&self, network: u32) -> Udp {
        self.find(network).map_or(Udp::Unknown, |it| it.udp)
    }

    pub fn suspects(&self) -> impl Iterator<Item = u32> {
        let suspects = self.networks.iter().filter(|it| it.udp == Udp::Suspect);
        suspects.map(|it| it.id)
    }

    pub fn suspect(&mut self, network: u32) {
        entry(&mut self.networks, network).udp = Udp::Suspect;
    }

    /// The fleet has answered by UDP on this network.
    pub fn on_udp_answer(&mut self, network: u32) {
        if self.udp(network) == Udp::Unknown {
            entry(&mut self.networks, network).udp = Udp::Works;
        }
    }

    pub(super) fn bars_udp(&self, network: u32) -> bool {
        self.find(network).is_some_and(|it| it.is_barred)
    }

    /// Whether a session on TCP should try UDP now.
    pub(super) fn take_retry(&mut self, now: Time, network: u32) -> bool {
        let network = entry(&mut self.networks, network);
        let is_due = network.retry_at <= now;
        if is_due {
            network.retry_gap = (2 * network.retry_gap).clamp(RETRY_GAPS.0, RETRY_GAPS.1);
            (network.retry_at, network.is_barred) = (now + network.retry_gap, false);
        }
        is_due
    }

    pub(super) fn on_carried(
        &mut self,
        now: Time,
        (path, port): (Path, u32),
        meter: &Meter,
        may_bar: bool,
    ) {
        self.flow.follow(now, port, meter);
        let network = entry(&mut self.networks, path.network);
        network.is_barred &= now < network.retry_at;
        if Kind::of(port) == Kind::Tcp {
            network.udp = if now < network.slow_until {
                Udp::Works
            } else {
                Udp::Suspect
            };
            if let Some(rate) = meter.rate()
                && (network.rate_to_beat.take()).is_some_and(|udp| rate < udp * 3 / 2)
            {
                (network.retry_at, network.slow_until) = (now, now + SLOW_LINK_TERM);
            }
        } else if !network.is_barred {
            let policed_rate =
                (self.flow.policed_rate(now, meter)).filter(|_| network.slow_until <= now);
            if may_bar && (policed_rate.is_some() || self.flow.cuts >= CUTS) {
                network.udp = Udp::Suspect;
                network.term = (2 * network.term).clamp(TERMS.0, TERMS.1);
                (network.is_barred, network.retry_at) = (true, now + network.term);
                (network.rate_to_beat, self.flow.cuts) = (policed_rate, 0);
            } else if meter.delivered() >= BULK {
                (network.udp, network.term) = (Udp::Works, Duration::ZERO);
                network.retry_gap = Duration::ZERO;
            }
        }
    }

    fn find(&self, network: u32) -> Option<&Network> {
        self.networks.iter().find(|it| it.id == network)
    }
}

fn entry(networks: &mut Vec<Network>, id: u32) -> &mut Network {
    match networks.iter().position(|it| it.id == id) {
        Some(place) => networks[place..].rotate_left(1),
        None => {
            networks.drain(..networks.len().saturating_sub(MOST_NETWORKS - 1));
            networks.reserve_exact(1);
            networks.push(Network {
                id,
                ..Network::default()
            });
        }
    }
    networks.last_mut().expect("it has just been put there")
}

impl Flow {
    fn follow(&mut self, now: Time, port: u32, meter: &Meter) {
        if self.port != port {
            let way = |port| (crate::path_of(port), Kind::of(port));
            let earlier = self.cuts * u8::from(now < self.since + SHORT_LIFE);
            self.cuts = earlier.saturating_add(1 + u8::from(meter.is_uploading()));
            if way(self.port) != way(port) {
                *self = Self::default();
            }
            (self.port, self.since) = (port, now);
        }
        if !meter.is_uploading() {
            self.before_upload = (meter.delivered(), meter.lost());
        }
    }

    /// A link that is merely slow queues what it cannot carry, and a policer drops it.
    fn policed_rate(&self, now: Time, meter: &Meter) -> Option<u64> {
        let delivered = meter.delivered().saturating_sub(self.before_upload.0);
        let lost = meter.lost().saturating_sub(self.before_upload.1);
        let is_lossy = lost > (delivered + lost) / POLICED_LOSS_PART;
        // The stall that led to this port must not count, so two slices must then be slow.
        let rate = if now < self.since + SHORT_LIFE {
            meter.rate()
        } else {
            meter.latest_rate()
        };
        rate.filter(|rate| is_lossy && (1..POLICED_RATE).contains(rate))
    }
}
