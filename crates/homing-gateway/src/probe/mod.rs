//! Finds out whether a service checks signatures, since a key protects nothing where it does not.
//!
//! A service can be deployed again at any time. So it is checked before each new connection, which
//! may lead to a new process, and at a steady pace for open ones, which may lead to a proxy.

mod ask;
mod verdict;

use std::io::{self, ErrorKind};
use std::str::FromStr;
use std::sync::atomic::{AtomicBool, Ordering::SeqCst};
use std::sync::{Arc, Weak};
use std::time::Duration;

use http::Uri;
use parking_lot::Mutex;
use tokio::sync::{Notify, watch};
use tokio::time::{Instant, sleep, timeout};

use self::ask::Protocol;
use self::verdict::{Reply, Verdict};
use crate::{Service, SigningKey};

/// How long a request waits for the first probe of a service, or while the service's replies show nothing.
const PATIENCE: Duration = Duration::from_secs(5);
/// The pause between two probes doubles from the one to the other.
const FIRST_PAUSE: Duration = Duration::from_millis(100);
const LONGEST_PAUSE: Duration = Duration::from_secs(2);
/// Connections that are asked for within this time of a check's start share it.
const SHARED_FOR: Duration = Duration::from_millis(50);
/// Twelve signatures of each kind have 2.7 million orders. Once a service has followed one, two of each will do.
const FIRST_TRIAL: usize = 12;
const LATER_TRIAL: usize = 2;

/// Those of the settings in force, and earlier ones that open streams still go by.
static IN_USE: Mutex<Vec<Weak<Probe>>> = Mutex::new(Vec::new());

/// What a probe asks for: a path, or an `http://` URL if the service needs a certain `Host`.
/// By default it is `/`, and for gRPC the standard health check.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct ProbeTarget(Option<Uri>);

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[error(
    "expected a path such as /whoami, or a URL such as http://api.example.com/whoami, but found {0:?}"
)]
pub struct InvalidTarget(String);

/// How clients reach the service.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Via {
    /// A driver's app speaks to it, in any version of HTTP.
    Stream,
    Http3,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Status {
    /// The first probe has yet to end.
    Awaited,
    Open,
    Refused,
}

#[derive(Debug)]
pub(crate) struct Probe {
    service: Service,
    key: SigningKey,
    target: ProbeTarget,
    via: Via,
    finding: watch::Sender<Finding>,
    is_running: AtomicBool,
    /// The next check is a whole probe.
    is_doubted: AtomicBool,
    wanted: Arc<Notify>,
}

#[derive(Clone, Copy, Debug)]
struct Finding {
    status: Status,
    /// When the latest check began, and what came of it.
    latest: Option<(Instant, Check)>,
}

#[derive(Clone, Copy, Debug)]
struct Check {
    verdict: Verdict,
    protocol: Protocol,
    /// What a wrong signature got.
    wrong: Reply,
}

impl Probe {
    /// Settings that a reload leaves alone keep their status, so a service that is busy just then loses no stream.
    pub fn of(service: &Service, key: SigningKey, target: ProbeTarget, via: Via) -> Arc<Self> {
        let mut in_use = IN_USE.lock();
        in_use.retain(|it| it.strong_count() > 0);
        let is_same = |it: &Arc<Self>| {
            (&it.service, &it.key, &it.target, it.via) == (service, &key, &target, via)
        };
        let known = in_use.iter().filter_map(Weak::upgrade).find(is_same);
        known.unwrap_or_else(|| {
            let probe = Arc::new(Self {
                service: service.clone(),
                key,
                target,
                via,
                finding: watch::Sender::new(Finding {
                    status: Status::Awaited,
                    latest: None,
                }),
                is_running: false.into(),
                is_doubted: false.into(),
                wanted: Arc::default(),
            });
            in_use.push(Arc::downgrade(&probe));
            probe
        })
    }

    pub fn key(&self) -> &SigningKey {
        &self.key
    }

    pub fn status(&self) -> Status {
        self.finding.borrow().status
    }

    /// Has the service probed in full, and then checked until no gateway has these settings any more.
    pub fn start(self: &Arc<Self>) {
        if self.is_running.swap(true, SeqCst) {
            self.is_doubted.store(true, SeqCst);
            self.wanted.notify_one();
        } else {
            tokio::spawn(Self::keep_checking(
                Arc::downgrade(self),
                self.wanted.clone(),
            ));
        }
    }

    async fn keep_checking(probe: Weak<Self>, wanted: Arc<Notify>) {
        let (mut pause, mut last_seen, mut passed) = (FIRST_PAUSE, String::new(), None);
        while let Some(probe) = probe.upgrade() {
            let began = Instant::now();
            passed.take_if(|_| probe.is_doubted.swap(false, SeqCst));
            let (check, seen) = probe.check(passed).await;
            let status = probe.status().after(check.verdict);
            let latest = Some((began, check));
            probe.finding.send_replace(Finding { status, latest });
            let service = &probe.service;
            if check.verdict == Verdict::Checks {
                if passed.replace(check).is_none() {
                    tracing::info!(%service, "the service checks signatures");
                }
                (pause, last_seen) = (FIRST_PAUSE, String::new());
            } else if status == Status::Refused && seen != last_seen {
                tracing::warn!(
                    %service, seen,
                    "the service is refused its requests until it accepts a right signature and refuses a wrong one"
                );
                last_seen = seen;
            }
            drop(probe);
            if status == Status::Open {
                if check.verdict != Verdict::Checks {
                    sleep(SHARED_FOR).await;
                }
                _ = timeout(LONGEST_PAUSE, wanted.notified()).await;
            } else {
                passed = None;
                sleep(pause).await;
                pause = LONGEST_PAUSE.min(pause * 2);
            }
        }
    }

    pub async fn first_verdict(self: &Arc<Self>) {
        let mut finding = self.finding.subscribe();
        if !self.is_running.load(SeqCst) {
            self.start();
        }
        let ended = finding.wait_for(|it| it.status != Status::Awaited);
        _ = timeout(PATIENCE, ended).await;
    }

    /// Waits for a check that covers a connection which is made now. A service that takes
    /// connections and says nothing is waited for as long as `silence`.
    pub async fn vouch(&self, silence: Duration) -> io::Result<()> {
        let (asked, mut finding) = (Instant::now(), self.finding.subscribe());
        let mut failure = ErrorKind::TimedOut;
        let waiting = async {
            loop {
                let Finding { status, latest } = *finding.borrow_and_update();
                match latest {
                    _ if status != Status::Open => return Err(ErrorKind::PermissionDenied),
                    Some((began, it))
                        if it.verdict == Verdict::Checks && asked <= began + SHARED_FOR =>
                    {
                        return Ok(());
                    }
                    Some((began, it)) if began >= asked => match it.wrong {
                        Reply::Unreached => return Err(ErrorKind::HostUnreachable),
                        Reply::Silence => {}
                        _ if asked.elapsed() >= PATIENCE => {
                            return Err(ErrorKind::PermissionDenied);
                        }
                        _ => failure = ErrorKind::PermissionDenied,
                    },
                    _ => {}
                }
                self.wanted.notify_one();
                _ = finding.changed().await;
            }
        };
        let outcome = timeout(silence, waiting).await;
        Ok(outcome.unwrap_or(Err(failure))?)
    }

    /// One request will do while the service refuses a wrong signature as it did when it `passed`.
    async fn check(&self, passed: Option<Check>) -> (Check, String) {
        if let Some(passed) = passed {
            let wrong = self.ask(passed.protocol, false).await;
            let verdict = match (wrong, passed.wrong) {
                (Reply::TIRED, Reply::TIRED) => {
                    Some(self.trial(passed.protocol, LATER_TRIAL).await)
                }
                (Reply::TIRED, _) => Some(self.trial(passed.protocol, FIRST_TRIAL).await),
                _ => Verdict::of_repeat(passed.wrong, wrong),
            };
            if let Some(verdict) = verdict {
                let check = Check {
                    verdict,
                    wrong,
                    ..passed
                };
                return (check, String::new());
            }
        }
        self.run().await
    }

    /// Sends so many signatures of each kind. A service that ignores them cannot follow their order but by chance.
    async fn trial(&self, protocol: Protocol, each: usize) -> Verdict {
        let mut lots = vec![0; 2 * each];
        aws_lc_rs::rand::fill(&mut lots).expect("the system has a source of randomness");
        let mut order = Vec::from_iter(lots.into_iter().zip([true, false].into_iter().cycle()));
        order.sort_by_key(|it| it.0);
        for (_, is_right) in order {
            if let Some(verdict) = Verdict::of_trial(is_right, self.ask(protocol, is_right).await) {
                return verdict;
            }
        }
        Verdict::Checks
    }

    /// Tries each protocol until one settles the matter, and says what the replies were.
    async fn run(&self) -> (Check, String) {
        let protocols = match self.via {
            Via::Stream => &[Protocol::Http1, Protocol::Http2, Protocol::Grpc][..],
            Via::Http3 => &[Protocol::Http1],
        };
        let (mut checks, mut seen) = (Vec::new(), Vec::new());
        for &protocol in protocols {
            let wrong = self.ask(protocol, false).await;
            let right = match wrong {
                Reply::Unreached | Reply::Silence => wrong,
                _ => self.ask(protocol, true).await,
            };
            let mut verdict = Verdict::of(wrong, right);
            if verdict == Verdict::Checks {
                // In this order, two servers that take turns each get both signatures.
                let right_again = self.ask(protocol, true).await;
                let again = [self.ask(protocol, false).await, right_again];
                verdict = Verdict::of_two([wrong, right], again);
            } else if wrong == Reply::TIRED && Verdict::of_trial(true, right).is_none() {
                verdict = self.trial(protocol, FIRST_TRIAL).await;
            }
            seen.push(format!(
                "by {protocol}, a wrong one got {wrong} and a right one {right}"
            ));
            checks.push(Check {
                verdict,
                protocol,
                wrong,
            });
            if verdict >= Verdict::AcceptsWrong {
                break;
            }
        }
        let weightiest = checks.into_iter().max_by_key(|it| it.verdict);
        (weightiest.expect("there is a protocol"), seen.join("; "))
    }
}

impl Status {
    fn after(self, verdict: Verdict) -> Self {
        match (self, verdict) {
            (_, Verdict::Checks) | (Self::Open, Verdict::Unclear) => Self::Open,
            _ => Self::Refused,
        }
    }
}

impl ProbeTarget {
    fn path(&self) -> Option<&str> {
        Some(self.0.as_ref()?.path_and_query()?.as_str())
    }

    fn host(&self) -> Option<&str> {
        Some(self.0.as_ref()?.authority()?.as_str())
    }
}

impl FromStr for ProbeTarget {
    type Err = InvalidTarget;

    fn from_str(text: &str) -> Result<Self, InvalidTarget> {
        let is_plain = |it: &Uri| {
            it.scheme_str().is_none_or(|it| it == "http")
                && it
                    .path_and_query()
                    .is_some_and(|it| it.as_str().starts_with('/'))
                && it.authority().is_none_or(|it| !it.as_str().contains('@'))
        };
        let uri = text.parse().ok().filter(is_plain);
        Ok(Self(Some(uri.ok_or_else(|| InvalidTarget(text.into()))?)))
    }
}
