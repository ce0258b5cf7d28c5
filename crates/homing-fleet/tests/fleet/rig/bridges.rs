//! Bridges, whose connections are no more than a phone's address.

use std::collections::BTreeMap;
use std::net::{Ipv4Addr, SocketAddr};

use homing_fleet::bridge::{Bridge, Phone};

use super::{Datagram, PUBLIC, RTT, Rig, address, balancer};

pub fn bridge(index: usize) -> SocketAddr {
    address(Ipv4Addr::from_bits(0x0a03_0000 + index as u32), 7300)
}

pub struct BridgeNode {
    pub core: Bridge,
    pub phones: BTreeMap<SocketAddr, Phone>,
    /// The resets and doubts that it has passed on.
    pub verdicts: usize,
}

impl Rig {
    /// Its only seed is the first balancer.
    pub fn start_bridge(&mut self) {
        let (address, seed) = (bridge(self.bridges.len()), self.seed());
        let core = Bridge::new(
            self.now,
            address,
            vec![balancer(0)],
            self.secrets.clone(),
            seed,
        );
        let mut core = core.unwrap();
        core.set_region((self.region_of)(address));
        self.bridges.push(BridgeNode {
            core,
            phones: BTreeMap::new(),
            verdicts: 0,
        });
    }

    /// From now on the phone's first port leads through this bridge, and its others nowhere.
    pub fn put_on_bridge(&mut self, phone: usize, index: usize) {
        let client = self.phones[phone].address(0);
        self.bridges
            .iter_mut()
            .for_each(|it| _ = it.phones.remove(&client));
        let connection = Phone::new(self.now, client, bridge(index));
        self.bridges[index].phones.insert(client, connection);
    }

    /// Whether its sender is on a bridge.
    pub(super) fn cross_a_bridge(&mut self, sent: &Datagram) -> bool {
        let holds = |it: &BridgeNode| it.phones.keys().any(|it| it.ip() == sent.from.ip());
        let Some(index) = self.bridges.iter().position(holds) else {
            return false;
        };
        let BridgeNode { core, phones, .. } = &mut self.bridges[index];
        if let Some(phone) = phones.get_mut(&sent.from)
            && let Some((to, header)) = phone.forward(self.now, core.view(), &sent.bytes)
        {
            phone.on_message().unwrap();
            self.send(bridge(index), to, [&header[..], &sent.bytes].concat());
        }
        true
    }

    pub(super) fn deliver_to_bridge(&mut self, index: usize, sent: &Datagram) {
        let node = &mut self.bridges[index];
        let Some(reply) = node.core.view().open(&sent.bytes) else {
            node.core.handle_datagram(self.now, sent.from, &sent.bytes);
            return self.drive_bridges();
        };
        if let Some(phone) = node.phones.get_mut(&reply.client) {
            phone.on_reply(self.now, &reply);
            node.verdicts += usize::from(!reply.is_from_backend);
            let datagram = Datagram {
                from: PUBLIC,
                to: reply.client,
                bytes: reply.datagram.to_vec(),
            };
            self.outside.push_back((self.now + RTT / 2, datagram));
        }
    }

    pub(super) fn drive_bridges(&mut self) {
        for (index, node) in self.bridges.iter_mut().enumerate() {
            node.core.set_phones(node.phones.len() as u32);
            node.core.handle_timeout(self.now);
            while let Some((to, bytes)) = node.core.poll_transmit() {
                let from = bridge(index);
                self.inside.push_back(Datagram { from, to, bytes });
            }
        }
    }
}
