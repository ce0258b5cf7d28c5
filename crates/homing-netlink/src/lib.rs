//! Questions to the kernel about its routes, rules and links, and changes to them.

#![cfg(any(target_os = "linux", target_os = "android"))]

use std::io::{self, Read};
use std::net::IpAddr;

use socket2::{Domain, Socket, Type};

const HEADER: usize = 16;
// Android's `libc` lacks these.
const RTM_GETROUTE: u16 = 26;
const RTA_DST: u16 = 1;
const RTA_OIF: u16 = 4;
const RTA_MARK: u16 = 16;
/// The kernel fits each part of a list into this.
const LONGEST_REPLY: usize = 32 << 10;

/// A question or an answer, less netlink's own header. `HEAD` is the length of the fixed part before its attributes.
pub struct Message<const HEAD: usize> {
    pub head: [u8; HEAD],
    attributes: Vec<u8>,
}

impl<const HEAD: usize> Message<HEAD> {
    pub fn new(head: [u8; HEAD]) -> Self {
        let attributes = Vec::new();
        Self { head, attributes }
    }

    pub fn about_family_of(ip: IpAddr) -> Self {
        let mut head = [0; HEAD];
        head[0] = libc::c_int::from(Domain::for_address((ip, 0).into())) as u8;
        Self::new(head)
    }

    pub fn put(&mut self, kind: u16, value: &[u8]) {
        let all = &mut self.attributes;
        all.extend((4 + value.len() as u16).to_ne_bytes());
        all.extend(kind.to_ne_bytes());
        all.extend(value);
        all.resize(all.len().next_multiple_of(4), 0);
    }

    pub fn get(&self, kind: u16) -> Option<&[u8]> {
        attribute(&self.attributes, kind)
    }

    pub fn number(&self, kind: u16) -> Option<u32> {
        Some(u32::from_ne_bytes(self.get(kind)?.try_into().ok()?))
    }

    /// A refusal, such as "no route", gives no answers.
    pub fn ask(&self, kind: u16, flags: libc::c_int) -> io::Result<Vec<Self>> {
        self.ask_of(libc::NETLINK_ROUTE, kind, flags)
    }

    /// The same, of another part of the kernel than its routing.
    pub fn ask_of(
        &self,
        part: libc::c_int,
        kind: u16,
        flags: libc::c_int,
    ) -> io::Result<Vec<Self>> {
        let kernel = self.send(part, kind, flags)?;
        let (mut reply, mut answers) = (vec![0; LONGEST_REPLY], Vec::new());
        loop {
            let len = (&kernel).read(&mut reply)?;
            let mut rest = &reply[..len];
            answers.extend(std::iter::from_fn(|| Self::take(&mut rest)));
            if !rest.is_empty() || flags != libc::NLM_F_DUMP {
                return Ok(answers);
            }
        }
    }

    /// Has the kernel make a change.
    pub fn order(&self, kind: u16, flags: libc::c_int) -> io::Result<()> {
        let kernel = self.send(libc::NETLINK_ROUTE, kind, flags | libc::NLM_F_ACK)?;
        let mut reply = [0; HEADER + 4];
        (&kernel).read_exact(&mut reply)?;
        let [.., a, b, c, d] = reply;
        match i32::from_ne_bytes([a, b, c, d]) {
            0 => Ok(()),
            error => Err(io::Error::from_raw_os_error(-error)),
        }
    }

    fn send(&self, part: libc::c_int, kind: u16, flags: libc::c_int) -> io::Result<Socket> {
        let kernel = Socket::new(
            Domain::from(libc::AF_NETLINK),
            Type::DGRAM,
            Some(part.into()),
        )?;
        kernel.send(&self.to_bytes(kind, flags))?;
        Ok(kernel)
    }

    fn to_bytes(&self, kind: u16, flags: libc::c_int) -> Vec<u8> {
        let length = (HEADER + HEAD + self.attributes.len()) as u32;
        let request: [&[u8]; 6] = [
            &length.to_ne_bytes(),
            &kind.to_ne_bytes(),
            &((libc::NLM_F_REQUEST | flags) as u16).to_ne_bytes(),
            &[0; 8],
            &self.head,
            &self.attributes,
        ];
        request.concat()
    }

    /// It leaves an error, or a list's end, where it is.
    fn take(reply: &mut &[u8]) -> Option<Self> {
        let [length @ .., a, b] = *reply.first_chunk::<6>()?;
        let length = u32::from_ne_bytes(length) as usize;
        if i32::from(u16::from_ne_bytes([a, b])) < libc::NLMSG_MIN_TYPE {
            return None;
        }
        let (head, attributes) = reply.get(HEADER..length)?.split_first_chunk()?;
        let (head, attributes) = (*head, attributes.into());
        *reply = reply.get(length.next_multiple_of(4)..).unwrap_or_default();
        Some(Self { head, attributes })
    }
}

pub fn attribute(mut attributes: &[u8], kind: u16) -> Option<&[u8]> {
    loop {
        let [a, b, c, d] = *attributes.first_chunk()?;
        let len = usize::from(u16::from_ne_bytes([a, b]));
        let value = attributes.get(4..len)?;
        if u16::from_ne_bytes([c, d]) & libc::NLA_TYPE_MASK as u16 == kind {
            return Some(value);
        }
        attributes = attributes.get(len.next_multiple_of(4)..)?;
    }
}

/// The index of the interface by which a datagram with this mark would leave for `to`. Nothing is sent.
pub fn interface_to(to: IpAddr, mark: u32) -> Option<u32> {
    let address = match to {
        IpAddr::V4(ip) => ip.octets().to_vec(),
        IpAddr::V6(ip) => ip.octets().to_vec(),
    };
    let mut route = Message::<12>::about_family_of(to);
    route.head[1] = 8 * address.len() as u8;
    route.put(RTA_DST, &address);
    route.put(RTA_MARK, &mark.to_ne_bytes());
    route.ask(RTM_GETROUTE, 0).ok()?.pop()?.number(RTA_OIF)
}

#[cfg(test)]
mod tests {
    use super::*;

    fn interface_in(mut reply: &[u8]) -> Option<u32> {
        Message::<12>::take(&mut reply)?.number(RTA_OIF)
    }

    #[test]
    fn an_attribute_is_read_from_whole_answers_only() {
        let mut random = fastrand::Rng::with_seed(1);
        for _ in 0..2000 {
            let mut route = Message::new([0; 12]);
            for _ in 0..random.usize(..5) {
                route.put(random.u16(5..30), &vec![4; random.usize(..20)]);
            }
            let index = random.u32(..);
            route.put(RTA_OIF, &index.to_ne_bytes());
            let mut answer = route.to_bytes(RTM_GETROUTE, 0);
            assert_eq!(interface_in(&answer), Some(index));
            assert_eq!(interface_in(&answer[..random.usize(..answer.len())]), None);
            // Damage may give any result, but no panic and no endless loop.
            let at = random.usize(..answer.len());
            answer[at] = random.u8(..);
            interface_in(&answer);
        }
    }
}
