use std::collections::HashSet;

use homing_route::{BackendRange, Id, KeyTable, Owner};
use tempfile::TempDir;

use super::*;

fn key(config: u8) -> Key {
    let (id, reset) = ([config + 1; 16], [config + 101; 16]);
    Key { config, id, reset }
}

fn settings(worker: &str, keys: &[Key]) -> Settings {
    let owner = Owner::guest(worker.parse().unwrap(), 0);
    let block = Id { owner, counter: 0 }.to_block();
    Settings {
        server_id: *block.first_chunk().unwrap(),
        keys: keys.into(),
    }
}

fn open(settings: &Settings) -> (Ids, TempDir) {
    let folder = TempDir::new().unwrap();
    std::fs::write(folder.path().join(FILE), settings.to_file()).unwrap();
    (Ids::open(&folder).unwrap(), folder)
}

/// draft-ietf-quic-load-balancers-21, "Load Balancer Test Vectors". Configuration 2 is its only one of a
/// single pass, in which it does not matter where the server ID ends and the nonce begins.
#[test]
fn it_mints_the_drafts_vector() {
    let file = "homing-ids 1\nserver ed793a51d49b8f5fee080dbf\n\
        key 2 8f95f09245765f80256934e50c66207f 00000000000000000000000000000000\n";
    let (ids, _folder) = open(&Settings::parse(file).unwrap());
    ids.lock().count = 0x0dbf_48c0_d1e5;
    assert_eq!(
        hex::encode(ids.mint()),
        "504dd2d05a7b0de9b2b9907afb5ecf8cc3"
    );
}

#[test]
fn a_balancer_finds_the_sidecar_and_the_token_in_each_id_and_none_repeats() {
    let (ids, folder) = open(&settings("10.0.1.2:5000", &[key(3)]));
    ids.lock().count = u64::MAX - 500;
    let table = KeyTable::new(3, |_, epoch| (epoch == 3).then_some(key(3).id));
    let range = BackendRange::new([10, 0, 0, 0].into(), 16, 5000..=5255).unwrap();
    let runs = [ids.clone(), ids, Ids::open(&folder).unwrap()];
    let minted = HashSet::<_>::from_iter((0..3000).map(|n| runs[n % 3].mint()));
    assert_eq!(minted.len(), 3000);
    for id in minted {
        let owner = table.decode(&id, &range).unwrap().id.owner;
        assert!(owner.is_guest() && owner.worker.to_string() == "10.0.1.2:5000");
        let token = ResetKey::new(key(3).reset).token(&id);
        assert_eq!(runs[2].reset_token(&id), Some(token));
    }
}

#[test]
fn it_gives_no_token_of_another_servers() {
    let [(one, _a), (other, _b)] =
        ["10.0.1.2:5000", "10.0.1.3:5000"].map(|it| open(&settings(it, &[key(0)])));
    assert_eq!(one.reset_token(&other.mint()), None);
    assert_eq!(one.reset_token(&[&one.mint()[..], &[0]].concat()), None);
}

#[test]
fn it_follows_a_new_key_and_outlasts_the_file() {
    let (ids, folder) = open(&settings("10.0.1.2:5000", &[key(0)]));
    let old = ids.mint();
    let token = ids.reset_token(&old).unwrap();
    let later = settings("10.0.1.2:5000", &[key(1), key(0)]);
    std::fs::write(folder.path().join(FILE), later.to_file()).unwrap();
    for _ in 0..2 {
        std::thread::sleep(FRESH);
        assert_eq!(homing_route::label_in(&ids.mint()), 1);
        assert_eq!(ids.reset_token(&old), Some(token));
        std::fs::write(folder.path().join(FILE), "").unwrap();
    }
    assert!(Ids::open(&folder).is_err());
}

#[test]
fn a_file_that_is_cut_short_gives_no_wrong_key() {
    let whole = settings("10.0.1.2:5000", &[key(6), key(5)]);
    let text = whole.to_file();
    assert!(Settings::parse(&text) == Some(whole.clone()));
    for read in (0..text.len()).filter_map(|len| Settings::parse(&text[..len])) {
        assert!(read.server_id == whole.server_id && whole.keys.starts_with(&read.keys));
    }
    assert!(Settings::parse(&text.replace("key 6", "key 7")).is_none());
}
