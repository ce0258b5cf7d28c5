//! What clients may send, and a bridge on real sockets in front of a fleet that echoes.

mod clients;
mod echo;
mod sockets;
mod wire;
