//! Reads what the fleet sends to a forged address, with the keys of the phone whose packet was copied.

use std::collections::HashMap;

use aws_lc_rs::{aead, hkdf};

#[derive(Debug)]
pub struct Keeper(pub u32);

impl homing::rustls::KeyLog for Keeper {
    fn log(&self, label: &str, _: &[u8], secret: &[u8]) {
        if label == "SERVER_TRAFFIC_SECRET_0" {
            crate::log!("secret", "phone": self.0, "hex": hex::encode(secret));
        }
    }
}

struct Length(usize);

impl hkdf::KeyType for Length {
    fn len(&self) -> usize {
        self.0
    }
}

fn expand<const N: usize>(secret: &[u8], label: &str) -> [u8; N] {
    let (mut out, label) = ([0; N], format!("tls13 quic {label}"));
    let info = [&[0, N as u8, label.len() as u8], label.as_bytes(), &[0]];
    hkdf::Prk::new_less_safe(hkdf::HKDF_SHA256, secret)
        .expand(&info, Length(N))
        .unwrap()
        .fill(&mut out)
        .unwrap();
    out
}

/// A short-header packet under AES-128-GCM, to a client whose own ID is empty.
fn open(secret: &[u8], packet: &[u8]) -> Option<Vec<u8>> {
    let masks =
        aead::quic::HeaderProtectionKey::new(&aead::quic::AES_128, &expand::<16>(secret, "hp"))
            .ok()?;
    let mask = masks.new_mask(packet.get(5..21)?).ok()?;
    let mut header = vec![packet[0] ^ mask[0] & 0x1f];
    let length = usize::from(header[0] & 3) + 1;
    header.extend((1..=length).map(|i| packet[i] ^ mask[i]));
    let low = header[1..].iter().fold(0, |n, &b| n << 8 | u64::from(b));
    let key = aead::LessSafeKey::new(
        aead::UnboundKey::new(&aead::AES_128_GCM, &expand::<16>(secret, "key")).ok()?,
    );
    let iv = expand::<12>(secret, "iv");
    (0..32).find_map(|high: u64| {
        let (mut nonce, mut body) = (iv, packet[1 + length..].to_vec());
        nonce[4..]
            .iter_mut()
            .zip((high << (8 * length) | low).to_be_bytes())
            .for_each(|(n, b)| *n ^= b);
        Some(
            key.open_in_place(
                aead::Nonce::assume_unique_for_key(nonce),
                aead::Aad::from(&header),
                &mut body,
            )
            .ok()?
            .to_vec(),
        )
    })
}

fn number(rest: &mut &[u8]) -> u64 {
    let bytes = rest.split_off(..1 << (rest[0] >> 6)).unwrap();
    bytes[1..]
        .iter()
        .fold(u64::from(bytes[0] & 63), |n, &b| n << 8 | u64::from(b))
}

/// None if no key of these phones opens it. Otherwise whether it holds only probes, padding and acknowledgements.
pub fn only_probes(
    secrets: &HashMap<u32, Vec<Vec<u8>>>,
    phones: &[u32],
    packet: &[u8],
) -> Option<bool> {
    let plain = phones
        .iter()
        .filter_map(|p| secrets.get(p))
        .flatten()
        .find_map(|secret| open(secret, packet))?;
    let rest = &mut &plain[..];
    while !rest.is_empty() {
        match number(rest) {
            0 => {}
            kind @ (2 | 3) => {
                let [_, _, ranges, _] = [(); 4].map(|()| number(rest));
                (0..2 * ranges + 3 * (kind - 2)).for_each(|_| _ = number(rest));
            }
            0x18 => {
                let [_, _, length] = [(); 3].map(|()| number(rest));
                *rest = &rest[length as usize + 16..];
            }
            0x1a | 0x1b => *rest = &rest[8..],
            _ => return Some(false),
        }
    }
    Some(true)
}
