//! Questions to the kernel about its routes, rules and links.

use std::io::{self, Read};
use std::net::IpAddr;

use socket2::{Domain, Socket, Type};

const HEADER: usize = 16;
/// The kernel fits each part of a list into this.
const LONGEST_REPLY: usize = 32 << 10;

/// A question or an answer, less netlink's own header. `HEAD` is the length of the fixed part before its attributes.
pub(super) struct Message<const HEAD: usize> {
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
        let length = (HEADER + HEAD + self.attributes.len()) as u32;
        let request: [&[u8]; _] = [
            &length.to_ne_bytes(),
            &kind.to_ne_bytes(),
            &((libc::NLM_F_REQUEST | flags) as u16).to_ne_bytes(),
            &[0; 8],
            &self.head,
            &self.attributes,
        ];
        let kernel = Socket::new(Domain::from(libc::AF_NETLINK), Type::DGRAM, None)?;
        kernel.send(&request.concat())?;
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

pub(super) fn attribute(mut attributes: &[u8], kind: u16) -> Option<&[u8]> {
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
