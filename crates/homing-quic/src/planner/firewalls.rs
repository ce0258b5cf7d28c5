//! What a phone has learned of how each network treats UDP.
//!
//! A firewall that drops UDP shows as silence, so one answer disproves it. One that cuts each flow
//! short, or polices UDP, passes every handshake and challenge. UDP is then barred until a transfer
//! has crossed it. See `journal/one-list-of-ways.md`.

use std::time::Duration;

use super::flow::{Fault, Flow, Reading, SLOW_PACKET};
use crate::wire::header::MIN_DATAGRAM;
use crate::{Kind, Time};

/// A slower link delivers too few packets in a slice for its rate to be judged.
const SLOWEST_JUDGED_PACKET: Duration = Duration::from_millis(60);
const MOST_NETWORKS: usize = 16;
/// A transfer with this much left can put barred UDP to the test.
const TRIAL_BYTES: u64 = 96_000;
/// A bar that has waited this long for one ends without it.
const WITHOUT_A_TRANSFER: Duration = Duration::from_secs(7200);
/// A session on TCP tries UDP after the first of these, and then twice as long each time.
const RETRY_GAPS: (Duration, Duration) = (Duration::from_secs(1), Duration::from_secs(16));
/// The same for the trials of barred UDP.
const TERMS: (Duration, Duration) = (Duration::from_secs(60), Duration::from_secs(1920));
/// If TCP proves no faster, the link itself is slow. That is believed for this long.
const SLOW_LINK_TERM: Duration = Duration::from_secs(600);
/// So it is if no full packet was quick in this many bytes.
const SURE_AFTER_BYTES: u64 = 24_000;

#[derive(Clone, Copy, Default, PartialEq, Eq)]
pub(crate) enum Udp {
    #[default]
    Unknown,
    Works,
    /// A session has needed TCP here, and has not gone back.
    Silent,
    /// It is cut or policed. TCP is kept open, even while a transfer tries UDP.
    Barred,
}

#[derive(Default)]
pub(crate) struct Firewalls {
    /// The one that was met last is last.
    networks: Vec<Network>,
    pub(super) flow: Flow,
}

#[derive(Default)]
struct Network {
    id: u32,
    udp: Udp,
    /// It worked in an earlier run of the application, which is less sure since two networks can pass for one.
    worked_before: bool,
    retries: Schedule,
    trials: Schedule,
    /// The rate that UDP was barred for, until TCP has been measured.
    rate_to_beat: Option<u64>,
    slow_until: Time,
    /// The same, but only on the word of TCP, which was no faster.
    beaten_until: Time,
}

#[derive(Default)]
struct Schedule {
    due: Time,
    gap: Duration,
}

impl Udp {
    pub fn has_failed(self) -> bool {
        matches!(self, Self::Silent | Self::Barred)
    }
}

impl Firewalls {
    pub fn udp(&self, network: u32) -> Udp {
        self.find(network).map_or(Udp::Unknown, |it| it.udp)
    }

    pub fn suspects(&self) -> impl Iterator<Item = u32> {
        let suspects = self.networks.iter().filter(|it| it.udp.has_failed());
        suspects.map(|it| it.id)
    }

    pub fn suspect(&mut self, network: u32) {
        entry(&mut self.networks, network).udp = Udp::Silent;
    }

    /// Whether UDP worked when this network was last tried.
    pub fn has_worked(&self, network: u32) -> bool {
        self.find(network).is_some_and(Network::has_worked)
    }

    pub fn sound(&self) -> impl Iterator<Item = u32> {
        (self.networks.iter().filter(|it| it.has_worked())).map(|it| it.id)
    }

    pub fn recall_sound(&mut self, network: u32) {
        entry(&mut self.networks, network).worked_before = true;
    }

    /// The fleet has answered by UDP on this network.
    pub fn on_udp_answer(&mut self, network: u32) {
        if self.udp(network) == Udp::Unknown {
            entry(&mut self.networks, network).udp = Udp::Works;
        }
    }

    /// Whether a session must leave UDP even though it answers.
    pub(super) fn bars_udp(&self, now: Time, network: u32) -> bool {
        (self.find(network)).is_some_and(|it| it.udp == Udp::Barred && now < it.trials.due)
    }

    /// Returns false if UDP is not barred.
    pub(super) fn end_trial(&mut self, now: Time, network: u32) -> bool {
        let network = entry(&mut self.networks, network);
        if network.udp == Udp::Barred && network.trials.due <= now {
            network.trials.put_off(now, TERMS);
        }
        network.udp == Udp::Barred
    }

    /// When even a quiet session on TCP must try UDP here. Barred UDP waits for a transfer.
    pub(super) fn retry_at(&self, network: u32) -> Option<Time> {
        let network = self.find(network).filter(|it| it.udp != Udp::Barred)?;
        Some(network.retries.due + (RETRY_GAPS.1 - network.retries.gap))
    }

    /// Whether a session on this TCP port should try UDP now.
    pub(super) fn take_retry(&mut self, now: Time, network: u32, port: u32) -> bool {
        let network = entry(&mut self.networks, network);
        let trial_at = match network.udp {
            Udp::Barred if self.flow.bytes_left_on(port) >= TRIAL_BYTES => network.trials.due,
            Udp::Barred => network.trials.due + WITHOUT_A_TRANSFER,
            _ => Time::ZERO,
        };
        let is_due = network.retries.due.max(trial_at) <= now;
        if is_due {
            network.retries.put_off(now, RETRY_GAPS);
        }
        is_due
    }

    pub(super) fn on_carried(&mut self, now: Time, reading: &Reading<'_>) {
        let network = entry(&mut self.networks, reading.path.network);
        let is_barred = network.udp == Udp::Barred;
        let fault = self.flow.follow(now, reading, is_barred);
        if Kind::of(reading.port) == Kind::Tcp {
            let beats = (network.rate_to_beat).and_then(|udp| self.flow.beats(now, reading, udp));
            network.rate_to_beat.take_if(|_| beats.is_some());
            if beats == Some(false) {
                network.slow_until = now + SLOW_LINK_TERM;
                network.beaten_until = network.slow_until;
            }
            if beats == Some(false) || !is_barred {
                network.udp = Udp::Silent;
            }
            return;
        }
        // A slow link with a short queue loses packets too, but a firewall passes single ones at speed.
        let each = reading.time_of_full_packet;
        if each >= Some(2 * SLOW_PACKET) && reading.upload.delivered() >= SURE_AFTER_BYTES {
            network.slow_until = now + SLOW_LINK_TERM;
        }
        // On a quick link that jitter makes look slow, ports that keep ending are left to the count of cuts.
        let is_below_link = now >= network.beaten_until
            && (each >= Some(2 * SLOW_PACKET) || self.flow.cuts == 0)
            && matches!(fault, Some(Fault::Policed { rate }) if is_far_below_link(rate, each));
        let is_slow = (each >= Some(SLOW_PACKET) || now < network.slow_until) && !is_below_link;
        let sure = self.flow.is_surely_cut(reading).then_some(Fault::Cut);
        let fault = fault.filter(|_| is_barred || !is_slow).or(sure);
        match fault.filter(|_| reading.path.has_tcp) {
            _ if is_barred && now < network.trials.due => {}
            Some(fault) => {
                network.udp = Udp::Barred;
                network.trials.put_off(now, TERMS);
                self.flow.cuts = 0;
                network.rate_to_beat = match fault {
                    Fault::Policed { rate } => Some(rate),
                    Fault::Cut => None,
                };
            }
            None if is_barred && self.flow.is_transferring(now) => {}
            None => (network.udp, network.retries) = (Udp::Works, Schedule::default()),
        }
    }

    fn find(&self, network: u32) -> Option<&Network> {
        self.networks.iter().find(|it| it.id == network)
    }
}

impl Network {
    fn has_worked(&self) -> bool {
        self.udp == Udp::Works || (self.udp == Udp::Unknown && self.worked_before)
    }
}

impl Schedule {
    fn put_off(&mut self, now: Time, (least, longest): (Duration, Duration)) {
        self.gap = (2 * self.gap).clamp(least, longest);
        self.due = now + self.gap;
    }
}

/// Whether a transfer has under half of the rate at which its link passes a full packet.
fn is_far_below_link(rate: u64, time_of_full_packet: Option<Duration>) -> bool {
    let each = time_of_full_packet.filter(|&it| it <= SLOWEST_JUDGED_PACKET);
    each.is_some_and(|it| 2 * rate < crate::paths::rate(MIN_DATAGRAM as u64, it))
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
