use std::fs;
use std::io;
use std::path::Path;

use homing_courier::{Name, PhotoStore, Refusal, StoreError};

fn name(text: &str) -> Name {
    text.parse().unwrap()
}

fn put(store: &PhotoStore, driver: &str, delivery: &str, photo: &[u8]) -> Result<(), Refusal> {
    let mut draft = store.begin(&name(driver), &name(delivery)).unwrap();
    let outcome = draft.write(photo).and_then(|()| draft.commit());
    outcome.map_err(|error| error.refusal())
}

fn count(directory: &Path) -> usize {
    fs::read_dir(directory).unwrap().count()
}

#[test]
fn a_version_1_store_opens_whole() {
    let root = tempfile::tempdir().unwrap();
    let driver = root.path().join("v1/photos/Zo%C3%AB_7");
    fs::create_dir_all(&driver).unwrap();
    fs::write(driver.join("2027%2F01-a%2Ejpg"), "parcel").unwrap();

    let store = PhotoStore::open(root.path()).unwrap();
    assert_eq!(
        fs::read(store.path(&name("Zoë_7"), &name("2027/01-a.jpg"))).unwrap(),
        b"parcel"
    );
}

#[test]
fn a_repeat_is_stored_once_and_a_different_photo_is_refused() {
    let root = tempfile::tempdir().unwrap();
    let store = PhotoStore::open(root.path()).unwrap();
    assert_eq!(put(&store, "ann", "1", b"parcel"), Ok(()));
    assert_eq!(put(&store, "ann", "1", b"parcel"), Ok(()));
    for other in ["parcal", "parce", "parcels", ""] {
        assert_eq!(
            put(&store, "ann", "1", other.as_bytes()),
            Err(Refusal::Conflict)
        );
    }
    assert_eq!(put(&store, "bob", "1", b"letter"), Ok(()));
    assert_eq!(
        fs::read(store.path(&name("ann"), &name("1"))).unwrap(),
        b"parcel"
    );
    assert_eq!(count(&root.path().join("v1/photos/ann")), 1);
}

#[test]
fn of_overlapping_uploads_the_first_to_commit_wins() {
    let root = tempfile::tempdir().unwrap();
    let store = PhotoStore::open(root.path()).unwrap();
    let drafts = ["parcel", "parcel", "letter", "parc"].map(|photo| {
        let mut draft = store.begin(&name("ann"), &name("1")).unwrap();
        draft.write(photo.as_bytes()).unwrap();
        draft
    });
    let outcomes = drafts.map(|draft| draft.commit().map_err(|error| error.refusal()));
    assert_eq!(
        outcomes,
        [
            Ok(()),
            Ok(()),
            Err(Refusal::Conflict),
            Err(Refusal::Conflict)
        ]
    );
    assert_eq!(count(&root.path().join("v1/incoming")), 0);
}

#[test]
fn any_name_is_one_file_of_its_own_inside_the_store() {
    let root = tempfile::tempdir().unwrap();
    let store = PhotoStore::open(root.path()).unwrap();
    let longest = "/".repeat(Name::MAX_BYTES);
    let names = [
        ".", "..", "../x", "/x", "%2Fx", "a\0b", "a\nb", " ", &longest,
    ];
    for text in names {
        assert_eq!(put(&store, text, text, text.as_bytes()), Ok(()));
    }
    let drivers = fs::read_dir(root.path().join("v1/photos")).unwrap();
    let files: Vec<_> = drivers
        .map(|driver| count(&driver.unwrap().path()))
        .collect();
    assert_eq!(files, [1; 9]);
}

#[test]
fn opening_removes_leftovers_and_spares_uploads_under_way() {
    let root = tempfile::tempdir().unwrap();
    let store = PhotoStore::open(root.path()).unwrap();
    let draft = store.begin(&name("ann"), &name("1")).unwrap();
    let leftover = root.path().join("v1/incoming/leftover");
    fs::write(&leftover, "half").unwrap();

    PhotoStore::open(root.path()).unwrap();
    assert!(!leftover.exists());
    assert!(!store.path(&name("ann"), &name("1")).exists());
    draft.commit().unwrap();
}

#[test]
fn a_full_disk_has_a_refusal_of_its_own() {
    let error = StoreError::from(io::Error::from(io::ErrorKind::StorageFull));
    assert_eq!(error.refusal(), Refusal::DiskFull);
}

#[test]
fn opening_the_store_again_and_again_costs_no_writer_its_photo() {
    let root = tempfile::tempdir().unwrap();
    let store = PhotoStore::open(root.path()).unwrap();
    let incoming = root.path().join("v1/incoming");
    let name = name("ann");
    let writer = std::thread::spawn(move || {
        for _ in 0..20_000 {
            let _draft = store.begin(&name, &name).unwrap();
            assert_eq!(count(&incoming), 1);
        }
    });
    while !writer.is_finished() {
        PhotoStore::open(root.path()).unwrap();
    }
    writer.join().unwrap();
}
