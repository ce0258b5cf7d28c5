//! Real sessions through the kernel path, in network namespaces. `xdp.rs` says how to run them.

mod support;

use std::net::{SocketAddr, UdpSocket};
use std::time::Duration;

use homing::Client;
use homing_fleet::WorkerConfig;
use support::echo::EchoBackend;
use support::network::{Network, two_secrets};
use support::soon;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::task::JoinSet;

const PHONES: u64 = 20;
const MOVES: u8 = 30;
const CHUNK_LEN: usize = 50_000;

/// Echoes a chunk for each move, and moves while that chunk is on its way.
async fn roam(client: Client, addresses: &'static str, seed: u64) {
    let (mut send, mut recv) = client.session().await.unwrap().open_bi().await.unwrap();
    let (mut rng, mut sent, mut echoed) = (
        fastrand::Rng::with_seed(seed),
        vec![0; CHUNK_LEN],
        vec![0; CHUNK_LEN],
    );
    for _ in 0..MOVES {
        rng.fill(&mut sent);
        let echo = async {
            recv.read_exact(&mut echoed[..1]).await.unwrap();
            if let Some(path) = client.active_path().filter(|_| rng.bool()) {
                client.path_lost(path);
            }
            let address = format!("{addresses}{}", rng.u8(1..=3));
            client
                .migrate(UdpSocket::bind((address, 0)).unwrap())
                .unwrap();
            recv.read_exact(&mut echoed[1..]).await.unwrap();
        };
        tokio::join!(send.write_all(&sent), echo).0.unwrap();
        assert!(sent == echoed, "phone {seed} got wrong bytes");
    }
}

#[test]
#[ignore = "needs root and the kernel program"]
fn sessions_roam_through_the_kernel_and_outlive_its_restart() {
    for prefix in ["10.1.0.", "fd00::"] {
        let network = Network::new(prefix);
        let first = network.start(Some("arm")).unwrap();
        let worker = WorkerConfig::new(
            network.address(2, 5000),
            network.range,
            vec![first.tunnel_addr()],
        );
        let backend = network
            .outside
            .enter(|| EchoBackend::with_secrets(two_secrets(), worker, 2, Vec::new()));
        soon("the fleet", || {
            (first.is_ready() && backend.server.is_ready()).then_some(())
        });

        let phones = async {
            let mut phones = JoinSet::new();
            for seed in 0..PHONES {
                let (public, addresses) = match seed % 2 {
                    0 => ("203.0.113.7:443", "198.51.100."),
                    _ => ("[2001:db8::7]:443", "2001:db8:1::"),
                };
                phones.spawn(roam(
                    backend.client(public.parse::<SocketAddr>().unwrap()),
                    addresses,
                    seed,
                ));
            }
            tokio::time::timeout(Duration::from_secs(120), phones.join_all())
                .await
                .unwrap();
        };
        let second = std::thread::scope(|scope| {
            let restart = scope.spawn(|| {
                soon("traffic", || {
                    (first.counters().get("xdp_to_phone_packets") > Some(3000)).then_some(())
                });
                drop(first);
                network.start(Some("arm")).unwrap()
            });
            let runtime = || {
                tokio::runtime::Builder::new_current_thread()
                    .enable_all()
                    .build()
                    .unwrap()
            };
            network.outside.enter(|| runtime().block_on(phones));
            restart.join().unwrap()
        });

        let counters = second.counters();
        eprintln!("{counters:?}");
        let count = |name: &str| counters.get(name).unwrap();
        for direction in ["to_backend_packets", "to_phone_packets"] {
            assert!(
                count(&format!("xdp_{direction}")) > count(direction) / 2,
                "{counters:?}"
            );
        }
        assert_eq!(
            (
                count("invalid_id"),
                count("wrong_mac"),
                count("stand_in_resets")
            ),
            (0, 0, 0)
        );
    }
}
