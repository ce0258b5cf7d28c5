//! quinn's hooks.

use std::sync::Arc;
use std::time::Duration;

use quinn_proto::crypto::{CryptoError, HmacKey};
use quinn_proto::{ConnectionId, ConnectionIdGenerator, EndpointConfig, InvalidCid};

use crate::{ID_LEN, Ids, random};

impl Ids {
    /// For `quinn::Endpoint::new`.
    pub fn quinn_config(self) -> EndpointConfig {
        let mut config = EndpointConfig::new(Arc::new(self.clone()));
        config.cid_generator(move || Box::new(self.clone()));
        config
    }
}

impl ConnectionIdGenerator for Ids {
    fn generate_cid(&mut self) -> ConnectionId {
        ConnectionId::new(&self.mint())
    }

    fn validate(&self, id: &ConnectionId) -> Result<(), InvalidCid> {
        self.reset_token(id).map(drop).ok_or(InvalidCid)
    }

    fn cid_len(&self) -> usize {
        ID_LEN
    }

    fn cid_lifetime(&self) -> Option<Duration> {
        Some(self.lifetime)
    }
}

impl HmacKey for Ids {
    fn sign(&self, id: &[u8], token: &mut [u8]) {
        token.copy_from_slice(&self.reset_token(id).unwrap_or_else(random::<16>));
    }

    fn signature_len(&self) -> usize {
        16
    }

    /// quinn only signs with the key to its reset tokens.
    fn verify(&self, _: &[u8], _: &[u8]) -> Result<(), CryptoError> {
        Err(CryptoError)
    }
}
