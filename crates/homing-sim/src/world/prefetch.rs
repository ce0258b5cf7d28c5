//! Asks for the memory that a batch of work will need, so that its cache misses overlap.
//!
//! A shard has far more phones than fit in a cache, and each task concerns another. Each pass
//! follows pointers that the one before it asked for.

use std::net::SocketAddrV4;

use homing_quic::Time;
use homing_quic::prefetch::{prefetch, prefetch_bytes};
use smallvec::SmallVec;

use super::phone::Phone;
use super::stage::{Stage, Task};

type Batch = SmallVec<[u32; 64]>;

pub(super) fn for_tasks(tasks: &[(Time, Task)], phones: &[Phone], stage: &Stage) {
    for (_, task) in tasks {
        if let Task::ToPhone(packet) | Task::ToRouter(packet) = task {
            prefetch(&packet.holder);
            prefetch(&packet.note);
            prefetch_bytes((&raw const packet.datagram).cast(), 1);
        }
    }
    let mut clients = Batch::new();
    for (_, task) in tasks {
        match task {
            Task::ToPhone(packet) => {
                prefetch(&packet.datagram[..]);
                clients.push(packet.holder.phone);
            }
            Task::ToRouter(packet) => {
                prefetch(&packet.datagram[..]);
                phones[packet.holder.phone as usize].prefetch_paths();
                stage.judge.prefetch_phone(packet.holder.phone);
            }
            Task::WatchTimer(phone) => {
                phones[*phone as usize].prefetch_watch();
                stage.judge.prefetch_phone(*phone);
            }
            Task::ClientTimer(phone) | Task::Ping(phone) | Task::Move(phone) => {
                clients.push(*phone)
            }
            _ => {}
        }
    }
    for_clients(&clients, phones, stage);
    for (_, task) in tasks {
        if let Task::ToRouter(packet) = task {
            stage.judge.prefetch_address(packet.address);
        }
    }
}

/// For datagrams that the fleet has sent to these addresses.
pub(super) fn for_arrivals(addresses: &[SocketAddrV4], phones: &[Phone], stage: &Stage) {
    let mut clients = Batch::new();
    for &address in addresses {
        clients.extend(stage.addresses.holder(address).map(|holder| holder.phone));
    }
    for &address in addresses {
        stage.judge.prefetch_address(address);
    }
    for_clients(&clients, phones, stage);
}

fn for_clients(clients: &[u32], phones: &[Phone], stage: &Stage) {
    for &phone in clients {
        prefetch(&phones[phone as usize]);
        stage.judge.prefetch_phone(phone);
    }
    let connections = || {
        let phones = clients.iter().map(|&phone| &phones[phone as usize]);
        phones.flat_map(Phone::connections)
    };
    connections().for_each(prefetch);
}
