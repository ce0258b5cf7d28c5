//! Writers race on a model of the weakest service that claims are meant for.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

use futures_util::future::BoxFuture;
use parking_lot::Mutex;

use super::*;
use crate::shelf::trust;

const PHOTO: &str = "photo";

#[derive(Default)]
struct Model {
    /// Each object, and whether a write of it was confirmed. Others show in half of the reads.
    objects: BTreeMap<String, (Bytes, bool)>,
    /// Everything that was ever written at the photo's key.
    photos: BTreeSet<Bytes>,
    receipts: usize,
    is_stormy: bool,
    /// A planted fault: lists miss other writers' confirmed writes too.
    lists_lag: bool,
    /// A write that arrives shows in every read, as it does where creates are refused.
    is_atomic: bool,
    /// From the last, whether each write that is never repeated finds its connection closed.
    hang_ups: Vec<bool>,
    /// How long a photo takes to send.
    upload: Duration,
    /// How many claims have been sent.
    claims: usize,
    /// Writes of the photo's key are refused.
    is_full: bool,
    /// After this many more requests an empty store takes the address.
    replaced_in: Option<u32>,
    /// The photo that the first store then had.
    winner: Option<Bytes>,
    /// From the lowest bit, whether each request reaches the `other` store.
    strays: u64,
    other: BTreeMap<String, (Bytes, bool)>,
}

impl Model {
    fn route<T>(&mut self, act: impl FnOnce(&mut Self) -> T) -> T {
        let strays = self.strays & 1 == 1;
        self.strays >>= 1;
        if !strays {
            return act(self);
        }
        std::mem::swap(&mut self.objects, &mut self.other);
        let answer = act(self);
        std::mem::swap(&mut self.objects, &mut self.other);
        answer
    }
}

/// One writer's view. Its requests still arrive after it has died.
#[derive(Clone)]
struct Client {
    model: Arc<Mutex<Model>>,
    is_dead: Arc<AtomicBool>,
    written: Arc<Mutex<BTreeSet<String>>>,
}

impl Client {
    fn new(model: &Arc<Mutex<Model>>) -> Self {
        Self {
            model: model.clone(),
            is_dead: Arc::default(),
            written: Arc::default(),
        }
    }

    fn one_in(&self, odds: u32) -> bool {
        self.model.lock().is_stormy && fastrand::u32(..odds) == 0
    }

    fn connect(&self) -> io::Result<()> {
        match self.model.lock().hang_ups.pop() {
            Some(true) => Err(io::ErrorKind::ConnectionReset.into()),
            _ => Ok(()),
        }
    }

    async fn travel(&self) {
        let longest_ms = if self.one_in(12) { 20_000 } else { 30 };
        sleep(Duration::from_millis(fastrand::u64(..longest_ms))).await;
    }

    async fn request<T: Send + 'static>(
        &self,
        act: impl FnOnce(&mut Model, bool) -> T + Send + 'static,
    ) -> io::Result<T> {
        if self.is_dead.load(Relaxed) {
            std::future::pending::<()>().await;
        }
        let (client, fails) = (self.clone(), self.one_in(12));
        let arrival = tokio::spawn(async move {
            client.travel().await;
            let mut model = client.model.lock();
            let answer = model.route(|model| act(model, !fails));
            if model.replaced_in == Some(1) {
                model.winner = model.objects.remove(PHOTO).map(|it| it.0);
                model.objects.clear();
            }
            model.replaced_in = model.replaced_in.map(|it| it.saturating_sub(1));
            answer
        });
        if fails {
            return Err(io::ErrorKind::TimedOut.into());
        }
        let answer = arrival.await?;
        self.travel().await;
        Ok(answer)
    }

    /// A write that `may_erase` can, if it fails, take the key's older object with it.
    async fn write(&self, key: &str, bytes: Bytes, may_erase: bool) -> io::Result<()> {
        self.written.lock().insert(key.to_owned());
        let key = key.to_owned();
        self.request(move |model, confirmed| {
            let confirmed = confirmed || model.is_atomic;
            if may_erase && !confirmed && fastrand::bool() {
                model.objects.remove(&key);
                return;
            }
            if key == PHOTO {
                model.photos.insert(bytes.clone());
            }
            let was_confirmed = model.objects.get(&key).is_some_and(|object| object.1);
            model
                .objects
                .insert(key, (bytes, confirmed || was_confirmed));
        })
        .await
    }
}

impl Storage for Client {
    async fn put(&self, key: &str, bytes: PutPayload) -> io::Result<()> {
        match self.put_once(key, bytes.clone()).await {
            Err(_) if fastrand::bool() => self.put_once(key, bytes).await,
            outcome => outcome,
        }
    }

    async fn put_once(&self, key: &str, bytes: PutPayload) -> io::Result<()> {
        self.connect()?;
        let may_erase = bytes.content_length() > 0;
        if may_erase {
            self.model.lock().claims += 1;
            let upload = self.model.lock().upload;
            sleep(upload).await;
        }
        self.write(key, bytes.into(), may_erase).await
    }

    async fn copy(&self, from: &str, to: &str) -> io::Result<()> {
        if self.model.lock().is_full {
            return Err(io::ErrorKind::StorageFull.into());
        }
        let source = self.model.lock().objects.get(from).map(|it| it.1);
        assert_ne!(source, Some(false), "a copy's source may yet be undone");
        let bytes = self.get(from).await?.ok_or(io::ErrorKind::NotFound)?;
        self.write(to, bytes, false).await
    }

    async fn copy_once(&self, from: &str, to: &str) -> io::Result<()> {
        self.connect()?;
        self.written.lock().insert(to.to_owned());
        let (from, to) = (from.to_owned(), to.to_owned());
        let copied = self.request(move |model, confirmed| {
            let object = (
                model.objects.get(&from)?.0.clone(),
                confirmed || model.is_atomic,
            );
            model.objects.insert(to, object);
            Some(())
        });
        copied.await?.ok_or(io::ErrorKind::NotFound.into())
    }

    /// The service ignores the condition.
    async fn create_from(
        &self,
        claim: &str,
        bytes: Option<PutPayload>,
        key: &str,
    ) -> io::Result<bool> {
        // Bytes that are sent land in a store that lacks the claim too.
        let may_be_replaced = self.model.lock().replaced_in.is_some();
        match bytes.filter(|_| may_be_replaced) {
            Some(bytes) => self.write(key, bytes.into(), false).await?,
            None => self.copy(claim, key).await?,
        }
        Ok(true)
    }

    async fn get(&self, key: &str) -> io::Result<Option<Bytes>> {
        let key = key.to_owned();
        self.request(move |model, _| {
            let (bytes, confirmed) = model.objects.get(&key)?;
            (*confirmed || fastrand::bool()).then(|| bytes.clone())
        })
        .await
    }

    async fn relay(&self, from: &str, to: &str) -> io::Result<bool> {
        let Some(bytes) = self.get(from).await? else {
            return Ok(false);
        };
        self.put_once(to, bytes.into()).await.map(|()| true)
    }

    async fn holds(&self, key: &str, bytes: &PutPayload) -> io::Result<Option<bool>> {
        let ours = Bytes::from(bytes.clone());
        Ok(self.get(key).await?.map(|stored| stored == ours))
    }

    async fn delete(&self, key: &str) -> io::Result<()> {
        let key = key.to_owned();
        self.request(move |model, _| _ = model.objects.remove(&key))
            .await
    }

    async fn names(&self, _: &str) -> io::Result<Vec<String>> {
        let own = self.written.clone();
        self.request(move |model, _| {
            let lags = |key: &str| model.lists_lag && !own.lock().contains(key);
            let shows = |key, confirmed| (confirmed && !lags(key)) || fastrand::bool();
            let shown = model.objects.iter().filter(|(key, it)| shows(key, it.1));
            let names = shown.filter_map(|(key, _)| key.strip_prefix("claims/"));
            names.map(String::from).collect()
        })
        .await
    }

    async fn lists_beside(&self, key: &str, bookend: &str) -> io::Result<Option<bool>> {
        let (key, bookend) = (key.to_owned(), bookend.to_owned());
        self.request(move |model, _| {
            let shows = |confirmed| confirmed || fastrand::bool();
            let lists = |key| model.objects.get(key).is_some_and(|it| shows(it.1));
            lists(&bookend).then(|| lists(&key))
        })
        .await
    }
}

async fn store(client: Client, photo: &'static str) -> Result<(), StoreError> {
    let races = match client.model.lock().is_atomic {
        true => Races::CreateIfAbsent,
        false => Races::Claims,
    };
    put(&client, races, PHOTO, "claims", photo.into(), &trust).await?;
    let mut model = client.model.lock();
    model.receipts += 1;
    assert!(
        model.objects[PHOTO].1,
        "a receipt came before the confirmation"
    );
    assert!(model.photos.contains(photo.as_bytes()));
    Ok(())
}

/// One round of a writer of release 0.2.0, which knows no ballots.
async fn store_without_ballots(client: Client, photo: &'static str) -> Result<(), StoreError> {
    let digest = layout::digest([&Bytes::from(photo)]);
    claim_without_ballots(client, &digest, photo.into()).await
}

/// A later round of that writer, in which it takes up the only photo that is claimed.
async fn relay_without_ballots(client: Client) -> Result<(), StoreError> {
    let names = client.names("claims").await?;
    let standing = names.iter().filter(|name| stands(name, &names));
    let photos = standing.filter_map(|name| Some((name.split_once('.')?.0, name)));
    if let [(digest, name)] = Vec::from_iter(BTreeMap::from_iter(photos))[..]
        && let Some(photo) = client.get(&format!("claims/{name}")).await?
    {
        assert!(!photo.is_empty(), "{name} is taken for a photo");
        claim_without_ballots(client, digest, photo).await?;
    }
    Ok(())
}

fn stands(name: &str, names: &[String]) -> bool {
    name.contains('.') && !name.ends_with(VOID) && !names.contains(&format!("{name}{VOID}"))
}

async fn claim_without_ballots(
    client: Client,
    digest: &str,
    photo: Bytes,
) -> Result<(), StoreError> {
    let claim = format!("claims/{digest}.{}", layout::fresh_name());
    client.put_once(&claim, photo.into()).await?;
    let names = client.names("claims").await?;
    let is_rival = |name: &String| stands(name, &names) && !name.starts_with(digest);
    if names.iter().any(is_rival) || client.get(PHOTO).await?.is_some() {
        return Ok(client.put(&(claim + VOID), PutPayload::new()).await?);
    }
    Ok(client.copy(&claim, PHOTO).await?)
}

fn seeded<T>(seed: u64, test: impl Future<Output = T>) -> T {
    fastrand::seed(seed);
    let mut runtime = tokio::runtime::Builder::new_current_thread();
    let runtime = runtime.enable_time().start_paused(true).build();
    runtime.unwrap().block_on(test)
}

/// Up to six writers of three photos race. Requests fail and dawdle, and `deaths` writers die.
async fn storm(lists_lag: bool, deaths: usize) -> Arc<Mutex<Model>> {
    storm_of(store, lists_lag, deaths).await
}

async fn storm_of<W: Future<Output = Result<(), StoreError>> + Send + 'static>(
    store: fn(Client, &'static str) -> W,
    lists_lag: bool,
    deaths: usize,
) -> Arc<Mutex<Model>> {
    let model = Arc::new(Mutex::new(Model {
        is_stormy: true,
        lists_lag,
        ..Model::default()
    }));
    let mut writers = Vec::new();
    for number in 0..fastrand::usize(2..=6) {
        let (client, photo) = (Client::new(&model), ["a", "b", "c"][fastrand::usize(..3)]);
        let is_dead = client.is_dead.clone();
        writers.push(tokio::spawn(store(client, photo)));
        sleep(Duration::from_millis(fastrand::u64(..40))).await;
        if number < deaths {
            tokio::spawn(async move {
                sleep(Duration::from_millis(fastrand::u64(..200))).await;
                is_dead.store(true, Relaxed);
            });
        }
    }
    sleep(Duration::from_secs(3600)).await;
    for writer in writers.into_iter().filter(|writer| writer.is_finished()) {
        _ = writer.await.expect("the writer's own checks hold");
    }
    model.lock().is_stormy = false;
    model
}

#[test]
fn only_one_photo_is_ever_written_however_writers_race_fail_and_die() {
    let mut decided = 0;
    for seed in 0..20_000 {
        let model = seeded(seed, storm(false, seed as usize % 5));
        let model = model.lock();
        let photos = model.photos.len();
        assert!(photos <= 1, "seed {seed}");
        assert!(
            model.receipts == 0 || model.objects.contains_key(PHOTO),
            "seed {seed}"
        );
        decided += photos;
    }
    assert!(decided > 10_000, "only {decided} races had a winner");
}

#[test]
fn a_service_that_ignores_create_if_absent_is_sent_one_photo_though_claims_are_deleted() {
    async fn on_condition(client: Client, photo: &'static str) -> Result<(), StoreError> {
        client.model.lock().is_atomic = true;
        store(client, photo).await
    }
    for seed in 0..10_000 {
        seeded(seed, async {
            let model = storm_of(on_condition, false, seed as usize % 5).await;
            let last = on_condition(Client::new(&model), "d").await;
            assert!(!matches!(last, Err(StoreError::Io(_))), "seed {seed}");
            let model = model.lock();
            assert_eq!(model.photos.len(), 1, "seed {seed}");
            assert_eq!(Vec::from_iter(model.objects.keys()), [PHOTO], "seed {seed}");
        });
    }
}

#[test]
fn a_repeat_that_fails_leaves_the_photo_in_place() {
    for seed in 0..1000 {
        seeded(seed, async {
            let model = Arc::<Mutex<Model>>::default();
            store(Client::new(&model), "a").await.unwrap();
            model.lock().is_stormy = true;
            _ = store(Client::new(&model), "a").await;
            sleep(Duration::from_secs(60)).await;
            assert_eq!(
                model.lock().objects.get(PHOTO),
                Some(&("a".into(), true)),
                "seed {seed}"
            );
        });
    }
}

#[test]
fn the_model_shows_two_photos_on_a_service_whose_lists_lag() {
    let has_two = |seed| seeded(seed, storm(true, 0)).lock().photos.len() > 1;
    assert!((0..1000).any(has_two));
}

#[test]
fn only_one_photo_is_ever_written_while_a_fleet_is_upgraded() {
    async fn either(client: Client, photo: &'static str) -> Result<(), StoreError> {
        match fastrand::bool() {
            true => store(client, photo).await,
            false => {
                store_without_ballots(client.clone(), photo).await?;
                relay_without_ballots(client).await
            }
        }
    }
    let mut decided = 0;
    for seed in 0..20_000 {
        let model = seeded(seed, storm_of(either, false, seed as usize % 3));
        let photos = model.lock().photos.len();
        assert!(photos <= 1, "seed {seed}");
        decided += photos;
    }
    assert!(decided > 10_000, "only {decided} races had a winner");
}

#[test]
fn a_dead_writers_claim_with_no_ballot_is_carried_on() {
    seeded(0, async {
        let model = Arc::<Mutex<Model>>::default();
        store_without_ballots(Client::new(&model), "a")
            .await
            .unwrap();
        model.lock().objects.remove(PHOTO);
        let second = store(Client::new(&model), "b").await;
        assert!(matches!(second, Err(StoreError::Conflict)));
        let objects = &model.lock().objects;
        assert_eq!(objects[PHOTO].0, "a");
        // Two spellings would be two photos to such a writer.
        let digests = objects
            .keys()
            .filter_map(|key| Some(key.split_once('.')?.0));
        assert_eq!(BTreeSet::from_iter(digests).len(), 1);
    });
}

#[test]
fn the_longest_names_leave_room_for_a_prefix_in_garages_479_bytes() {
    seeded(0, async {
        let model = storm(false, 0).await;
        let name = "\u{444}".repeat(32);
        let parent = layout::under(layout::CLAIMS, &name, &name);
        let longest = model.lock().objects.keys().map(String::len).max().unwrap();
        assert!(longest - "claims/".len() <= longest_name().len());
        assert!(
            "a-prefix-of-up-to-29-letters/".len() + parent.len() + 1 + longest_name().len() <= 479
        );
    });
}

#[test]
fn after_any_number_of_deaths_another_photo_gets_a_final_answer() {
    for seed in 0..10_000 {
        seeded(seed, async {
            let model = storm(false, 1 + seed as usize / 5000 * (1 + seed as usize % 5)).await;
            // A write that failed but arrived has spread by now.
            (model.lock().objects.values_mut()).for_each(|object| object.1 = true);
            let outcome = store(Client::new(&model), "d").await;
            assert!(!matches!(outcome, Err(StoreError::Io(_))), "seed {seed}");
            assert_eq!(model.lock().photos.len(), 1, "seed {seed}");
        });
    }
}

#[test]
fn a_photo_whose_claims_were_deleted_is_not_overwritten() {
    seeded(0, async {
        let model = Arc::<Mutex<Model>>::default();
        store(Client::new(&model), "a").await.unwrap();
        model.lock().objects.retain(|key, _| key == PHOTO);
        let second = store(Client::new(&model), "b").await;
        assert!(matches!(second, Err(StoreError::Conflict)));
        store(Client::new(&model), "a").await.unwrap();
    });
}

/// Any four of a rival's first 16 requests, or fewer, reach an empty store.
fn expect_strays_to_overwrite_nothing(keeps_claims: bool) {
    for strays in (0..1 << 16).filter(|it: &u64| it.count_ones() <= 4) {
        seeded(strays, async {
            let model = Arc::<Mutex<Model>>::default();
            store(Client::new(&model), "a").await.unwrap();
            sleep(Duration::from_secs(1)).await;
            (model.lock().objects).retain(|key, _| keeps_claims || key == PHOTO);
            model.lock().strays = strays;
            let client = Client::new(&model);
            let second = put(&client, Races::Claims, PHOTO, "claims", "b".into(), &trust).await;
            assert_eq!(model.lock().objects[PHOTO].0, "a", "{strays:b}");
            assert!(second.is_err(), "{strays:b}");
        });
    }
}

#[test]
fn stray_requests_overwrite_no_photo_that_has_its_claims() {
    expect_strays_to_overwrite_nothing(true);
}

#[test]
fn stray_requests_overwrite_no_photo_whose_claims_were_deleted() {
    expect_strays_to_overwrite_nothing(false);
}

#[test]
fn a_stray_list_hides_no_vote_for_a_chosen_photo() {
    for seed in 0..200 {
        seeded(seed, async {
            let model = Arc::<Mutex<Model>>::default();
            store(Client::new(&model), "a").await.unwrap();
            sleep(Duration::from_secs(1)).await;
            model.lock().objects.remove(PHOTO);
            model.lock().strays = 1 << (seed % 10);
            _ = store(Client::new(&model), "b").await;
            assert_eq!(model.lock().photos.len(), 1, "seed {seed}");
        });
    }
}

#[test]
fn a_claim_that_strays_is_sent_again() {
    seeded(0, async {
        let model = Arc::new(Mutex::new(Model {
            strays: 0b100,
            ..Model::default()
        }));
        store(Client::new(&model), "a").await.unwrap();
        assert!(model.lock().other.values().any(|it| it.0 == "a"));
    });
}

#[test]
fn no_other_photo_lies_between_a_photo_and_its_bookend() {
    let ends = ["", ".", "-", "0", "1", "9", "A", "Z", "_", "a", "z"];
    let names = ends.iter().flat_map(|a| ends.map(|b| format!("{a}{b}")));
    let keys = Vec::from_iter(names.skip(1).map(|it| layout::key("ann", &it)));
    for key in &keys {
        let listed = key.clone()..format!("{key}{}z", layout::BOOKEND);
        for other in &keys {
            assert_eq!(listed.contains(other), other == key, "{key} {other}");
        }
    }
}

#[test]
fn no_claim_that_was_copied_is_deleted() {
    seeded(0, async {
        let model = Arc::<Mutex<Model>>::default();
        for _ in 0..5 {
            store(Client::new(&model), "a").await.unwrap();
        }
        sleep(Duration::from_secs(1)).await;
        let copies = model
            .lock()
            .objects
            .values()
            .filter(|it| it.0 == "a")
            .count();
        assert_eq!(copies, 6);
    });
}

#[test]
fn a_closed_connection_costs_a_ballot_and_not_the_photo() {
    for (hang_ups, is_stored) in [
        (vec![true], true),
        (vec![true, false], true),
        (vec![true; 100], false),
    ] {
        let model = Arc::new(Mutex::new(Model {
            hang_ups,
            ..Model::default()
        }));
        let outcome = seeded(0, store(Client::new(&model), "a"));
        let is_reset = |it: &io::Error| it.kind() == io::ErrorKind::ConnectionReset;
        assert_eq!(outcome.is_ok(), is_stored);
        assert!(is_stored || matches!(outcome, Err(StoreError::Io(error)) if is_reset(&error)));
    }
}

#[test]
fn writers_that_race_over_a_slow_link_send_one_claim_each() {
    for seed in 0..4000 {
        seeded(seed, async {
            let model = Arc::new(Mutex::new(Model {
                is_atomic: seed % 2 == 0,
                upload: Duration::from_secs(5),
                ..Model::default()
            }));
            let second = ["a", "b"][seed as usize / 2 % 2];
            let first = tokio::spawn(store(Client::new(&model), "a"));
            sleep(Duration::from_millis(fastrand::u64(..5000))).await;
            let outcomes = [
                store(Client::new(&model), second).await,
                first.await.unwrap(),
            ];
            let is_final = |it: &Result<_, _>| !matches!(it, Err(StoreError::Io(_)));
            assert!(outcomes.iter().all(is_final), "seed {seed}");
            let model = model.lock();
            assert_eq!(
                model.receipts,
                1 + usize::from(second == "a"),
                "seed {seed}"
            );
            assert!(model.claims <= 2, "seed {seed}: {} claims", model.claims);
        });
    }
}

#[test]
fn a_photo_that_cannot_be_put_in_place_is_claimed_once_however_often_it_is_tried() {
    for (is_atomic, last) in [(false, "a"), (false, "b"), (true, "a"), (true, "b")] {
        seeded(0, async {
            let model = Arc::new(Mutex::new(Model {
                is_atomic,
                is_full: true,
                ..Model::default()
            }));
            for photo in ["a", "a", "b", "a"] {
                let outcome = store(Client::new(&model), photo).await;
                assert!(matches!(outcome, Err(StoreError::Io(_))));
            }
            model.lock().is_full = false;
            let outcome = store(Client::new(&model), last).await;
            assert_eq!(outcome.is_ok(), last == "a");
            let model = model.lock();
            assert_eq!(model.objects[PHOTO].0, "a");
            assert_eq!(model.claims, 1);
        });
    }
}

#[test]
fn a_store_that_takes_the_address_during_a_race_gets_nothing_that_displaces_the_winner() {
    async fn write(client: Client, races: Races, photo: &'static str) {
        let confirm = || -> BoxFuture<'_, _> {
            Box::pin(async {
                match client
                    .request(|model, _| model.replaced_in == Some(0))
                    .await?
                {
                    true => Err(io::ErrorKind::Other.into()),
                    false => Ok(()),
                }
            })
        };
        _ = put(&client, races, PHOTO, "claims", photo.into(), &confirm).await;
    }
    async fn has_a_winner(seed: u64) -> bool {
        let races = [Races::Claims, Races::CreateIfAbsent][seed as usize % 2];
        let model = Arc::new(Mutex::new(Model {
            is_stormy: true,
            is_atomic: races == Races::CreateIfAbsent,
            replaced_in: Some(fastrand::u32(1..50)),
            ..Model::default()
        }));
        for photo in ["a", "b", "c"] {
            tokio::spawn(write(Client::new(&model), races, photo));
            sleep(Duration::from_millis(fastrand::u64(..200))).await;
        }
        sleep(Duration::from_secs(3600)).await;
        let Some(winner) = model.lock().winner.take() else {
            return false;
        };
        model.lock().is_stormy = false;
        let client = Client::new(&model);
        let imported = put(&client, races, PHOTO, "claims", winner.into(), &trust).await;
        assert!(imported.is_ok(), "seed {seed}: {imported:?}");
        true
    }
    let decided = (0..10_000)
        .filter(|&it| seeded(it, has_a_winner(it)))
        .count();
    assert!(decided > 1000, "only {decided} races had a winner");
}
