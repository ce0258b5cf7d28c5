//! The dispatcher, which sends each update when it is due, however many are unanswered.

use std::cell::RefCell;
use std::collections::HashMap;
use std::rc::Rc;
use std::time::Duration;

use homing_dispatcher::async_nats::{self, HeaderMap, Request};
use homing_dispatcher::{Dispatcher, Settings, Update, Verdict};
use tokio::task::spawn_local;
use tokio::time::{Instant, sleep_until};

use crate::Crowd;

const KEEP: Duration = Duration::from_secs(3600);
const KEY: &str = "route";

#[derive(Clone, Copy, PartialEq, clap::ValueEnum)]
pub enum Kind {
    Plain,
    Kept,
    Keyed,
}

#[derive(Clone, Copy, PartialEq, clap::ValueEnum)]
pub enum Manner {
    /// One try through NATS.
    Once,
    /// A try through NATS every two seconds, until the answer is final.
    Impatient,
    /// The library, through doors.
    Library,
}

/// What an update says. Random bytes follow it.
#[derive(Clone, Copy, Debug)]
pub struct Body {
    pub driver: u64,
    pub number: u64,
    pub at_ms: u64,
}

impl Body {
    pub fn read(bytes: &[u8]) -> Self {
        let [driver, number, at_ms] =
            [0, 1, 2].map(|it| u64::from_be_bytes(bytes.as_chunks().0[it]));
        Self {
            driver,
            number,
            at_ms,
        }
    }

    fn write(self, length: usize) -> Vec<u8> {
        let mut bytes = [self.driver, self.number, self.at_ms]
            .map(u64::to_be_bytes)
            .concat();
        let head = bytes.len();
        bytes.resize(length.max(head), 0);
        fastrand::Rng::with_seed(self.driver << 32 | self.number).fill(&mut bytes[head..]);
        bytes
    }
}

pub struct Dispatch {
    crowd: Rc<Crowd>,
    nats: async_nats::Client,
    library: Option<Dispatcher>,
    /// Each driver's backend, as the manual says to keep it.
    vias: RefCell<HashMap<u64, String>>,
}

impl Dispatch {
    pub async fn connect(crowd: Rc<Crowd>) -> anyhow::Result<Self> {
        let (options, mut library) = (&crowd.options, None);
        let redials = async_nats::ConnectOptions::new()
            .reconnect_delay_callback(|_| Duration::from_millis(200));
        let nats = redials.connect(&options.nats).await?;
        if options.dispatcher == Manner::Library {
            let files =
                ["ca.pem", "dispatcher.pem", "dispatcher.key"].map(|it| options.fleet.join(it));
            let settings = Settings::from_files("localhost".try_into()?, files)?;
            library = Some(Dispatcher::connect(nats.clone(), settings).await?);
        }
        let vias = RefCell::default();
        Ok(Self {
            crowd,
            nats,
            library,
            vias,
        })
    }

    pub async fn push(self: Rc<Self>, driver: u64) {
        let (crowd, phase) = (&self.crowd, fastrand::u64(..1 << 40));
        loop {
            let period_ms = Some(crowd.update_ms.get()).filter(|&it| it > 0);
            crowd.turn(period_ms.unwrap_or(3000), phase).await;
            if crowd.update_ms.get() > 0 {
                let (number, at_ms) = (crowd.record.borrow_mut().push(driver), crowd.now_ms());
                spawn_local(self.clone().update(Body {
                    driver,
                    number,
                    at_ms,
                }));
            }
        }
    }

    async fn update(self: Rc<Self>, body: Body) {
        let (options, record) = (&self.crowd.options, &self.crowd.record);
        let (is_impatient, is_keyed) = (
            options.dispatcher == Manner::Impatient,
            options.updates == Kind::Keyed,
        );
        for tries in 0.. {
            let patience = Duration::from_secs(if is_impatient { 2 } else { 10 });
            let retry_at = Instant::now() + patience;
            let result = match &self.library {
                Some(library) => self.ask_library(library, body).await,
                None => self.ask_nats(body, patience).await,
            };
            if record
                .borrow_mut()
                .answered(body, &result, is_keyed, tries == 0 && !is_impatient)
                || !is_impatient
            {
                return;
            }
            sleep_until(retry_at).await;
            record.borrow_mut().add("retries", 1);
        }
    }

    async fn ask_library(&self, library: &Dispatcher, body: Body) -> String {
        let options = &self.crowd.options;
        let update = Update {
            driver: format!("d{}", body.driver),
            body: body.write(options.update_bytes).into(),
            sequence: Some(body.number),
            keep: (options.updates != Kind::Plain).then_some(KEEP),
            key: (options.updates == Kind::Keyed).then(|| KEY.into()),
        };
        let outcome = library.push_update(update).await;
        match outcome.verdict {
            Verdict::BackedUp => "backed-up".into(),
            Verdict::Offline | Verdict::Superseded if outcome.is_in_doubt => "unknown".into(),
            other => format!("{other:?}").to_lowercase(),
        }
    }

    async fn ask_nats(&self, body: Body, patience: Duration) -> String {
        let (options, driver) = (&self.crowd.options, body.driver);
        let mut headers = HeaderMap::new();
        headers.insert("Homing-Sequence", body.number.to_string());
        if options.updates != Kind::Plain {
            headers.insert("Homing-Keep", KEEP.as_secs().to_string());
        }
        if options.updates == Kind::Keyed {
            headers.insert("Homing-Key", KEY);
        }
        let subject = match self.vias.borrow().get(&driver) {
            Some(backend) => format!("homing.via.{backend}.d{driver}"),
            None => format!("homing.update.d{driver}"),
        };
        let request = Request::new()
            .headers(headers)
            .payload(body.write(options.update_bytes).into());
        let answer = self.nats.send_request(subject, request.timeout(None));
        let Ok(answer) = tokio::time::timeout(patience, answer).await else {
            return "silence".into();
        };
        let answer = answer
            .ok()
            .and_then(|it| serde_json::from_slice(&it.payload).ok());
        let answer: serde_json::Value = answer.unwrap_or_default();
        match answer["via"].as_str() {
            Some(backend) => self.vias.borrow_mut().insert(driver, backend.into()),
            None => self.vias.borrow_mut().remove(&driver),
        };
        answer["result"].as_str().unwrap_or("silence").into()
    }
}
