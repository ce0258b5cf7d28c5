//! Tests that run the `homing` binary as its users do: real processes, sockets and signals.

mod courier;
mod dispatch;
mod files;
mod interop;
mod jwts;
mod lifecycle;
mod new_fleet;
mod observing;
mod own_program;
mod photos;
mod reloading;
mod serving;
mod shares;
mod support;
mod trials;
