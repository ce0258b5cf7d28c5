//! Backends, buckets in memory and a balancer's account of notes, on a clock of the test's own.

use std::cell::Cell;
use std::collections::BTreeMap;
use std::pin::pin;
use std::sync::Arc;

use fastrand::Rng;

use super::super::*;
use crate::claims::Storage;
use crate::health::Cause;
use crate::layout;
use crate::objects::Objects;
use crate::service::Service;
use crate::shelf::trust;
use crate::trail::step;
use crate::watch::answers::Answers;
use crate::{Location, Races};

pub const SECOND: u64 = 5;
const TICK: Duration = Duration::from_millis(1000 / SECOND);

thread_local! {
    static CLOCK: Cell<u64> = Cell::new(step::now());
}

/// The right time, which is later at each reading.
pub fn now() -> u64 {
    CLOCK.replace(CLOCK.get() + 10)
}

#[derive(Clone, Default)]
pub struct Bucket(Arc<Service>);

impl Bucket {
    /// As `homing photos create` does, by a clock that says `now`.
    pub async fn create(self, now: u64) -> Self {
        let shelf = self.shelf();
        Races::settle(&shelf.objects).await.unwrap();
        Acceptance::give(&shelf, now).await.unwrap();
        self
    }

    pub fn copy(&self) -> Self {
        Self(Arc::new(Service {
            objects: self.0.objects.fork(),
            ..Service::default()
        }))
    }

    /// A new bucket into which a tool has copied all but the photos so far.
    pub async fn half_copy(&self) -> Self {
        let to = Self::default();
        self.copy_into(&to, |key| !key.starts_with(layout::PHOTOS))
            .await;
        to
    }

    pub async fn copy_into(&self, to: &Self, is_wanted: fn(&str) -> bool) {
        let from = self.shelf().objects;
        let mut listing = from.under("v1");
        while let Some(object) = futures_util::TryStreamExt::try_next(&mut listing)
            .await
            .unwrap()
        {
            if is_wanted(&object.key) {
                let bytes = from.get(&object.key).await.unwrap().unwrap();
                to.shelf().write(&object.key, bytes).await.unwrap();
            }
        }
    }

    pub fn shelf(&self) -> Shelf {
        let mut shelf = Shelf::new(Location::Folder("/bucket".into())).unwrap();
        (shelf.folder, shelf.objects) = (None, Objects(self.0.clone(), self.0.clone(), None, None));
        shelf
    }

    pub async fn has(&self, key: &str) -> bool {
        self.shelf().objects.exists(key).await.unwrap()
    }
}

/// A state directory.
#[derive(Clone, Default)]
pub struct Disk {
    own: Option<Step>,
    heard: Option<Step>,
    location: Option<usize>,
}

struct Process {
    proof: Proof,
    trail: Arc<Trail>,
    peers: Option<Peers>,
    next_look: u64,
    identity: Option<Identity>,
    works: bool,
    gives_receipts: bool,
}

#[derive(Default)]
pub struct Machine {
    pub disk: Disk,
    /// What its settings call the store, and the bucket that this leads to, if any answers.
    pub location: usize,
    pub bucket: Option<Bucket>,
    pub side: usize,
    /// A paused backend does nothing, and keeps what it had heard.
    pub is_paused: bool,
    process: Option<Process>,
    /// For each side of a partition, its last note there, and until when that is handed out.
    notes: [Option<(Vec<u8>, u64)>; 2],
}

pub struct World {
    pub random: Rng,
    pub machines: Vec<Machine>,
    /// The photos that have receipts.
    pub receipts: Vec<String>,
    pub has_phones: bool,
    /// What the balancers on each side remember.
    pub greatest_ever: [Option<Vec<u8>>; 2],
    tick: u64,
    began: Instant,
    /// Printed if the test fails.
    history: Vec<String>,
}

impl Drop for World {
    fn drop(&mut self) {
        if std::thread::panicking() {
            println!("{}", self.history.join("\n"));
        }
    }
}

impl World {
    pub fn new(seed: u64, machines: usize) -> Self {
        fastrand::seed(seed);
        Self {
            random: Rng::with_seed(seed),
            machines: (0..machines).map(|_| Machine::default()).collect(),
            receipts: Vec::new(),
            has_phones: true,
            greatest_ever: Default::default(),
            tick: 0,
            history: vec![format!("seed {seed}")],
            began: Instant::now(),
        }
    }

    pub fn record(&mut self, event: String) {
        self.history.push(format!("{}: {event}", self.tick));
    }

    /// Starts a backend, in place of any that runs there.
    pub async fn start(&mut self, index: usize, location: usize, bucket: &Bucket) {
        let (machine, trail) = (&mut self.machines[index], Arc::new(Trail::new(now)));
        let Disk { own, heard, .. } = machine.disk.clone();
        trail.recall(Memory::default(), own).await;
        let is_at_home = machine.disk.location == Some(location);
        (machine.location, machine.bucket) = (location, Some(bucket.clone()));
        machine.process = Some(Process {
            proof: Proof::new(&trail, is_at_home, Memory::default(), heard),
            trail,
            peers: None,
            next_look: 0,
            identity: None,
            works: true,
            gives_receipts: false,
        });
    }

    /// Balancers take it for silent until their verdict.
    pub fn kill(&mut self, index: usize) {
        let (machine, verdict) = (&mut self.machines[index], self.random.u64(..12 * SECOND));
        machine.process = None;
        for (_, until) in machine.notes.iter_mut().flatten() {
            *until = (self.tick + verdict).min(*until);
        }
    }

    /// The balancers find its port closed.
    pub fn bury(&mut self, index: usize) {
        (self.machines[index].process, self.machines[index].notes) = Default::default();
    }

    pub fn lack(&self, index: usize) -> Option<Doubt> {
        self.machines[index].process.as_ref()?.proof.lack()
    }

    pub fn set_clock_ahead(&mut self, index: usize, micros: u64) {
        if let Some(process) = &self.machines[index].process {
            process.trail.stay_above(now() + micros);
        }
    }

    pub fn giving_receipts(&self) -> Vec<usize> {
        let gives = |it: &Machine| it.process.as_ref().is_some_and(|it| it.gives_receipts);
        (0..self.machines.len())
            .filter(|&it| gives(&self.machines[it]))
            .collect()
    }

    /// The operator accepts a bucket, and with it the loss of what it lacks.
    pub async fn accept(&mut self, bucket: &Bucket, now: u64) {
        bucket.clone().create(now).await;
        for photo in std::mem::take(&mut self.receipts) {
            if bucket.has(&photo).await {
                self.receipts.push(photo);
            }
        }
    }

    /// # Panics
    /// At a receipt from a bucket that lacks an earlier receipt's photo.
    pub async fn run(&mut self, ticks: u64) {
        for _ in 0..ticks {
            self.tick += 1;
            CLOCK.set(now() + TICK.as_micros() as u64);
            let mut order = Vec::from_iter(0..self.machines.len());
            self.random.shuffle(&mut order);
            order.retain(|&it| !self.machines[it].is_paused);
            for &index in &order {
                self.beat(index, false);
            }
            for &index in &order {
                let process = self.machines[index].process.as_ref();
                self.check(index, process.and_then(|it| it.proof.errand_of_its_own()))
                    .await;
                if self.has_phones && self.random.usize(..self.machines.len()) == 0 {
                    self.upload(index).await;
                }
            }
            // Old steps are removed in the background.
            tokio::task::yield_now().await;
        }
    }

    pub fn beat(&mut self, index: usize, is_asked: bool) {
        let is_split = (0..2).all(|side| self.machines.iter().any(|it| it.side == side));
        let (machine, tick) = (&mut self.machines[index], self.tick);
        let (Some(process), side) = (&machine.process, machine.side) else {
            return;
        };
        let note = Some((process.proof.note(&process.trail, process.works), u64::MAX));
        let is_due = is_asked || (tick + index as u64).is_multiple_of(SECOND);
        if machine.notes[side] == note && !is_due {
            return;
        }
        if let Some((note, _)) = note.as_ref().filter(|_| machine.notes[side] != note) {
            let note = &note.escape_ascii().to_string()[..24];
            self.history
                .push(format!("{tick}: {index} says {note} on side {side}"));
        }
        if !is_split {
            machine.notes[1 - side] = note.clone();
        }
        machine.notes[side] = note;
        for (ever, told) in self.greatest_ever.iter_mut().zip(&machine.notes) {
            let known = ever.take().into_iter().chain(told.clone().map(|it| it.0));
            *ever = known.max_by_key(|note| note[1..].to_vec());
        }
        let (mut heard, mut silent) = (Vec::new(), Vec::new());
        for (_, other) in self.machines.iter().enumerate().filter(|it| it.0 != index) {
            match other.notes[side].clone().filter(|it| tick < it.1) {
                Some((note, _)) if other.side == side && other.is_running() => heard.push(note),
                note => silent.extend(note.map(|it| it.0)),
            }
        }
        let mut ranked = heard.clone();
        ranked.sort();
        let greatest = BTreeMap::from_iter(ranked.into_iter().map(|note| (note[0], note)));
        let first = self.random.usize(..=heard.len());
        heard.rotate_left(first);
        self.machines[index].process.as_mut().unwrap().peers = Some(Peers {
            noted: heard.len() + silent.len(),
            notes: greatest
                .into_values()
                .chain(heard.into_iter().take(4))
                .collect(),
            has_greatest: true,
            silent: silent.into_iter().max_by_key(|note| note[1..].to_vec()),
            ever: self.greatest_ever[side].clone(),
        });
    }

    async fn check(&mut self, index: usize, errand: Option<Errand>) {
        if errand.is_some() {
            self.beat(index, true);
        }
        self.act(index, errand).await;
    }

    /// The rest of a round, after its exchange of notes.
    pub async fn act(&mut self, index: usize, errand: Option<Errand>) {
        let (machine, now) = (
            &mut self.machines[index],
            self.began + TICK * self.tick as u32,
        );
        let Some(it) = &mut machine.process else {
            return;
        };
        it.proof.set_errand(errand);
        it.proof.hear(it.peers.as_ref(), now).await;
        let look = self.tick >= it.next_look || !it.works || it.proof.is_broken(&it.trail);
        if look {
            it.next_look = self.tick + 2 * SECOND;
        }
        let identity = match &machine.bucket {
            Some(bucket) if look => bucket.shelf().identify().await.ok(),
            _ => it.identity,
        };
        let verdict = match (&machine.bucket, identity) {
            (Some(bucket), Some(identity)) => {
                if it.identity.replace(identity) != Some(identity) {
                    it.trail.close();
                }
                let site = Site {
                    shelf: &bucket.shelf(),
                    trail: &it.trail,
                    identity,
                    lineage: Lineage::Original,
                };
                it.proof
                    .advance(site, it.peers.as_ref(), look, now)
                    .await
                    .ok()
            }
            _ => None,
        };
        (it.works, it.gives_receipts) = (verdict.is_some(), verdict == Some(Ok(())));
        machine.save();
    }

    pub async fn upload(&mut self, index: usize) {
        let machine = &mut self.machines[index];
        let process = machine.process.as_ref().filter(|it| it.gives_receipts);
        let (Some(process), Some(bucket)) = (process, machine.bucket.clone()) else {
            return;
        };
        let (shelf, names) = (bucket.shelf(), (index.to_string(), self.tick.to_string()));
        // An answer must be true whichever store the write has reached.
        let write = shelf.commit(process.identity.unwrap(), &names, None, Vec::new(), &trust);
        let (trail, mut answers) = (process.trail.clone(), Answers::new());
        let mut answer = pin!(trail.answer(write));
        tokio::select! {
            biased;
            outcome = &mut answer => return assert!(outcome.is_err()),
            () = trail.until_written() => {}
        }
        while let Some(errand) = answers.begin_round(&trail, 1) {
            self.check(index, Some(errand)).await;
            let is_refused = !self.giving_receipts().contains(&index);
            let doubt = is_refused.then(|| Cause::Unproven.because(""));
            if let Some(batch) = answers.end_round(doubt.as_ref()) {
                batch.answer(Ok(Vec::new()));
            }
        }
        if answer.await.is_ok() {
            // Each receipt before the last was in the bucket that gave the last.
            if let Some(photo) = self.receipts.last() {
                let is_true = bucket.has(photo).await;
                assert!(
                    is_true,
                    "backend {index} gave a receipt without {photo} at {}",
                    self.tick
                );
            }
            self.receipts.push(layout::key(&names.0, &names.1));
        }
    }
}

impl Machine {
    fn is_running(&self) -> bool {
        self.process.is_some() && !self.is_paused
    }

    fn save(&mut self) {
        let Some(Process { proof, trail, .. }) = &self.process else {
            return;
        };
        if trail.last() != self.disk.own {
            (self.disk.own, self.disk.location) = (trail.last(), Some(self.location));
        }
        self.disk.heard = proof.heard.clone();
    }
}
