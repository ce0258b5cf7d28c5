//! A client on a device that sleeps: the kernel's boot clock jumps, and its monotonic clock does not.
//!
//! The jump is made by entering a time namespace, which only a process with one thread may do. So
//! this test has no harness, and its server is a second process. `.ci/steps/paths` runs it.

#[allow(dead_code)]
#[path = "library/handshakes.rs"]
mod handshakes;
#[allow(dead_code)]
#[path = "library/rig.rs"]
mod rig;

use std::fs::{self, File};
use std::io::{self, BufRead, BufReader, Read};
use std::net::SocketAddr;
use std::process::{Command, Stdio};

use homing::{Client, CloseReason, Destination};
use nix::sched::{CloneFlags, setns, unshare};

use self::rig::*;

/// Makes it seem that the machine has slept for `seconds` in all since this process began.
fn have_slept(seconds: u32) {
    let time = CloneFlags::from_bits_retain(libc::CLONE_NEWTIME);
    unshare(time).expect("a time namespace needs `unshare --map-root-user`");
    fs::write("/proc/self/timens_offsets", format!("boottime {seconds} 0")).unwrap();
    setns(File::open("/proc/self/ns/time_for_children").unwrap(), time).unwrap();
}

async fn a_session_outlives_a_short_sleep(client: &Client) {
    let session = client.session().await.unwrap();
    let mut stream = session.open_bi().await.unwrap();
    assert_echoes(&mut stream, 100).await;
    have_slept(100);
    client.wake();
    assert_echoes(&mut stream, 100).await;
    assert_eq!(client.session().await.unwrap().id(), session.id());
}

async fn an_expired_session_is_never_handed_out(client: &Client) {
    let old = client.session().await.unwrap();
    have_slept(100 + 190);
    let new = client.session().await.unwrap();
    assert_ne!(new.id(), old.id());
    assert_eq!(old.close_reason(), Some(CloseReason::IdleTimeout));
    assert_echoes(&mut new.open_bi().await.unwrap(), 100).await;
}

async fn waking_closes_an_expired_session_at_once(client: &Client) {
    let old = client.session().await.unwrap();
    have_slept(100 + 190 + 190);
    client.wake();
    assert_eq!(old.close_reason(), Some(CloseReason::IdleTimeout));
}

/// Prints its address and certificate, and serves until its input ends.
fn serve() {
    let server = echo_server();
    let identity = (server.local_addr(), IDENTITY.cert.der().to_vec());
    println!("{}", serde_json::to_string(&identity).unwrap());
    io::stdin().read_to_end(&mut Vec::new()).unwrap();
}

#[tokio::main(flavor = "current_thread")]
async fn main() {
    if std::env::args().any(|argument| argument == "serve") {
        return serve();
    }
    let mut server = Command::new(std::env::current_exe().unwrap());
    let server = server
        .arg("serve")
        .stdin(Stdio::piped())
        .stdout(Stdio::piped());
    let mut server = server.spawn().unwrap();
    let line = BufReader::new(server.stdout.take().unwrap()).lines().next();
    let (address, root): (SocketAddr, Vec<u8>) =
        serde_json::from_str(&line.unwrap().unwrap()).unwrap();
    let mut destination = Destination::new(&address.to_string(), [root.into()], b"test").unwrap();
    destination.server_name = "localhost".try_into().unwrap();
    let client = Client::new(destination).unwrap();

    bounded(a_session_outlives_a_short_sleep(&client)).await;
    bounded(an_expired_session_is_never_handed_out(&client)).await;
    bounded(waking_closes_an_expired_session_at_once(&client)).await;
    server.wait().unwrap();
    println!("sleep: a session outlives 100 s of sleep, and none is trusted after 190 s");
}
