//! A fleet and its photo store. `release/` is a fleet's folder as release 393e0ae wrote it, at key
//! epoch 1 and without its certificates, which would expire.

mod commands;

mod moves;

use std::fs;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::process::Command;

use homing::rustls::pki_types::CertificateDer;
use homing::rustls::pki_types::pem::PemObject;
use homing_courier::{ClientError, CourierClient, PhotoStore, Refusal};
use tempfile::TempDir;

use crate::support::fleet::{Node, homing};
use crate::support::{Fleet, Role, any_port, payload, until, within};

const RELEASE_IP: &str = "127.128.127.243";

fn release() -> PathBuf {
    Path::new(env!("CARGO_MANIFEST_DIR")).join("tests/binary/photos/release")
}

fn copy(from: &Path, to: &Path) {
    let copied = Command::new("cp").arg("-aT").args([from, to]).status();
    assert!(copied.unwrap().success());
}

async fn output(dir: &Path, args: &[&str], code: i32) -> String {
    let output = homing(dir, args).await;
    assert_eq!(output.status.code(), Some(code), "{output:?}");
    String::from_utf8([output.stdout, output.stderr].concat()).unwrap()
}

async fn phone(fleet: &Fleet, driver: &str) -> CourierClient {
    phone_with(fleet, &output(fleet.dir(), &["token", driver], 0).await)
}

fn phone_with(fleet: &Fleet, token: &str) -> CourierClient {
    let root = CertificateDer::from_pem_file(&fleet.manifest.ca).unwrap();
    let (public, alpn) = (fleet.manifest.public, homing_courier::ALPN);
    let config = homing::tls::client_config(public, "localhost", [root], alpn).unwrap();
    CourierClient::new(homing::Client::new(config).unwrap(), token.trim()).0
}

async fn upload(phone: &CourierClient, delivery: &str, photo: &[u8]) -> Result<(), ClientError> {
    let upload = phone.upload(delivery.parse().unwrap(), photo.to_vec());
    within("a final answer", upload).await
}

async fn store_becomes(node: &Node, ready: bool) {
    until("the store's verdict", async || {
        node.get("/ready")
            .await
            .is_some_and(|(status, _)| (status == 200) == ready)
            && node.metric("homing_photo_store_ready").await == f64::from(ready)
    })
    .await;
}

#[tokio::test]
async fn a_fleets_folder_and_photos_from_the_first_release_open_whole() {
    let (dir, ip) = (TempDir::new().unwrap(), any_port().ip().to_string());
    output(dir.path(), &["init"], 0).await;
    fs::remove_dir_all(dir.path().join("photos")).unwrap();
    copy(&release(), dir.path());
    for secret in ["fleet.secret", "token.key"] {
        let private = std::os::unix::fs::PermissionsExt::from_mode(0o600);
        fs::set_permissions(dir.path().join(secret), private).unwrap();
    }
    // Tests run side by side, so this fleet moves to an address of its own.
    let settings = fs::read_to_string(release().join("homing.toml")).unwrap();
    fs::write(
        dir.path().join("homing.toml"),
        settings.replace(RELEASE_IP, &ip),
    )
    .unwrap();
    for state in fs::read_dir(release().join("state")).unwrap() {
        let name = format!("state/{}", state.unwrap().file_name().display());
        fs::rename(
            dir.path().join(&name),
            dir.path().join(name.replace(RELEASE_IP, &ip)),
        )
        .unwrap();
    }

    let fleet = Fleet::up_in(dir, &[]).await;
    assert_eq!(fleet.json(&["keys", "status", "--json"]).await["epoch"], 1);
    let photos = [
        ("ann", "parcel-1", "a porch\n"),
        ("ann", "empty", ""),
        ("Zoë_7", "2027/01-a.jpg", "a gate\n"),
    ];
    for (driver, delivery, photo) in photos {
        assert_eq!(
            output(fleet.dir(), &["photos", "read", driver, delivery], 0).await,
            photo
        );
    }
    assert_eq!(
        output(fleet.dir(), &["photos", "list"], 0)
            .await
            .lines()
            .count(),
        3
    );
    assert_eq!(
        fleet
            .dir()
            .join("photos/v1/photos")
            .metadata()
            .unwrap()
            .mode()
            & 0o007,
        0
    );

    let ann = phone_with(
        &fleet,
        &fs::read_to_string(release().join("ann.token")).unwrap(),
    );
    upload(&ann, "parcel-1", b"a porch\n").await.unwrap();
    upload(&ann, "parcel-2", b"a shed\n").await.unwrap();
    let other = upload(&ann, "parcel-1", b"a shed\n").await;
    assert!(matches!(
        other,
        Err(ClientError::Refused(Refusal::Conflict))
    ));
}

#[tokio::test]
async fn a_backend_on_a_copy_a_new_store_or_none_gives_no_receipt_and_the_others_take_its_phones() {
    let mut fleet = Fleet::up(&["--backends", "5"]).await;
    let backends = fleet.nodes(Role::Backend);
    for backend in &backends {
        store_becomes(backend, true).await;
    }
    let [shared, clone, new, none] =
        ["photos", "clone", "new", "none"].map(|it| fleet.dir().join(it));
    copy(&shared, &clone);
    PhotoStore::open(&new).unwrap();
    for (backend, place) in backends.iter().zip([&clone, &new, &none]) {
        fleet.kill(backend).await;
        let mut astray = backend.clone();
        astray
            .argv
            .push(format!("--set=courier.photos={}", place.display()));
        fleet.spawn(&astray);
    }
    let uploads = (0..20).map(async |driver| {
        let phone = phone(&fleet, &driver.to_string()).await;
        upload(&phone, "1", &payload(1000)).await.unwrap();
    });
    futures_util::future::join_all(uploads).await;
    assert_eq!(fs::read_dir(shared.join("v1/photos")).unwrap().count(), 20);
    for backend in &backends[..3] {
        store_becomes(backend, false).await;
    }
    assert!(!none.exists());
    until("a log line", async || {
        fleet.log().contains("there is no store here")
    })
    .await;
}

#[tokio::test]
async fn while_the_store_is_away_sessions_go_on_and_photos_wait_for_it() {
    let fleet = Fleet::up(&[]).await;
    let backends = fleet.nodes(Role::Backend);
    let (mounted, away) = (fleet.dir().join("photos"), fleet.dir().join("away"));
    fs::rename(&mounted, &away).unwrap();
    for backend in &backends {
        store_becomes(backend, false).await;
    }
    let ann = phone(&fleet, "ann").await;
    let mount = async {
        within("the ping", ann.ping_confirmed(b"here"))
            .await
            .unwrap();
        fs::rename(&away, &mounted).unwrap();
    };
    let photo = payload(300_000);
    tokio::join!(upload(&ann, "1", &photo), mount).0.unwrap();
    assert!(fs::read(mounted.join("v1/photos/ann/1")).unwrap() == photo);
    for backend in &backends {
        store_becomes(backend, true).await;
    }
}

#[tokio::test]
async fn an_import_keeps_both_photos_of_a_conflict_and_can_be_run_again() {
    let dir = TempDir::new().unwrap();
    let dir = dir.path();
    output(dir, &["init"], 0).await;
    for folder in ["a", "b"] {
        copy(&release().join("photos"), &dir.join(folder));
    }
    fs::write(dir.join("b/v1/photos/ann/parcel-1"), "a shed\n").unwrap();
    fs::write(dir.join("b/v1/photos/ann/parcel-2"), "a door\n").unwrap();
    for tally in ["4 imported, 2 already there", "0 imported, 6 already there"] {
        let report = output(dir, &["photos", "import", "a", "b"], 1).await;
        assert!(
            report.contains(&format!("{tally}, 1 in conflict, 0 failed")),
            "{report}"
        );
        let kept = report
            .lines()
            .find_map(|line| line.split_once(" is kept as "))
            .unwrap()
            .1;
        assert_eq!(
            fs::read(dir.join("photos").join(kept)).unwrap(),
            b"a shed\n"
        );
    }
    assert_eq!(
        output(dir, &["photos", "read", "ann", "parcel-1"], 0).await,
        "a porch\n"
    );
    assert_eq!(
        fs::read(dir.join("b/v1/photos/ann/parcel-1")).unwrap(),
        b"a shed\n"
    );
    assert!(
        output(dir, &["photos", "import", "a", "c"], 2)
            .await
            .contains("c is not a folder")
    );
    assert!(
        output(dir, &["photos", "read", "ann", "9"], 1)
            .await
            .contains("no photo")
    );
}

#[tokio::test]
async fn a_listing_since_a_time_leaves_out_older_photos() {
    let dir = TempDir::new().unwrap();
    output(dir.path(), &["init"], 0).await;
    let store = PhotoStore::open(&dir.path().join("photos")).unwrap();
    store.put("ann", "new", "parcel".into()).await.unwrap();
    fs::create_dir_all(dir.path().join("a/v1/photos/ann")).unwrap();
    let old = fs::File::create(dir.path().join("a/v1/photos/ann/old")).unwrap();
    old.set_modified(std::time::UNIX_EPOCH).unwrap();
    output(dir.path(), &["photos", "import", "a"], 0).await;
    for since in ["2h", "2001-01-01T00:00:00Z"] {
        let line = output(dir.path(), &["photos", "list", "--since", since], 0).await;
        let photo: serde_json::Value = serde_json::from_str(&line).unwrap();
        assert_eq!(
            (&photo["delivery"], &photo["bytes"]),
            (&"new".into(), &6.into())
        );
    }
}

#[tokio::test]
async fn check_names_a_store_that_cannot_be_used() {
    let dir = TempDir::new().unwrap();
    output(dir.path(), &["init"], 0).await;
    for (photos, cause) in [
        (
            "/dev/null",
            "courier.photos: cannot use /dev/null: Not a directory",
        ),
        ("unmounted", "there is no store here"),
        ("s3://photos", "courier.s3.endpoint is not set"),
    ] {
        let set = format!("--set=courier.photos={photos}");
        let error = output(dir.path(), &["check", &set], 2).await;
        assert!(error.contains(cause), "{error}");
    }
    assert!(!dir.path().join("unmounted").exists());
}
