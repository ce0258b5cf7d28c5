//! What a bridge's process does around its production rules, without the sockets.

use std::collections::BTreeMap;
use std::net::{SocketAddr, SocketAddrV4};
use std::time::Duration;

use homing_fleet::bridge::{Bridge, Due, Phone};
use homing_quic::Time;

use super::process::Output;
use crate::world::{FromBridge, ToBridge};

const POLL_EVERY: Duration = Duration::from_secs(1);

pub(super) struct BridgeProcess {
    pub control: Bridge,
    address: SocketAddr,
    phones: BTreeMap<SocketAddrV4, Phone>,
    next_poll: Time,
}

impl BridgeProcess {
    pub fn new(control: Bridge, address: SocketAddr) -> Self {
        Self {
            control,
            address,
            phones: BTreeMap::new(),
            next_poll: Time::ZERO,
        }
    }

    pub fn hear_phone(
        &mut self,
        now: Time,
        from: SocketAddrV4,
        said: ToBridge,
        out: &mut Vec<Output>,
    ) {
        let view = self.control.view();
        match (said, self.phones.get_mut(&from)) {
            (ToBridge::Connect, _) if view.accepts(now) => {
                let phone = Phone::new(now, from.into(), self.address);
                self.phones.insert(from, phone);
                return out.push(Output::ByBridge(from, FromBridge::Accepted));
            }
            (ToBridge::Datagram(bytes), Some(phone)) => {
                let wrap =
                    |(to, header): (_, [u8; _])| Output::ToNode(to, [&header, &bytes[..]].concat());
                if phone.on_message().is_ok() {
                    return out.extend(phone.forward(now, view, &bytes).map(wrap));
                }
            }
            _ => {}
        }
        self.phones.remove(&from);
        out.push(Output::ByBridge(from, FromBridge::Closed));
    }

    pub fn receive(&mut self, now: Time, from: SocketAddr, datagram: &[u8], out: &mut Vec<Output>) {
        let Some(reply) = self.control.view().open(datagram) else {
            return self.control.handle_datagram(now, from, datagram);
        };
        if let SocketAddr::V4(client) = reply.client
            && let Some(phone) = self.phones.get_mut(&client)
        {
            phone.on_reply(now, &reply);
            out.push(Output::ByBridge(
                client,
                FromBridge::Datagram(reply.datagram.into()),
            ));
        }
    }

    pub fn run(&mut self, now: Time, out: &mut Vec<Output>) -> Time {
        let control = &mut self.control;
        if now >= self.next_poll {
            self.next_poll = now + POLL_EVERY;
            self.phones.retain(|client, phone| {
                let due = phone.poll(now, control.view());
                out.extend(due.map(|due| match due {
                    Due::Drain => Output::ByBridge(*client, FromBridge::Drain),
                    Due::Close => Output::ByBridge(*client, FromBridge::Closed),
                }));
                due != Some(Due::Close)
            });
        }
        control.set_phones(self.phones.len() as u32);
        control.handle_timeout(now);
        while let Some((to, datagram)) = control.poll_transmit() {
            out.push(Output::ToNode(to, datagram));
        }
        out.extend(std::iter::from_fn(|| control.poll_event()).map(Output::Logged));
        control.next_timeout()
    }
}
