//! Ann's app with one socket, on the calls that Kotlin and Swift get: app IP:PORT CA.pem TOKEN
use std::io::{Read, Write};
use std::os::fd::FromRawFd;
use std::os::unix::net::UnixStream;
use std::sync::Arc;

use homing_mobile::{Courier, HomingError, ServiceSocket, Settings, TokenProvider};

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
struct App {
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
            Some(descriptor) => descriptor.read(&mut [0; 16_384])?,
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
                let descriptor = self.socket()?.detach_descriptor()?;
                // SAFETY: The descriptor is the caller's to close.
                self.descriptor = Some(unsafe { UnixStream::from_raw_fd(descriptor) });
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
