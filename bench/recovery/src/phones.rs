//! One driver's phone, which reads updates and sends a small photo every four minutes.

use std::io;
use std::net::{Ipv4Addr, SocketAddr, UdpSocket};
use std::rc::Rc;
use std::time::Duration;

use anyhow::Context;
use homing::rustls::pki_types::{CertificateDer, pem::PemObject};
use homing::{Client, Destination, Network};
use homing_courier::{ALPN, CourierClient, Item, TokenKey, Updates};
use tokio::task::spawn_local;

use crate::Crowd;
use crate::dispatch::{Body, Kind};

const PHOTO_MS: u64 = 240_000;
const PHOTO_BYTES: usize = 3000;

struct Address(Ipv4Addr);

impl Network for Address {
    fn socket(&self, _: SocketAddr) -> io::Result<UdpSocket> {
        UdpSocket::bind((self.0, 0))
    }

    fn proxy(&self) -> Option<homing::Proxy> {
        None
    }
}

pub fn start(crowd: &Rc<Crowd>, driver: u64) -> anyhow::Result<()> {
    let fleet = &crowd.options.fleet;
    let root = CertificateDer::from_pem_file(fleet.join("ca.pem"))?;
    let key = TokenKey::parse_all(&std::fs::read(fleet.join("token.key"))?)
        .context("no token key")?
        .remove(0);
    let mut destination = Destination::new(&crowd.options.public, [root], ALPN)?;
    destination.server_name = "localhost".try_into()?;
    let client = Client::without_path(destination)?;
    let address = Ipv4Addr::from_bits(Ipv4Addr::new(127, 16, 0, 1).to_bits() + driver as u32);
    client.switch_to(client.add_network(Address(address)));
    let token = key.sign(&format!("d{driver}").parse()?, u32::MAX.into());
    let (courier, updates) = CourierClient::new(client.clone(), &token);
    spawn_local(count_sessions(crowd.clone(), client));
    spawn_local(read(crowd.clone(), driver, updates));
    spawn_local(photograph(crowd.clone(), courier));
    Ok(())
}

async fn count_sessions(crowd: Rc<Crowd>, client: Client) {
    let mut session = loop {
        match client.session().await {
            Ok(session) => break session,
            Err(_) => tokio::time::sleep(Duration::from_secs(1)).await,
        }
    };
    crowd.record.borrow_mut().add("owed_sessions", -1);
    loop {
        crowd.record.borrow_mut().add("sessions", 1);
        session = client.session_after(&session).await;
    }
}

async fn read(crowd: Rc<Crowd>, driver: u64, mut updates: Updates) {
    while let Some(update) = updates.recv().await {
        let (body, mut record) = (Body::read(&update), crowd.record.borrow_mut());
        record.require(body.driver == driver, "driver", (driver, body));
        record.shown(body, crowd.options.updates == Kind::Kept);
        record.waits_ms.push(crowd.now_ms() - body.at_ms);
    }
}

async fn photograph(crowd: Rc<Crowd>, courier: CourierClient) {
    let phase = fastrand::u64(..PHOTO_MS);
    for number in 1_u64.. {
        crowd.turn(PHOTO_MS, phase).await;
        let photo = Vec::from_iter(std::iter::repeat_with(|| fastrand::u8(..)).take(PHOTO_BYTES));
        crowd.record.borrow_mut().add("owed_photos", 1);
        let receipt = courier
            .upload_item(Item::new(homing_courier::Name::from(number), photo))
            .await;
        let mut record = crowd.record.borrow_mut();
        record.require(receipt.is_ok(), "upload", &receipt);
        record.add("owed_photos", -1);
        record.add("receipts", 1);
    }
}
