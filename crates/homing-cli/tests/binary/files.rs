//! `homing init` and `homing check`, and what a node says of a file that it cannot use.

use std::fs::{self, Permissions};
use std::os::unix::fs::{MetadataExt, PermissionsExt, chown, symlink};
use std::path::Path;

use tempfile::TempDir;
use tokio::io::{AsyncBufReadExt, AsyncWriteExt, BufReader};
use tokio::net::TcpListener;

use crate::support::any_port;
use crate::support::fleet::homing;

async fn initialised() -> TempDir {
    let dir = TempDir::new().unwrap();
    assert!(homing(dir.path(), &["init"]).await.status.success());
    dir
}

async fn refusal(dir: &Path, args: &[&str]) -> String {
    let output = homing(dir, args).await;
    assert_eq!(output.status.code(), Some(2), "{output:?}");
    String::from_utf8(output.stderr).unwrap()
}

/// Stands in for a NATS server, whose user may log in and may not ask about streams.
async fn admit_anyone(listener: TcpListener) {
    while let Ok((mut socket, _)) = listener.accept().await {
        let (reader, mut writer) = socket.split();
        let info = b"INFO {\"version\":\"99.0.0\",\"headers\":true,\"max_payload\":1048576}\r\n";
        let _ = writer.write_all(info).await;
        let mut lines = BufReader::new(reader).lines();
        while let Ok(Some(line)) = lines.next_line().await {
            if line == "PING" {
                let _ = writer.write_all(b"PONG\r\n").await;
            } else if line.starts_with("PUB $JS.") {
                let denial = b"-ERR 'Permissions Violation for Publish to \"$JS.API\"'\r\n";
                let _ = writer.write_all(denial).await;
            }
        }
    }
}

fn edit(path: &Path, change: impl FnOnce(String) -> String) {
    fs::write(path, change(fs::read_to_string(path).unwrap())).unwrap();
}

#[tokio::test]
async fn only_their_owner_can_read_the_secrets_that_init_writes() {
    let dir = initialised().await;
    for name in [
        "fleet.secret",
        "token.key",
        "ca.key",
        "server.key",
        "client.key",
        "dispatcher.key",
    ] {
        let mode = fs::metadata(dir.path().join(name))
            .unwrap()
            .permissions()
            .mode();
        assert_eq!(mode & 0o777, 0o600, "{name}");
    }
}

#[tokio::test]
async fn init_needs_a_service_for_a_gateway_and_takes_none_otherwise() {
    let dir = TempDir::new().unwrap();
    for args in [
        &["init", "--for=tcp"][..],
        &["init", "--for=http3"],
        &["init", "--to=db:1"],
    ] {
        assert!(refusal(dir.path(), args).await.contains("--to"));
    }
    assert_eq!(fs::read_dir(dir.path()).unwrap().count(), 0);
}

#[tokio::test]
async fn a_stock_backend_in_a_fleet_for_ones_own_server_says_why_it_wants_a_token_key() {
    let dir = TempDir::new().unwrap();
    assert!(
        homing(dir.path(), &["init", "--for=own"])
            .await
            .status
            .success()
    );
    let error = refusal(dir.path(), &["check"]).await;
    assert!(error.contains("serves the courier unless"), "{error}");
}

#[tokio::test]
async fn a_backend_may_name_eight_addresses_and_each_needs_a_port() {
    let dir = initialised().await;
    let set = |ports: std::ops::Range<u16>| {
        let addresses = Vec::from_iter(ports.map(|it| format!("192.0.2.1:{it}")));
        format!("--set=backend.serves={addresses:?}")
    };
    let checked = homing(dir.path(), &["check", &set(1..9)]).await;
    assert!(checked.status.success(), "{checked:?}");
    for (ports, cause) in [(1..10, "8 addresses at most"), (0..1, "needs the port")] {
        let error = refusal(dir.path(), &["check", &set(ports)]).await;
        assert!(
            error.contains(cause) && error.contains("backend.serves"),
            "{error}"
        );
    }
}

#[tokio::test]
async fn a_new_secret_keeps_the_files_owner_mode_and_link() {
    let dir = initialised().await;
    let (link, file) = (dir.path().join("fleet.secret"), dir.path().join("kept"));
    fs::rename(&link, &file).unwrap();
    symlink(&file, &link).unwrap();
    fs::set_permissions(&file, Permissions::from_mode(0o640)).unwrap();
    // Only root can give a file away, as an operator's `sudo` finds it.
    let _ = chown(&file, Some(65_534), Some(65_534));
    let access = || fs::metadata(&link).map(|it| (it.uid(), it.gid(), it.mode()));
    let before = access().unwrap();

    let output = homing(dir.path(), &["keys", "new-secret"]).await;
    assert!(output.status.success(), "{output:?}");
    assert_eq!(access().unwrap(), before);
    let secrets = homing_fleet::Secrets::parse(&fs::read(&file).unwrap()).unwrap();
    assert_eq!(secrets.fingerprints().count(), 2);
}

#[tokio::test]
async fn init_overwrites_nothing() {
    let dir = initialised().await;
    let secret = fs::read(dir.path().join("fleet.secret")).unwrap();
    fs::remove_file(dir.path().join("homing.toml")).unwrap();
    assert!(
        refusal(dir.path(), &["init"])
            .await
            .contains("already exists")
    );
    assert_eq!(fs::read(dir.path().join("fleet.secret")).unwrap(), secret);
}

#[tokio::test]
async fn check_passes_a_new_fleet_even_when_saved_on_windows() {
    let dir = initialised().await;
    assert!(homing(dir.path(), &["check"]).await.status.success());
    let entries = fs::read_dir(dir.path()).unwrap();
    for file in entries
        .map(|entry| entry.unwrap().path())
        .filter(|path| path.is_file())
    {
        edit(&file, |text| {
            format!("\u{feff}{}", text.replace('\n', "\r\n"))
        });
    }
    let output = homing(dir.path(), &["check"]).await;
    assert!(output.status.success(), "{output:?}");
}

#[tokio::test]
async fn check_and_the_nodes_name_the_line_of_an_unknown_key() {
    let dir = initialised().await;
    edit(&dir.path().join("homing.toml"), |text| {
        text.replace("backend_ports", "backend_prots")
    });
    for command in ["check", "balancer", "backend", "status"] {
        let error = refusal(dir.path(), &[command]).await;
        assert!(
            error.contains("homing.toml:7: unknown field `backend_prots`"),
            "{error}"
        );
    }
}

#[tokio::test]
async fn a_missing_malformed_or_public_secret_stops_a_node_with_the_cause() {
    let dir = initialised().await;
    let secret = dir.path().join("fleet.secret");
    let expect = async |cause: &str| {
        for role in ["balancer", "backend"] {
            let args = [role, "--tunnel", "127.0.0.1:5000", "--admin", "127.0.0.1:0"];
            let error = refusal(dir.path(), &args).await;
            assert!(
                error.contains("fleet.secret") && error.contains(cause),
                "{error}"
            );
        }
    };
    fs::write(&secret, "homing-secret 1\nabc\n").unwrap();
    expect("line 2: a secret is 64 hexadecimal digits").await;
    fs::set_permissions(&secret, Permissions::from_mode(0o644)).unwrap();
    expect("open to every user").await;
    fs::remove_file(&secret).unwrap();
    expect("No such file").await;
}

#[tokio::test]
async fn check_names_settings_that_cannot_work() {
    let dir = initialised().await;
    for (set, cause) in [
        (
            "backend.key=client.key",
            "backend.key: client.key is not the key of server.pem",
        ),
        (
            "backend.certificate=token.key",
            "token.key holds no PEM certificate",
        ),
        ("backend.tunnel=127.9.9.9:5000", "outside the backend range"),
        (
            "balancer.tunnel=0.0.0.0:4434",
            "not an address that other nodes can send to",
        ),
        ("fleet.backend_network=fd00::/16", "/32 to /128"),
        ("courier.discard=true", "only under [courier.load]"),
    ] {
        let error = refusal(dir.path(), &["check", "--set", set]).await;
        assert!(error.contains(cause), "{set}: {error}");
    }
}

#[tokio::test]
async fn a_capital_m_in_any_duration_is_refused_as_ambiguous() {
    let dir = initialised().await;
    for args in [
        ["token", "ann", "--valid=30M"],
        ["check", "--set", "backend.drain=30M"],
        ["check", "--set", "balancer.drain=1h 30 M"],
        ["check", "--set", "fleet.rotate_every=1h30M5s"],
    ] {
        let error = refusal(dir.path(), &args).await;
        assert!(error.contains("minutes or months"), "{error}");
    }
    for valid in ["--valid=30m", "--valid=30min", "--valid=2months"] {
        let output = homing(dir.path(), &["token", "ann", valid]).await;
        assert!(output.status.success(), "{output:?}");
    }
}

#[tokio::test]
async fn init_takes_only_names_that_a_client_can_match() {
    let dir = TempDir::new().unwrap();
    for name in ["", "https://a.example", "a.example:443", "a b", "[::1]"] {
        let error = refusal(dir.path(), &["init", "--name", name]).await;
        assert!(error.contains("no scheme or port"), "{name}: {error}");
    }
    let names = ["init", "--name=*.a.example", "--name=::1", "--name=A.b."];
    assert!(homing(dir.path(), &names).await.status.success());
}

#[tokio::test]
async fn a_plain_check_passes_with_only_a_balancers_files() {
    let dir = initialised().await;
    let remove = |name| fs::remove_file(dir.path().join(name)).unwrap();
    remove("server.key");
    assert!(refusal(dir.path(), &["check"]).await.contains("server.key"));
    remove("server.pem");
    remove("token.key");
    let output = homing(dir.path(), &["check"]).await;
    assert!(output.status.success(), "{output:?}");
    refusal(dir.path(), &["check", "--role", "backend"]).await;
}

#[tokio::test]
async fn check_names_a_fault_in_the_dispatch_table_and_keeps_a_password_to_itself() {
    let dir = initialised().await;
    for (set, cause) in [
        ("dispatch.nats=http://ann:hunter2@a", "URLs of NATS servers"),
        ("dispatch.nats=[]", "URLs of NATS servers"),
        ("dispatch.prefix=a.*", "with dots between words"),
        ("dispatch.password_file=ca.pem", "open to every user"),
        ("dispatch.credentials=token.key", "dispatch.credentials"),
        ("dispatch.key=client.key", "needs dispatch.certificate"),
    ] {
        let args = ["check", "--set=dispatch.nats=127.0.0.1", "--set", set];
        let error = refusal(dir.path(), &args).await;
        assert!(
            error.contains(cause) && !error.contains("hunter2"),
            "{error}"
        );
    }
}

#[tokio::test]
async fn a_folder_beside_settings_for_a_bucket_is_refused() {
    let dir = initialised().await;
    let (endpoint, typo) = (
        "--set=courier.s3.endpoint=http://127.0.0.1:9",
        "--set=courier.photos=s3:/photos",
    );
    for set in [endpoint, typo] {
        for command in [&["check", set][..], &["photos", "create", set]] {
            let error = refusal(dir.path(), command).await;
            assert!(error.contains("write s3://BUCKET"), "{error}");
        }
    }
    let on_purpose = ["photos", "list", endpoint, "--set=courier.photos=photos"];
    assert!(homing(dir.path(), &on_purpose).await.status.success());
}

/// The second certificate has expired, so a check that reads it says so.
#[tokio::test]
async fn no_certificate_of_a_joined_or_pasted_chain_is_skipped() {
    let dir = initialised().await;
    let leaf = fs::read_to_string(dir.path().join("server.pem")).unwrap();
    let mut params = rcgen::CertificateParams::default();
    params.not_after = rcgen::date_time_ymd(2001, 1, 1);
    let second = params
        .self_signed(&rcgen::KeyPair::generate().unwrap())
        .unwrap()
        .pem();
    for chain in [
        format!("{}{second}", leaf.trim_end()),
        format!("\u{feff}{leaf}\u{feff}{second}"),
        format!("{leaf}  {}", second.replace('\n', "\n  ")),
    ] {
        fs::write(dir.path().join("server.pem"), &chain).unwrap();
        let error = refusal(dir.path(), &["check"]).await;
        assert!(error.contains("expired on"), "{error}\n{chain}");
    }
}

#[tokio::test]
async fn a_certificate_or_a_name_that_no_phone_accepts_is_refused() {
    let dir = initialised().await;
    for (name, cause) in [("ca", "is a CA's"), ("client", "not for server")] {
        let chain = format!("--set=backend.certificate={name}.pem");
        let key = format!("--set=backend.key={name}.key");
        let error = refusal(dir.path(), &["check", &chain, &key]).await;
        assert!(error.contains(cause), "{error}");
    }
    refusal(dir.path(), &["init", "--dir=new", "--name=*.internal"]).await;
}

#[tokio::test]
async fn check_names_a_path_that_a_node_could_not_write() {
    let dir = initialised().await;
    for set in [
        "node.state=ca.pem/state",
        "log.qlog=ca.pem/qlog",
        "log.tls_keys=absent/keys",
    ] {
        let error = refusal(dir.path(), &["check", "--set", set]).await;
        assert!(error.contains("cannot write"), "{set}: {error}");
    }
    let good = ["check", "--set=node.state=a/b/c", "--set=log.tls_keys=keys"];
    assert!(homing(dir.path(), &good).await.status.success());
}

#[tokio::test]
async fn a_file_with_a_nats_password_or_token_is_a_secret() {
    for login in ["ann:hunter2", "hunter2"] {
        let dir = initialised().await;
        let file = dir.path().join("homing.toml");
        let nats = any_port();
        edit(&file, |text| {
            format!("{text}\n[dispatch]\nnats = 'nats://{login}@{nats}'")
        });
        let error = refusal(dir.path(), &["check"]).await;
        assert!(
            error.contains("open to every user") && !error.contains("hunter2"),
            "{error}"
        );
        fs::set_permissions(&file, Permissions::from_mode(0o640)).unwrap();
        let error = refusal(dir.path(), &["check"]).await;
        assert!(
            error.contains("cannot log in to") && !error.contains("hunter2"),
            "{error}"
        );
        let listener = TcpListener::bind(nats).await.unwrap();
        let open = listener.local_addr().unwrap().to_string();
        edit(&file, |text| {
            text.replace(&format!("@{nats}"), &format!("@{open}"))
        });
        let server = tokio::spawn(admit_anyone(listener));
        let output = homing(dir.path(), &["check"]).await;
        assert!(output.status.success(), "{output:?}");
        server.abort();
    }
}

#[tokio::test]
async fn check_names_a_nats_key_that_is_another_certificates() {
    let dir = initialised().await;
    let sets = ["nats=127.0.0.1", "certificate=client.pem", "key=server.key"];
    let sets = sets.map(|it| format!("--set=dispatch.{it}"));
    let error = refusal(dir.path(), &["check", &sets[0], &sets[1], &sets[2]]).await;
    assert!(
        error.contains("not the key of dispatch.certificate"),
        "{error}"
    );
}

#[tokio::test]
async fn check_names_a_nats_file_that_is_not_pem_and_takes_a_byte_order_mark() {
    for file in ["ca.pem", "client.pem", "client.key"] {
        let dir = initialised().await;
        edit(&dir.path().join("homing.toml"), |text| {
            let nats = any_port();
            format!(
                "{text}\n[dispatch]\nnats = '{nats}'\nca = 'ca.pem'\ncertificate = 'client.pem'\nkey = 'client.key'"
            )
        });
        edit(&dir.path().join(file), |text| format!("\u{feff}{text}"));
        // Only once every file has passed is the server dialled.
        let error = refusal(dir.path(), &["check"]).await;
        assert!(error.contains("cannot log in to"), "{error}");
        edit(&dir.path().join(file), |_| "nothing".into());
        let error = refusal(dir.path(), &["check"]).await;
        assert!(error.contains(&format!("{file} holds no")), "{error}");
    }
}
