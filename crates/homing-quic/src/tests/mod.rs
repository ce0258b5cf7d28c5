//! A client and a server on a virtual clock, with a network between them.

mod admission;
mod any_way;
mod attacks;
mod congestion;
mod crowd;
mod endurance;
mod full_worker;
mod handshake;
mod hostile_handshake;
mod hostile_ids;
mod hostile_peer;
mod id_pools;
mod ledger;
mod lobby;
mod moves;
mod overload;
mod random;
mod recovery;
mod runs;
mod second_network;
mod silence;
mod stock_client;
mod streams;
mod vectors;
mod wake_ups;
mod world;
