//! Deliberate changes of network.

use std::net::{Ipv4Addr, UdpSocket};
use std::path::Path;
use std::time::Duration;

use anyhow::Result;
use serde_json::json;
use tokio::time::sleep;

use crate::{Phone, now};

/// The second byte of a phone's address tells the router whether the network carries anything.
const LIVE: u8 = 10;
const DEAD: u8 = 11;

struct Sockets {
    phone: u8,
    last_port: u16,
}

impl Sockets {
    /// Ports are never reused, so that an address names one path in the record. Each network has a
    /// host of its own, by which the router knows the further ports that the client opens there.
    fn open(&mut self, network: u8) -> Result<(UdpSocket, String)> {
        self.last_port += 1;
        let host = Ipv4Addr::new(127, network, self.last_port as u8, self.phone);
        let socket = UdpSocket::bind((host, self.last_port))?;
        let address = socket.local_addr()?.to_string();
        Ok((socket, address))
    }
}

fn lose_path(phone: &Phone) {
    if let Some(path) = phone.client.active_path() {
        phone.client.path_lost(path);
    }
}

fn announce(phone: &Phone, inner: &str) {
    phone.note("moved", json!({"inner": inner}));
    phone.moved.notify_one();
}

/// Gives the phone its first path, and then moves it for ever in the style of its plan.
pub async fn roam(phone: &Phone) -> Result<()> {
    let mut sockets = Sockets {
        phone: phone.plan.number,
        last_port: 10_000,
    };
    phone.client.migrate(sockets.open(LIVE)?.0)?;
    if phone.plan.moves == "hop" {
        // A move in mid-handshake leaves a session behind, which holds its key for 3 minutes.
        phone.client.session().await?;
    }
    if phone.plan.moves == "bolt" {
        // A round trip and a half: the backend will have a session that the phone never hears of.
        sleep(Duration::from_millis(450)).await;
        lose_path(phone);
        phone.client.migrate(sockets.open(LIVE)?.0)?;
    }
    loop {
        let stays = if phone.plan.moves == "hop" {
            50..900
        } else {
            1500..3000
        };
        let stay = sleep(Duration::from_millis(fastrand::u64(stays)));
        match phone.plan.moves.as_str() {
            "" | "bolt" => std::future::pending().await,
            "standby" => {
                let (socket, inner) = sockets.open(LIVE)?;
                phone.client.set_standby(socket)?;
                stay.await;
                announce(phone, &inner);
                lose_path(phone);
            }
            style @ ("migrate" | "lose" | "hop") => {
                stay.await;
                let (socket, inner) = sockets.open(LIVE)?;
                announce(phone, &inner);
                if style != "migrate" {
                    lose_path(phone);
                }
                phone.client.migrate(socket)?;
            }
            style => {
                stay.await;
                // A session that its phone abandons would hold the old secret for 3 minutes.
                if !Path::new("secret-replaced").exists() {
                    continue;
                }
                let since = now();
                let count = if style == "exhaust" { 40 } else { 16 };
                for _ in 0..count {
                    lose_path(phone);
                    phone.client.migrate(sockets.open(DEAD)?.0)?;
                    sleep(Duration::from_millis(30)).await;
                }
                lose_path(phone);
                phone.client.migrate(sockets.open(LIVE)?.0)?;
                phone.note("dead_paths", json!({"count": count, "since": since}));
                // Longer than a backend's pause, so that the pool has been filled again.
                sleep(Duration::from_secs(11)).await;
            }
        }
    }
}
