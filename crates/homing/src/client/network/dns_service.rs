//! A question to Apple's resolver, confined to one network's interface. See `dns_sd.h`.

use std::ffi::{CString, c_char, c_int, c_void};
use std::net::{IpAddr, Ipv4Addr};
use std::ptr;

use super::{Network, Ties};

const ADD: u32 = 0x2;
/// Without it, a family that has no address is never reported.
const RETURN_INTERMEDIATES: u32 = 0x1000;
const BOTH_FAMILIES: u32 = 0x3;

type Service = *mut c_void;
type Reply =
    extern "C" fn(Service, u32, u32, i32, *const c_char, *const libc::sockaddr, u32, *mut c_void);

unsafe extern "C" {
    fn DNSServiceGetAddrInfo(
        service: *mut Service,
        flags: u32,
        interface: u32,
        families: u32,
        host: *const c_char,
        reply: Reply,
        context: *mut c_void,
    ) -> i32;
    fn DNSServiceRefSockFD(service: Service) -> c_int;
    fn DNSServiceProcessResult(service: Service) -> i32;
    fn DNSServiceRefDeallocate(service: Service);
}

pub(super) struct Question {
    service: Service,
    /// It is written only inside `DNSServiceProcessResult`, and freed with the service.
    answers: *mut Answers,
}

#[derive(Default)]
struct Answers {
    found: Vec<IpAddr>,
    has_ipv4: bool,
    has_ipv6: bool,
}

impl Question {
    /// It gives `None` if the network is not tied to an interface.
    pub fn ask(network: &dyn Network, host: &str) -> Option<Self> {
        let socket = network.socket((Ipv4Addr::UNSPECIFIED, 53).into()).ok()?;
        let interface = Ties::of(&(&socket).into(), socket.local_addr().ok()?).interface?;
        let host = CString::new(host).ok()?;
        let mut question = Self {
            service: ptr::null_mut(),
            answers: Box::into_raw(Box::default()),
        };
        // SAFETY: `host` outlives the call, and `answers` outlives the service.
        let error = unsafe {
            DNSServiceGetAddrInfo(
                &raw mut question.service,
                RETURN_INTERMEDIATES,
                interface.get(),
                BOTH_FAMILIES,
                host.as_ptr(),
                take_reply,
                question.answers.cast(),
            )
        };
        (error == 0).then_some(question)
    }

    /// Adds the addresses that have come, without waiting. Says whether no more will.
    pub fn read(&mut self, found: &mut Vec<IpAddr>) -> bool {
        // SAFETY: The service is live, and nothing else refers to `answers` outside its callback.
        unsafe {
            let mut socket = libc::pollfd {
                fd: DNSServiceRefSockFD(self.service),
                events: libc::POLLIN,
                revents: 0,
            };
            let mut has_failed = false;
            while !has_failed && libc::poll(&raw mut socket, 1, 0) > 0 {
                has_failed = DNSServiceProcessResult(self.service) != 0;
            }
            let answers = &mut *self.answers;
            found.append(&mut answers.found);
            has_failed || answers.has_ipv4 && answers.has_ipv6
        }
    }
}

impl Drop for Question {
    fn drop(&mut self) {
        // SAFETY: Neither is used again, and no callback follows the service's end.
        unsafe {
            if !self.service.is_null() {
                DNSServiceRefDeallocate(self.service);
            }
            drop(Box::from_raw(self.answers));
        }
    }
}

extern "C" fn take_reply(
    _: Service,
    flags: u32,
    _interface: u32,
    error: i32,
    _host: *const c_char,
    address: *const libc::sockaddr,
    _ttl: u32,
    answers: *mut c_void,
) {
    // SAFETY: `answers` is the one that was given, and `address` is null or as long as its family says.
    let (answers, ip): (_, IpAddr) = unsafe {
        let answers = &mut *answers.cast::<Answers>();
        let ip = match address.as_ref().map(|it| c_int::from(it.sa_family)) {
            Some(libc::AF_INET) => {
                let address = address.cast::<libc::sockaddr_in>().read_unaligned();
                address.sin_addr.s_addr.to_ne_bytes().into()
            }
            Some(libc::AF_INET6) => {
                let address = address.cast::<libc::sockaddr_in6>().read_unaligned();
                address.sin6_addr.s6_addr.into()
            }
            _ => return,
        };
        (answers, ip)
    };
    answers.has_ipv4 |= ip.is_ipv4();
    answers.has_ipv6 |= ip.is_ipv6();
    answers
        .found
        .extend((error == 0 && flags & ADD != 0).then_some(ip));
}
