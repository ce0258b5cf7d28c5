//! s2n-quic's hooks: give an [`Ids`] to `with_connection_id` and to `with_stateless_reset_token`.

use std::time::Duration;

use s2n_quic_core::connection::id::{self, ConnectionInfo, LocalId};
use s2n_quic_core::stateless_reset::{Token, token};

use crate::{ID_LEN, Ids, random};

impl id::Generator for Ids {
    fn generate(&mut self, _: &ConnectionInfo) -> LocalId {
        LocalId::try_from_bytes(&self.mint()).expect("an ID's length is within QUIC's limits")
    }

    fn lifetime(&self) -> Option<Duration> {
        Some(self.lifetime.clamp(id::MIN_LIFETIME, id::MAX_LIFETIME))
    }
}

impl id::Validator for Ids {
    fn validate(&self, _: &ConnectionInfo, rest: &[u8]) -> Option<usize> {
        (rest.len() >= ID_LEN).then_some(ID_LEN)
    }
}

impl s2n_quic::provider::stateless_reset_token::Provider for Ids {
    type Generator = Self;
    type Error = std::convert::Infallible;

    fn start(self) -> Result<Self, Self::Error> {
        Ok(self)
    }
}

impl token::Generator for Ids {
    fn generate(&mut self, id: &[u8]) -> Token {
        self.reset_token(id).unwrap_or_else(random).into()
    }
}
