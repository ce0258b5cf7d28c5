//! A fleet around one balancer, whose packets the caller makes and reads itself.

#![allow(dead_code, reason = "each test program uses its own part")]

pub mod echo;
pub mod namespace;
pub mod network;
pub mod workers;

use std::net::SocketAddr;
use std::num::NonZeroUsize;
use std::path::Path;
use std::sync::Arc;
use std::time::{Duration, Instant};

use homing_balancer::Config;
use homing_fleet::{BackendRange, BalancerConfig, Secrets, Time, View};
use homing_route::{Attempt, ID_LEN, Id, Owner, label_of};

pub fn secrets() -> Secrets {
    Secrets::new([7; 32])
}

pub fn config(
    listen: SocketAddr,
    tunnel: SocketAddr,
    range: BackendRange,
    state_dir: &Path,
) -> Config {
    Config {
        listen,
        tunnel,
        threads: NonZeroUsize::MIN,
        pin: None,
        secrets: secrets(),
        seeds: Vec::new(),
        range,
        grading: homing_balancer::Grading {
            quorum: Some(std::num::NonZeroU16::MIN),
            routes_to: Vec::new(),
        },
        rotate_every: Duration::from_secs(86_400),
        state_dir: state_dir.into(),
        new_fleet_file: None,
        zone: None,
        region: None,
        shared_address: false,
        known_as: None,
        xdp: homing_balancer::XdpUse::Off,
    }
}

/// The keys of a new fleet, which is in epoch 0.
pub fn keys(secrets: Secrets, range: BackendRange) -> Arc<View> {
    let config = BalancerConfig::new(([127, 0, 0, 1], 1).into(), range, Vec::new());
    homing_fleet::Balancer::new(Time::ZERO, config, secrets, None, [0; 32])
        .unwrap()
        .view()
        .clone()
}

/// An ID of one of the first eight epochs.
pub fn mint(keys: &View, epoch: u32, owner: Owner, counter: u32) -> [u8; ID_LEN] {
    let attempt = Attempt {
        second_secret: false,
        ahead: epoch > keys.epoch(),
    };
    keys.id_keys()
        .key(label_of(epoch), attempt)
        .unwrap()
        .encode(&Id { owner, counter })
}

/// A short-header packet whose ciphertext is noise.
pub fn packet(id: &[u8], len: usize, rng: &mut fastrand::Rng) -> Vec<u8> {
    let mut packet = vec![0x40; len];
    rng.fill(&mut packet[1..]);
    packet[1..=id.len()].copy_from_slice(id);
    packet
}

/// Polls until `attempt` gives a value. The limit only keeps a broken test from hanging.
#[track_caller]
pub fn soon<T>(what: &str, mut attempt: impl FnMut() -> Option<T>) -> T {
    let deadline = Instant::now() + Duration::from_secs(20);
    loop {
        if let Some(value) = attempt() {
            return value;
        }
        assert!(Instant::now() < deadline, "gave up waiting for {what}");
        std::thread::sleep(Duration::from_millis(1));
    }
}
