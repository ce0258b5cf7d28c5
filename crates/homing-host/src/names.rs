//! The one way in which a node finds the servers that it dials: its ledger, bucket, NATS, login service and services.
//!
//! Each dial asks the system's resolver, so that a change of DNS takes effect at once. A silent name server makes that
//! take longer than a dial may. So a lookup outlives those who wait for it, and the last answer serves meanwhile.
//! `journal/one-resolver.md` gives the reasons.

use std::collections::HashMap;
use std::io;
use std::net::SocketAddr;
use std::sync::LazyLock;
use std::time::Duration;

use dns_lookup::{AddrInfoHints, LookupErrorKind, SockType, getaddrinfo};
use parking_lot::Mutex;
use tokio::sync::watch;
use tokio::time::{Instant, timeout_at};

/// Once a lookup has taken this long, the last answer serves.
const PATIENCE: Duration = Duration::from_secs(1);
/// Redirects and NATS's servers can bring any number of names.
const MOST_NAMES: usize = 4096;

/// Gives a host's addresses, with this port. It waits for a slow resolver only if it has no earlier answer, and is
/// cancel-safe. It needs a Tokio runtime.
pub async fn look_up(host: &str, port: u16) -> io::Result<Vec<SocketAddr>> {
    static NAMES: LazyLock<Names> = LazyLock::new(|| Names::new(true));
    NAMES.addresses(host, port).await
}

/// Like [`look_up`], but no earlier answer serves. It is for a server that does not prove who it is, since another
/// may have its last address by now.
pub async fn look_up_afresh(host: &str, port: u16) -> io::Result<Vec<SocketAddr>> {
    static NAMES: LazyLock<Names> = LazyLock::new(|| Names::new(false));
    NAMES.addresses(host, port).await
}

enum Reply {
    Found(Vec<SocketAddr>),
    /// The name has no address, so its last ones may be another's by now.
    Denied(String),
    Failed(String),
}

fn ask_the_system(host: &str) -> Reply {
    let hints = AddrInfoHints {
        socktype: SockType::Stream.into(),
        ..AddrInfoHints::default()
    };
    match getaddrinfo(Some(host), None, Some(hints)) {
        Ok(found) => Reply::Found(found.flatten().map(|it| it.sockaddr).collect()),
        Err(error) => match error.kind() {
            LookupErrorKind::NoName | LookupErrorKind::NoData => Reply::Denied(error.to_string()),
            _ => Reply::Failed(error.to_string()),
        },
    }
}

struct Names {
    lookups: Mutex<HashMap<String, Lookup>>,
    may_serve_last: bool,
}

/// A name's latest. Its channel closes when it ends.
#[derive(Clone)]
struct Lookup {
    began: Instant,
    /// It holds the last lookup's answer until then.
    answer: watch::Receiver<Result<Vec<SocketAddr>, String>>,
}

impl Lookup {
    fn is_running(&self) -> bool {
        self.answer.has_changed().is_ok()
    }
}

impl Names {
    fn new(may_serve_last: bool) -> Self {
        Self {
            lookups: Mutex::default(),
            may_serve_last,
        }
    }

    async fn addresses(&self, host: &str, port: u16) -> io::Result<Vec<SocketAddr>> {
        if let Ok(address) = host.parse() {
            return Ok(vec![SocketAddr::new(address, port)]);
        }
        let mut addresses = self.look_up(host, ask_the_system).await?;
        addresses.iter_mut().for_each(|it| it.set_port(port));
        Ok(addresses)
    }

    async fn look_up(
        &self,
        host: &str,
        ask: impl FnOnce(&str) -> Reply + Send + 'static,
    ) -> io::Result<Vec<SocketAddr>> {
        let Lookup { began, mut answer } = self.join(host, ask)?;
        let has_last = answer.borrow().is_ok();
        let ended = async { while answer.changed().await.is_ok() {} };
        match has_last {
            true => _ = timeout_at(began + PATIENCE, ended).await,
            false => ended.await,
        }
        answer.borrow().clone().map_err(io::Error::other)
    }

    /// Begins a lookup, unless one is under way. Each holds a thread until the resolver gives up.
    fn join(
        &self,
        host: &str,
        ask: impl FnOnce(&str) -> Reply + Send + 'static,
    ) -> io::Result<Lookup> {
        let mut names = self.lookups.lock();
        let last = match names.get(host) {
            Some(latest) if latest.is_running() => return Ok(latest.clone()),
            latest => latest.and_then(|it| it.answer.borrow().clone().ok()),
        };
        let last = last.filter(|_| self.may_serve_last);
        let (sender, answer) = watch::channel(last.ok_or_else(String::new));
        let name = host.to_owned();
        let thread = std::thread::Builder::new().name("lookup".into());
        thread.spawn(move || match ask(&name) {
            Reply::Found(addresses) => _ = sender.send(Ok(addresses)),
            Reply::Failed(_) if sender.borrow().is_ok() => {}
            Reply::Denied(cause) | Reply::Failed(cause) => _ = sender.send(Err(cause)),
        })?;
        if names.len() >= MOST_NAMES {
            names.retain(|_, it| it.is_running());
        }
        let began = Instant::now();
        let lookup = Lookup { began, answer };
        names.insert(host.into(), lookup.clone());
        Ok(lookup)
    }
}

#[cfg(test)]
mod tests {
    use std::sync::mpsc;

    use super::*;

    fn at(last: u8) -> Vec<SocketAddr> {
        vec![([192, 0, 2, last], 0).into()]
    }

    /// What the name gives once its lookup has ended.
    async fn settled(names: &Names) -> Option<Vec<SocketAddr>> {
        let mut answer = names.lookups.lock()["db"].answer.clone();
        while answer.changed().await.is_ok() {}
        answer.borrow().clone().ok()
    }

    #[tokio::test]
    async fn the_last_answer_outlasts_a_slow_or_failed_lookup_but_not_a_denial() {
        let names = Names::new(true);
        let first = names.look_up("db", |_| Reply::Found(at(1))).await;
        assert_eq!(first.unwrap(), at(1));

        let (reply, replied) = mpsc::channel();
        let slow = names.look_up("db", move |_| replied.recv().unwrap()).await;
        assert_eq!(slow.unwrap(), at(1));
        let beside = names.look_up("db", |_| Reply::Found(at(9))).await;
        assert_eq!(beside.unwrap(), at(1));
        reply.send(Reply::Found(at(2))).unwrap();
        assert_eq!(settled(&names).await, Some(at(2)));

        let failed = names.look_up("db", |_| Reply::Failed(String::new())).await;
        assert_eq!(failed.unwrap(), at(2));
        assert_eq!(settled(&names).await, Some(at(2)));
        _ = names.look_up("db", |_| Reply::Denied(String::new())).await;
        assert_eq!(settled(&names).await, None);
    }
}
