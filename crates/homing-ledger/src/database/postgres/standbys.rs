//! Keeps reading `fsync` on the listed hosts other than the primary. A standby that has it off confirms
//! commits that are not on its disk, and its primary cannot tell.

use std::collections::BTreeMap;
use std::time::Duration;

use futures_util::future::select_ok;
use tokio::sync::watch;
use tokio::task::JoinSet;
use tokio::time::{Instant, sleep, timeout_at};
use tokio_postgres::Config;
use tokio_postgres::config::TargetSessionAttrs;
use tokio_postgres_rustls::MakeRustlsConnect;

use super::by_address;
use super::session::Session;
use crate::Refusal;

const EVERY: Duration = Duration::from_secs(1);
/// How long a silent host holds up a process's first connection, or a later one if its last answer may be old.
const AT_FIRST: Duration = Duration::from_secs(1);
/// The same after a failover, when the old primary is likely to be silent.
const AT_A_FAILOVER: Duration = Duration::from_millis(100);
/// How long a refused host's reader outlives new connections. The next one takes any renewed password.
const WHILE_REFUSED: Duration = Duration::from_secs(10);

type Server = (Config, MakeRustlsConnect);

#[derive(Default)]
pub(super) struct Standbys(BTreeMap<String, Standby>);

struct Standby {
    /// Its task ends when this is dropped.
    reader: JoinSet<()>,
    began: Instant,
    /// Is `None` until the first try has ended. A silent host may still confirm commits, so its last answer stands.
    is_unsafe: watch::Sender<Option<bool>>,
}

impl Standbys {
    /// Closes every connection, and keeps the answers. Any of these hosts may be the next primary, which has
    /// only one connection for each backend. A host that is refused is still read, since each refusal leads
    /// to a new connection, perhaps sooner than that host can answer.
    pub(super) async fn pause(&mut self) {
        for standby in self.0.values_mut() {
            let is_refused = *standby.is_unsafe.borrow() == Some(true);
            if !is_refused || standby.began.elapsed() > WHILE_REFUSED {
                standby.reader.shutdown().await;
            }
        }
    }

    /// Watches these hosts from now on, and waits a moment for word of those that were not being read.
    pub(super) async fn watch(&mut self, hosts: Vec<(String, Config)>, tls: &MakeRustlsConnect) {
        let mut earlier = std::mem::take(&mut self.0);
        let wait = if earlier.is_empty() {
            AT_FIRST
        } else {
            AT_A_FAILOVER
        };
        let (began, mut awaited) = (Instant::now(), Vec::new());
        for (host, mut config) in hosts {
            config.target_session_attrs(TargetSessionAttrs::Any);
            let mut standby = earlier.remove(&host).unwrap_or_else(|| Standby {
                reader: JoinSet::new(),
                began: Instant::now(),
                is_unsafe: watch::Sender::default(),
            });
            if standby.reader.is_empty() {
                let verdict = standby.is_unsafe.clone();
                // It has not been read during an outage, which is when its settings are likeliest to change.
                let is_known = verdict.borrow().is_some();
                awaited.push((verdict.subscribe(), if is_known { AT_FIRST } else { wait }));
                (standby.reader).spawn(keep_reading((config, tls.clone()), verdict));
                standby.began = Instant::now();
            }
            self.0.insert(host, standby);
        }
        for (mut verdict, wait) in awaited {
            _ = timeout_at(began + wait, verdict.changed()).await;
        }
    }

    pub(super) fn check(&self, ledger: String) -> Result<(), Refusal> {
        let found = (self.0.iter()).find(|(_, it)| *it.is_unsafe.borrow() == Some(true));
        found.map_or(Ok(()), |(host, _)| {
            Err(Refusal::NotDurable {
                place: format!("the standby {host} of {ledger}"),
                cause: "its fsync is off. Turn that on, or take it out of courier.ledger if it is gone",
            })
        })
    }
}

async fn keep_reading((config, tls): Server, verdict: watch::Sender<Option<bool>>) {
    let mut kept = None;
    loop {
        let read = async {
            let session = match kept.take() {
                Some(session) => session,
                None => {
                    let all = by_address(&config).await.ok().filter(|it| !it.is_empty())?;
                    let open = |it| Box::pin(Session::connect(it, tls.clone()));
                    select_ok(all.iter().map(open)).await.ok()?.0
                }
            };
            let rows = (session.query("SELECT 1 WHERE current_setting('fsync') <> 'on'"))
                .await
                .ok()?;
            kept = Some(session);
            Some(!rows.concat().is_empty())
        };
        let answer = read.await;
        verdict.send_modify(|last| *last = answer.or(*last).or(Some(false)));
        sleep(EVERY).await;
    }
}
