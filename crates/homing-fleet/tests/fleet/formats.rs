//! What is stored or exchanged must open in every later release.

use homing_fleet::admin::{DecodedId, decode_id};
use homing_fleet::{
    Balancer, BalancerConfig, Event, SecretError, Secrets, State, StoredError, Time,
};

use crate::partitions::offer_ids;
use crate::rig::{Disk, Life, Rig, balancer, range, secrets, secs, worker};

const SEVENS: &str = "0707070707070707070707070707070707070707070707070707070707070707";
const MIXED: &str = "abababababababababababababababababababababababababababababababab";

/// Epoch 9, from a balancer that knew one other.
const STATE_FILE: &str = "686f6d696e672d737461746501090001000a010001d836\
    778718e44a2262ab7a21240b45ae8993dec65efe65eba5183b952eb27297d43c";

fn open_state(file: &[u8], secrets: Secrets) -> Balancer {
    let config = BalancerConfig::new(balancer(0), range(), Vec::new());
    Balancer::new(Time::ZERO, config, secrets, Some(file), [0; 32]).unwrap()
}

#[test]
fn a_version_1_secret_file_opens_however_it_was_saved() {
    let both = secrets().with_new([0xab; 32]).unwrap();
    let file = format!("homing-secret 1\n{SEVENS}\n{MIXED}\n");
    let saved = [
        file.clone(),
        both.to_file(),
        file.replace('\n', "\r\n"),
        format!("\u{feff}{file}"),
        format!("{file}# retired 01020304 {}\n", &SEVENS[..32]),
        file.to_uppercase(),
        file.trim_end().into(),
        format!("# production\n\n{}", file.replace('\n', "  \n\n  ")),
    ];
    for file in saved {
        assert_eq!(
            Secrets::parse(file.as_bytes()),
            Ok(both.clone()),
            "{file:?}"
        );
    }
    let second = both.using_new().unwrap();
    assert_eq!(
        Secrets::parse(second.to_file().replace('\n', "\r\n").as_bytes()),
        Ok(second)
    );
    assert!(!format!("{both:?}").contains("0707"));
}

#[test]
fn a_bad_secret_file_is_refused_with_its_cause() {
    let cases = [
        (String::new(), SecretError::Empty),
        (SEVENS.into(), SecretError::Header { line: 1 }),
        (
            format!("\nhoming-secret 2\n{SEVENS}"),
            SecretError::Version { line: 2 },
        ),
        (
            format!("homing-secret 1\n{}", &SEVENS[2..]),
            SecretError::Hex { line: 2 },
        ),
        ("homing-secret 1\n".into(), SecretError::Count(0)),
        (
            format!("homing-secret 1\n{SEVENS}\n{MIXED}\n{SEVENS}"),
            SecretError::Count(3),
        ),
        (
            format!("homing-secret 1\n{SEVENS}\n{SEVENS}"),
            SecretError::Repeated,
        ),
        (
            format!("homing-secret 1\n{SEVENS}\nuse ab636e9b"),
            SecretError::Use { line: 3 },
        ),
        (
            format!("homing-secret 1\n{SEVENS}\n{MIXED}\nuse ab636e9b"),
            SecretError::Use { line: 4 },
        ),
    ];
    for (file, error) in cases {
        assert_eq!(Secrets::parse(file.as_bytes()), Err(error));
    }
    assert_eq!(Secrets::parse(b"\xff\xfeh\0"), Err(SecretError::NotText));
}

#[test]
fn an_id_minted_by_the_first_release_decodes() {
    let id = hex::decode("50c72fbf72dd961e28c629badf1b21293e").unwrap();
    let secret = secrets().fingerprints().next().unwrap();
    assert_eq!(secret.to_string(), "ab636e9b");
    let expected = DecodedId {
        worker: worker(3),
        incarnation: 0x0102_0304,
        counter: 5,
        epoch: 9,
        secret,
    };
    assert_eq!(decode_id(&secrets(), &range(), 12, &id), Some(expected));
    assert_eq!(decode_id(&secrets(), &range(), 16, &id), None);
}

#[test]
fn a_version_1_state_file_opens() {
    let mut node = open_state(&hex::decode(STATE_FILE).unwrap(), secrets());
    assert_eq!((node.poll_event(), node.report().epoch), (None, 9));
    node.handle_timeout(Time::ZERO);
    assert_eq!(node.poll_transmit().map(|(to, _)| to), Some(balancer(1)));
}

#[test]
fn a_damaged_or_foreign_state_file_is_reported_and_never_believed() {
    let file = hex::decode(STATE_FILE).unwrap();
    let cut = (0..file.len()).map(|len| (file[..len].to_vec(), secrets()));
    let flipped = (0..file.len()).map(|at| {
        let mut file = file.clone();
        file[at] ^= 4;
        (file, secrets())
    });
    for (file, secrets) in cut
        .chain(flipped)
        .chain([(file.clone(), Secrets::new([9; 32]))])
    {
        let mut node = open_state(&file, secrets);
        assert!(matches!(node.poll_event(), Some(Event::DamagedState(_))));
        assert_eq!(node.report().epoch, 0);
    }
}

#[test]
fn a_damaged_state_file_is_rebuilt_from_peers() {
    let [sound, rig] = [None, Some(b"rubbish".into())].map(|damage| {
        let mut rig = Rig::new(2, 1);
        (0..9).for_each(|_| rig.rotate(1));
        rig.workers[0].files.extend(damage);
        rig.start_worker(0, Disk::Kept);
        rig.run(secs(1));
        rig
    });
    assert!(
        rig.events
            .contains(&(worker(0), Event::DamagedState(StoredError::Damaged)))
    );
    assert_eq!(rig.workers[0].core.state(), State::Ready);
    assert_eq!(rig.workers[0].files.last(), sound.workers[0].files.last());
}

#[test]
fn a_fleet_that_starts_from_version_1_state_files_resets_a_lost_backends_phones() {
    for balancers_disk in [Disk::Kept, Disk::Empty] {
        let mut rig = Rig::new(2, 3);
        (0..9).for_each(|_| rig.rotate(1));
        rig.run(secs(1));
        rig.connect(18);
        let (phones, file) = (rig.phones_of(0), hex::decode(STATE_FILE).unwrap());
        rig.workers[0].life = Life::Vanished;
        for index in 0..2 {
            rig.balancers[index].files.push(file.clone());
            rig.workers[index + 1].files.push(file.clone());
        }
        (0..2).for_each(|index| rig.start_balancer(index, balancers_disk));
        (1..3).for_each(|index| rig.start_worker(index, Disk::Kept));
        offer_ids(&mut rig, 0, &phones, 15);
        assert!(rig.deaths().contains(&worker(0)), "{balancers_disk:?}");
    }
}
