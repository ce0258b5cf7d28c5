//! A whole node whose application has a say in readiness, metrics and the drain. It counts the
//! sessions that it echoes for, and saves the count in the file `$TALLY` before it exits.
//!
//! `TALLY=/tmp/tally cargo run --example own_application -- up --dir /tmp/echo --backends 1`

use std::path::PathBuf;

use homing::Session;
use homing_cli::prometheus_client::{metrics::counter::Counter, registry::Registry};
use homing_cli::{Application, Drain, Pass, Program, Wait};

struct Tally {
    sessions: Counter,
    file: PathBuf,
}

impl Application for Tally {
    fn protocols(&self) -> &[&'static [u8]] {
        &[b"echo"]
    }

    fn serve(&self, session: Session, _: Pass) {
        self.sessions.inc();
        tokio::spawn(async move {
            while let Ok((mut send, mut recv)) = session.accept_bi().await {
                tokio::spawn(async move {
                    if tokio::io::copy(&mut recv, &mut send).await.is_ok() {
                        let _ = send.finish();
                    }
                });
            }
        });
    }

    fn is_ready(&self) -> bool {
        self.file.parent().is_some_and(|folder| folder.exists())
    }

    fn metrics(&self, registry: &mut Registry) {
        registry.register("tallied", "Sessions served", self.sessions.clone());
    }

    fn settle(&self, _: Drain) -> Wait<'_> {
        Box::pin(async {
            if let Err(error) = tokio::fs::write(&self.file, self.sessions.get().to_string()).await
            {
                eprintln!("cannot write {}: {error}", self.file.display());
            }
        })
    }
}

fn main() -> std::process::ExitCode {
    let tally = Tally {
        sessions: Counter::default(),
        file: std::env::var_os("TALLY").unwrap_or("./tally".into()).into(),
    };
    Program::new().serve(tally).main()
}
