//! Keeps a backend out of service if it starts with a token key that the fleet has withdrawn.
//!
//! Each backend remembers the keys that have left its file, and one that starts asks the others.
//! See `journal/withdrawn-token-keys.md`.

use std::net::SocketAddr;
use std::path::PathBuf;
use std::sync::{Arc, Mutex, MutexGuard, OnceLock};
use std::time::Duration;

use anyhow::{Result, ensure};
use homing_courier::{Courier, TokenKey, protocol};
use homing_fleet::admin::{Request, Response};
use homing_fleet::{Role, Secrets, State};
use homing_host::{read_state, write_state};
use serde::{Deserialize, Serialize};
use tokio::sync::watch;
use tokio::time::{Instant, sleep, timeout_at};

use crate::host;
use crate::operator::Link;

pub const QUESTION: &[u8] = b"\"token keys\"";
const MOST_REMEMBERED: usize = 32;
const MOST_ASKED: usize = 16;
/// How long sessions may wait for the first answers, from when the first one comes.
const PATIENCE: Duration = Duration::from_secs(3);
/// How long a backend goes on asking while it seems to be alone.
const ALONE: Duration = Duration::from_secs(10);
const FIRST_PAUSE: Duration = Duration::from_millis(50);
/// Until a balancer answers. Sessions may come as soon as one would.
const EAGER_PAUSE: Duration = Duration::from_millis(100);
const LONGEST_PAUSE: Duration = Duration::from_secs(5);

/// What a backend says of its keys, by their fingerprints.
#[derive(Clone, Default, Serialize, Deserialize)]
struct Account {
    held: Vec<u64>,
    /// The oldest comes first.
    withdrawn: Vec<u64>,
    /// It serves, and has stopped asking.
    is_settled: bool,
    /// The keys that it holds and knows to be withdrawn. While there are any, it stays out.
    #[serde(default)]
    stale: Vec<u64>,
    /// The keys that it has been given again since it knew them to be withdrawn.
    #[serde(default)]
    restored: Vec<u64>,
}

impl Account {
    fn hold(&mut self, keys: Vec<u64>) {
        self.stale.retain(|key| keys.contains(key));
        let is_restored = |key: &u64| self.withdrawn.contains(key) || self.restored.contains(key);
        self.restored = keys.iter().copied().filter(is_restored).collect();
        let former = std::mem::replace(&mut self.held, keys);
        self.remember(&former);
    }

    fn remember(&mut self, withdrawn: &[u64]) {
        for key in withdrawn {
            if !self.withdrawn.contains(key) {
                self.withdrawn.push(*key);
            }
        }
        self.withdrawn.retain(|key| !self.held.contains(key));
        let excess = self.withdrawn.len().saturating_sub(MOST_REMEMBERED);
        self.withdrawn.drain(..excess);
    }

    /// Its keys that another has withdrawn, now or before, and that no settled backend holds.
    fn stale_keys(&self, others: &[Self]) -> Vec<u64> {
        // Two that start together and accuse each other must not both stay out.
        let is_witness =
            |it: &Self| it.is_settled || !it.held.iter().any(|key| self.withdrawn.contains(key));
        let is_stale = |key: &u64| {
            let accuses = |it: &Self| match it.stale.is_empty() {
                true => is_witness(it) && it.withdrawn.contains(key),
                // What it knows may have come from this one, before the operator restored the key.
                false => it.stale.contains(key) && !self.restored.contains(key),
            };
            let vouches = |it: &Self| it.is_settled && it.held.contains(key);
            (self.stale.contains(key) || others.iter().any(accuses)) && !others.iter().any(vouches)
        };
        self.held.iter().copied().filter(is_stale).collect()
    }
}

/// The way into the fleet, by the settings in force.
#[derive(Clone)]
pub struct Entrance {
    pub secrets: Secrets,
    pub seeds: Vec<SocketAddr>,
}

/// Gives a courier its settings, or closes it while they hold a withdrawn key.
pub struct TokenKeys {
    courier: Courier,
    file: PathBuf,
    known: Mutex<Known>,
    first_session: OnceLock<Instant>,
    has_asked: watch::Sender<bool>,
}

struct Known {
    settings: protocol::Config,
    account: Account,
}

impl TokenKeys {
    pub fn new(courier: Courier, settings: protocol::Config, file: PathBuf) -> Self {
        let stored = read_state(&file).and_then(|it| serde_json::from_slice(&it).ok());
        let known = Known {
            settings: settings.clone(),
            account: Account {
                is_settled: false,
                stale: Vec::new(),
                ..stored.unwrap_or_default()
            },
        };
        let keys = Self {
            courier,
            file,
            known: known.into(),
            first_session: OnceLock::new(),
            has_asked: watch::Sender::new(false),
        };
        keys.set_config(settings);
        keys
    }

    pub fn set_config(&self, settings: protocol::Config) {
        let mut known = self.known();
        let held = Vec::from_iter(settings.token_keys.iter().map(TokenKey::fingerprint));
        if held.is_empty() {
            // To serve no courier is to withdraw no key.
            known.account.held.clear();
            known.account.stale.clear();
        } else if held != known.account.held {
            known.account.hold(held);
            write_state(&self.file, &encode(&known.account));
        }
        known.settings = settings;
        self.enforce(&known);
    }

    pub fn answer(&self) -> Vec<u8> {
        let known = self.known();
        let mut account = known.account.clone();
        if !account.stale.is_empty() {
            // Its file is wrong, so what has left it may be the fleet's key.
            account.withdrawn.clear();
        }
        encode(&account)
    }

    pub fn awaits_answers(&self) -> bool {
        !*self.has_asked.borrow()
            && (self.first_session.get()).is_none_or(|it| it.elapsed() < PATIENCE)
    }

    pub async fn first_answers(&self) {
        let mut has_asked = self.has_asked.subscribe();
        let deadline = *self.first_session.get_or_init(Instant::now) + PATIENCE;
        let _ = timeout_at(deadline, has_asked.wait_for(|it| *it)).await;
    }

    /// Returns once nothing speaks against the keys. `own` are the addresses of this backend's workers.
    pub async fn vet(self: Arc<Self>, own: Vec<SocketAddr>, fleet: watch::Receiver<Entrance>) {
        let (mut pause, mut first_listed) = (FIRST_PAUSE, None);
        loop {
            let entrance = fleet.borrow().clone();
            if let Ok(answers) = ask_others(entrance, &own).await {
                let since = first_listed.get_or_insert_with(Instant::now).elapsed();
                let is_alone = answers.iter().all(Result::is_ok) && since >= ALONE;
                let accounts = Vec::from_iter(answers.into_iter().filter_map(account));
                let is_enough = is_alone || accounts.iter().any(|it| it.stale.is_empty());
                let is_good = self.judge(accounts);
                self.has_asked.send_replace(true);
                if is_good && is_enough {
                    self.known().account.is_settled = true;
                    return;
                }
            }
            sleep(pause).await;
            pause = (2 * pause).min(match *self.has_asked.borrow() {
                true => LONGEST_PAUSE,
                false => EAGER_PAUSE,
            });
        }
    }

    /// Says whether no key is stale.
    fn judge(&self, others: Vec<Account>) -> bool {
        let mut known = self.known();
        let stale = known.account.stale_keys(&others);
        if std::mem::replace(&mut known.account.stale, stale) != known.account.stale {
            self.enforce(&known);
        }
        let before = known.account.withdrawn.clone();
        for other in others {
            known.account.remember(&other.withdrawn);
        }
        if known.account.withdrawn != before {
            write_state(&self.file, &encode(&known.account));
        }
        known.account.stale.is_empty()
    }

    fn enforce(&self, known: &Known) {
        self.courier.set_keys_stale(!known.account.stale.is_empty());
        if known.account.stale.is_empty() {
            return self.courier.set_config(known.settings.clone());
        }
        self.courier.set_config(protocol::Config::closed());
        tracing::error!(
            "`courier.token_key` holds a key that the other backends have withdrawn, so this one admits no driver: install their file and send SIGHUP, or first give the key back to one of them, or, if they are gone for good, stop all that stay out and then start them"
        );
    }

    fn known(&self) -> MutexGuard<'_, Known> {
        self.known.lock().expect("its holders do not panic")
    }
}

fn encode(account: &Account) -> Vec<u8> {
    serde_json::to_vec(account).expect("plain data always encodes")
}

/// A backend that has no courier, or runs an earlier release, gives none.
fn account(answer: Result<Response>) -> Option<Account> {
    match answer {
        Ok(Response::Answer(json)) => serde_json::from_slice(&json).ok(),
        _ => None,
    }
}

async fn ask_others(fleet: Entrance, own: &[SocketAddr]) -> Result<Vec<Result<Response>>> {
    let link = Link::through(fleet.secrets, fleet.seeds).await?;
    ensure!(
        link.balancer.report.state.is_fit(),
        "its list may lack backends"
    );
    let mut others = link.nodes_of(link.balancer.address).await?;
    others.retain(|it| {
        let runs = !it.suspect && it.report.state != State::Stopped;
        runs && !own.contains(&it.address) && matches!(it.report.role, Role::Worker { .. })
    });
    others.sort_by_cached_key(|_| u64::from_le_bytes(host::random()));
    let asked = Vec::from_iter(others.iter().take(MOST_ASKED).map(|it| it.address));
    let answers = link.ask_each(asked, Request::Ask(QUESTION.into())).await;
    Ok(answers.into_values().collect())
}

#[cfg(test)]
mod tests {
    use super::*;

    /// A backend whose file has had these contents in turn.
    fn after(files: &[&[u64]], is_settled: bool) -> Account {
        let mut account = Account {
            is_settled,
            ..Account::default()
        };
        files.iter().for_each(|it| account.hold(it.to_vec()));
        account
    }

    #[test]
    fn a_key_is_stale_once_it_has_left_every_backend_that_serves() {
        let done = after(&[&[1], &[1, 2], &[2]], true);
        let late = after(&[&[1, 2]], false);
        assert_eq!(late.stale_keys(&[done.clone(), late.clone()]), [1]);
        let out = Account {
            stale: vec![1],
            ..late
        };
        assert_eq!(out.stale_keys(&[]), [1], "silence clears nothing");
        let holder = after(&[&[1, 2]], true);
        assert!(out.stale_keys(&[done, holder]).is_empty());
    }

    #[test]
    fn one_that_stays_out_keeps_out_all_but_one_that_has_had_the_key_restored() {
        let out = [Account {
            stale: vec![1],
            ..after(&[&[1]], false)
        }];
        assert_eq!(after(&[&[1]], false).stale_keys(&out), [1]);
        assert!(
            after(&[&[1], &[2], &[1]], false)
                .stale_keys(&out)
                .is_empty()
        );
    }

    #[test]
    fn a_restart_may_bring_a_key_that_nobody_has_had() {
        let first = after(&[&[1], &[2]], false);
        assert!(first.stale_keys(&[after(&[&[1]], true)]).is_empty());
    }

    #[test]
    fn two_that_accuse_each_other_do_not_both_stay_out() {
        let sound = |is_settled| after(&[&[1], &[2]], is_settled);
        let reverted = || after(&[&[1], &[2], &[1]], false);
        assert!(sound(false).stale_keys(&[reverted()]).is_empty());
        assert_eq!(reverted().stale_keys(&[sound(true)]), [1]);
    }
}
