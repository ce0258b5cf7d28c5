//! A command that exits with 0 has left nothing out.

use std::fs;
use std::os::unix::fs::{MetadataExt, symlink};
use std::path::Path;
use std::process::Command;
use std::time::{Duration, UNIX_EPOCH};

use homing_courier::{PhotoStore, StoreError};
use tempfile::TempDir;

use super::{copy, output, phone, release, upload};
use crate::support::{Fleet, Role, until};

/// A new fleet's folder, with the first release's three photos in `old`.
async fn beside_an_old_store() -> TempDir {
    let dir = TempDir::new().unwrap();
    output(dir.path(), &["init"], 0).await;
    copy(&release().join("photos"), &dir.path().join("old"));
    dir
}

fn write(dir: &Path, file: &str, contents: &str) {
    fs::create_dir_all(dir.join(file).parent().unwrap()).unwrap();
    fs::write(dir.join(file), contents).unwrap();
}

#[tokio::test]
async fn a_photo_that_cannot_be_reached_fails_a_migration_and_an_import_of_the_rest() {
    let dir = beside_an_old_store().await;
    let dir = dir.path();
    symlink("/an/unmounted/disk", dir.join("old/v1/photos/bob")).unwrap();
    let report = output(dir, &["photos", "import", "old"], 2).await;
    assert!(report.contains("3 imported, 0 already there, 0 in conflict, 1 failed"));
    assert!(report.contains("v1/photos/bob"), "{report}");
    let refusal = output(dir, &["photos", "create", "--set=courier.photos=old"], 2).await;
    assert!(refusal.contains("v1/photos/bob"), "{refusal}");
    let refusal = output(dir, &["photos", "list", "--set=courier.photos=old"], 2).await;
    assert!(refusal.contains("has not finished"), "{refusal}");
}

#[tokio::test]
async fn an_import_names_a_misnamed_photo_and_passes_over_a_file_managers_litter() {
    let dir = beside_an_old_store().await;
    let dir = dir.path();
    write(dir, "old/v1/photos/ann/.DS_Store", "");
    write(dir, "old/v1/photos/ann/parcel-1!0-0123456789abcdef", "");
    output(dir, &["photos", "import", "old"], 0).await;
    write(dir, "old/v1/photos/ann/2027%2f01", "a lower-case escape");
    let report = output(dir, &["photos", "import", "old"], 2).await;
    assert!(report.contains("2027%2f01: it is not named"), "{report}");
}

#[tokio::test]
async fn an_import_carries_revocations_and_photos_that_were_set_aside() {
    let dir = beside_an_old_store().await;
    let dir = dir.path();
    let kept = [
        ("v1/marks/revoked/mallory.17.99", ""),
        ("v1/conflicts/ann/parcel-1/0123", "a rival"),
    ];
    for (key, contents) in kept {
        write(&dir.join("old"), key, contents);
    }
    for _ in 0..2 {
        let report = output(dir, &["photos", "import", "old"], 0).await;
        let stored = fs::read_to_string(dir.join("photos").join(kept[1].0));
        assert_eq!(stored.unwrap(), kept[1].1);
        let store = PhotoStore::open(&dir.join("photos")).unwrap();
        let outcome = store.put("mallory", "1", "parcel".into()).await;
        assert!(matches!(outcome, Err(StoreError::Revoked)), "{outcome:?}");
        assert!(report.contains("1 revocations or lifts, and 1 photos"));
    }
}

/// Root first gives the store away, as a service's would be. Any other user can only keep it.
#[tokio::test]
async fn what_an_import_or_a_create_makes_belongs_to_the_stores_owner() {
    let dir = beside_an_old_store().await;
    let (dir, store) = (dir.path(), dir.path().join("photos"));
    let mut owner = store.metadata().unwrap().uid();
    if owner == 0 {
        let given = Command::new("chown")
            .args(["-R", "4242"])
            .arg(&store)
            .status();
        assert!(given.unwrap().success());
        owner = 4242;
    }
    output(dir, &["photos", "import", "old"], 0).await;
    output(dir, &["photos", "create"], 0).await;
    let mut find = Command::new("find");
    find.arg(&store).args(["!", "-uid", &owner.to_string()]);
    assert_eq!(
        String::from_utf8(find.output().unwrap().stdout).unwrap(),
        ""
    );
}

#[tokio::test]
async fn a_store_that_is_created_in_a_users_empty_folder_is_that_users() {
    let dir = TempDir::new().unwrap();
    output(dir.path(), &["init"], 0).await;
    for (volume, store) in [("a", "a"), ("b", "b/below")] {
        let volume = dir.path().join(volume);
        fs::create_dir(&volume).unwrap();
        // Only root can give the folder away.
        _ = std::os::unix::fs::chown(&volume, Some(4242), None);
        let set = format!("--set=courier.photos={store}");
        output(dir.path(), &["photos", &set, "create"], 0).await;
        let owner = volume.metadata().unwrap().uid().to_string();
        let others = Command::new("find")
            .arg(&volume)
            .args(["!", "-uid", &owner])
            .output();
        assert_eq!(String::from_utf8(others.unwrap().stdout).unwrap(), "");
    }
}

#[tokio::test]
async fn a_listing_since_a_time_applies_its_offset() {
    let dir = TempDir::new().unwrap();
    output(dir.path(), &["init"], 0).await;
    write(dir.path(), "old/v1/photos/ann/1", "parcel");
    let noon = UNIX_EPOCH + Duration::from_secs(12 * 3600);
    let photo = fs::File::open(dir.path().join("old/v1/photos/ann/1")).unwrap();
    photo.set_modified(noon).unwrap();
    output(dir.path(), &["photos", "import", "old"], 0).await;
    for (since, photos) in [
        ("1970-01-01T12:50:00.944+01:00", 1),
        ("1970-01-01T13:10:00+01:00", 0),
        ("1970-01-01T06:50:00-05:00", 1),
        ("1970-01-01T07:10:00.5-05:00", 0),
        ("1970-01-01 11:50:00", 1),
        ("1970-01-01T12:10:00", 0),
    ] {
        let listing = output(dir.path(), &["photos", "list", "--since", since], 0).await;
        assert_eq!(listing.lines().count(), photos, "{since}");
    }
    let junk = ["photos", "list", "--since", "1970-01-01T12:00:00Z+0100"];
    output(dir.path(), &junk, 2).await;
}

#[tokio::test]
async fn settings_before_and_after_a_subcommand_both_hold() {
    let dir = beside_an_old_store().await;
    let (dir, old, other) = (
        dir.path(),
        "--set=courier.photos=old",
        "--set=log.level=warn",
    );
    output(dir, &["photos", old, "create"], 0).await;
    let listed = async |args: &[&str]| output(dir, args, 0).await.lines().count();
    assert_eq!(listed(&["photos", old, "list", other]).await, 3);
    assert_eq!(
        listed(&["photos", old, "list", "--set=courier.photos=photos"]).await,
        0
    );
    let secret = ["keys", "--set=fleet.secret=absent", "new-secret", other];
    assert!(output(dir, &secret, 2).await.contains("absent"));
    fs::rename(dir.join("homing.toml"), dir.join("other.toml")).unwrap();
    assert_eq!(
        listed(&["photos", "-c", "other.toml", "list", old]).await,
        3
    );
    assert_eq!(
        listed(&["photos", old, "list", "-c", "other.toml"]).await,
        3
    );
}

#[tokio::test]
async fn a_store_is_not_imported_into_itself() {
    let dir = beside_an_old_store().await;
    let import = ["photos", "import", "./old/", "--set=courier.photos=old"];
    let error = output(dir.path(), &import, 2).await;
    assert!(error.contains("this is the store itself"), "{error}");
}

#[tokio::test]
async fn create_closes_all_of_a_copied_store_to_other_users() {
    let dir = beside_an_old_store().await;
    let top = dir.path().join("old/v1");
    fs::set_permissions(&top, std::os::unix::fs::PermissionsExt::from_mode(0o755)).unwrap();
    output(
        dir.path(),
        &["photos", "create", "--set=courier.photos=old"],
        0,
    )
    .await;
    assert_eq!(top.metadata().unwrap().mode() & 0o007, 0);
}

#[tokio::test]
async fn a_refused_reload_does_not_choose_the_store() {
    let fleet = Fleet::echoing(&["--balancers", "1", "--backends", "1"]).await;
    let (path, backend) = (
        fleet.dir().join("homing.toml"),
        &fleet.nodes(Role::Backend)[0],
    );
    let text = fs::read_to_string(&path).unwrap();
    output(
        fleet.dir(),
        &["photos", "create", "--set=courier.photos=right"],
        0,
    )
    .await;
    for (tables, outcome) in [
        (
            "[dispatch]\nnats = '127.0.0.1:9'\npassword_file = 'absent'",
            "reload refused",
        ),
        ("[courier]\nphotos = 'right'", "reloaded"),
    ] {
        fs::write(&path, format!("{text}\n{tables}")).unwrap();
        backend.signal(nix::sys::signal::Signal::SIGHUP);
        until(outcome, async || fleet.log().contains(outcome)).await;
    }
    upload(&phone(&fleet, "ann").await, "1", b"porch")
        .await
        .unwrap();
    assert!(fleet.dir().join("right/v1/photos/ann/1").exists());
}
