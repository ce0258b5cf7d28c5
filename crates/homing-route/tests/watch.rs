//! A watch proves one ID, nonce and pair of addresses, and a word opens only whole.

use std::collections::HashSet;
use std::net::SocketAddr;

use fastrand::Rng;
use homing_route::ResetKey;
use homing_route::watch::{LEN, Pace, Place, Watch, Word};

fn place(client: &str, public: &str) -> Place {
    let [client, public] = [client, public].map(|it| it.parse::<SocketAddr>().unwrap().into());
    Place::of(&client, &public)
}

fn bytes<const N: usize>(rng: &mut Rng) -> [u8; N] {
    std::array::from_fn(|_| rng.u8(..))
}

#[test]
fn no_changed_watch_holds() {
    let (mut rng, here) = (Rng::with_seed(1), place("192.0.2.1:9", "203.0.113.7:443"));
    let key = ResetKey::new(bytes(&mut rng));
    let holds = |datagram: &[u8], place| {
        Watch::read(datagram).is_some_and(|it| it.proves(&key.token(it.id), place))
    };
    for asks in [false, true] {
        let id = bytes(&mut rng);
        let watch = Watch::new(
            &id,
            &key.token(&id),
            (here, Pace::default().slower(5)),
            rng.u32(..),
            asks,
        )
        .to_bytes();
        assert!(holds(&watch, here) && !holds(&watch, here.shifted()));
        assert!(!holds(&watch[..LEN - 1], here) && !holds(&[&watch[..], &[0]].concat(), here));
        // The first byte has a spare bit.
        for bit in (0..8 * LEN).filter(|bit| *bit != 5) {
            let mut changed = watch;
            changed[bit / 8] ^= 1 << (bit % 8);
            assert!(!holds(&changed, here), "bit {bit}");
        }
    }
}

#[test]
fn each_pair_of_addresses_has_a_place_of_its_own() {
    let mut seen = HashSet::new();
    for n in 0..10_000 {
        let (a, b, port) = (n / 256, n % 256, 1000 + n);
        let pairs = [
            (format!("10.0.{a}.{b}:9"), "203.0.113.7:443".to_owned()),
            (format!("10.0.0.1:{port}"), "203.0.113.7:443".to_owned()),
            ("10.0.0.1:9".to_owned(), format!("198.18.{a}.{b}:443")),
            ("10.0.0.1:9".to_owned(), format!("203.0.113.7:{port}")),
            (
                format!("[2001:db8:1::{n}]:{port}"),
                "[2001:db8::7]:443".to_owned(),
            ),
            (
                format!("[2001:db8:2:{n}::1]:9"),
                "[2001:db8::7]:443".to_owned(),
            ),
        ];
        for (client, public) in pairs {
            assert!(seen.insert(format!("{:?}", place(&client, &public))));
        }
    }
}

#[test]
fn a_word_opens_only_unchanged_and_under_its_token() {
    let (nonce, place) = (7, place("192.0.2.1:9", "203.0.113.7:443"));
    let pace = Pace::SLOWEST;
    let word = Word { nonce, place, pace }.to_bytes(&[1; 16]);
    assert_eq!(
        Word::read(&[1; 16], &word),
        Some(Word { nonce, place, pace })
    );
    assert_eq!(Word::read(&[2; 16], &word), None);
    for bit in 0..8 * LEN {
        let mut changed = word;
        changed[bit / 8] ^= 1 << (bit % 8);
        assert_eq!(Word::read(&[1; 16], &changed), None, "bit {bit}");
    }
}

#[test]
fn a_reset_token_is_the_hash_of_the_whole_id() {
    let (key, id) = (bytes(&mut Rng::with_seed(1)), bytes(&mut Rng::with_seed(2)));
    let hash = siphasher::sip128::SipHasher24::new_with_key(&key).hash(&id);
    assert_eq!(ResetKey::new(key).token(&id), hash.as_bytes());
}
