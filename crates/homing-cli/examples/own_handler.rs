//! A whole node with an application of its own, which echoes every stream.
//!
//! `cargo run --example own_handler -- up --dir /tmp/echo`

use homing::Session;

fn main() -> std::process::ExitCode {
    homing_cli::Program::new().application(b"echo", echo).main()
}

async fn echo(session: Session) {
    while let Ok((mut send, mut recv)) = session.accept_bi().await {
        tokio::spawn(async move {
            if tokio::io::copy(&mut recv, &mut send).await.is_ok() {
                let _ = send.finish();
            }
        });
    }
}
