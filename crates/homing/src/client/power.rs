//! Whether a radio may be kept awake at no cost to a battery.

use std::fs::{read_dir, read_to_string};
use std::path::Path;

/// True on Linux unless the machine's own battery is discharging. Other systems are not asked, and count as on battery.
pub fn has_mains_power() -> bool {
    let is_draining = |supply: &Path| {
        let says =
            |file, value| read_to_string(supply.join(file)).is_ok_and(|it| it.trim() == value);
        says("status", "Discharging") && !says("scope", "Device")
    };
    let supplies = || {
        read_dir("/sys/class/power_supply")
            .into_iter()
            .flatten()
            .flatten()
    };
    cfg!(target_os = "linux") && !supplies().any(|supply| is_draining(&supply.path()))
}
