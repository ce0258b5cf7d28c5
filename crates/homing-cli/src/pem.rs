//! Certificates and keys from PEM files.

use std::net::IpAddr;
use std::path::Path;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use rustls::RootCertStore;
use rustls::client::verify_server_cert_signed_by_trust_anchor;
use rustls::pki_types::pem::PemObject;
use rustls::pki_types::{CertificateDer, PrivateKeyDer, UnixTime};
use rustls::server::ParsedCertificate;
use x509_parser::prelude::{ASN1Time, GeneralName, ParsedExtension, X509Certificate};

use crate::files::{self, unmarked};

/// With RSA, and with ECDSA.
const SHA1_SIGNATURES: [&str; 2] = ["1.2.840.113549.1.1.5", "1.2.840.10045.4.1"];

/// At least one certificate.
pub fn certificates(path: &Path) -> Result<Vec<CertificateDer<'static>>> {
    let file = files::read(path)?;
    // rustls knows a marker only on a line of its own, and takes any other for a comment. Files
    // that were joined or pasted have them after another marker, an indent or a byte order mark.
    let text = String::from_utf8_lossy(&file).replace("-----BEGIN ", "\n-----BEGIN ");
    let text = Vec::from_iter(text.lines().map(str::trim)).join("\n");
    let chain: Vec<_> = CertificateDer::pem_slice_iter(text.as_bytes())
        .collect::<Result<_, _>>()
        .with_context(|| format!("{} is not valid PEM", path.display()))?;
    ensure!(
        !chain.is_empty(),
        "{} holds no PEM certificate",
        path.display()
    );
    Ok(chain)
}

pub fn roots(path: &Path) -> Result<RootCertStore> {
    let mut roots = RootCertStore::empty();
    for root in certificates(path)? {
        roots
            .add(root)
            .with_context(|| format!("{} holds an unusable root", path.display()))?;
    }
    Ok(roots)
}

pub fn system_roots() -> RootCertStore {
    let mut roots = RootCertStore::empty();
    roots.add_parsable_certificates(rustls_native_certs::load_native_certs().certs);
    roots
}

pub fn key(path: &Path) -> Result<PrivateKeyDer<'static>> {
    // The parser's own error may quote a line of the key.
    PrivateKeyDer::from_pem_slice(unmarked(&files::read_secret(path)?))
        .ok()
        .with_context(|| format!("{} holds no unencrypted PEM private key", path.display()))
}

/// Fails if phones would refuse this chain from a server, as far as that shows without their roots.
pub fn ensure_acceptable(chain: &[CertificateDer<'_>]) -> Result<()> {
    let leaf = parse(&chain[0])?;
    let subject = leaf.subject();
    ensure!(
        !leaf.is_ca(),
        "the first certificate, of {subject}, is a CA's and not a server's"
    );
    let usage = leaf.extended_key_usage()?;
    ensure!(
        usage.is_none_or(|it| it.value.server_auth),
        "the certificate of {subject} is not for server authentication"
    );
    ensure!(
        !names(chain)?.is_empty(),
        "the certificate of {subject} has no subjectAltName that is a DNS name or an address"
    );
    ensure!(
        !SHA1_SIGNATURES.contains(&&*leaf.signature_algorithm.algorithm.to_id_string()),
        "the certificate of {subject} is signed with SHA-1"
    );
    for der in chain {
        let certificate = parse(der)?;
        let (subject, dates) = (certificate.subject(), certificate.validity());
        let now = ASN1Time::now();
        ensure!(
            now <= dates.not_after,
            "the certificate of {subject} expired on {}",
            dates.not_after
        );
        ensure!(
            dates.not_before <= now,
            "the certificate of {subject} is not valid until {}",
            dates.not_before
        );
    }
    Ok(())
}

/// Fails if a chain of several lacks its first one's issuer. Only phones that trust that issuer accept it.
pub fn ensure_linked(chain: &[CertificateDer<'_>]) -> Result<()> {
    if chain.len() == 1 {
        return Ok(());
    }
    let leaf = parse(&chain[0])?;
    ensure_issued(chain).with_context(|| {
        format!(
            "the certificate of {} was issued by none of those that follow it: unless phones trust {} itself, put its certificate there, and if they do, leave the first alone in the file",
            leaf.subject(),
            leaf.issuer()
        )
    })
}

/// Fails unless one of the chain has signed its first, which may have signed itself, or have expired.
fn ensure_issued(chain: &[CertificateDer<'_>]) -> Result<()> {
    let mut anchors = RootCertStore::empty();
    anchors.add_parsable_certificates(chain.iter().cloned());
    let last_s = parse(&chain[0])?.validity().not_after.timestamp();
    Ok(verify_server_cert_signed_by_trust_anchor(
        &ParsedCertificate::try_from(&chain[0])?,
        &anchors,
        &[],
        UnixTime::since_unix_epoch(Duration::from_secs(last_s.try_into()?)),
        (homing::tls::provider().signature_verification_algorithms).all,
    )?)
}

/// The DNS names and addresses by which a phone can dial the chain's server.
pub fn names(chain: &[CertificateDer<'_>]) -> Result<Vec<String>> {
    let leaf = parse(&chain[0])?;
    let name = |name: &GeneralName<'_>| match *name {
        GeneralName::DNSName(name) => Some(name.to_ascii_lowercase()),
        GeneralName::IPAddress(bytes) => (<[u8; 4]>::try_from(bytes).map(IpAddr::from))
            .or_else(|_| <[u8; 16]>::try_from(bytes).map(IpAddr::from))
            .map(|ip| ip.to_string())
            .ok(),
        _ => None,
    };
    let all = leaf.subject_alternative_name()?;
    let all = all.iter().flat_map(|it| &it.value.general_names);
    Ok(all.filter_map(name).collect())
}

/// Whether two chains' first certificates name one issuer, and one key of its if both name any.
fn share_an_issuer(old: &[CertificateDer<'_>], new: &[CertificateDer<'_>]) -> Result<bool> {
    let leaves = [parse(&old[0])?, parse(&new[0])?];
    let [old_key, new_key] = leaves.each_ref().map(|leaf| {
        leaf.iter_extensions()
            .find_map(|it| match it.parsed_extension() {
                ParsedExtension::AuthorityKeyIdentifier(it) => it.key_identifier.as_ref(),
                _ => None,
            })
    });
    Ok(leaves[0].issuer().as_raw() == leaves[1].issuer().as_raw()
        && old_key.zip(new_key).is_none_or(|(old, new)| old == new))
}

/// Fails if the `new` chain lacks an issuer that phones are not known to trust, or every name that they can dial.
pub fn ensure_successor(old: &[CertificateDer<'_>], new: &[CertificateDer<'_>]) -> Result<()> {
    const UNTRUSTED: &str =
        "nothing shows that phones trust its issuer: if they do, restart the node";
    // A certificate does not say whether its issuer is a root, so a new one must be shown.
    if ensure_issued(old).is_ok() || !share_an_issuer(old, new)? {
        ensure_linked(new).context(UNTRUSTED)?;
        ensure!(
            ensure_issued(new).is_ok(),
            "the certificate of {} must follow the first, since {UNTRUSTED}",
            parse(&new[0])?.issuer()
        );
    }
    let (old, new) = (names(old).unwrap_or_default(), names(new)?);
    let covers = |pattern: &str, name: &str| {
        let parent = name.split_once('.').map(|it| it.1);
        pattern == name || parent.is_some() && pattern.strip_prefix("*.") == parent
    };
    let is_kept = |old: &String| new.iter().any(|new| covers(new, old) || covers(old, new));
    ensure!(
        old.is_empty() || old.iter().any(is_kept),
        "the certificate is for {}, but the one in force is for {}: if you mean to drop every name, restart the backend",
        new.join(", "),
        old.join(", ")
    );
    Ok(())
}

/// Whom a client's certificate names, as its subject's common name or an alternative one, and when
/// it became valid, in Unix time.
pub fn holder(certificate: &CertificateDer<'_>) -> Result<(Vec<String>, i64)> {
    let leaf = parse(certificate)?;
    let common = leaf.subject().iter_common_name().map(|name| {
        let value = name.attr_value();
        (value.as_any_str()).or_else(|_| value.clone().bmpstring().map(|it| it.string()))
    });
    let mut names: Vec<String> = common.collect::<Result<_, _>>()?;
    let others = leaf.subject_alternative_name()?;
    for other in others.iter().flat_map(|it| &it.value.general_names) {
        if let GeneralName::DNSName(name) | GeneralName::RFC822Name(name) | GeneralName::URI(name) =
            *other
        {
            names.push(name.into());
        }
    }
    Ok((names, leaf.validity().not_before.timestamp()))
}

fn parse<'a>(der: &'a CertificateDer<'_>) -> Result<X509Certificate<'a>> {
    let parsed = x509_parser::parse_x509_certificate(der);
    Ok(parsed.context("not an X.509 certificate")?.1)
}

/// When the first certificate of the chain to expire does so, in Unix time.
pub fn expiry_s(chain: &[CertificateDer<'_>]) -> Result<i64> {
    chain.iter().try_fold(i64::MAX, |soonest, der| {
        Ok(soonest.min(parse(der)?.validity().not_after.timestamp()))
    })
}

#[cfg(test)]
mod tests {
    use rcgen::{
        BasicConstraints, CertificateParams, CertifiedIssuer, DnType, IsCa, KeyPair, SanType,
    };

    use super::*;

    fn authority(name: &str) -> CertifiedIssuer<'static, KeyPair> {
        let mut params = CertificateParams::default();
        params.distinguished_name.push(DnType::CommonName, name);
        params.is_ca = IsCa::Ca(BasicConstraints::Unconstrained);
        CertifiedIssuer::self_signed(params, KeyPair::generate().unwrap()).unwrap()
    }

    fn named(name: &str) -> CertificateParams {
        CertificateParams::new([name.to_owned()]).unwrap()
    }

    fn alone(params: CertificateParams) -> [CertificateDer<'static>; 1] {
        let key = KeyPair::generate().unwrap();
        [params.self_signed(&key).unwrap().into()]
    }

    /// A leaf that `issuer` has signed, and then the `rest`.
    fn chain(
        leaf: CertificateParams,
        issuer: &CertifiedIssuer<'_, KeyPair>,
        rest: &[&CertifiedIssuer<'_, KeyPair>],
    ) -> Vec<CertificateDer<'static>> {
        let leaf = leaf.signed_by(&KeyPair::generate().unwrap(), issuer);
        let rest = rest.iter().map(|it| it.der().clone());
        [leaf.unwrap().into()].into_iter().chain(rest).collect()
    }

    #[test]
    fn a_chain_of_several_must_hold_the_issuer_of_its_first_if_the_one_in_force_does() {
        let [issuer, other, namesake] = ["r11", "r10", "r11"].map(authority);
        let mut expired = named("a.example");
        expired.not_after = rcgen::date_time_ymd(2001, 1, 1);
        for old in [named("a.example"), expired] {
            let old = chain(old, &other, &[&other]);
            let judge =
                |rest: &[_]| ensure_successor(&old, &chain(named("a.example"), &issuer, rest));
            judge(&[]).unwrap_err();
            judge(&[&issuer]).unwrap();
            judge(&[&other, &issuer]).unwrap();
            for wrong in [&other, &namesake] {
                let refusal = format!("{:#}", judge(&[wrong]).unwrap_err());
                assert!(refusal.contains("trust CN=r11 itself"), "{refusal}");
            }
        }
    }

    #[test]
    fn a_chain_that_lacks_its_issuer_may_follow_one_that_phones_accept_without_it() {
        let [pinned, other] = ["r11", "r10"].map(authority);
        let with = |rest: &[_]| chain(named("a.example"), &pinned, rest);
        let new = with(&[&other]);
        ensure_acceptable(&new).unwrap();
        ensure_linked(&new).unwrap_err();
        ensure_successor(&with(&[]), &new).unwrap();
        ensure_successor(&with(&[&other]), &new).unwrap();
    }

    #[test]
    fn a_chain_that_lacks_its_issuer_never_follows_one_of_another_issuer() {
        let [issuer, other, namesake] = ["r11", "r10", "r11"].map(authority);
        let mut leaf = named("a.example");
        leaf.use_authority_key_identifier_extension = true;
        for trusted in [&other, &namesake] {
            let old = chain(leaf.clone(), trusted, &[]);
            let judge = |rest: &[_]| ensure_successor(&old, &chain(leaf.clone(), &issuer, rest));
            judge(&[&other]).unwrap_err();
            judge(&[]).unwrap_err();
            judge(&[&issuer]).unwrap();
            ensure_successor(&old, &chain(leaf.clone(), trusted, &[])).unwrap();
        }
    }

    #[test]
    fn a_certificate_needs_a_name_that_a_phone_can_dial() {
        ensure_acceptable(&alone(named("::1"))).unwrap();
        let mut params = CertificateParams::default();
        params.subject_alt_names = vec![SanType::Rfc822Name("a@b.example".try_into().unwrap())];
        ensure_acceptable(&alone(params)).unwrap_err();
    }

    #[test]
    fn a_renewal_keeps_a_name() {
        let follows = |old, new| ensure_successor(&alone(named(old)), &alone(named(new))).is_ok();
        assert!(follows("a.example", "A.example") && follows("10.0.0.1", "10.0.0.1"));
        assert!(follows("a.b.example", "*.b.example") && follows("*.b.example", "a.b.example"));
        assert!(!follows("a.example", "b.example") && !follows("one", "two"));
        assert!(!follows("a.a.b.example", "*.b.example"));
    }
}
