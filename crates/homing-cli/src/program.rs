//! A program of one's own that is also a whole node.

use std::process::ExitCode;
use std::sync::{Arc, OnceLock};

use homing::Session;
#[cfg(feature = "courier")]
use homing_courier::Courier;

use crate::{Application, Pass};

static RUNNING: OnceLock<Program> = OnceLock::new();

/// An application that only has a task for each session.
struct Handler<H>([&'static [u8]; 1], H);

impl<H, F> Application for Handler<H>
where
    H: Fn(Session) -> F + Send + Sync + 'static,
    F: Future<Output = ()> + Send + 'static,
{
    fn protocols(&self) -> &[&'static [u8]] {
        &self.0
    }

    fn serve(&self, session: Session, _: Pass) {
        tokio::spawn(self.1(session));
    }
}

/// The `homing` command line, with any applications of your own added to its backend.
///
/// ```no_run
/// fn main() -> std::process::ExitCode {
///     homing_cli::Program::new()
///         .application(b"example/refuse", async |session| session.close(0, "not today"))
///         .main()
/// }
/// ```
#[derive(Default)]
pub struct Program {
    pub(crate) applications: Vec<Arc<dyn Application>>,
    #[cfg(feature = "courier")]
    pub(crate) courier: Option<Box<dyn Fn(Courier) + Send + Sync>>,
}

impl Program {
    pub fn new() -> Self {
        Self::default()
    }

    /// Runs `handler` as a task for each session that asks for the ALPN protocol `alpn`. The task
    /// runs on the session's worker thread, so it must not block.
    pub fn application<F>(
        self,
        alpn: &'static [u8],
        handler: impl Fn(Session) -> F + Send + Sync + 'static,
    ) -> Self
    where
        F: Future<Output = ()> + Send + 'static,
    {
        self.serve(Handler([alpn], handler))
    }

    /// Adds an application that also takes part in the backend's readiness, metrics or drain.
    pub fn serve(mut self, application: impl Application) -> Self {
        self.applications.push(Arc::new(application));
        self
    }

    /// Calls `setup` with the backend's courier, once and before any session, so that it can take
    /// notices and push updates. It may spawn tasks, which must not block.
    #[cfg(feature = "courier")]
    pub fn courier(mut self, setup: impl Fn(Courier) + Send + Sync + 'static) -> Self {
        self.courier = Some(Box::new(setup));
        self
    }

    /// Runs the command that the process's arguments name. Call it once, and outside any runtime.
    pub fn main(self) -> ExitCode {
        assert!(RUNNING.set(self).is_ok(), "a process runs one program");
        crate::run_command()
    }

    pub(crate) fn running() -> &'static Self {
        RUNNING.get_or_init(Self::new)
    }

    pub(crate) fn protocols(&self) -> impl Iterator<Item = &'static [u8]> {
        (self.applications.iter()).flat_map(|it| it.protocols().iter().copied())
    }

    pub(crate) fn wants_courier(&self) -> bool {
        #[cfg(feature = "courier")]
        return self.courier.is_some();
        #[cfg(not(feature = "courier"))]
        false
    }
}
