//! NATS servers, a dispatcher, and phones that run the real client.

use std::net::SocketAddr;
use std::process::Stdio;
use std::time::{Duration, UNIX_EPOCH};

use async_nats::{Client, ConnectOptions, HeaderMap, Message, Request, Subscriber};
use futures_util::StreamExt;
use homing_courier::{CourierClient, Updates};
use homing_dispatch::escape;
use nix::sys::signal::{Signal, kill};
use nix::unistd::Pid;
use rustls::pki_types::CertificateDer;
use rustls::pki_types::pem::PemObject;
use serde_json::Value;
use tempfile::TempDir;
use tokio::net::TcpSocket;
use tokio::process::{Child, Command};

use crate::support::fleet::Node;
use crate::support::{Fleet, Role, any_port, until, within};

const PROGRAM: &str = concat!(
    env!("CARGO_MANIFEST_DIR"),
    "/../../.tools/nats/bin/nats-server"
);

/// One server or a cluster, with JetStream.
pub struct Nats {
    /// Each server's address for clients, and for the other servers.
    addresses: Vec<[SocketAddr; 2]>,
    _reserved: Vec<[TcpSocket; 2]>,
    options: Vec<String>,
    folder: TempDir,
    servers: Vec<Option<Child>>,
}

impl Nats {
    pub async fn start(count: usize, options: &[&str]) -> Self {
        // These never listen. A listener would live on in any child that another test is
        // starting, where it keeps the server from its port and answers in its place.
        let reserve = |()| {
            let socket = TcpSocket::new_v4().unwrap();
            socket.set_reuseaddr(true).unwrap();
            socket.bind(any_port()).unwrap();
            socket
        };
        let reserved: Vec<_> = (0..count).map(|_| [(); 2].map(reserve)).collect();
        let address = |pair: &[TcpSocket; 2]| pair.each_ref().map(|it| it.local_addr().unwrap());
        let mut nats = Self {
            addresses: reserved.iter().map(address).collect(),
            _reserved: reserved,
            options: options.iter().map(ToString::to_string).collect(),
            folder: tempfile::tempdir().unwrap(),
            servers: (0..count).map(|_| None).collect(),
        };
        for server in 0..count {
            nats.start_again(server).await;
        }
        nats
    }

    pub async fn start_again(&mut self, server: usize) {
        let [address, cluster] = self.addresses[server];
        let (cluster, routes) = (format!("nats://{cluster}"), self.urls_of(1));
        let name = format!("n{server}");
        // A server cannot reload its settings if these are on its command line.
        let cluster = [
            "--name",
            &name,
            "--cluster_name",
            "test",
            "--cluster",
            &cluster,
            "--routes",
            &routes,
        ];
        let is_clustered = self.servers.len() > 1;
        let child = Command::new(PROGRAM)
            .args(["-js", "-sd"])
            .arg(self.folder.path().join(&name))
            .args([
                "-a",
                &address.ip().to_string(),
                "-p",
                &address.port().to_string(),
            ])
            .args(cluster.iter().filter(|_| is_clustered))
            .args([
                "-c",
                concat!(env!("CARGO_MANIFEST_DIR"), "/../../deploy/nats.conf"),
            ])
            .args(&self.options)
            .stderr(Stdio::null())
            .kill_on_drop(true)
            .spawn();
        self.servers[server] = Some(child.expect("`rig/install` has fetched NATS"));
        let listens = async || tokio::net::TcpStream::connect(address).await.is_ok();
        until("a NATS server", listens).await;
    }

    pub async fn kill(&mut self, server: usize) {
        self.servers[server].take().unwrap().kill().await.unwrap();
    }

    pub fn signal(&self, server: usize, signal: Signal) {
        let pid = self.servers[server].as_ref().unwrap().id().unwrap();
        kill(Pid::from_raw(pid as i32), signal).unwrap();
    }

    pub fn urls(&self) -> String {
        self.urls_of(0)
    }

    fn urls_of(&self, kind: usize) -> String {
        let urls = self
            .addresses
            .iter()
            .map(|it| format!("nats://{}", it[kind]));
        Vec::from_iter(urls).join(",")
    }
}

/// A fleet whose backends have all found each other.
pub async fn fleet(nats: &Nats, backends: usize) -> Fleet {
    let (urls, count) = (nats.urls(), backends.to_string());
    let fleet = Fleet::up(&["--nats", &urls, "--backends", &count, "--threads", "1"]).await;
    for backend in fleet.nodes(Role::Backend) {
        let hears_all =
            async || backend.metric("homing_dispatch_backends").await == backends as f64;
        until("the backends to meet", hears_all).await;
    }
    fleet
}

/// A process's other threads run on until the one that takes the signal gets a core.
pub async fn pause(node: &Node) {
    node.signal(Signal::SIGSTOP);
    until("every thread to stop", async || {
        let threads = std::fs::read_dir(format!("/proc/{}/task", node.pid)).unwrap();
        let mut states = threads
            .flatten()
            .flat_map(|it| std::fs::read_to_string(it.path().join("status")));
        states.all(|it| it.contains("T (stopped)"))
    })
    .await;
}

#[derive(Clone)]
pub struct Dispatcher(pub Client);

impl Dispatcher {
    pub async fn connect(nats: &Nats) -> Self {
        let options = ConnectOptions::new().ping_interval(Duration::from_secs(1));
        let urls = nats.urls();
        Self(
            options
                .connect(Vec::from_iter(urls.split(',')))
                .await
                .unwrap(),
        )
    }

    pub async fn follow(&self, subject: &'static str) -> Subscriber {
        let subscriber = self.0.subscribe(subject).await.unwrap();
        // The server takes commands in order, so any answer shows that it has the subscription.
        assert!(self.0.request("nobody", "".into()).await.is_err());
        subscriber
    }

    /// No answer counts as `unknown`.
    pub async fn ask(&self, subject: String, request: Request) -> String {
        let answer = self.0.send_request(subject, request).await;
        answer.map_or("unknown".into(), |it| {
            json(&it)["result"].as_str().unwrap().into()
        })
    }

    pub async fn push_once(&self, driver: &str, sequence: u64, patience_s: u64) -> String {
        let mut headers = HeaderMap::new();
        headers.insert("Homing-Sequence", sequence.to_string());
        let request = Request::new()
            .timeout(Some(Duration::from_secs(patience_s)))
            .headers(headers)
            .payload(update(driver, sequence).into());
        self.ask(format!("homing.update.{}", escape(driver)), request)
            .await
    }

    pub async fn push(&self, driver: &str, sequence: u64) -> String {
        known(async || self.push_once(driver, sequence, 10).await).await
    }

    pub async fn revoke(&self, driver: &str, body: &str) -> String {
        let patience = Some(Duration::from_secs(2));
        // Only a lift must have a sequence.
        let headers = if body == "0" {
            numbered_now()
        } else {
            HeaderMap::new()
        };
        let request = || {
            Request::new()
                .headers(headers.clone())
                .timeout(patience)
                .payload(body.to_owned().into())
        };
        let subject = format!("homing.revoke.{}", escape(driver));
        known(async || self.ask(subject.clone(), request()).await).await
    }
}

/// Repeats a request while its answer is `unknown`, as a dispatcher should.
pub async fn known(mut ask: impl AsyncFnMut() -> String) -> String {
    let mut answer = String::new();
    until("an answer", async || {
        answer = ask().await;
        answer != "unknown"
    })
    .await;
    answer
}

pub fn numbered_now() -> HeaderMap {
    let mut headers = HeaderMap::new();
    headers.insert(
        "Homing-Sequence",
        UNIX_EPOCH.elapsed().unwrap().as_micros().to_string(),
    );
    headers
}

pub fn update(driver: &str, sequence: u64) -> Vec<u8> {
    format!("{sequence} for {driver}").into()
}

/// Takes the next update, and tells its backend that it has been read.
pub async fn show(updates: &mut Updates) -> Option<Vec<u8>> {
    let update = updates.recv().await;
    updates.confirm();
    update
}

pub async fn next(subscriber: &mut Subscriber) -> Message {
    within("an event", subscriber.next()).await.unwrap()
}

pub fn json(message: &Message) -> Value {
    serde_json::from_slice(&message.payload).unwrap()
}

pub struct Phone {
    pub client: homing::Client,
    pub courier: CourierClient,
    pub updates: Updates,
}

impl Phone {
    pub async fn of(fleet: &Fleet, driver: &str) -> Self {
        Self::with_token(fleet, &token(fleet, driver, "1h").await)
    }

    pub fn with_token(fleet: &Fleet, token: &str) -> Self {
        let root = CertificateDer::from_pem_file(&fleet.manifest.ca).unwrap();
        let (public, alpn) = (fleet.manifest.public, homing_courier::ALPN);
        let config = homing::tls::client_config(public, "localhost", [root], alpn).unwrap();
        let client = homing::Client::new(config).unwrap();
        let (courier, updates) = CourierClient::new(client.clone(), token);
        Self {
            client,
            courier,
            updates,
        }
    }

    pub async fn upload(&self, delivery: &str) -> Result<(), homing_courier::ClientError> {
        let upload = self
            .courier
            .upload(delivery.parse().unwrap(), vec![7; 5000]);
        within("a receipt or a refusal", upload).await
    }
}

pub async fn token(fleet: &Fleet, driver: &str, valid: &str) -> String {
    let output = fleet.homing(&["token", driver, "--valid", valid]).await;
    String::from_utf8(output.stdout).unwrap().trim().into()
}
