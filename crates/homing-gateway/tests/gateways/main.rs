//! The gateways over real sessions on loopback, in front of services that the tests play.

mod answers;
mod clock;
mod duties;
mod endings;
mod http3;
mod http3_garbage;
mod memory;
mod named;
mod rig;
mod stock;
mod tcp;
mod windows;
