//! The keys that a node holds in one epoch.

use homing_quic::ResetToken;
use homing_route::tunnel::{TunnelKey, TunnelKeys};
use homing_route::{Attempt, ID_LEN, IdKey, KeyTable, ResetKey};

use crate::Secrets;
use crate::secret::Secret;

/// Derived afresh whenever the epoch or the secrets change.
pub(crate) struct Keys {
    pub secrets: Secrets,
    pub ids: KeyTable,
    pub tunnel: TunnelKeys,
    pub placement: [u8; 16],
    /// Indexed by `Attempt::second_secret`.
    pub reset: [ResetKey; 2],
}

impl Keys {
    pub fn new(secrets: Secrets, epoch: u32) -> Self {
        let (first, second) = match &secrets.new {
            Some(new) if secrets.uses_new => (new, Some(&secrets.old)),
            new => (&secrets.old, new.as_ref()),
        };
        Self {
            ids: KeyTable::new(epoch, |use_second, epoch| {
                let secret = if use_second { second? } else { first };
                Some(secret.id_key_bytes(epoch))
            }),
            tunnel: TunnelKeys {
                current: first.tunnel_key(),
                other: second.map(Secret::tunnel_key),
            },
            placement: first.derive("placement", &[]),
            reset: [first.reset_key(), second.unwrap_or(first).reset_key()],
            secrets,
        }
    }

    pub fn epoch(&self) -> u32 {
        self.ids.epoch()
    }

    pub fn in_use(&self) -> &Secret {
        self.secrets.in_use()
    }

    /// The token of an ID that `attempt` opened.
    pub fn reset_token(&self, attempt: Attempt, wire_id: &[u8; ID_LEN]) -> ResetToken {
        self.reset[usize::from(attempt.second_secret)].token(wire_id)
    }
}

impl Secret {
    pub fn id_key(&self, epoch: u32) -> IdKey {
        IdKey::new(epoch, self.id_key_bytes(epoch))
    }

    pub fn tunnel_key(&self) -> TunnelKey {
        TunnelKey::new(self.derive("tunnel", &[]))
    }

    pub fn reset_key(&self) -> ResetKey {
        ResetKey::new(self.derive("reset", &[]))
    }

    pub(crate) fn id_key_bytes(&self, epoch: u32) -> [u8; 16] {
        self.derive("id", &epoch.to_be_bytes())
    }
}
