//! A phone's networks, and its moves between them.

use std::net::{Ipv4Addr, UdpSocket};
use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Arc, LazyLock};

use homing::{Client, ClientEvent};
use homing_courier::ALPN;
use tokio::spawn;
use tokio::sync::watch;

use crate::{FADING, NAME, PARKED, Phone, RUN, log, peek, relay, sleep};

static CONTROL: LazyLock<UdpSocket> = LazyLock::new(|| UdpSocket::bind("127.0.0.1:0").unwrap());

pub fn tell_relay(verb: u8, ip: Ipv4Addr) {
    CONTROL
        .send_to(&[&[0, verb][..], &ip.octets()].concat(), relay::FRONT)
        .unwrap();
}

impl Phone {
    pub fn join(self, network: &mut u8) -> (UdpSocket, Ipv4Addr) {
        *network = network.wrapping_add(1);
        let ip = relay::phone_ip(self.id, *network);
        tell_relay(b'u', ip);
        (UdpSocket::bind((ip, 0)).unwrap(), ip)
    }

    /// Waits for this phone's next move. True if it is the storm's.
    pub async fn next_move(self, storm: &mut watch::Receiver<()>) -> bool {
        loop {
            tokio::select! {
                _ = sleep(1.5 + 6.0 * fastrand::f64()), if self.id % 2 == 1 && self.world.kind != "visitor" => if !PARKED.load(Relaxed) { return false },
                _ = storm.changed() => { sleep(fastrand::f64()).await; return true }
            }
        }
    }

    /// A client of the library that records its sessions, and roams.
    pub fn roaming(self, moved: watch::Sender<()>) -> Client {
        let mut config = homing::tls::client_config(
            relay::FRONT.parse().unwrap(),
            NAME,
            [self.world.root.clone()],
            ALPN,
        )
        .unwrap();
        Arc::make_mut(&mut config.tls).key_log = Arc::new(peek::Keeper(self.id));
        let (client, mut network) = (Client::without_path(config).unwrap(), fastrand::u8(..));
        let (socket, mut ip) = self.join(&mut network);
        client.migrate(socket).unwrap();
        let (mut events, moving) = (client.events(), client.clone());
        spawn(async move {
            loop {
                match events.recv().await {
                    Ok(ClientEvent::Connected(id)) => {
                        log!("open", "phone": self.id, "run": *RUN, "session": format!("{id:?}"))
                    }
                    Ok(ClientEvent::Draining(id)) => {
                        log!("draining", "phone": self.id, "session": format!("{id:?}"))
                    }
                    Ok(ClientEvent::Closed(id, why)) => {
                        log!("close", "phone": self.id, "session": format!("{id:?}"), "why": format!("{why:?}"))
                    }
                    Ok(ClientEvent::DialFailed(why)) => {
                        log!("dial_failed", "phone": self.id, "why": format!("{why:?}"))
                    }
                    Ok(_) => {}
                    Err(_) => log!("lag", "who": "events"),
                }
            }
        });
        spawn(async move {
            let mut storm = self.world.storm.subscribe();
            loop {
                let stormy = self.next_move(&mut storm).await;
                if stormy && FADING.load(Relaxed) {
                    let is_warm = self.id % 20 < 10;
                    moving.set_standby_warm(is_warm);
                    let (active, (socket, new)) = (moving.active_path(), self.join(&mut network));
                    moving.set_standby(socket).unwrap();
                    sleep(4.0).await;
                    log!("fade", "phone": self.id, "warm": is_warm);
                    tell_relay(b'd', std::mem::replace(&mut ip, new));
                    sleep(7.0).await;
                    moving.path_lost(active.unwrap());
                    continue;
                }
                let how = if stormy {
                    "hard"
                } else {
                    ["hard", "soft", "rebind", "dud", "standby", "hard"][fastrand::usize(..6)]
                };
                if how == "dud" {
                    // A network that never answers. The app gives it up after a second.
                    let (before, (socket, dud)) =
                        (moving.active_path().unwrap(), self.join(&mut network));
                    tell_relay(b'd', dud);
                    log!("dud", "phone": self.id);
                    let path = moving.migrate(socket).unwrap();
                    sleep(1.0).await;
                    assert!(moving.switch_to(before));
                    moving.path_lost(path);
                    continue;
                }
                if how == "standby" {
                    let (socket, new) = self.join(&mut network);
                    moving.set_standby(socket).unwrap();
                    sleep(1.0).await;
                    log!("move", "phone": self.id, "how": how);
                    tell_relay(b'd', std::mem::replace(&mut ip, new));
                    moving.path_lost(moving.active_path().unwrap());
                    moved.send_replace(());
                    continue;
                }
                log!("move", "phone": self.id, "how": how);
                if how != "soft" {
                    tell_relay(if how == "hard" { b'd' } else { b'r' }, ip);
                }
                if how == "hard"
                    && let Some(path) = moving.active_path()
                {
                    moving.path_lost(path);
                }
                if how != "rebind" {
                    let (socket, new) = self.join(&mut network);
                    moving.migrate(socket).unwrap();
                    let old = std::mem::replace(&mut ip, new);
                    spawn(async move {
                        sleep(1.0).await;
                        tell_relay(b'd', old)
                    });
                }
                moved.send_replace(());
            }
        });
        client
    }
}
