//! Phones that send probes for their backend to echo, on our library or on quinn.

use std::sync::Arc;

use homing_courier::ALPN;
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt};
use tokio::spawn;
use tokio::sync::watch;

use crate::roaming::tell_relay;
use crate::{NAME, Phone, RUN, about, log, relay, sha, sleep};

impl Phone {
    fn hello(self, life: u64) -> Vec<u8> {
        let token = self.token(life);
        let body = [
            &[1],
            &(token.len() as u16).to_be_bytes()[..],
            token.as_bytes(),
        ]
        .concat();
        [&[1], &(body.len() as u32).to_be_bytes()[..], &body].concat()
    }

    /// Sends probes on one session for as long as it lasts, and one at each move.
    async fn converse(
        self,
        session: String,
        mut send: impl AsyncWrite + Unpin,
        mut recv: impl AsyncRead + Unpin,
        mut moved: watch::Receiver<()>,
    ) {
        let period = if self.id.is_multiple_of(11) {
            0.05
        } else {
            0.3
        };
        moved.mark_unchanged();
        let writer = async {
            let mut after_move = false;
            loop {
                let mut probe = [0; 32];
                fastrand::fill(&mut probe);
                log!("probe", "session": session, "sha": sha(&probe), "moved": after_move);
                if send.write_all(&probe).await.is_err() {
                    std::future::pending::<()>().await;
                }
                after_move = tokio::select! { _ = sleep(period * (0.5 + fastrand::f64())) => false, _ = moved.changed() => true };
            }
        };
        let reader = async {
            let mut echo = [0; 32];
            while recv.read_exact(&mut echo).await.is_ok() {
                log!("echo", "session": session, "sha": sha(&echo));
            }
        };
        tokio::select! { _ = writer => {}, _ = reader => {} }
    }

    /// The `homing` library, speaking the courier's probes. It keeps each session until that ends or drains.
    pub async fn prober(self) {
        let moved = watch::Sender::new(());
        let client = self.roaming(moved.clone());
        let mut session = loop {
            if let Ok(session) = client.session().await {
                break session;
            }
        };
        loop {
            let (held, moved) = (session.clone(), moved.subscribe());
            spawn(async move {
                let (Ok(mut control), Ok((send, recv))) =
                    (held.open_bi().await, held.open_bi().await)
                else {
                    return;
                };
                let _ = control
                    .0
                    .write_all(&self.hello(if self.id % 25 == 24 { 25 } else { 100_000 }))
                    .await;
                tokio::select! {
                    _ = self.converse(format!("{:?}", held.id()), send, recv, moved) => {}
                    // A visitor leaves soon and dials again, so that arrivals and departures never stop.
                    _ = sleep(0.5 + fastrand::f64()), if self.world.kind == "visitor" => held.close(0, "done"),
                }
            });
            let next = client.session_after(&session).await;
            let old = std::mem::replace(&mut session, next);
            spawn(async move {
                old.draining().await;
                sleep(1.0).await;
                old.close(0, "moved on")
            });
        }
    }

    /// quinn with its default settings. Its sessions are named `PHONE-NUMBER`.
    pub async fn stock(self) {
        let mut network = 0;
        let (socket, mut ip) = self.join(&mut network);
        let mut endpoint = quinn::Endpoint::new(
            Default::default(),
            None,
            socket,
            Arc::new(quinn::TokioRuntime),
        )
        .unwrap();
        let provider = Arc::new(homing::rustls::crypto::aws_lc_rs::default_provider());
        let mut roots = homing::rustls::RootCertStore::empty();
        roots.add(self.world.root.clone()).unwrap();
        let builder = homing::rustls::ClientConfig::builder_with_provider(provider)
            .with_safe_default_protocol_versions()
            .unwrap();
        let mut tls = builder.with_root_certificates(roots).with_no_client_auth();
        tls.alpn_protocols = vec![ALPN.to_vec()];
        endpoint.set_default_client_config(quinn::ClientConfig::new(Arc::new(
            quinn::crypto::rustls::QuicClientConfig::try_from(tls).unwrap(),
        )));
        let (moved, mut storm) = (watch::Sender::new(()), self.world.storm.subscribe());
        for number in 0.. {
            let Ok(connection) = endpoint
                .connect(relay::FRONT.parse().unwrap(), NAME)
                .unwrap()
                .await
            else {
                about(0.5).await;
                continue;
            };
            let session = format!("{}-{}-{number}", self.id, *RUN);
            log!("open", "phone": self.id, "run": *RUN, "session": session);
            let talk = async {
                let (Ok(mut control), Ok((send, recv))) =
                    (connection.open_bi().await, connection.open_bi().await)
                else {
                    return;
                };
                let _ = control.0.write_all(&self.hello(100_000)).await;
                self.converse(session.clone(), send, recv, moved.subscribe())
                    .await;
            };
            let roam = async {
                loop {
                    let hard = self.next_move(&mut storm).await || fastrand::bool();
                    log!("move", "phone": self.id, "how": if hard { "hard" } else { "rebind" });
                    tell_relay(if hard { b'd' } else { b'r' }, ip);
                    if hard {
                        let (socket, new) = self.join(&mut network);
                        endpoint.rebind(socket).unwrap();
                        ip = new;
                    }
                    moved.send_replace(());
                }
            };
            tokio::select! { _ = talk => {}, _ = roam => {} }
            log!("close", "phone": self.id, "session": session, "why": format!("{:?}", connection.closed().await));
        }
    }
}
