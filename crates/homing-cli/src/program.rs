//! A program of one's own that is also a whole node.

use std::process::ExitCode;
use std::sync::OnceLock;

use homing::Session;
use homing_courier::Courier;

static RUNNING: OnceLock<Program> = OnceLock::new();

type Handler = Box<dyn Fn(Session) + Send + Sync>;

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
    applications: Vec<(&'static [u8], Handler)>,
    pub(crate) courier: Option<Box<dyn Fn(Courier) + Send + Sync>>,
}

impl Program {
    pub fn new() -> Self {
        Self::default()
    }

    /// Runs `handler` as a task for each session that asks for the ALPN protocol `alpn`. The task
    /// runs on the session's worker thread, so it must not block.
    pub fn application<F>(
        mut self,
        alpn: &'static [u8],
        handler: impl Fn(Session) -> F + Send + Sync + 'static,
    ) -> Self
    where
        F: Future<Output = ()> + Send + 'static,
    {
        let spawn = move |session| drop(tokio::spawn(handler(session)));
        self.applications.push((alpn, Box::new(spawn)));
        self
    }

    /// Calls `setup` with the backend's courier, once and before any session, so that it can take
    /// notices and push updates. It may spawn tasks, which must not block.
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
        self.applications.iter().map(|(alpn, _)| *alpn)
    }

    pub(crate) fn handler(&self, alpn: &[u8]) -> Option<&Handler> {
        let mut applications = self.applications.iter();
        applications.find_map(|(served, handler)| (*served == alpn).then_some(handler))
    }
}
