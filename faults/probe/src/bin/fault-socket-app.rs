//! Ann's app with one socket, on the calls that Kotlin and Swift get: app IP:PORT CA.pem TOKEN
use std::io::{ErrorKind, Read, Write};
use std::os::fd::FromRawFd;
use std::os::unix::net::UnixStream;
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use homing_mobile::{
    Courier, DescriptorListener, HomingError, ServiceSocket, Settings, TokenProvider,
};

type Failure = Box<dyn std::error::Error>;

const TIMEOUT_MS: u32 = 10_000;

struct Login(String);

#[async_trait::async_trait]
impl TokenProvider for Login {
    async fn token(&self) -> Result<String, HomingError> {
        Ok(self.0.clone())
    }
}

#[derive(Default)]
struct Failed(OnceLock<HomingError>);

impl DescriptorListener for Failed {
    fn failed(&self, error: HomingError) {
        _ = self.0.set(error);
    }
}

#[derive(Default)]
struct App {
    failed: Arc<Failed>,
    courier: Option<Courier>,
    socket: Option<ServiceSocket>,
    descriptor: Option<UnixStream>,
}

impl App {
    fn socket(&self) -> Result<&ServiceSocket, Failure> {
        Ok(self.socket.as_ref().ok_or("no socket")?)
    }

    fn read(&mut self) -> Result<usize, Failure> {
        Ok(match &mut self.descriptor {
            Some(descriptor) => loop {
                match (self.failed.0.get(), descriptor.read(&mut [0; 16_384])) {
                    (Some(failure), Err(_)) => return Err(failure.clone().into()),
                    (None, Err(error)) if error.kind() == ErrorKind::WouldBlock => {}
                    (_, read) => break read?,
                }
            },
            None => self.socket()?.read(TIMEOUT_MS)?.len(),
        })
    }

    fn obey(&mut self, args: &[String], words: &[&str]) -> Result<String, Failure> {
        match *words {
            ["open"] => {
                let settings = Settings {
                    address: args[1].clone(),
                    server_name: Some("localhost".into()),
                    roots: Some(std::fs::read_to_string(&args[2])?),
                    identity: None,
                    bridge: None,
                    keep_alive: None,
                };
                let login = Arc::new(Login(args[3].clone()));
                let opened = Courier::new(settings, "phone".into(), login, None, "ann".into());
                self.courier = Some(opened?);
            }
            ["release"] => self.courier = None,
            ["connect", service] => {
                let courier = self.courier.as_ref().ok_or("no courier")?;
                let socket = self.socket.insert(courier.socket(service.into())?);
                socket.connect(TIMEOUT_MS)?
            }
            ["detach"] => {
                let descriptor = self.socket()?.detach_descriptor(self.failed.clone())?;
                // SAFETY: The descriptor is the caller's to close.
                let descriptor = unsafe { UnixStream::from_raw_fd(descriptor) };
                descriptor.set_read_timeout(Some(Duration::from_millis(100)))?;
                self.descriptor = Some(descriptor);
            }
            ["write", size] => {
                let data = vec![b'x'; size.parse()?];
                match &mut self.descriptor {
                    Some(descriptor) => descriptor.write_all(&data)?,
                    None => self.socket()?.write(&data, TIMEOUT_MS)?,
                }
            }
            ["shutdown-input"] => self.socket()?.shutdown_input(),
            ["shutdown-output"] => self.socket()?.shutdown_output(),
            ["read-all"] => {
                let mut count = 0;
                loop {
                    match self.read() {
                        Ok(0) => return Ok(format!("{count} bytes and an end")),
                        Ok(more) => count += more,
                        Err(error) => return Ok(format!("{count} bytes and {error}")),
                    }
                }
            }
            _ => return Err("unknown command".into()),
        }
        Ok(String::new())
    }
}

fn main() -> Result<(), Failure> {
    let (args, mut app) = (Vec::from_iter(std::env::args()), App::default());
    for line in std::io::stdin().lines() {
        match app.obey(&args, &Vec::from_iter(line?.split(' '))) {
            Ok(answer) => println!("ok {answer}"),
            Err(error) => println!("error {error}"),
        }
    }
    Ok(())
}
