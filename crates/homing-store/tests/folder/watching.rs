//! A lone backend's watch over a folder that comes and goes.

use std::fs;
use std::path::{Path, PathBuf};
use std::process::Command;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::sync::{Arc, Weak};
use std::time::Duration;

use homing_store::{Cause, Condition, Fleet, Location, Peers, PhotoStore, StoreError};
use parking_lot::Mutex;

use crate::{count, new_store, send, until};

struct Alone(
    Weak<AtomicBool>,
    Arc<Mutex<Option<Condition>>>,
    Arc<Mutex<Notes>>,
);

#[derive(Default)]
struct Notes {
    own: Vec<u8>,
    heard: Vec<Vec<u8>>,
    /// Its own note as the balancers have it. They get it only in an exchange, which is slow.
    given: Vec<u8>,
}

impl Fleet for Alone {
    fn set_note(&self, note: &[u8]) {
        self.2.lock().own = note.into();
    }

    fn peers(&self) -> Option<Peers> {
        Some(Peers {
            has_greatest: true,
            notes: self.2.lock().heard.clone(),
            ..Peers::default()
        })
    }

    async fn exchange_notes(&self) {
        let own = self.2.lock().own.clone();
        tokio::time::sleep(Duration::from_millis(50)).await;
        self.2.lock().given = own;
    }

    fn set_impaired(&self, impaired: bool) {
        self.0.upgrade().inspect(|it| it.store(impaired, Relaxed));
    }

    fn is_any_impaired(&self) -> bool {
        true
    }

    fn review(&self, condition: Condition) -> bool {
        *self.1.lock() = Some(condition);
        false
    }

    fn is_gone(&self) -> bool {
        self.0.strong_count() == 0
    }
}

struct Backend {
    store: PhotoStore,
    is_impaired: Arc<AtomicBool>,
    condition: Arc<Mutex<Option<Condition>>>,
    notes: Arc<Mutex<Notes>>,
}

impl Backend {
    fn start(root: &Path) -> Self {
        Self::start_with(root, None)
    }

    fn start_with(root: &Path, state: Option<&Path>) -> Self {
        Self::start_beside(root, state, Vec::new())
    }

    fn start_beside(root: &Path, state: Option<&Path>, heard: Vec<Vec<u8>>) -> Self {
        let store = PhotoStore::new(Location::Folder(root.into())).unwrap();
        let notes = Arc::new(Mutex::new(Notes {
            heard,
            ..Notes::default()
        }));
        let (is_impaired, condition) = (Arc::default(), Arc::default());
        let fleet = Alone(
            Arc::downgrade(&is_impaired),
            Arc::clone(&condition),
            notes.clone(),
        );
        store.watch(fleet, state.map(Into::into));
        Self {
            store,
            is_impaired,
            condition,
            notes,
        }
    }

    async fn becomes(&self, cause: Option<Cause>) {
        let condition = cause.map_or(Condition::Prompt, |_| Condition::Failing);
        until(&format!("{cause:?}"), || {
            self.store.trouble().map(|trouble| trouble.cause) == cause
                && self.is_impaired.load(Relaxed) == cause.is_some()
                && *self.condition.lock() == Some(condition)
        })
        .await;
    }
}

fn run(program: &str, arguments: &[&Path]) {
    assert!(
        Command::new(program)
            .args(arguments)
            .status()
            .unwrap()
            .success()
    );
}

#[tokio::test]
async fn a_backend_makes_no_store_and_takes_to_one_that_is_mounted_later() {
    let (mount, (store, _)) = (tempfile::tempdir().unwrap(), new_store());
    let backend = Backend::start(mount.path());
    backend.becomes(Some(Cause::Missing)).await;
    assert_eq!(count(&mount), 0);
    let (away, mounted) = (store.path().join("v1"), mount.path().join("v1"));
    for delivery in ["1", "2"] {
        fs::rename(&away, &mounted).unwrap();
        backend.becomes(None).await;
        send(&backend.store, "ann", delivery, b"parcel")
            .await
            .unwrap();
        fs::rename(&mounted, &away).unwrap();
        backend.becomes(Some(Cause::Missing)).await;
    }
}

#[tokio::test]
async fn a_store_is_ready_only_once_the_balancers_can_tell_a_newcomer_so() {
    let (root, _) = new_store();
    let backend = Backend::start(root.path());
    until("the store", || backend.store.trouble().is_none()).await;
    let newcomer = Peers {
        has_greatest: true,
        notes: vec![backend.notes.lock().given.clone()],
        ..Peers::default()
    };
    assert!(!newcomer.shows_none_proven());
}

#[tokio::test]
async fn a_copy_is_no_store_until_an_operator_says_so() {
    let ((root, _), copy) = (new_store(), tempfile::tempdir().unwrap());
    run("cp", &["-a".as_ref(), &root.path().join("v1"), copy.path()]);
    let backend = Backend::start(copy.path());
    backend.becomes(Some(Cause::Unproven)).await;
    PhotoStore::create(Location::Folder(copy.path().into()))
        .await
        .unwrap();
    backend.becomes(None).await;
}

#[tokio::test]
async fn a_copy_that_takes_the_place_of_a_running_backends_store_gives_no_receipt() {
    let (root, _) = new_store();
    let backend = Backend::start(root.path());
    backend.becomes(None).await;
    let [live, copy, old] = ["v1", "copy", "old"].map(|name| root.path().join(name));
    copy_in_use(&live, &copy);
    fs::rename(&live, old).unwrap();
    fs::rename(copy, live).unwrap();
    send(&backend.store, "ann", "1", b"parcel")
        .await
        .unwrap_err();
    backend.becomes(Some(Cause::Unproven)).await;
}

#[tokio::test]
async fn a_lone_backend_gives_no_receipt_from_a_snapshot_or_a_new_store_until_an_operator_says_so()
{
    for is_snapshot in [true, false] {
        let ((root, _), state) = (new_store(), tempfile::tempdir().unwrap());
        let start = || Backend::start_with(root.path(), Some(state.path()));
        let [checks, snapshot] = ["v1/checks", "snapshot"].map(|it| root.path().join(it));
        start().becomes(None).await;
        copy_in_use(&checks, &snapshot);
        start().becomes(None).await;
        // The folder keeps its inode, as it does in a snapshot of its whole disk.
        fs::remove_dir_all(&checks).unwrap();
        if is_snapshot {
            fs::rename(&snapshot, &checks).unwrap();
        }
        let backend = start();
        backend.becomes(Some(Cause::Unproven)).await;
        PhotoStore::create(Location::Folder(root.path().into()))
            .await
            .unwrap();
        backend.becomes(None).await;
        start().becomes(None).await;
    }
}

#[tokio::test]
async fn an_old_or_damaged_state_shuts_no_backend_out() {
    let ((root, _), state) = (new_store(), tempfile::tempdir().unwrap());
    let file = state.path().join("photo-store");
    let start = async |root: &Path| {
        Backend::start_with(root, Some(state.path()))
            .becomes(None)
            .await
    };
    start(root.path()).await;
    let old = fs::read(&file).unwrap();
    start(root.path()).await;
    for contents in [&old[..], b"\xff", b"", &old[..30]] {
        fs::write(&file, contents).unwrap();
        start(root.path()).await;
    }
}

#[tokio::test]
async fn a_backend_knows_its_store_by_what_it_holds_and_not_by_its_path() {
    let ((root, _), (other, _), state) = (new_store(), new_store(), tempfile::tempdir().unwrap());
    let start = |root: &Path| Backend::start_with(root, Some(state.path()));
    start(root.path()).becomes(None).await;
    start(&root.path().join("v1/..")).becomes(None).await;
    let backend = start(other.path());
    backend.becomes(Some(Cause::Unproven)).await;
    create(other.path()).await;
    backend.becomes(None).await;
}

#[tokio::test]
async fn a_note_of_release_0_2_about_another_place_counts_unless_the_store_was_used_since() {
    for (is_old_release, is_used_since) in [(true, true), (true, false), (false, true)] {
        let ((root, _), state) = (new_store(), tempfile::tempdir().unwrap());
        let trail = if is_old_release {
            "0123456789ab"
        } else {
            "b0c4efffffc7"
        }
        .repeat(2);
        let now = std::time::UNIX_EPOCH.elapsed().unwrap().as_micros();
        let note = format!("{trail} {} /elsewhere", now + 1);
        fs::write(state.path().join("photo-store"), note).unwrap();
        if is_used_since {
            Backend::start_with(root.path(), None).becomes(None).await;
        }
        let store = PhotoStore::connect(Location::Folder(root.path().into()));
        let checked = store.await.unwrap().check_memory(state.path().into()).await;
        assert_eq!(checked.is_ok(), is_old_release && is_used_since);
        let backend = Backend::start_with(root.path(), Some(state.path()));
        backend
            .becomes(checked.err().map(|_| Cause::Unproven))
            .await;
    }
}

async fn create(root: &Path) {
    PhotoStore::create(Location::Folder(root.into()))
        .await
        .unwrap();
}

#[tokio::test]
async fn a_store_that_goes_back_by_one_photo_gives_no_answer_until_an_operator_accepts_it() {
    for restarts in [false, true] {
        let ((root, _), state) = (new_store(), tempfile::tempdir().unwrap());
        let start = || Backend::start_with(root.path(), Some(state.path()));
        let [checks, snapshot] = ["v1/checks", "snapshot"].map(|it| root.path().join(it));
        let mut backend = start();
        backend.becomes(None).await;
        copy_in_use(&checks, &snapshot);
        send(&backend.store, "ann", "1", b"parcel").await.unwrap();
        // The folder keeps its inode, as it does when a whole disk is rolled back.
        fs::rename(&checks, root.path().join("later")).unwrap();
        run("cp", &["-aT".as_ref(), &snapshot, &checks]);
        fs::remove_file(backend.store.path("ann", "1")).unwrap();
        if restarts {
            backend = start();
        }
        let second = send(&backend.store, "ann", "1", b"another").await;
        assert!(matches!(second, Err(StoreError::Io(_))), "{second:?}");
        let is_taken = backend.store.path("ann", "1").exists();
        assert!(!is_taken, "an import would find the photo's place taken");
        backend.becomes(Some(Cause::Unproven)).await;
        let reason = backend.store.trouble().unwrap().detail;
        assert!(reason.contains("homing photos create"), "{reason}");
        backend.store.marks("revoked").await.unwrap_err();
        create(root.path()).await;
        backend.becomes(None).await;
        send(&backend.store, "ann", "2", b"parcel").await.unwrap();
    }
}

#[tokio::test]
async fn the_last_releases_note_leads_to_its_store_and_to_no_older_one() {
    for (step_in_store, verdict) in [
        (1_799_000_060_000_000_u64, None),
        (1_799_000_000_000_000, Some(Cause::Unproven)),
    ] {
        let ((root, _), state) = (new_store(), tempfile::tempdir().unwrap());
        let trail = "5f1c0e9a7b3d2c4e6a8b0d1f";
        let note = format!("{trail} 1799000060000000 {}", root.path().display());
        fs::write(state.path().join("photo-store"), note).unwrap();
        let steps = root.path().join("v1/checks").join(trail);
        fs::create_dir_all(&steps).unwrap();
        fs::write(steps.join(step_in_store.to_string()), "").unwrap();
        Backend::start_with(root.path(), Some(state.path()))
            .becomes(verdict)
            .await;
    }
}

#[tokio::test]
async fn a_backend_that_cannot_read_what_it_remembers_waits_until_it_can() {
    let ((root, _), state) = (new_store(), tempfile::tempdir().unwrap());
    let note = state.path().join("photo-store");
    fs::create_dir(&note).unwrap();
    let backend = Backend::start_with(root.path(), Some(state.path()));
    backend.becomes(Some(Cause::Failed)).await;
    fs::remove_dir(&note).unwrap();
    backend.becomes(None).await;
}

#[tokio::test]
async fn a_backend_that_cannot_read_what_it_remembers_holds_no_other_up() {
    for cause in [Cause::Failed, Cause::Stalled] {
        let ((root, _), state) = (new_store(), tempfile::tempdir().unwrap());
        let note = state.path().join("photo-store");
        run(
            if cause == Cause::Failed {
                "mkdir"
            } else {
                "mkfifo"
            },
            &[&note],
        );
        let backend = Backend::start_with(root.path(), Some(state.path()));
        backend.becomes(Some(cause)).await;
        let heard = vec![backend.notes.lock().own.clone()];
        Backend::start_beside(root.path(), None, heard)
            .becomes(None)
            .await;
        // Ends the read of the pipe.
        _ = fs::write(&note, "");
    }
}

#[tokio::test]
async fn a_copy_whose_label_has_yet_to_arrive_is_no_store() {
    let ((root, _), state) = (new_store(), tempfile::tempdir().unwrap());
    let (start, copy) = (
        |root| Backend::start_with(root, Some(state.path())),
        tempfile::tempdir().unwrap(),
    );
    start(root.path()).becomes(None).await;
    copy_in_use(root.path(), copy.path());
    fs::remove_file(copy.path().join("v1/label")).unwrap();
    let backend = start(copy.path());
    backend.becomes(Some(Cause::Unproven)).await;
    create(copy.path()).await;
    backend.becomes(None).await;
}

#[tokio::test]
async fn neither_a_check_nor_a_newcomer_labels_a_copy_of_a_created_store() {
    let ((root, _), copy) = (new_store(), tempfile::tempdir().unwrap());
    create(root.path()).await;
    copy_in_use(root.path(), copy.path());
    fs::remove_file(copy.path().join("v1/label")).unwrap();
    let tool = PhotoStore::connect(Location::Folder(copy.path().into())).await;
    tool.unwrap().check_copy().await.unwrap_err();
    Backend::start(copy.path())
        .becomes(Some(Cause::Unproven))
        .await;
    assert!(!copy.path().join("v1/label").exists());
}

#[tokio::test]
async fn a_folder_with_no_label_is_labelled_only_by_a_backend_that_has_heard_of_no_other() {
    let ((root, _), (bare, _)) = (new_store(), new_store());
    let (first, label) = (Backend::start(root.path()), bare.path().join("v1/label"));
    first.becomes(None).await;
    fs::remove_file(&label).unwrap();
    let tool = PhotoStore::connect(Location::Folder(bare.path().into())).await;
    tool.unwrap().check_copy().await.unwrap();
    let heard = vec![first.notes.lock().own.clone()];
    let newcomer = Backend::start_beside(bare.path(), None, heard);
    newcomer.becomes(Some(Cause::Unproven)).await;
    assert!(!label.exists());
    Backend::start(bare.path()).becomes(None).await;
    assert!(label.exists());
}

/// A new disk can give `v1/photos` its old inode number, so that the copied label fits.
#[tokio::test]
async fn a_copy_whose_label_fits_is_not_used_or_written_to_until_it_is_accepted() {
    use std::os::unix::fs::MetadataExt;
    let ((root, _), state) = (new_store(), tempfile::tempdir().unwrap());
    create(root.path()).await;
    let start = |root| Backend::start_with(root, Some(state.path()));
    let first = start(root.path());
    first.becomes(None).await;
    drop(first);
    let copy = tempfile::tempdir().unwrap();
    let v1 = copy.path().join("v1");
    fs::create_dir_all(v1.join("photos")).unwrap();
    let photos = fs::metadata(v1.join("photos")).unwrap();
    let backend = start(copy.path());
    backend.becomes(Some(Cause::Unproven)).await;
    assert_eq!(count(&v1), 1);
    // A file system that keeps no time of birth has only the inode to go by.
    if photos.created().is_ok() {
        fs::write(v1.join("label"), format!("inode {}\n", photos.ino())).unwrap();
        copy_in_use(&root.path().join("v1/checks"), &v1.join("checks"));
        tokio::time::sleep(std::time::Duration::from_secs(5)).await;
        assert_eq!(backend.store.trouble().unwrap().cause, Cause::Unproven);
        assert_eq!(count(&v1), 3);
    }
    create(copy.path()).await;
    backend.becomes(None).await;
}

#[tokio::test]
async fn a_store_that_takes_no_write_impairs_its_backend_until_it_does() {
    let (root, _) = new_store();
    let backend = Backend::start(root.path());
    backend.becomes(None).await;
    let incoming = root.path().join("v1/incoming");
    fs::remove_dir_all(&incoming).unwrap();
    fs::write(&incoming, "").unwrap();
    send(&backend.store, "ann", "1", b"parcel")
        .await
        .unwrap_err();
    backend.becomes(Some(Cause::Failed)).await;
    fs::remove_file(&incoming).unwrap();
    fs::create_dir(&incoming).unwrap();
    backend.becomes(None).await;
    until("the trial to leave its room to photos", || {
        let mut checks = fs::read_dir(root.path().join("v1/checks")).unwrap();
        checks.all(|it| !it.unwrap().path().join("trial").exists())
    })
    .await;
}

#[tokio::test]
async fn a_store_that_does_not_answer_impairs_its_backend_until_it_does() {
    let (root, _) = new_store();
    // Opening a pipe waits for its other end, as opening a file on a hung mount waits for the server.
    let label: PathBuf = root.path().join("v1/label");
    let text = fs::read(&label).unwrap();
    fs::remove_file(&label).unwrap();
    run("mkfifo", &[&label]);
    let backend = Backend::start(root.path());
    backend.becomes(Some(Cause::Stalled)).await;
    fs::write(&label, text).unwrap();
    backend.becomes(None).await;
}

#[tokio::test]
async fn revocations_are_read_from_a_store_that_takes_no_write_unless_it_is_an_older_one() {
    let ((root, _), state) = (new_store(), tempfile::tempdir().unwrap());
    let start = || Backend::start_with(root.path(), Some(state.path()));
    let first = start();
    first.becomes(None).await;
    first.store.mark("revoked", "ann").await.unwrap();
    drop(first);
    let incoming = root.path().join("v1/incoming");
    fs::rename(&incoming, root.path().join("away")).unwrap();
    fs::write(&incoming, "").unwrap();
    let backend = start();
    backend.becomes(Some(Cause::Failed)).await;
    assert_eq!(backend.store.marks("revoked").await.unwrap(), ["ann"]);
    fs::rename(root.path().join("v1/checks"), root.path().join("later")).unwrap();
    backend.store.marks("revoked").await.unwrap_err();
}

#[tokio::test]
async fn no_step_is_taken_in_a_copy_that_stands_in_for_a_moment_so_the_store_is_taken_again() {
    let (root, _) = new_store();
    let backend = Backend::start(root.path());
    backend.becomes(None).await;
    let [live, copy, real] = ["v1", "copy", "real"].map(|name| root.path().join(name));
    copy_in_use(&live, &copy);
    fs::rename(&live, &real).unwrap();
    fs::rename(&copy, &live).unwrap();
    backend.store.mark("revoked", "ann").await.unwrap_err();
    backend.becomes(Some(Cause::Unproven)).await;
    fs::rename(&live, &copy).unwrap();
    fs::rename(&real, &live).unwrap();
    backend.becomes(None).await;
}

/// A trial may end, or a step move on, while it is copied.
fn copy_in_use(from: &Path, to: &Path) {
    let copy = || Command::new("cp").arg("-aT").args([from, to]).status();
    assert!((0..100).any(|_| copy().unwrap().success()));
}
