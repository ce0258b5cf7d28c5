//! Backends with one photo store, behind one address that can hold traffic back.

use std::net::SocketAddr;
use std::time::Duration;

use homing::rustls::pki_types::PrivateKeyDer;
use homing::{Client, Server};
use homing_courier::{ALPN, Config, Courier, Name, PhotoStore, TokenKey};
use tempfile::TempDir;
use tokio::net::UdpSocket;
use tokio::sync::watch;

pub struct Depot {
    /// While it is true, the sessions' tasks get no turn, though the transport does.
    pub is_lagging: watch::Sender<bool>,
    /// Only a session that is served by its task alone can lag.
    may_lag: bool,
    pub root: TempDir,
    pub store: PhotoStore,
    pub courier: Courier,
    identity: rcgen::CertifiedKey<rcgen::KeyPair>,
    address: SocketAddr,
    switch: watch::Sender<Switch>,
}

#[derive(Default)]
struct Switch {
    backends: Vec<SocketAddr>,
    uploaded_bytes: usize,
    /// Past this, the phone's datagrams are lost.
    limit: Option<usize>,
}

pub fn config() -> Config {
    Config::new(TokenKey::new(&[1; 32]))
}

pub fn driver() -> Name {
    "ann".parse().unwrap()
}

pub fn token(expiry_s: u64) -> String {
    config().token_keys[0].sign(&driver(), expiry_s)
}

/// Fails a test that would otherwise hang.
pub async fn soon<T>(future: impl Future<Output = T>) -> T {
    tokio::time::timeout(Duration::from_secs(30), future)
        .await
        .unwrap()
}

impl Depot {
    pub async fn start(config: Config) -> (Self, Server) {
        Self::start_as(config, false).await
    }

    pub async fn start_able_to_lag(config: Config) -> (Self, Server) {
        Self::start_as(config, true).await
    }

    async fn start_as(config: Config, may_lag: bool) -> (Self, Server) {
        let root = tempfile::tempdir().unwrap();
        let store = PhotoStore::open(root.path()).unwrap();
        let socket = UdpSocket::bind("127.0.0.1:0").await.unwrap();
        let depot = Self {
            courier: Courier::new(config, Some(store.clone())),
            identity: rcgen::generate_simple_self_signed(["localhost".to_owned()]).unwrap(),
            address: socket.local_addr().unwrap(),
            switch: watch::Sender::default(),
            is_lagging: watch::Sender::default(),
            may_lag,
            root,
            store,
        };
        tokio::spawn(run_switch(socket, depot.switch.clone()));
        let server = depot.add_backend();
        (depot, server)
    }

    /// New sessions go to the newest backend.
    pub fn add_backend(&self) -> Server {
        let key = PrivateKeyDer::Pkcs8(self.identity.signing_key.serialize_der().into());
        let config =
            homing::tls::server_config(vec![self.identity.cert.der().clone()], key, ALPN).unwrap();
        let (courier, is_lagging) = (self.courier.clone(), self.is_lagging.subscribe());
        let may_lag = self.may_lag;
        let serve = move |session| {
            match may_lag {
                true => drop(tokio::spawn(lag(
                    courier.clone().serve(session),
                    is_lagging.clone(),
                ))),
                false => courier.clone().spawn(session),
            }
            async {}
        };
        let server = Server::bind(([127, 0, 0, 1], 0).into(), config, serve).unwrap();
        self.switch
            .send_modify(|switch| switch.backends.push(server.local_addr()));
        server
    }

    pub fn client(&self) -> Client {
        self.client_expecting("localhost")
    }

    pub fn client_expecting(&self, name: &str) -> Client {
        let roots = [self.identity.cert.der().clone()];
        Client::new(homing::tls::client_config(self.address, name, roots, ALPN).unwrap()).unwrap()
    }

    /// Lets this much more through, and returns once it has passed.
    pub async fn stall_after(&self, bytes: usize) {
        let limit = self.uploaded_bytes() + bytes;
        self.switch.send_modify(|switch| switch.limit = Some(limit));
        soon(
            self.switch
                .subscribe()
                .wait_for(|switch| switch.uploaded_bytes >= limit),
        )
        .await
        .unwrap();
    }

    pub fn resume(&self) {
        self.switch.send_modify(|switch| switch.limit = None);
    }

    pub fn uploaded_bytes(&self) -> usize {
        self.switch.borrow().uploaded_bytes
    }

    /// Makes the store fail for one delivery's photos of this size, until the future that this gives is awaited.
    pub async fn obstruct(&self, delivery: u64, bytes: u64) -> impl Future<Output = ()> {
        let photo = homing_ledger::Photo {
            driver: driver().as_str().into(),
            item: delivery.to_string().into(),
            key: "v1/photos/missing".into(),
            bytes,
            ..Default::default()
        };
        let erase = homing_ledger::Erase {
            photo: photo.photo_key(),
            forget: true,
        };
        let import = homing_ledger::Import {
            photo,
            announce: false,
        };
        self.store.ledger().run(&import).await.unwrap();
        async move { assert!(self.store.ledger().run(&erase).await.unwrap()) }
    }

    pub fn stored(&self, delivery: u64) -> Option<Vec<u8>> {
        std::fs::read(self.store.path(&driver(), &delivery.into())).ok()
    }
}

async fn lag(task: impl Future<Output = ()>, mut is_lagging: watch::Receiver<bool>) {
    let mut task = std::pin::pin!(task);
    loop {
        tokio::select! {
            biased;
            true = async { is_lagging.wait_for(|&it| it).await.is_ok() } => {}
            () = &mut task => return,
        }
        _ = is_lagging.wait_for(|&it| !it).await;
    }
}

/// Serves one phone. Every backend gets each short-header packet, and only its owner can read it.
/// Each way has its own socket, so that an upload which overflows one costs no backend its close.
async fn run_switch(front: UdpSocket, switch: watch::Sender<Switch>) {
    let back = UdpSocket::bind("127.0.0.1:0").await.unwrap();
    let phone = watch::Sender::new(None);
    let up = async {
        let mut buffer = [0; 2048];
        while let Ok((length, from)) = front.recv_from(&mut buffer).await {
            phone.send_replace(Some(from));
            let mut backends = Vec::<SocketAddr>::new();
            switch.send_modify(|switch| {
                if switch.uploaded_bytes < switch.limit.unwrap_or(usize::MAX) {
                    switch.uploaded_bytes += length;
                    let count = if buffer[0] & 0x80 == 0 { usize::MAX } else { 1 };
                    backends.extend(switch.backends.iter().rev().take(count));
                }
            });
            for backend in backends {
                _ = back.send_to(&buffer[..length], backend).await;
            }
        }
    };
    let down = async {
        let mut buffer = [0; 2048];
        while let Ok(length) = back.recv(&mut buffer).await {
            // What comes before the phone has spoken was meant for an earlier owner of the port.
            let Some(phone) = *phone.borrow() else {
                continue;
            };
            _ = front.send_to(&buffer[..length], phone).await;
        }
    };
    tokio::join!(up, down);
}
