//! The sequences that backends pick while, and after, some clock is ahead.

use homing_courier::UpdateId;
use homing_courier::protocol::{Chooser, Memory};

use super::*;

const EPOCH_US: u64 = 1 << 50;
const LEAD_US: u64 = 60_000_000;

impl Fleet {
    fn wall_us(&self) -> u64 {
        EPOCH_US + self.now.as_micros() as u64
    }

    /// Runs with every wall clock right, except that of the backend `ahead`.
    fn run_clocks(&mut self, seconds: u32, ahead: Option<usize>) {
        for _ in 0..seconds * 100 {
            let wall_us = self.wall_us();
            for (index, agent) in self.agents.iter_mut().enumerate() {
                agent.host.unix_micros = wall_us + LEAD_US * u64::from(ahead == Some(index));
            }
            self.step();
        }
    }

    fn pick(&mut self, backend: usize) -> u64 {
        self.connect("ann", backend);
        let agent = &mut self.agents[backend];
        let push = Push {
            driver: "ann".into(),
            unnumbered: true,
            came_us: agent.fleet_micros(self.now),
            ..Push::default()
        };
        agent.deliver(self.now, push);
        agent.host.arriving.pop().unwrap().sequence
    }
}

#[test]
fn a_clock_that_was_ahead_while_nothing_was_numbered_leaves_no_lead() {
    let mut fleet = Fleet::new(1, 3);
    fleet.run_clocks(3, Some(2));
    fleet.agents.pop();
    fleet.run_clocks(12, None);
    assert!(fleet.pick(0) <= fleet.wall_us());
}

#[test]
fn a_revocation_with_a_high_sequence_gives_updates_no_lead() {
    let mut fleet = Fleet::new(2, 2);
    fleet.run_clocks(2, None);
    fleet.revoke(0, "bob", 99, fleet.wall_us() + LEAD_US);
    fleet.run_clocks(2, None);
    assert!(fleet.pick(1) <= fleet.wall_us());
}

#[test]
fn sequences_go_on_rising_through_a_rolling_restart_while_a_lead_fades() {
    let mut fleet = Fleet::new(3, 3);
    fleet.run_clocks(3, Some(0));
    let mut last = fleet.pick(0);
    fleet.step();
    for _ in 0..3 {
        fleet.agents.remove(0);
        fleet.start();
        fleet.run_clocks(15, None);
        let next = fleet.pick(2);
        assert!(next > last);
        last = next;
    }
    fleet.run_clocks(60, None);
    assert!((last..=fleet.wall_us()).contains(&fleet.pick(0)));
}

#[test]
fn updates_pass_a_lead_that_only_the_phone_remembers_and_it_fades() {
    let mut fleet = Fleet::new(4, 1);
    fleet.run_clocks(2, None);
    let highest = fleet.wall_us() + LEAD_US;
    let refused = Push {
        driver: "ann".into(),
        sequence: fleet.pick(0),
        came_us: fleet.wall_us(),
        picked: true,
        highest: Some(highest),
        ..Push::default()
    };
    let agent = &mut fleet.agents[0];
    agent.delivered(fleet.now, refused, Verdict::Superseded);
    agent.poll(fleet.now);
    let mut last = agent.host.arriving.pop().unwrap().sequence;
    assert!(last > highest && agent.host.answers.is_empty());
    for _ in 0..80 {
        fleet.run_clocks(2, None);
        let next = fleet.pick(0);
        assert!(next > last);
        last = next;
    }
    assert!(last <= fleet.wall_us());
}

const PICKED: Option<Chooser> = Some(Chooser::Backend);
const GIVEN: Option<Chooser> = Some(Chooser::Sender);

/// Says whether an update without a sequence is numbered again, after a phone has read these with
/// this lead. The last then comes again, as a retry does.
fn passes(lead_us: u64, reads: &[Option<Chooser>]) -> bool {
    passes_after(0, lead_us, reads)
}

/// The same, where the phone has first read so many that were picked by a sound clock.
fn passes_after(earlier: u64, lead_us: u64, reads: &[Option<Chooser>]) -> bool {
    let mut fleet = Fleet::new(5, 1);
    fleet.run_clocks(2, None);
    let (picked, mut memory) = (fleet.pick(0), Memory::default());
    let mut last = Push {
        driver: "ann".into(),
        sequence: fleet.wall_us() + lead_us,
        reply: Some("reply".into()),
        ..Push::default()
    };
    let sender = last.sender;
    for sequence in picked - earlier..picked {
        memory.remember(UpdateId { sender, sequence });
        memory.mark(PICKED);
    }
    for &chooser in reads {
        last.sequence += 1;
        let sequence = last.sequence;
        memory.remember(UpdateId { sender, sequence });
        memory.mark(chooser);
    }
    let refused = Push {
        sequence: picked,
        came_us: fleet.wall_us(),
        picked: true,
        highest: memory.highest_to_pass(UpdateId {
            sender,
            sequence: picked,
        }),
        ..last.clone()
    };
    let agent = &mut fleet.agents[0];
    agent.deliver(fleet.now, last);
    agent.host.arriving.clear();
    agent.delivered(fleet.now, refused, Verdict::Superseded);
    agent.poll(fleet.now);
    !agent.host.arriving.is_empty()
}

#[test]
fn an_update_without_a_sequence_does_not_pass_a_dispatchers_own() {
    for lead_us in [200_000, LEAD_US, 10 * EPOCH_US] {
        for reads in [&[GIVEN][..], &[GIVEN, PICKED, GIVEN]] {
            assert!(!passes(lead_us, reads), "a lead of {lead_us}, {reads:?}");
        }
    }
    assert!(
        !passes(10 * EPOCH_US, &[PICKED]),
        "no clock is that far ahead"
    );
}

#[test]
fn an_update_without_a_sequence_passes_the_retry_of_a_picked_one() {
    for reads in [
        &[PICKED][..],
        &[PICKED, GIVEN],
        &[PICKED, PICKED, GIVEN, GIVEN],
    ] {
        assert!(passes(LEAD_US, reads), "{reads:?}");
    }
}

#[test]
fn updates_from_a_backend_of_release_0_2_count_for_neither_side() {
    assert!(passes(LEAD_US, &[None; 20]));
    assert!(!passes(LEAD_US, &[None, None, None, GIVEN]));
}

#[test]
fn a_sender_that_has_begun_to_number_its_own_is_not_passed() {
    assert!(!passes_after(20, LEAD_US, &[GIVEN; 5]));
    assert!(passes_after(20, LEAD_US, &[GIVEN; 4]));
}

#[test]
fn a_run_of_retries_is_passed_if_picked_ones_are_ahead_too() {
    let reads = [&[PICKED][..], &[GIVEN; 10]].concat();
    assert!(passes_after(20, LEAD_US, &reads));
}
