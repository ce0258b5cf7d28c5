//! Lets a server agree on P-384 with a client that offers nothing else, and with no other.
//!
//! rustls ranks P-384 above X25519, so a server that lists it asks most clients to try again, which costs
//! a round trip. It asks for a certificate just before it picks a group, in the same call, and shows the hello then.

use std::cell::Cell;
use std::sync::Arc;

use rustls::crypto::aws_lc_rs::kx_group::SECP384R1;
use rustls::crypto::{ActiveKeyExchange, CryptoProvider, SupportedKxGroup};
use rustls::server::{ClientHello, ResolvesServerCert};
use rustls::sign::CertifiedKey;
use rustls::{NamedGroup, ProtocolVersion};

const CHEAPER: [NamedGroup; 3] = [
    NamedGroup::X25519MLKEM768,
    NamedGroup::X25519,
    NamedGroup::secp256r1,
];

thread_local! {
    /// Of the hello that this thread is answering.
    static HAS_NO_OTHER: Cell<bool> = const { Cell::new(false) };
}

/// The provider for a server whose certificate comes from [`resolver`].
pub fn provider(mut provider: CryptoProvider) -> Arc<CryptoProvider> {
    (provider.kx_groups).retain(|it| it.name() != NamedGroup::secp384r1);
    provider.kx_groups.push(&P384);
    provider.into()
}

/// It shows every client this identity.
pub fn resolver(identity: Arc<CertifiedKey>) -> Arc<dyn ResolvesServerCert> {
    Arc::new(Resolver(identity))
}

#[derive(Debug)]
struct Resolver(Arc<CertifiedKey>);

impl ResolvesServerCert for Resolver {
    fn resolve(&self, hello: ClientHello<'_>) -> Option<Arc<CertifiedKey>> {
        let groups = hello.named_groups().unwrap_or_default();
        HAS_NO_OTHER.set(!groups.iter().any(|it| CHEAPER.contains(it)));
        Some(self.0.clone())
    }
}

#[derive(Debug)]
struct P384;

impl SupportedKxGroup for P384 {
    fn start(&self) -> Result<Box<dyn ActiveKeyExchange>, rustls::Error> {
        SECP384R1.start()
    }

    fn name(&self) -> NamedGroup {
        SECP384R1.name()
    }

    fn usable_for_version(&self, _: ProtocolVersion) -> bool {
        HAS_NO_OTHER.get()
    }
}

#[cfg(test)]
mod tests {
    use rustls::crypto::aws_lc_rs::kx_group::X25519;
    use rustls::pki_types::PrivateKeyDer;
    use rustls::quic::{ClientConnection, ServerConnection, Version};
    use rustls::{ClientConfig, HandshakeKind, RootCertStore, ServerConfig};

    use super::*;

    #[test]
    fn p384_is_agreed_on_only_for_want_of_another_group_and_never_after_a_second_hello() {
        let made = rcgen::generate_simple_self_signed(["localhost".into()]).unwrap();
        let key = PrivateKeyDer::Pkcs8(made.signing_key.serialize_der().into());
        let identity =
            CertifiedKey::from_der(vec![made.cert.der().clone()], key, &crate::provider());
        let server = ServerConfig::builder_with_provider(provider(crate::provider()))
            .with_safe_default_protocol_versions()
            .unwrap()
            .with_no_client_auth()
            .with_cert_resolver(resolver(identity.unwrap().into()));
        for kx_groups in [vec![SECP384R1], vec![X25519, SECP384R1]] {
            let first = kx_groups[0].name();
            let provider = CryptoProvider {
                kx_groups,
                ..crate::provider()
            };
            let client = ClientConfig::builder_with_provider(provider.into())
                .with_safe_default_protocol_versions()
                .unwrap()
                .with_root_certificates(RootCertStore::empty())
                .with_no_client_auth();
            let (name, mut hello) = ("localhost".try_into().unwrap(), Vec::new());
            let client = ClientConnection::new(client.into(), Version::V1, name, vec![]);
            client.unwrap().write_hs(&mut hello);
            let mut server =
                ServerConnection::new(server.clone().into(), Version::V1, vec![]).unwrap();
            server
                .read_hs_in_space(&hello, rustls::quic::Space::Initial)
                .unwrap();
            assert_eq!(
                server.negotiated_key_exchange_group().map(|it| it.name()),
                Some(first)
            );
            assert_eq!(server.handshake_kind(), Some(HandshakeKind::Full));
        }
    }
}
