//! Phones, networks, attackers, faults and the checkers that judge them.

// Unlike the standard ones, these do not panic when their reader has gone, as after `| head`.
#[macro_use(eprintln)]
extern crate anstream;

pub mod check;
pub mod command;
pub mod deterministic;
pub mod real;
pub mod report;
pub mod router;
pub mod scenario;
pub mod world;
