//! Loads a renewed certificate, so that its issuer need send no signal.

use anyhow::Result;
use rustls::pki_types::CertificateDer;

use super::{Identity, Service};
use crate::config::Config;

/// Each look compares the files with the chain in force, so a renewal is tried until it has loaded.
#[derive(Default)]
pub struct Renewal {
    /// The chain that the last look found.
    seen: Vec<CertificateDer<'static>>,
    /// Why the last look failed, and whether that has been logged.
    fault: Option<(String, bool)>,
}

impl Renewal {
    /// Reads only the chain and its key, since an operator may be in the middle of changing any other file.
    pub fn look(&mut self, config: &Config, service: &impl Service) {
        let (before, outcome) = (self.fault.take(), self.renew(config, service));
        let Err(error) = outcome else { return };
        let cause = format!("{error:#}");
        let was_logged = before.filter(|it| it.0 == cause).map(|it| it.1);
        if was_logged == Some(false) {
            tracing::error!(cause, "the old certificate stays");
        }
        self.fault = Some((cause, was_logged.is_some()));
    }

    /// Two looks must agree, since an issuer may write the files in pieces.
    fn renew<S: Service>(&mut self, config: &Config, service: &S) -> Result<()> {
        let before = std::mem::take(&mut self.seen);
        let Some(in_force) = service.identity() else {
            return Ok(());
        };
        let found = Identity::load(config, S::ROLE)?;
        self.seen.clone_from(&found.certified.cert);
        if self.seen == before && self.seen != in_force.certified.cert {
            found.vet(Some(&in_force))?;
            service.set_identity(config, found)?;
            tracing::info!("loaded a new certificate");
        }
        Ok(())
    }
}
