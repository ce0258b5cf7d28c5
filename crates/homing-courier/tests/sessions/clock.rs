//! A backend's deadlines and the wall clock.

use std::time::Duration;

use homing::rustls::pki_types::PrivateKeyDer;
use homing::{Client, CloseReason, Server, tls};
use homing_courier::{ALPN, Courier, Fault};

use crate::depot::{config, soon};

/// The session is served on a runtime whose time skips ahead while the wall clock all but stands
/// still, which is what a step back looks like. The session's alarm does not skip with the runtime, so
/// the test rings it.
#[tokio::test]
async fn a_deadline_passes_though_the_wall_clock_steps_back() {
    let identity = rcgen::generate_simple_self_signed(["localhost".to_owned()]).unwrap();
    let key = PrivateKeyDer::Pkcs8(identity.signing_key.serialize_der().into());
    let chain = vec![identity.cert.der().clone()];
    let settings = tls::server_config(chain.clone(), key, ALPN).unwrap();
    let (accepted, mut sessions) = tokio::sync::mpsc::unbounded_channel();
    let hand_over = move |session| {
        accepted.send(session).unwrap();
        async {}
    };
    let server = Server::bind(([127, 0, 0, 1], 0).into(), settings, hand_over).unwrap();
    let settings = tls::client_config(server.local_addr(), "localhost", chain, ALPN).unwrap();
    let client = Client::new(settings).unwrap();
    let silent = soon(client.session()).await.unwrap();
    let session = soon(sessions.recv()).await.unwrap();
    let serving = Courier::new(config(), None).serve(session.clone());
    std::thread::spawn(|| {
        let mut runtime = tokio::runtime::Builder::new_current_thread();
        let runtime = runtime.enable_time().start_paused(true).build().unwrap();
        runtime.block_on(async move {
            let mut serving = std::pin::pin!(serving);
            _ = tokio::time::timeout(Duration::from_secs(600), &mut serving).await;
            session.set_alarm(Duration::ZERO);
            serving.await;
        })
    });

    let CloseReason::Application { code, .. } = soon(silent.closed()).await else {
        panic!("the backend did not close it");
    };
    assert_eq!(Fault::from_code(code), Some(Fault::NoHello));
}
