//! The rules of drafts, while backends are paused and killed, the services lose requests, and time leaps.

use std::cell::RefCell;
use std::collections::BTreeMap;
use std::io;
use std::task::{Context, Waker};

use aws_lc_rs::digest::{SHA256, digest};
use fastrand::Rng;
use homing_ledger::{
    AddPiece, Added, DraftId, LedgerId, ListDrafts, Model, Piece, Quota, TakeDueDraft,
};
use homing_store::drafts::{self, Resumption};
use homing_store::rules::Services;

use crate::world::{State, World};
use crate::{Task, finish};

/// An object of the modelled bucket holds 32 bytes.
const PIECE: u64 = 32;
const HOUR_US: u64 = 3_600_000_000;

/// Two rivals for one delivery.
fn photo(rival: usize) -> Vec<u8> {
    (0..200).map(|it| it + rival as u8).collect()
}

fn piece(number: u64, start: u64, key: u64) -> AddPiece {
    AddPiece {
        draft: DraftId {
            driver: "ann".into(),
            number,
        },
        piece: Piece {
            start,
            bytes: PIECE,
            key: key.to_string(),
        },
        ..AddPiece::default()
    }
}

async fn sweep(world: &World) -> io::Result<()> {
    while let Some(draft) = world.run(&TakeDueDraft).await? {
        drafts::sweep(world, draft).await?;
    }
    Ok(())
}

/// Gives how many uploads were completed from their pieces.
fn play(seed: u64) -> usize {
    let mut random = Rng::with_seed(seed);
    let world = &World::new(State {
        random: random.fork(),
        ledger: Model::open(LedgerId([1; 16]), "label"),
        now_us: 0,
        bucket: BTreeMap::new(),
        in_flight: Vec::new(),
        is_ledger_down: false,
        is_bucket_down: false,
        loss: random.u8(..25),
    });
    // What phones were told: whose draft it is, its number, and how far it reaches.
    let (told, completed) = (
        &RefCell::new(Vec::<(usize, u64, u64)>::new()),
        &RefCell::new(0),
    );
    let mut tasks: Vec<(Task, u8)> = Vec::new();
    for step in 0..1500 {
        let known = random.choice(told.borrow().iter().rev().take(4).copied());
        let (rival, draft, offset) =
            known
                .filter(|_| random.u8(..8) > 0)
                .unwrap_or((random.usize(..2), step, 0));
        let task: Option<Task> = match random.u8(..100) {
            0..8 => {
                let start = offset.saturating_sub(random.u64(..2) * 7).min(200 - PIECE);
                Some(Box::pin(async move {
                    let piece = piece(draft, start, step);
                    let write = world.put(
                        piece.piece.key.clone(),
                        *photo(rival)[start as usize..].first_chunk().unwrap(),
                    );
                    if let Ok(Added::Recorded) = drafts::save(world, &piece, write).await {
                        told.borrow_mut().push((rival, draft, start + PIECE));
                    }
                }))
            }
            8..10 if offset > 0 => {
                // Now and then a phone brings its rival's draft.
                let photo = photo(rival ^ usize::from(random.u8(..4) == 0));
                Some(Box::pin(async move {
                    let digest = digest(&SHA256, &photo).as_ref().try_into().unwrap();
                    let (resumption, rest) = (
                        Resumption {
                            draft,
                            offset,
                            digest,
                        },
                        photo[offset as usize..].to_vec(),
                    );
                    if let Ok(Some(whole)) =
                        drafts::complete(world, ("ann", &"".into()), &resumption, vec![rest.into()])
                            .await
                    {
                        assert_eq!(whole.concat(), photo, "seed {seed}");
                        *completed.borrow_mut() += 1;
                    }
                    _ = drafts::clear(world, &piece(draft, 0, 0).draft).await;
                }))
            }
            10 => Some(Box::pin(async { _ = sweep(world).await })),
            11 if !tasks.is_empty() => {
                drop(tasks.swap_remove(random.usize(..tasks.len())));
                None
            }
            _ => None,
        };
        tasks.extend(task.map(|task| (task, [2, 30, 200, 200][random.usize(..4)])));
        let cx = &mut Context::from_waker(Waker::noop());
        tasks.retain_mut(|(task, speed)| {
            random.u8(..) >= *speed || task.as_mut().poll(cx).is_pending()
        });
        // No write is an hour late. One that is, is left for `verify`.
        if step % 500 == 499 {
            tasks.drain(..).for_each(|(task, _)| finish(task));
            let state = &mut *world.state();
            std::mem::take(&mut state.in_flight)
                .into_iter()
                .for_each(|it| it(state));
            state.now_us += random.u64(..300) * HOUR_US;
        }
    }
    world.state().loss = 0;
    for hours in [7 * 24, 1] {
        world.state().now_us += hours * HOUR_US;
        finish(sweep(world)).unwrap();
    }
    assert_eq!(world.state().bucket, BTreeMap::new(), "seed {seed}");
    assert_eq!(finish(world.run(&ListDrafts::default())).unwrap(), []);
    for (short_by, added) in [(1, Added::Refused), (0, Added::Recorded)] {
        let quota = Quota {
            stored_bytes: Quota::charge(PIECE) - short_by,
            ..Quota::default()
        };
        assert_eq!(
            finish(world.run(&AddPiece {
                quota,
                ..piece(0, 0, 0)
            }))
            .unwrap(),
            added,
            "seed {seed}"
        );
    }
    completed.take()
}

#[test]
fn pieces_give_only_the_phones_own_photo_and_leave_no_byte_row_or_charge_behind() {
    let seeds = std::env::var("SEEDS").map_or(100, |it| it.parse().unwrap());
    assert!((0..seeds).map(play).sum::<usize>() as u64 > seeds);
}
