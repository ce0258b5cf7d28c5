//! The courier over real sessions on loopback.

mod client;
mod clock;
mod depot;
mod dispatch;
mod folder;
mod load;
mod networks;
mod services;
mod shifts;
mod tokens;
mod wire;
