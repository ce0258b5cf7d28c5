//! A model of a NATS cluster with one stream. Each backend has a server of its own, and speaks the
//! real protocol to it.

use std::collections::{BTreeSet, HashMap, HashSet};
use std::sync::Arc;
use std::time::Duration;

use homing_packs::{Pack, Ping};
use parking_lot::Mutex;
use serde_json::{Value, json};
use tokio::io::{AsyncBufReadExt, AsyncReadExt, AsyncWriteExt, BufReader, DuplexStream};
use tokio::sync::mpsc;
use tokio::time::{Instant, sleep, sleep_until};

use super::Plant;

pub const MAX_PAYLOAD: usize = 100_000;
pub const MAX_MESSAGE_IN_STREAM: usize = 80_000;

#[derive(Clone, Debug, PartialEq)]
pub struct Published {
    pub subject: String,
    pub id: String,
    pub is_early: bool,
    /// The number that it names as its subject's last.
    pub expected: Option<usize>,
    pub body: Arc<[u8]>,
    pub at: Instant,
}

impl Published {
    pub fn is_a_pack(&self) -> bool {
        self.subject.starts_with("homing.pings.")
    }
}

pub fn id_of(ping: &Ping) -> String {
    format!("{}.{:x}.{}", ping.driver, ping.run, ping.number)
}

/// What is wrong with one backend's server, or with the way to it.
#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub enum Trouble {
    #[default]
    None,
    /// It hangs up, perhaps in the middle of a batch, and takes no connection.
    Down,
    /// Nothing passes between it and its backend.
    Silent,
    /// It takes messages, and passes none on.
    CutFromCluster,
    /// What it passes on is held up for so long, and may be overtaken.
    Slow(Duration),
}

#[derive(Default)]
pub struct Cluster {
    pub rng: fastrand::Rng,
    pub plant: Option<Plant>,
    pub troubles: [Trouble; super::BACKENDS],
    pub has_no_leader: bool,
    /// The share of messages that the stream misses, and of its acknowledgements that are lost.
    pub loss: f64,
    /// A stream of the same name, beyond a leaf node, acknowledges everything.
    pub has_namesake: bool,
    /// The drivers whose subjects are denied.
    pub denied: BTreeSet<String>,
    /// All that the servers have taken, in order.
    pub taken: Vec<Published>,
    pub stream: Vec<Published>,
    pub sequences: HashMap<String, usize>,
    /// The pings in the stream's packs, each named as it would be alone.
    pub packed: HashSet<String>,
    /// The number of each subject's last message.
    pub lasts: HashMap<String, usize>,
}

pub type Shared = Arc<Mutex<Cluster>>;

impl Cluster {
    /// Gives the replies.
    fn reach_stream(&mut self, message: &Published) -> Vec<Value> {
        let ack = |domain, seq| json!({"stream": "E", "domain": domain, "seq": seq});
        let error = |code: u32| json!({"stream": "E", "error": {"err_code": code}});
        let namesake = match self.plant {
            Some(Plant::NamesakeInTheDomain) => "hub",
            _ => "leaf",
        };
        let mut replies = Vec::from_iter(self.has_namesake.then(|| ack(namesake, 1)));
        let is_repeat = self.sequences.contains_key(&message.id);
        let last = self.lasts.get(&message.subject).copied().unwrap_or(0);
        if self.has_no_leader || self.rng.f64() < self.loss {
            replies.extend(match self.plant {
                Some(Plant::AckWithoutALeader) => Some(ack("hub", 1)),
                _ => self.rng.bool().then(|| error(10008)),
            });
        } else if message.body.len() > MAX_MESSAGE_IN_STREAM && !message.is_a_pack() {
            replies.push(error(10054));
        } else if !is_repeat && message.expected.is_some_and(|it| it != last) {
            let error =
                json!({"err_code": 10071, "description": format!("wrong last sequence: {last}")});
            replies.push(json!({"stream": "E", "error": error}));
        } else if !message.is_early || self.plant == Some(Plant::EarlyCopiesKept) {
            if !is_repeat || self.plant == Some(Plant::RepeatsKept) {
                self.stream.push(message.clone());
                if message.is_a_pack() {
                    let pack = Pack::read(message.body.to_vec().into()).unwrap();
                    self.packed.extend(pack.pings.iter().map(id_of));
                }
                self.sequences.insert(message.id.clone(), self.stream.len());
                self.lasts
                    .insert(message.subject.clone(), self.stream.len());
            }
            let is_heard = self.rng.f64() >= self.loss;
            let mut reply = ack("hub", self.sequences[&message.id]);
            reply["duplicate"] = is_repeat.into();
            replies.extend(is_heard.then_some(reply));
        }
        replies
    }
}

/// Serves one connection until either end hangs up.
pub async fn serve(cluster: Shared, backend: usize, socket: DuplexStream) {
    let (reader, mut writer) = tokio::io::split(socket);
    let (answers, mut unwritten) = mpsc::unbounded_channel::<String>();
    let until_heard = async || {
        while cluster.lock().troubles[backend] == Trouble::Silent {
            sleep(Duration::from_millis(100)).await;
        }
    };
    let write = async {
        while let Some(answer) = unwritten.recv().await {
            until_heard().await;
            writer.write_all(answer.as_bytes()).await.ok()?;
        }
        Some(())
    };
    let read = async {
        let (mut reader, mut inbox, mut line) = (BufReader::new(reader), 0, String::new());
        let mut asker = 0;
        loop {
            line.clear();
            reader
                .read_line(&mut line)
                .await
                .ok()
                .filter(|&it| it > 0)?;
            until_heard().await;
            // Faults can then fall between any two lines.
            if cluster.lock().rng.u8(..4) == 0 {
                sleep(Duration::from_millis(1)).await;
            }
            if cluster.lock().troubles[backend] == Trouble::Down {
                return None::<()>;
            }
            match Vec::from_iter(line.split_whitespace())[..] {
                ["PING"] => answers.send("PONG\r\n".into()).ok()?,
                ["SUB", subject, id] if subject.contains(".ack.") => inbox = id.parse().ok()?,
                ["SUB", subject, id] if subject.contains(".check.") => asker = id.parse().ok()?,
                ["PUB", "$JS.hub.API.STREAM.INFO.E", reply, "0"] => {
                    let body =
                        json!({"config": {"max_msg_size": MAX_MESSAGE_IN_STREAM}}).to_string();
                    _ = answers.send(format!("MSG {reply} {asker} {}\r\n{body}\r\n", body.len()));
                }
                ["HPUB", subject, ref reply @ .., head_bytes, bytes] => {
                    let mut all = vec![0; bytes.parse::<usize>().ok()? + 2];
                    assert!(all.len() - 2 <= MAX_PAYLOAD);
                    reader.read_exact(&mut all).await.ok()?;
                    let (head, body) = all[..all.len() - 2].split_at(head_bytes.parse().ok()?);
                    let head = str::from_utf8(head).unwrap();
                    let id = head.lines().find_map(|it| it.strip_prefix("Nats-Msg-Id: "));
                    let message = Published {
                        subject: subject.into(),
                        id: id.expect("each event has an ID").into(),
                        is_early: head.contains("Nats-Expected-Stream"),
                        expected: head.lines().find_map(|it| {
                            it.strip_prefix("Nats-Expected-Last-Subject-Sequence: ")?
                                .parse()
                                .ok()
                        }),
                        body: body.into(),
                        at: Instant::now(),
                    };
                    let reply = reply.first().map(|subject| format!("{subject} {inbox}"));
                    take(&cluster, backend, message, reply, &answers);
                }
                _ => {}
            }
        }
    };
    tokio::select! {
        biased;
        _ = write => {}
        _ = read => {}
    }
}

fn take(
    shared: &Shared,
    backend: usize,
    message: Published,
    reply: Option<String>,
    answers: &mpsc::UnboundedSender<String>,
) {
    let mut cluster = shared.lock();
    let subject = &message.subject;
    if cluster.denied.contains(subject.rsplit('.').next().unwrap()) {
        if cluster.plant != Some(Plant::SilentDenial) {
            let error = format!("-ERR 'Permissions Violation for Publish to {subject:?}'\r\n");
            _ = answers.send(error);
        }
        return;
    }
    cluster.taken.push(message.clone());
    let delay = match cluster.troubles[backend] {
        Trouble::CutFromCluster => return,
        Trouble::Slow(most) => most.mul_f64(cluster.rng.f64()),
        _ => Duration::from_millis(1),
    };
    let (shared, answers) = (Arc::clone(shared), answers.clone());
    tokio::spawn(async move {
        sleep_until(message.at + delay).await;
        let replies = shared.lock().reach_stream(&message);
        sleep(delay).await;
        for (body, reply) in replies.iter().zip(reply.iter().cycle()) {
            let body = body.to_string();
            _ = answers.send(format!("MSG {reply} {}\r\n{body}\r\n", body.len()));
        }
    });
}
