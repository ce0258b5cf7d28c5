//! What an agent sees of its backend: the courier, NATS and the ledger.

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use homing_courier::Courier;
use homing_ledger::{Lease, Revocation};

use crate::agent::Host;
use crate::deliveries::{Deliveries, since};
use crate::lease::Query;
use crate::message::{
    Answer, BackendId, FleetName, KeptTry, Message, Push, Run, Sighting, Since, Stranded, Verdict,
    hash,
};
use crate::outbox::Letter;
use crate::queries::{Queries, enforce};
use crate::service::Shared;

pub struct Link {
    pub courier: Courier,
    pub deliveries: Deliveries,
    pub queries: Queries,
    pub shared: Arc<Shared>,
}

/// An [`Answer`] as JSON.
#[derive(serde::Serialize)]
struct Body<'a> {
    result: &'a str,
    #[serde(skip_serializing_if = "Option::is_none")]
    sequence: Option<u64>,
    #[serde(skip_serializing_if = "Option::is_none")]
    error: Option<String>,
    #[serde(skip_serializing_if = "Option::is_none")]
    via: Option<String>,
    #[serde(skip_serializing_if = "Vec::is_empty")]
    lapsed: Vec<String>,
    #[serde(flatten)]
    presence: Option<serde_json::Value>,
}

impl Link {
    /// Nothing is kept through an outage, since whoever awaited it will have given up.
    pub fn post(&self, letter: Letter) {
        if self.is_connected() {
            self.shared.outbox.put(letter);
        }
    }
}

impl Host for Link {
    fn session(&self, driver: &str) -> Option<Since> {
        self.courier.visit(&driver.parse().ok()?).map(since)
    }

    fn sessions(&self) -> Vec<(String, Since)> {
        let sessions = self.courier.present().into_iter();
        let named = sessions.map(|(driver, visit)| (driver.as_str().to_owned(), since(visit)));
        named.collect()
    }

    fn presence(&self, driver: &str) -> Option<Sighting> {
        let presence = self.courier.presence(&driver.parse().ok()?)?;
        Some(Sighting {
            heard_ago: presence.heard_ago,
            json: self.shared.events.describe(&presence).to_string(),
        })
    }

    fn repeats_kept(&self, driver: &str) -> bool {
        (driver.parse()).is_ok_and(|driver| self.courier.repeats_kept_updates(&driver))
    }

    fn ledger_parts(&self) -> usize {
        self.queries.parts()
    }

    fn unix_micros(&self) -> u64 {
        crate::events::unix_micros()
    }

    fn is_connected(&self) -> bool {
        self.shared.client.is_connected()
    }

    fn old_server(&self) -> Option<u64> {
        let server = self.shared.client.server();
        (self.is_connected() && server.is_old()).then(|| hash(server.server_id.as_bytes()))
    }

    fn advertised(&self) -> usize {
        self.shared.client.server().connect_urls.len()
    }

    fn ledger_unread_for(&self) -> Option<std::time::Duration> {
        self.courier.ledger_unread_for()
    }

    fn fleet(&self) -> FleetName {
        FleetName(self.courier.fleet_fingerprints())
    }

    fn send(&mut self, to: Option<BackendId>, message: &Message) {
        let (own, prefix) = (self.shared.events.backend, &self.shared.events.prefix);
        let payload = message.encode(own);
        let Some(to) = to else {
            return self.post(Letter::new(prefix.join("fleet.all"), payload));
        };
        // NATS answers at once if nobody listens, and this subject says what was lost.
        let mut lost = prefix.join(format_args!("fleet.{own}.lost.{}", to.0));
        if let Message::Route(push) | Message::Deliver(push) = message
            && let Some(reply) = &push.reply
        {
            let sequence = push.sequence.map_or("-".into(), |it| it.to_string());
            lost += &format!(".{sequence}.{reply}");
        }
        self.post(Letter {
            reply: Some(lost),
            ..Letter::new(prefix.join(format_args!("fleet.{to}.in")), payload)
        });
    }

    fn answer(&mut self, reply: Option<&str>, answer: Answer) {
        self.shared.answers[answer.verdict as usize].fetch_add(1, Relaxed);
        if let Some(reply) = reply {
            let body = Body {
                result: answer.verdict.name(),
                sequence: answer.sequence,
                error: answer.error,
                presence: answer.presence.and_then(|it| it.json.parse().ok()),
                via: (answer.verdict == Verdict::Read)
                    .then(|| self.shared.events.backend.to_string()),
                lapsed: answer.lapsed.iter().map(BackendId::to_string).collect(),
            };
            let body = serde_json::to_vec(&body).expect("text and numbers are JSON");
            self.post(Letter::new(reply.to_owned(), body));
        }
    }

    fn deliver(&mut self, push: Push) {
        self.deliveries.begin(push);
    }

    fn send_kept(&mut self, driver: &str, attempt: KeptTry, body: &[u8]) -> bool {
        self.deliveries.send_kept(driver, attempt, body).is_some()
    }

    fn query(&mut self, query: Query) {
        self.queries.begin(query);
    }

    fn enforce(&mut self, revocation: &Revocation) {
        enforce(&self.courier, revocation);
    }

    fn announce_again(&mut self, lease: u64) {
        self.shared.events.announce_again(&self.courier, lease);
    }

    fn repeat_arrivals(&mut self, within: Duration) {
        self.shared.events.repeat_arrivals(&self.courier, within);
    }

    fn take_new_runs(&mut self, most: usize) -> Vec<Run> {
        self.shared.events.take_new_runs(most)
    }

    fn stranded_pings(&self, runs: &[Run]) -> Vec<Stranded> {
        self.shared.events.stranded_pings(runs)
    }

    fn adopt_ping(&mut self, ping: Stranded) {
        self.shared.events.adopt_ping(ping);
    }

    fn release_pings(&mut self, run: &Run) {
        self.shared.events.release_pings(run);
    }

    fn announce_end(&mut self, lease: &Lease) {
        self.shared.events.gone(lease);
    }
}
