//! A driver's app on the calls that Kotlin and Swift get. Its folder is `queue`.

use std::collections::HashMap;
use std::os::fd::BorrowedFd;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use homing_mobile::{Courier, HomingError, NetworkAccess, Networks, Settings, TokenProvider};
use parking_lot::Mutex;
use socket2::SockRef;

use crate::courier::PHOTO_LEN;
use crate::{Outcome, obey, report};

struct Login(String);

#[async_trait::async_trait]
impl TokenProvider for Login {
    async fn token(&self) -> Result<String, HomingError> {
        Ok(self.0.clone())
    }
}

/// A VPN is on that may not be bypassed.
static HAS_VPN: AtomicBool = AtomicBool::new(false);

/// An interface, with a resolver that takes 30 ms to give the same address for any name.
struct Device {
    name: String,
    answer: Mutex<String>,
}

impl NetworkAccess for Device {
    fn bind(&self, descriptor: i32) -> Result<(), HomingError> {
        if HAS_VPN.load(Ordering::Relaxed) {
            let reason = "the VPN may not be bypassed".into();
            return Err(HomingError::Callback { reason });
        }
        // SAFETY: The caller keeps the socket open during this call.
        let socket = unsafe { BorrowedFd::borrow_raw(descriptor) };
        let bound = SockRef::from(&socket).bind_device(Some(self.name.as_bytes()));
        bound.map_err(|error| HomingError::Callback {
            reason: error.to_string(),
        })
    }

    fn resolve(&self, _: String) -> Result<Vec<String>, HomingError> {
        std::thread::sleep(Duration::from_millis(30));
        Ok(vec![self.answer.lock().clone()])
    }
}

pub async fn run(address: &str, ca: &str, token: &str) -> Outcome<()> {
    let settings = Settings {
        address: address.into(),
        server_name: Some("localhost".into()),
        roots: Some(std::fs::read_to_string(ca)?),
        identity: None,
        bridge: None,
        keep_alive: None,
    };
    let networks = Arc::new(Networks::new(true));
    let (mut devices, mut courier) = (HashMap::new(), None::<Arc<Courier>>);
    obey(async |words| {
        let held = courier.clone().ok_or("the courier is not open");
        match *words {
            ["up", name, preference, answer] => {
                let (name, answer) = (name.to_owned(), Mutex::new(answer.into()));
                let device = Arc::new(Device { name, answer });
                networks.up(device.name.clone(), preference.parse()?, device.clone());
                devices.insert(device.name.clone(), device);
            }
            ["interface", name, preference] => {
                networks.interface_up(name.into(), preference.parse()?, None)?
            }
            ["down", name] => networks.down(name.into()),
            ["vpn"] => HAS_VPN.store(true, Ordering::Relaxed),
            ["resolve", name, answer] => *devices[name].answer.lock() = answer.into(),
            ["open"] => {
                let (login, networks) = (Arc::new(Login(token.into())), Some(networks.clone()));
                let opened = Courier::new(
                    settings.clone(),
                    "queue".into(),
                    login,
                    networks,
                    std::env::var("DRIVER").unwrap_or("ann".into()),
                )?;
                let opened = courier.insert(Arc::new(opened)).clone();
                tokio::spawn(async move {
                    while let Ok(event) = opened.next_event().await {
                        eprintln!("{event:?}");
                    }
                });
            }
            ["watch", "always"] => held?.set_watching(homing_mobile::Watching::Always),
            ["charging"] => networks.set_charging(true),
            ["listen"] => {
                let (updates, outcomes) = (held.clone()?, held?);
                tokio::spawn(async move {
                    while let Ok(update) = updates.next_update().await {
                        report(&update);
                    }
                });
                tokio::spawn(async move {
                    while let Ok(outcome) = outcomes.next_photo_outcome().await {
                        assert_eq!(outcome.refusal, None);
                        report(outcome.delivery.as_bytes());
                    }
                });
            }
            ["say", text] => held?.ping(text.into()).await?,
            ["send", name, file] => held?.queue_photo(name.into(), std::fs::read(file)?).await?,
            ["ping"] => _ = held?.ping_confirmed(b"here".into()).await?,
            ["enqueue", name] => held?.queue_photo(name.into(), vec![7; PHOTO_LEN]).await?,
            ["next"] => drop(held?.next_update().await?),
            ["peek"] => drop(held?.peek_update().await?),
            ["receipt"] => assert_eq!(held?.next_photo_outcome().await?.refusal, None),
            ["peek-outcome"] => return Ok(held?.peek_photo_outcome().await?.delivery),
            _ => panic!("there is no command {words:?}"),
        }
        Ok(String::new())
    })
    .await
}
