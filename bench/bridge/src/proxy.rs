//! A proxy's process, what answers behind it, and its clients.

use std::collections::HashMap;
use std::fs;
use std::io::{BufRead, Read, Write};
use std::net::{SocketAddr, TcpListener, TcpStream};
use std::path::Path;
use std::process::{Child, Command};
use std::sync::Arc;
use std::sync::atomic::{AtomicU8, Ordering::Relaxed};
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use homing_fleet::Secrets;
use rustls::crypto::aws_lc_rs::{cipher_suite, default_provider, kx_group};
use rustls::pki_types::{CertificateDer, pem::PemObject};
use rustls::{ClientConfig, ClientConnection, RootCertStore, StreamOwned};
use socket2::{Domain, Socket, Type};
use tempfile::TempDir;

use crate::clients;

#[derive(Clone, Copy, Debug, PartialEq, clap::ValueEnum)]
pub enum Kind {
    Bridge,
    Nginx,
    /// With buffers of 128 kB in place of 16
    NginxTuned,
}

/// What a phone sends and gets back: a number of datagrams and their length, and the same as frames.
#[derive(Clone)]
pub struct Exchange {
    up: (usize, usize),
    down: (usize, usize),
    question: Vec<u8>,
    answer: Vec<u8>,
}

pub struct Proxy {
    pub kind: Kind,
    address: SocketAddr,
    exchange: Exchange,
    tls: Arc<ClientConfig>,
    sources: AtomicU8,
    process: Child,
    _directory: TempDir,
}

type Phone = StreamOwned<ClientConnection, TcpStream>;

static PAYLOAD: [u8; 1500] = [7; 1500];

impl Exchange {
    pub fn new(up: (usize, usize), down: (usize, usize)) -> Self {
        let mut answer = Vec::new();
        homing_bridge::wire::write_datagram(&PAYLOAD[..down.1], &mut answer);
        Self {
            up,
            down,
            question: clients::frame(&PAYLOAD[..up.1]).repeat(up.0),
            answer: answer.repeat(down.0),
        }
    }

    pub fn payload(&self) -> usize {
        self.up.0 * self.up.1 + self.down.0 * self.down.1
    }

    fn answer_as_a_fleet(self, secrets: Secrets) -> SocketAddr {
        let mut counts = HashMap::<SocketAddr, usize>::new();
        crate::echo::start(secrets, move |client, datagram, reply| {
            assert_eq!(datagram, &PAYLOAD[..self.up.1]);
            let count = counts.entry(client).or_default();
            *count += 1;
            if count.is_multiple_of(self.up.0) {
                (0..self.down.0).for_each(|_| reply(&PAYLOAD[..self.down.1]));
            }
        })
    }

    fn answer_on_tcp(self) -> Result<SocketAddr> {
        let (listener, exchange) = (TcpListener::bind("127.0.0.1:0")?, Arc::new(self));
        let address = listener.local_addr()?;
        let serve = move |mut stream: TcpStream| -> Result<()> {
            stream.set_nodelay(true)?;
            loop {
                expect(&mut stream, &exchange.question)?;
                stream.write_all(&exchange.answer)?;
            }
        };
        std::thread::spawn(move || {
            for stream in listener.incoming().flatten() {
                let serve = serve.clone();
                std::thread::spawn(move || serve(stream));
            }
        });
        Ok(address)
    }
}

impl Proxy {
    pub fn start(kind: Kind, homing: &Path, exchange: Exchange) -> Result<Self> {
        let (directory, homing) = (tempfile::tempdir()?, homing.canonicalize()?);
        let file = |name| directory.path().join(name);
        let command = |program: &Path, words: &str| {
            let mut command = Command::new(program);
            command.args(words.split(' ')).current_dir(&directory);
            command
        };
        ensure!(command(&homing, "init").output()?.status.success());
        let address = TcpListener::bind("127.0.0.1:0")?.local_addr()?;
        let process = if kind == Kind::Bridge {
            let secrets = Secrets::parse(&fs::read(file("fleet.secret"))?)?;
            let fleet = exchange.clone().answer_as_a_fleet(secrets);
            let options =
                "--threads 1 --tunnel 127.0.0.1:0 --admin 127.0.0.1:0 --set log.level=warn";
            command(
                &homing,
                &format!("bridge {options} --listen {address} --set fleet.balancers=['{fleet}']"),
            )
            .spawn()?
        } else {
            let config = include_str!("nginx.conf")
                .replace("ADDRESS", &address.to_string())
                .replace("UPSTREAM", &exchange.clone().answer_on_tcp()?.to_string())
                .replace("BUFFER", if kind == Kind::Nginx { "16k" } else { "128k" });
            fs::write(file("nginx.conf"), config)?;
            let options = format!("-e stderr -p {} -c nginx.conf", directory.path().display());
            (command("/usr/sbin/nginx".as_ref(), &options).spawn())
                .context("install nginx and libnginx-mod-stream")?
        };
        let (mut provider, mut roots) = (default_provider(), RootCertStore::empty());
        provider.cipher_suites = vec![cipher_suite::TLS13_AES_128_GCM_SHA256];
        provider.kx_groups = vec![kx_group::X25519];
        roots.add(CertificateDer::from_pem_file(file("ca.pem"))?)?;
        let mut tls = ClientConfig::builder_with_provider(provider.into())
            .with_protocol_versions(&[&rustls::version::TLS13])?
            .with_root_certificates(roots)
            .with_no_client_auth();
        tls.resumption = rustls::client::Resumption::disabled();
        std::thread::sleep(Duration::from_millis(300));
        Ok(Self {
            kind,
            address,
            exchange,
            tls: tls.into(),
            sources: 0.into(),
            process,
            _directory: directory,
        })
    }

    pub fn connect(&self) -> Result<Phone> {
        // One source address has too few ports.
        let source = SocketAddr::from(([127, 1, self.sources.fetch_add(1, Relaxed), 1], 0));
        let socket = Socket::new(Domain::IPV4, Type::STREAM, None)?;
        socket.bind(&source.into())?;
        socket.connect(&self.address.into())?;
        socket.set_tcp_nodelay(true)?;
        socket.set_read_timeout(Some(Duration::from_secs(10)))?;
        let tls = ClientConnection::new(self.tls.clone(), "localhost".try_into()?)?;
        let mut phone = StreamOwned::new(tls, socket.into());
        if self.kind == Kind::Bridge {
            phone.write_all(&clients::request(""))?;
            while phone.skip_until(b'\n')? > 2 {}
        }
        phone.flush()?;
        Ok(phone)
    }

    pub fn ask(&self, phone: &mut Phone) -> Result<()> {
        phone.write_all(&self.exchange.question)?;
        Ok(phone.flush()?)
    }

    pub fn check_answer(&self, phone: &mut Phone) -> Result<()> {
        expect(phone, &self.exchange.answer)
    }

    pub fn cpu(&self) -> Result<Duration> {
        let threads = fs::read_dir(format!("/proc/{}/task", self.process.id()))?;
        threads
            .map(|it| number_after("", &it?.path().join("schedstat")).map(Duration::from_nanos))
            .sum()
    }

    pub fn resident_kib(&self) -> Result<u64> {
        number_after(
            "VmRSS:",
            format!("/proc/{}/status", self.process.id()).as_ref(),
        )
    }
}

impl Drop for Proxy {
    fn drop(&mut self) {
        _ = self.process.kill();
        _ = self.process.wait();
    }
}

fn expect(stream: &mut impl Read, expected: &[u8]) -> Result<()> {
    let mut bytes = vec![0; expected.len()];
    stream.read_exact(&mut bytes)?;
    ensure!(bytes == expected, "wrong bytes came");
    Ok(())
}

pub fn number_after(label: &str, path: &Path) -> Result<u64> {
    let text = fs::read_to_string(path)?;
    let (_, rest) = text.split_once(label).context(label.to_owned())?;
    Ok(rest.split_whitespace().next().unwrap_or_default().parse()?)
}
