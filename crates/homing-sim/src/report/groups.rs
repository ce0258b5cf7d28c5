//! The figures of each group of phones, and of each network.

use std::collections::BTreeMap;

use serde::Serialize;

use super::Percentiles;
use crate::check::GroupResults;
use crate::scenario::{Group, Scenario};

#[derive(Debug, Serialize)]
pub struct GroupFigures {
    pub ping_ms: Percentiles,
    pub update_delay_ms: Percentiles,
    pub photo_ms: Percentiles,
    /// From a phone's switching on until it has read the group's `first_update`.
    pub first_update_ms: Percentiles,
    /// The same, in base round trips of the path that the phone began on.
    pub first_update_round_trips: Percentiles,
    /// Silences in which a phone dialled a second session, though no node on its way had failed.
    pub false_alarms: u64,
    /// The share of its phones that ever began a TCP connection.
    pub tcp_share: f64,
    pub tcp_dials: u64,
    /// The share of whose attempts any packet came to the fleet.
    pub bridge_share: f64,
    /// On all its networks.
    pub bytes_per_phone_hour: f64,
    pub networks: BTreeMap<String, NetworkFigures>,
}

/// Bytes are those of IP packets, in both directions, whether or not they arrived. An hour is one
/// in which a phone was on, within the scenario's `duration`.
#[derive(Debug, Serialize)]
pub struct NetworkFigures {
    pub bytes_up: u64,
    pub bytes_down: u64,
    pub tcp_bytes: u64,
    pub bytes_per_phone_hour: f64,
    /// These two are 0 unless the network has a `radio`.
    pub radio_s_per_phone_hour: f64,
    pub radio_wakes: u64,
}

impl GroupFigures {
    /// `results` are those of these `groups` together.
    pub(super) fn new(scenario: &Scenario, groups: &[Group], results: &GroupResults) -> Self {
        let hours = |group: &Group| {
            let on = scenario
                .duration
                .saturating_sub(group.start + group.ramp / 2);
            f64::from(group.count) * on.as_secs_f64() / 3600.0
        };
        let phones: u32 = groups.iter().map(|group| group.count).sum();
        let hours: f64 = groups.iter().map(hours).sum();
        let hourly = |total: f64| if hours > 0.0 { total / hours } else { 0.0 };
        let networks = scenario.networks.iter().enumerate().map(|(id, network)| {
            let usage = results.usage.get(id).copied().unwrap_or_default();
            let [bytes_up, bytes_down] = usage.bytes;
            let figures = NetworkFigures {
                bytes_up,
                bytes_down,
                tcp_bytes: usage.tcp_bytes,
                bytes_per_phone_hour: hourly((bytes_up + bytes_down) as f64),
                radio_s_per_phone_hour: hourly(usage.radio.as_secs_f64()),
                radio_wakes: usage.wakes,
            };
            (network.name.clone(), figures)
        });
        let networks: BTreeMap<_, _> = networks.collect();
        Self {
            ping_ms: (&results.ping).into(),
            update_delay_ms: (&results.update_delay).into(),
            photo_ms: (&results.photo_time).into(),
            first_update_ms: (&results.first_update).into(),
            first_update_round_trips: (&results.first_update_round_trips).into(),
            false_alarms: results.false_alarms,
            tcp_share: results.tcp_phones as f64 / f64::from(phones.max(1)),
            tcp_dials: results.tcp_dials,
            bridge_share: results.bridge_phones as f64 / f64::from(phones.max(1)),
            bytes_per_phone_hour: networks.values().map(|it| it.bytes_per_phone_hour).sum(),
            networks,
        }
    }
}
