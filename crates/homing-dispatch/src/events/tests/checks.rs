//! What must hold of a simulated world. Each error begins with the name of its rule.

use std::collections::{BTreeMap, HashMap, HashSet};

use homing_ledger::ReadEvents;
use homing_packs::{Ping, Reader};
use serde_json::Value;

use super::nats::{MAX_MESSAGE_IN_STREAM, MAX_PAYLOAD, Published, id_of};
use super::world::World;
use crate::events::message::{Class, Kind};
use crate::events::queue::Fate;

pub type Verdict = Result<(), String>;

macro_rules! require {
    ($holds:expr, $($fault:tt)*) => {
        if !$holds {
            return Err(format!($($fault)*));
        }
    };
}

impl World {
    /// Judges a phone's pings from this one on, at the moment at which it learns their fates.
    pub fn check_fates(&self, phone: usize, from: usize) -> Verdict {
        let (phone, cluster) = (&self.phones[phone], self.cluster.lock());
        let has_stream = self.streams.of(Kind::Ping).is_some();
        for (number, fate) in phone.fates.iter().enumerate().skip(from) {
            let (id, size) = (phone.id_of(number), phone.pings[number]);
            let is_true = match fate {
                Fate::Saved if self.streams.pack_parts() > 0 => cluster.packed.contains(&id),
                Fate::Saved => has_stream && cluster.sequences.contains_key(&id),
                Fate::Sent | Fate::Refused if self.streams.pack_parts() > 0 => false,
                Fate::Sent => !has_stream && cluster.taken.iter().rev().any(|it| it.id == id),
                Fate::Refused => size >= MAX_PAYLOAD || has_stream && size > MAX_MESSAGE_IN_STREAM,
                Fate::Overtaken => false,
            };
            require!(is_true, "fate: ping {id} is falsely {fate:?}");
        }
        Ok(())
    }

    pub fn check_memory(&self) -> Verdict {
        for backend in &self.backends {
            let bytes = backend.events.state.lock().bytes(Class::Pings);
            let limit = Class::Pings.limit_bytes() + 2 * MAX_PAYLOAD;
            require!(
                bytes < limit,
                "memory: a backend holds {bytes} bytes of pings"
            );
        }
        Ok(())
    }

    pub fn is_settled(&self) -> bool {
        let poll = ReadEvents { after: 0, limit: 0 };
        self.phones
            .iter()
            .all(|it| it.fates.len() == it.pings.len())
            && self.backends.iter().all(|it| it.events.is_empty())
            && self.ledger.lock().parts.iter_mut().all(|part| {
                let cursor = part.run(0, &poll).cursor;
                !cursor.pending && cursor.published == cursor.numbered
            })
    }

    /// Judges all that was published, once nothing waits.
    pub fn check_record(&self) -> Verdict {
        let (mut reader, mut packed) = (Reader::default(), Vec::new());
        for pack in self.delivered(Kind::Pack) {
            packed.extend(reader.read(pack.body.to_vec().into()).unwrap());
        }
        for phone in &self.phones {
            let own = packed
                .iter()
                .map(|it| &it.ping)
                .filter(|it| it.driver == phone.driver.as_str());
            let is_whole = |it: &Ping| phone.pings.get(it.number as usize) == Some(&it.body.len());
            require!(
                own.clone().all(is_whole),
                "pings: one of {} has changed",
                phone.driver
            );
            let subject = format!("homing.ping.{}", phone.driver);
            let kept = self.delivered(Kind::Ping).into_iter();
            let kept = kept.filter(|it| it.subject == subject).map(|it| it.id);
            let kept = Vec::from_iter(kept.chain(own.map(id_of)));
            let fates = phone.fates.iter().enumerate();
            let sent = fates.filter(|it| *it.1 != Fate::Refused);
            let sent = Vec::from_iter(sent.map(|it| phone.id_of(it.0)));
            require!(kept == sent, "pings: {kept:?} came for {sent:?}");
        }
        self.check_visits()?;
        self.check_photos()
    }

    fn check_visits(&self) -> Verdict {
        let mut places = HashMap::new();
        for kind in [Kind::Arrived, Kind::Departed] {
            for event in self.delivered(kind) {
                let session = json(&event)["session"].as_str().unwrap().to_owned();
                let place = self.cluster.lock().sequences.get(&event.id).copied();
                let is_first = places.insert((kind.name(), session), place).is_none();
                require!(is_first, "visits: {} comes twice", event.id);
            }
        }
        for (backend, kind, session) in &self.visits {
            let place_of = |kind| places.get(&(kind, format!("{session:?}")));
            let is_excused = self.killed.contains(backend);
            require!(
                place_of(kind).is_some() || is_excused,
                "visits: {session:?} never {kind}"
            );
            if place_of("departed").is_some() {
                let (arrived, departed) = (place_of("arrived"), place_of("departed"));
                require!(
                    arrived.is_some() && arrived < departed,
                    "visits: {session:?} departs first"
                );
            }
        }
        Ok(())
    }

    fn check_photos(&self) -> Verdict {
        let (mut deliveries, mut seqs) =
            (BTreeMap::<_, Vec<_>>::new(), BTreeMap::<_, Vec<_>>::new());
        let mut numbers = BTreeMap::<_, Vec<_>>::new();
        for event in self.delivered(Kind::Photo).iter().map(json) {
            let text = |field: &str| event[field].as_str().unwrap().to_owned();
            let number = |field: &str| event[field].as_u64().unwrap();
            let key = format!("{}/{}", text("driver"), text("delivery"));
            require!(text("key") == key, "photos: {event} has another's key");
            let delivery: u64 = text("delivery").parse().unwrap();
            deliveries.entry(text("driver")).or_default().push(delivery);
            seqs.entry(number("part")).or_default().push(number("seq"));
            let origin = (number("part"), text("backend"));
            numbers.entry(origin).or_default().push(number("number"));
        }
        for phone in &self.phones {
            let came = deliveries.remove(phone.driver.as_str()).unwrap_or_default();
            let is_whole = came.iter().copied().eq(1..=phone.photos);
            require!(
                is_whole,
                "photos: {came:?} came for {} photos",
                phone.photos
            );
        }
        for mut counted in seqs.into_values().chain(numbers.into_values()) {
            counted.sort_unstable();
            let has_no_gap = counted.iter().copied().eq(1..=counted.len() as u64);
            require!(has_no_gap, "photos: the numbers are {counted:?}");
        }
        Ok(())
    }

    /// What the kind's stream keeps, or else the first copy of each event that a server took.
    pub fn delivered(&self, kind: Kind) -> Vec<Published> {
        let (cluster, start) = (self.cluster.lock(), format!("homing.{}.", kind.name()));
        let is_of_kind = |it: &&Published| it.subject.starts_with(&start);
        if self.streams.of(kind).is_some() {
            return cluster.stream.iter().filter(is_of_kind).cloned().collect();
        }
        let (taken, mut seen) = (cluster.taken.iter().filter(is_of_kind), HashSet::new());
        taken
            .filter(|it| !it.is_early && seen.insert(&it.id))
            .cloned()
            .collect()
    }
}

pub fn json(event: &Published) -> Value {
    serde_json::from_slice(&event.body).unwrap()
}
