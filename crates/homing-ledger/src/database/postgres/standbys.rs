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
/// How long a silent host holds up a process's first connection.
const AT_FIRST: Duration = Duration::from_secs(1);
/// The same after a failover, when the old primary is likely to be silent.
const AT_A_FAILOVER: Duration = Duration::from_millis(100);

type Server = (Config, MakeRustlsConnect);

#[derive(Default)]
pub(super) struct Standbys(BTreeMap<String, Standby>);

struct Standby {
    /// Its task ends when this is dropped.
    reader: JoinSet<()>,
    /// Is `None` until the first try has ended. A silent host may still confirm commits, so its last answer stands.
    is_unsafe: watch::Sender<Option<bool>>,
}

impl Standbys {
    /// Closes every connection, and keeps the answers. Any of these hosts may be the next primary, which has
    /// only one connection for each backend.
    pub(super) async fn pause(&mut self) {
        for standby in self.0.values_mut() {
            standby.reader.shutdown().await;
        }
    }

    /// Watches these hosts from now on, and waits a moment for word of those that are new.
    pub(super) async fn watch(&mut self, hosts: Vec<(String, Config)>, tls: &MakeRustlsConnect) {
        let mut earlier = std::mem::take(&mut self.0);
        let wait = if earlier.is_empty() {
            AT_FIRST
        } else {
            AT_A_FAILOVER
        };
        for (host, mut config) in hosts {
            config.target_session_attrs(TargetSessionAttrs::Any);
            let known = earlier.remove(&host).map(|it| it.is_unsafe);
            let mut standby = Standby {
                reader: JoinSet::new(),
                is_unsafe: known.unwrap_or_default(),
            };
            let verdict = standby.is_unsafe.clone();
            (standby.reader).spawn(keep_reading((config, tls.clone()), verdict));
            self.0.insert(host, standby);
        }
        let deadline = Instant::now() + wait;
        for standby in self.0.values() {
            let mut verdict = standby.is_unsafe.subscribe();
            _ = timeout_at(deadline, verdict.wait_for(Option::is_some)).await;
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
