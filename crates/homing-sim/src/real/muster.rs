//! How many machines begin together, and end with one report.
//!
//! The first machine of phones keeps the [`Roll`]. Each machine tells it when it is ready, is told
//! when time 0 is once all are, and hands it its results. Nothing else passes between them.

use std::collections::{BTreeMap, BTreeSet};
use std::io::{Read, Write};
use std::net::{IpAddr, Ipv4Addr, Shutdown, TcpListener, TcpStream};
use std::sync::{Arc, Mutex};
use std::thread;
use std::time::{Duration, Instant, SystemTime};

use anyhow::{Context, bail, ensure};
use serde::{Deserialize, Serialize};

use super::clock::seconds_between;
use super::layout::Layout;
use super::{Plan, Share};

/// From a machine's launch until all must be ready.
pub const READY_WITHIN: Duration = Duration::from_secs(240);
/// From when the last machine is ready until time 0, and what each machine adds to that.
const NOTICE: Duration = Duration::from_secs(4);
const NOTICE_FOR_EACH: Duration = Duration::from_millis(25);
pub const ASK_EVERY: Duration = Duration::from_millis(250);
/// A machine asks the time this often, and goes by the quickest answer.
const READINGS: usize = 5;
/// Nodes need the time of day for tokens and keys. Time 0 does not depend on it.
const MOST_SKEW: Duration = Duration::from_secs(1);
const GATHER_WITHIN: Duration = Duration::from_secs(60);
const TELL_WITHIN: Duration = Duration::from_secs(20);
const PATIENCE: Duration = Duration::from_secs(30);
const LARGEST_MESSAGE: u64 = 1 << 30;

#[derive(Serialize, Deserialize)]
enum Call {
    /// `run` is what all machines must have in common.
    Here {
        run: String,
        is_ready: bool,
    },
    Failed(String),
    Done(Box<Share>),
}

#[derive(Debug, PartialEq, Serialize, Deserialize)]
enum Answer {
    Wait {
        missing: Vec<Ipv4Addr>,
    },
    /// Time 0 is this many seconds from now, and the keeper's clock says this.
    Start {
        in_s: f64,
        clock: SystemTime,
    },
    CalledOff(String),
    Noted,
}

/// Who is ready and who is done. It does no I/O.
struct Roll {
    run: String,
    hosts: BTreeSet<Ipv4Addr>,
    missing: BTreeSet<Ipv4Addr>,
    zero: Option<Instant>,
    called_off: Option<String>,
    /// `None` for a machine that failed.
    ended: BTreeMap<Ipv4Addr, Option<Share>>,
}

impl Roll {
    fn new(run: String, hosts: BTreeSet<Ipv4Addr>) -> Self {
        Self {
            run,
            missing: hosts.clone(),
            hosts,
            zero: None,
            called_off: None,
            ended: BTreeMap::new(),
        }
    }

    fn answer(&mut self, now: Instant, host: Ipv4Addr, call: Call) -> Answer {
        match call {
            Call::Here { run, is_ready } if run == self.run => {
                self.missing.retain(|it| *it != host || !is_ready)
            }
            Call::Here { .. } => {
                let why = format!("{host} has another scenario, or other machines or options");
                return Answer::CalledOff(self.called_off.get_or_insert(why).clone());
            }
            Call::Failed(why) => {
                (self.called_off).get_or_insert(format!("{host} failed: {why}"));
                self.ended.insert(host, None);
                return Answer::Noted;
            }
            Call::Done(share) => {
                self.ended.insert(host, Some(*share));
                return Answer::Noted;
            }
        }
        if self.zero.is_none() {
            if let Some(why) = &self.called_off {
                return Answer::CalledOff(why.clone());
            }
            if !self.missing.is_empty() {
                let missing = self.missing.iter().copied().take(10).collect();
                return Answer::Wait { missing };
            }
        }
        let notice = NOTICE + NOTICE_FOR_EACH * self.hosts.len() as u32;
        Answer::Start {
            in_s: seconds_between(now, *self.zero.get_or_insert(now + notice)),
            clock: SystemTime::now(),
        }
    }
}

/// One machine's part in it.
pub struct Muster {
    keeper: Ipv4Addr,
    host: Ipv4Addr,
    run: String,
    /// On the keeper.
    roll: Option<Arc<Mutex<Roll>>>,
}

impl Muster {
    pub fn open(plan: &Plan, host: Ipv4Addr) -> anyhow::Result<Self> {
        let (keeper, run) = (plan.layout.phone_hosts[0], plan.description());
        let roll = Roll::new(run.clone(), plan.layout.hosts());
        let roll = (host == keeper).then(|| Arc::new(Mutex::new(roll)));
        if let Some(roll) = roll.clone() {
            let address = Layout::muster(keeper);
            let listener = TcpListener::bind(address);
            let listener = listener.with_context(|| format!("cannot bind {address}"))?;
            thread::spawn(move || keep(&listener, &roll));
        }
        Ok(Self {
            keeper,
            host,
            run,
            roll,
        })
    }

    /// Says that this machine is ready, and returns time 0 once all are. `pause` may end the wait.
    pub fn agree(
        &self,
        deadline: Instant,
        mut pause: impl FnMut(Duration) -> anyhow::Result<()>,
    ) -> anyhow::Result<Instant> {
        let mut readings = Vec::new();
        while readings.len() < READINGS {
            let waiting = match self.call(&self.here(true)) {
                Ok((Answer::Start { in_s, clock }, took)) => {
                    let (Ok(skew) | Err(skew)) = clock.elapsed().map_err(|it| it.duration());
                    ensure!(
                        skew <= MOST_SKEW + took,
                        "this machine's clock is {skew:.1?} from that of {}",
                        self.keeper
                    );
                    let answered = Instant::now() - took / 2;
                    let distance = Duration::try_from_secs_f64(in_s.abs())?;
                    let zero = match in_s < 0.0 {
                        true => answered.checked_sub(distance),
                        false => answered.checked_add(distance),
                    };
                    readings.push((took, zero.context("time 0 is out of range")?));
                    continue;
                }
                Ok((Answer::Wait { missing }, _)) => {
                    format!("not ready in time: {missing:?}")
                }
                Ok((Answer::CalledOff(why), _)) => bail!("the run is called off: {why}"),
                Ok((Answer::Noted, _)) => bail!("{} gave no time", self.keeper),
                Err(error) => format!("{} did not answer: {error}", self.keeper),
            };
            ensure!(Instant::now() < deadline, waiting);
            pause(ASK_EVERY)?;
        }
        Ok(readings.into_iter().min().expect("there are readings").1)
    }

    /// Fails if another machine has, so that this one need not wait for nodes that will never start.
    pub fn check(&self) -> anyhow::Result<()> {
        match self.call(&self.here(false)) {
            Ok((Answer::CalledOff(why), _)) => bail!("the run is called off: {why}"),
            _ => Ok(()),
        }
    }

    /// Hands in this machine's results. The keeper gets everyone's, and the machines that sent none.
    pub fn gather(
        &self,
        played: anyhow::Result<Share>,
    ) -> anyhow::Result<Option<(Vec<Share>, Vec<Ipv4Addr>)>> {
        let share = played.inspect_err(|error| {
            // The error is shown here in any case.
            let _ = self.hand_in(&Call::Failed(format!("{error:#}")), TELL_WITHIN);
        })?;
        self.hand_in(&Call::Done(Box::new(share)), GATHER_WITHIN)?;
        let Some(roll) = &self.roll else {
            return Ok(None);
        };
        let hosts = lock(roll).hosts.clone();
        let mut ended = std::mem::take(&mut lock(roll).ended);
        let (mut shares, mut silent) = (Vec::new(), Vec::new());
        for host in hosts {
            match ended.remove(&host).flatten() {
                Some(share) => shares.push(share),
                None => silent.push(host),
            }
        }
        Ok(Some((shares, silent)))
    }

    /// The keeper then stays until every machine has ended.
    fn hand_in(&self, call: &Call, within: Duration) -> anyhow::Result<()> {
        let deadline = Instant::now() + within;
        while let Err(error) = self.call(call) {
            let keeper = self.keeper;
            ensure!(
                Instant::now() < deadline,
                "{keeper} did not take the results: {error}"
            );
            thread::sleep(ASK_EVERY);
        }
        let is_awaited = |roll: &Roll| roll.ended.len() < roll.hosts.len();
        while self.roll.as_ref().is_some_and(|it| is_awaited(&lock(it)))
            && Instant::now() < deadline
        {
            thread::sleep(ASK_EVERY);
        }
        Ok(())
    }

    fn here(&self, is_ready: bool) -> Call {
        let run = self.run.clone();
        Call::Here { run, is_ready }
    }

    /// Also returns how long the answer took.
    fn call(&self, call: &Call) -> anyhow::Result<(Answer, Duration)> {
        let socket = socket2::Socket::new(socket2::Domain::IPV4, socket2::Type::STREAM, None)?;
        socket.bind(&std::net::SocketAddrV4::new(self.host, 0).into())?;
        socket.connect_timeout(&Layout::muster(self.keeper).into(), NOTICE / 4)?;
        let mut stream = TcpStream::from(socket);
        send(&mut stream, call)?;
        let asked = Instant::now();
        Ok((receive(&mut stream)?, asked.elapsed()))
    }
}

/// Answers the run's machines, and no others, for as long as the process lives.
fn keep(listener: &TcpListener, roll: &Arc<Mutex<Roll>>) {
    for mut stream in listener.incoming().flatten() {
        if let Ok(IpAddr::V4(host)) = stream.peer_addr().map(|it| it.ip())
            && lock(roll).hosts.contains(&host)
        {
            let roll = Arc::clone(roll);
            // The caller sees any failure, and calls again.
            thread::spawn(move || {
                let call = receive(&mut stream)?;
                let answer = lock(&roll).answer(Instant::now(), host, call);
                send(&mut stream, &answer)
            });
        }
    }
}

fn send(stream: &mut TcpStream, message: &impl Serialize) -> anyhow::Result<()> {
    stream.set_nodelay(true)?;
    stream.set_write_timeout(Some(PATIENCE))?;
    stream.write_all(&postcard::to_stdvec(message)?)?;
    Ok(stream.shutdown(Shutdown::Write)?)
}

fn receive<T: serde::de::DeserializeOwned>(stream: &mut TcpStream) -> anyhow::Result<T> {
    let mut bytes = Vec::new();
    stream.set_read_timeout(Some(PATIENCE))?;
    stream.take(LARGEST_MESSAGE).read_to_end(&mut bytes)?;
    Ok(postcard::from_bytes(&bytes)?)
}

fn lock(roll: &Mutex<Roll>) -> std::sync::MutexGuard<'_, Roll> {
    roll.lock().expect("no holder panics")
}

#[cfg(test)]
mod tests {
    use super::*;

    const HOSTS: [Ipv4Addr; 2] = [Ipv4Addr::new(192, 0, 2, 1), Ipv4Addr::new(192, 0, 2, 2)];

    fn ready(run: &str) -> Call {
        Call::Here {
            run: run.into(),
            is_ready: true,
        }
    }

    #[test]
    fn time_0_is_set_once_by_the_last_machine_and_told_to_one_that_returns() {
        let (mut roll, began) = (Roll::new("run".into(), HOSTS.into()), Instant::now());
        let mut ask = |second, host| match roll.answer(
            began + Duration::from_secs(second),
            host,
            ready("run"),
        ) {
            Answer::Start { in_s, .. } => Ok(in_s.round()),
            other => Err(other),
        };
        let missing = vec![HOSTS[1]];
        assert_eq!(ask(0, HOSTS[0]), Err(Answer::Wait { missing }));
        assert!(ask(99, HOSTS[0]).is_err());
        assert_eq!(ask(100, HOSTS[1]), Ok(4.0));
        assert_eq!(ask(101, HOSTS[0]), Ok(3.0));
        assert_eq!(ask(150, HOSTS[1]), Ok(-46.0));
    }

    #[test]
    fn one_failed_or_different_machine_calls_the_run_off_for_all() {
        for call in [ready("other"), Call::Failed("no memory".into())] {
            let (mut roll, now) = (Roll::new("run".into(), HOSTS.into()), Instant::now());
            roll.answer(now, HOSTS[1], call);
            let answer = roll.answer(now, HOSTS[0], ready("run"));
            assert!(matches!(answer, Answer::CalledOff(why) if why.starts_with("192.0.2.2")));
        }
    }
}
