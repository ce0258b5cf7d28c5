//! Each checker passes a correct exchange, and catches a planted fault.

mod evidence;
mod run;
mod waits;

use self::run::*;
use super::*;

#[test]
fn p1_catches_a_repeated_missing_or_wrong_update() {
    let read = |sequences: &[u64]| {
        let mut run = Run::new();
        sequences
            .iter()
            .for_each(|&sequence| run.judge.update_read(run.now, PHONE, sequence, run.now));
        run.broken()
    };
    assert_eq!(read(&[0, 1, 2]), []);
    assert_eq!(read(&[0, 1, 1]), [Promise::P1]);
    assert_eq!(read(&[0, 2]), [Promise::P1]);
    let mut run = Run::new();
    run.judge.wrong_data(run.now, PHONE, "a wrong byte".into());
    assert_eq!(run.broken(), [Promise::P1]);
}

#[test]
fn p2_catches_a_late_or_missing_close() {
    let close = |fault, after| {
        Run::new()
            .begin(OWNER, fault)
            .wait(5000)
            .send(PING)
            .wait(after)
            .end(Ending::Reset)
            .broken()
    };
    assert_eq!(close(Fault::Dead, 1020), []);
    assert_eq!(close(Fault::Dead, 1021), [Promise::P2]);
    assert_eq!(close(Fault::Cut, 14_900), []);
    assert_eq!(close(Fault::Cut, 15_100), [Promise::P2]);
    let orphan = |run: &mut Run| run.begin(OWNER, Fault::Dead).send(PING).wait(2000).broken();
    assert_eq!(orphan(&mut Run::new()), [Promise::P2]);
    assert_eq!(orphan(Run::new().lose(Loss::Random).wait(1)), [Promise::P2]);
    assert_eq!(orphan(Run::new().begin(Node::Balancer(0), Fault::Dead)), []);
}

#[test]
fn p2_counts_from_the_first_packet_that_asks_for_an_answer() {
    let close = |fault, after| {
        let mut run = Run::new();
        run.reply(HOME, ACK)
            .begin(OWNER, fault)
            .send(ACK)
            .wait(520)
            .send(PING);
        run.wait(after).end(Ending::Reset).broken()
    };
    assert_eq!(close(Fault::Dead, 1020), []);
    assert_eq!(close(Fault::Dead, 1021), [Promise::P2]);
    assert_eq!(close(Fault::Cut, 14_900), []);
    let mut run = Run::new();
    let ack = run.begin(OWNER, Fault::Dead).packet(ACK);
    let note = run.judge.phone_sent(run.now, PHONE, &Clear, 0, &ack);
    run.judge.lost(run.now, note, Loss::Random);
    assert_eq!(run.wait(5000).send(PING).wait(2000).broken(), [Promise::P2]);
}

#[test]
fn p2_is_excused_only_by_a_balancer_that_took_a_packet_before_the_deadline() {
    // Balancer 0 takes the first ping. The phone's next packet goes to balancer 1, and is reset.
    let close = |killed, killed_after: u64| {
        let mut run = Run::new();
        run.reply(HOME, ACK).begin(OWNER, Fault::Dead).send(PING);
        run.wait(killed_after)
            .begin(Node::Balancer(killed), Fault::Dead);
        run.balancer = 1;
        run.wait(20_000).send(PING).end(Ending::Reset).broken()
    };
    assert_eq!(close(0, 100), []);
    assert_eq!(close(0, 1100), [Promise::P2]);
    assert_eq!(close(1, 100), [Promise::P2]);
    assert_eq!(close(2, 100), [Promise::P2]);
}

#[test]
fn p2_sets_no_limit_for_a_copy_on_a_response_once_an_answer_has_crossed_it() {
    let silence = |frames: &[&[u8]], crossed: bool, asks_again: bool| {
        let (mut run, answer) = (Run::new(), [&[0x40], ACK].concat());
        let note = run.judge.left_fleet(run.now, HOME, &answer, &Clear);
        run.wait(1).begin(OWNER, Fault::Cut).send(&frames.concat());
        if crossed {
            run.judge.reached_phone(run.now, &answer, note, &Clear);
        }
        if asks_again {
            run.send(PROBE);
        }
        run.wait(16_000).broken()
    };
    assert_eq!(silence(&[RESPONSE, PROBE], true, false), []);
    assert_eq!(silence(&[RESPONSE, PROBE], false, false), [Promise::P2]);
    assert_eq!(silence(&[RESPONSE, PROBE], true, true), [Promise::P2]);
    assert_eq!(silence(&[PROBE], true, false), [Promise::P2]);

    // A reset is no such answer.
    let mut run = Run::new();
    run.begin(OWNER, Fault::Cut)
        .send(&[RESPONSE, PROBE].concat());
    run.wait(16_000).deliver(HOME, &[0; 21]).end(Ending::Reset);
    assert_eq!(run.broken(), [Promise::P2]);
}

#[test]
fn p2_takes_a_reset_that_met_a_lost_address_for_any_session_that_was_there() {
    // The last packet from `at` is of another session, which has ended.
    let unclosed = |at, why| {
        let (mut run, other) = (Run::new(), SessionId { serial: 1, ..PHONE });
        run.reply(HOME, ACK).begin(OWNER, Fault::Dead).send(PING).id = 9;
        let last = run.packet(ACK);
        let note = run.judge.phone_sent(run.now, other, &Clear, 0, &last);
        run.judge
            .reached_fleet(run.now, at, Some(0), 40, Origin::Phone(note));
        run.judge.session_ended(run.now, other, Ending::Drained);
        let reset = run.judge.left_fleet(run.now, at, &[0; 21], &Clear);
        run.judge.lost(run.now, reset, why);
        run.wait(2000).broken()
    };
    assert_eq!(unclosed(HOME, Loss::PathGone), []);
    assert_eq!(unclosed(AWAY, Loss::PathGone), [Promise::P2]);
    assert_eq!(unclosed(HOME, Loss::Random), [Promise::P2]);
}

#[test]
fn p2_is_not_excused_by_another_sessions_loss_at_an_address_long_left() {
    let (mut run, other) = (Run::new(), SessionId { serial: 1, ..PHONE });
    run.reply(HOME, ACK).id = 9;
    let last = run.packet(ACK);
    let note = run.judge.phone_sent(run.now, other, &Clear, 0, &last);
    run.judge
        .reached_fleet(run.now, HOME, Some(0), 40, Origin::Phone(note));
    run.judge.session_ended(run.now, other, Ending::Drained);
    // The living session moves, and only then does its owner die.
    (run.id, run.path, run.address) = (5, 1, AWAY);
    run.send(ACK)
        .wait(5000)
        .begin(OWNER, Fault::Dead)
        .send(PING);
    let stray = run.judge.left_fleet(run.now, HOME, &[0; 21], &Clear);
    run.judge.lost(run.now, stray, Loss::PathGone);
    assert_eq!(run.wait(60_000).broken(), [Promise::P2]);
}

#[test]
fn p2_binds_with_most_of_the_fleet_gone_if_a_balancer_can_be_sure() {
    let orphan = |fault, backends_hit, other_balancer| {
        let mut run = Run::new();
        run.judge.expect_fleet(2, 5);
        for number in (0..backends_hit).map(|nth| (3 + nth) % 5) {
            run.begin(Node::Backend(number), fault);
        }
        if let Some(fault) = other_balancer {
            run.begin(Node::Balancer(1), fault);
        }
        run.send(PING).wait(16_000).broken()
    };
    assert_eq!(orphan(Fault::Dead, 4, Some(Fault::Cut)), [Promise::P2]);
    assert_eq!(orphan(Fault::Dead, 5, Some(Fault::Cut)), []);
    assert_eq!(orphan(Fault::Cut, 5, None), [Promise::P2]);
    assert_eq!(orphan(Fault::Cut, 4, Some(Fault::Cut)), [Promise::P2]);
    assert_eq!(orphan(Fault::Cut, 5, Some(Fault::Cut)), []);
}

#[test]
fn a_gap_after_a_stop_is_put_down_to_the_phone_only_if_it_could_not_be_told_in_time() {
    // The grace lasts from 0 to 5 s. The phone's NAT rebinds, and it next sends at `sends`.
    let gap_after = |rebinds: u64, sends: u64, exits: u64| {
        let mut run = Run::new();
        run.reply(HOME, ACK).begin(OWNER, Fault::Stopping);
        let exit = run.now + Duration::from_millis(exits);
        run.judge
            .expect_stop(OWNER, run.now, Duration::from_secs(5));
        run.wait(rebinds);
        run.judge.moved(run.now, 0, MoveKind::Rebind);
        if sends < exits {
            run.wait(sends - rebinds).send(PING);
        }
        run.now = exit;
        run.begin(OWNER, Fault::Dead).send(PING).end(Ending::Reset);
        run.judge.photo_restarted(run.now, 0, &1u64.into());
        let results = run.results();
        assert_eq!(results.sessions.gaps_after_stop, 1);
        let avoidable = results.avoidable_gaps.0.len() as u64;
        assert_eq!(results.photos.restarted_in_reach, avoidable);
        let sessions = results.sessions;
        [
            sessions.gaps_out_of_reach,
            sessions.gaps_too_late,
            avoidable,
        ]
    };
    assert_eq!(gap_after(0, 2000, 2000), [0, 0, 1]);
    let gap = |rebinds, sends| gap_after(rebinds, sends, 5000);
    assert_eq!(gap(239, 5000), [1, 0, 0]);
    assert_eq!(gap(240, 5000), [0, 0, 1]);
    assert_eq!(gap(0, 4581), [0, 1, 0]);
    assert_eq!(gap(0, 4580), [0, 0, 1]);
}

#[test]
fn a_restarted_photo_is_a_fault_if_the_grace_period_left_it_the_time_that_it_needs() {
    // The grace lasts from 0 to 5 s. The phone's NAT has rebound, and it is never told of the stop.
    let faults = |begins: u64, exits: u64, takes: u64| {
        let (mut run, photo) = (Run::new(), 1u64.into());
        run.reply(HOME, ACK).begin(OWNER, Fault::Stopping);
        run.judge
            .expect_stop(OWNER, run.now, Duration::from_secs(5));
        run.judge.moved(run.now, 0, MoveKind::Rebind);
        run.wait(begins);
        run.judge.photo_began(run.now, 0, &photo);
        run.wait(exits - begins);
        run.begin(OWNER, Fault::Dead).end(Ending::Reset);
        run.judge.photo_restarted(run.now, 0, &photo);
        run.wait(300);
        run.judge.photo_began(run.now, 0, &photo);
        run.wait(takes);
        run.judge.photo_confirmed(run.now, 0, &photo);
        run.results().photos.restarted_with_time
    };
    assert_eq!(faults(3000, 5000, 1760), 1);
    assert_eq!(faults(3000, 5000, 1761), 0);
    assert_eq!(faults(1000, 1100, 1000), 1, "the backend left early");
    assert_eq!(faults(5500, 6000, 1), 0, "it began after the grace period");
}

#[test]
fn p2_is_excused_only_by_a_loss_before_its_deadline() {
    let lose_after = |millis| {
        Run::new()
            .begin(OWNER, Fault::Dead)
            .send(PING)
            .wait(millis)
            .lose(Loss::Random)
            .wait(2000)
            .broken()
    };
    assert_eq!(lose_after(900), []);
    assert_eq!(lose_after(1100), [Promise::P2]);
}

#[test]
fn p3_catches_an_end_that_no_death_excuses() {
    let end = |node, fault, after| {
        Run::new()
            .begin(node, fault)
            .wait(after)
            .end(Ending::Reset)
            .broken()
    };
    assert_eq!(end(OWNER, Fault::Paused, 8001), []);
    assert_eq!(end(OWNER, Fault::Paused, 8000), [Promise::P3]);
    assert_eq!(end(OWNER, Fault::CutFromBalancer(0), 60_000), [Promise::P3]);
    assert_eq!(end(Node::Backend(4), Fault::Dead, 0), [Promise::P3]);
    assert_eq!(end(Node::Balancer(0), Fault::Cut, 60_000), [Promise::P3]);
    let dark = |millis| {
        Run::new()
            .wait(millis)
            .lose(Loss::Blackout)
            .end(Ending::TimedOut)
            .broken()
    };
    assert_eq!(dark(121_000), []);
    assert_eq!(dark(119_000), [Promise::P3]);
}

#[test]
fn p3_lets_a_session_make_way_only_for_a_successor_and_with_no_photo_cut_off() {
    let broken = |owners_age: u64, has_successor, cuts_a_photo| {
        let (mut run, id) = (Run::new(), |serial| SessionId { serial, ..PHONE });
        run.end(Ending::Left).begin(OWNER, Fault::Dead).wait(5000);
        run.judge.fault_ended(run.now, OWNER, Fault::Dead);
        run.wait(1000);
        run.judge.session_started(run.now, id(1), 3);
        run.wait(owners_age - 1000);
        if has_successor {
            run.judge.session_started(run.now, id(2), 4);
        }
        run.judge.session_ended(run.now, id(1), Ending::Drained);
        if cuts_a_photo {
            run.judge.photo_restarted(run.now, 0, &"1".parse().unwrap());
        }
        run.broken()
    };
    assert_eq!(broken(60_000, true, false), []);
    assert_eq!(broken(58_000, true, false), [Promise::P3]);
    assert_eq!(broken(60_000, false, false), [Promise::P3]);
    assert_eq!(broken(60_000, true, true), [Promise::P3]);
}

#[test]
fn p3_excuses_a_restart_only_for_a_session_that_had_its_keys_before() {
    let broken = |had_keys| {
        let (mut run, second) = (Run::new(), SessionId { serial: 1, ..PHONE });
        run.end(Ending::Left).id = 9;
        let greet = |run: &mut Run| {
            let hello = run.packet(ACK);
            let note = run.judge.phone_sent(run.now, second, &Clear, 0, &hello);
            (run.judge).reached_fleet(run.now, HOME, Some(0), 1200, Origin::Phone(note));
        };
        if had_keys {
            greet(&mut run);
        }
        run.wait(100).begin(OWNER, Fault::Dead).wait(50);
        run.judge.fault_ended(run.now, OWNER, Fault::Dead);
        greet(run.wait(300));
        let answer = [&[0x40], ACK].concat();
        run.judge.left_fleet(run.now, HOME, &answer, &Clear);
        run.judge.session_started(run.now, second, 3);
        (run.judge).session_ended(run.now, second, Ending::Reset);
        run.broken()
    };
    assert_eq!(broken(true), []);
    assert_eq!(broken(false), [Promise::P3]);
}

#[test]
fn p3_excuses_a_cut_from_one_balancer_only_if_no_other_is_left() {
    let cut = |balancers| {
        let mut run = Run::new();
        run.judge.expect_fleet(balancers, 5);
        run.begin(OWNER, Fault::CutFromBalancer(0))
            .wait(5000)
            .begin(Node::Balancer(1), Fault::Dead);
        run.wait(8001).end(Ending::Reset).broken()
    };
    assert_eq!(cut(2), []);
    assert_eq!(cut(3), [Promise::P3]);

    let then_silent = |millis| {
        let mut run = Run::new();
        run.judge.expect_fleet(2, 5);
        run.begin(OWNER, Fault::CutFromBalancer(0)).wait(5000);
        run.begin(Node::Balancer(1), Fault::Dead).wait(4000);
        run.begin(OWNER, Fault::Cut);
        run.judge
            .fault_ended(run.now, OWNER, Fault::CutFromBalancer(0));
        run.wait(millis).end(Ending::Reset).broken()
    };
    assert_eq!(then_silent(4001), []);
    assert_eq!(then_silent(4000), [Promise::P3]);
}

#[test]
fn p3_counts_silences_under_a_second_apart_as_one() {
    let twice = |gap| {
        let mut run = Run::new();
        run.begin(OWNER, Fault::Cut).wait(7000);
        run.judge.fault_ended(run.now, OWNER, Fault::Cut);
        run.wait(gap).begin(OWNER, Fault::Paused).wait(7000);
        run.end(Ending::Reset).broken()
    };
    assert_eq!(twice(999), []);
    assert_eq!(twice(1000), [Promise::P3]);
}

#[test]
fn p3_counts_an_owner_as_cut_off_once_its_heartbeats_reach_no_balancer_for_20_s() {
    let unheard = |balancers, millis| {
        let mut run = Run::new();
        run.judge.expect_fleet(balancers, 5);
        run.begin(Node::Balancer(1), Fault::CutFromConfig)
            .wait(5000);
        run.begin(OWNER, Fault::CutFromBalancer(0)).wait(millis);
        run.end(Ending::Reset).broken()
    };
    assert_eq!(unheard(2, 20_001), []);
    assert_eq!(unheard(2, 20_000), [Promise::P3]);
    assert_eq!(unheard(3, 60_000), [Promise::P3]);
}

#[test]
fn p3_excuses_no_session_that_began_after_a_long_cut() {
    let broken = |cut_millis, is_degraded, later_millis| {
        let mut run = Run::new();
        run.judge.expect_fleet(2, 5);
        let cut = Fault::CutFromBalancer(0);
        run.begin(Node::Balancer(1), Fault::CutFromConfig);
        if is_degraded {
            run.begin(Node::Balancer(0), Fault::Degraded);
        }
        run.begin(OWNER, cut).wait(cut_millis);
        run.judge.fault_ended(run.now, OWNER, cut);
        let second = SessionId { serial: 1, ..PHONE };
        run.wait(later_millis);
        run.judge.session_started(run.now, second, 3);
        (run.judge).session_ended(run.now, second, Ending::Reset);
        run.broken()
    };
    assert_eq!(broken(20_001, true, 2000), [Promise::P3]);
    assert_eq!(broken(20_000, true, 2000), [Promise::P3]);
    assert_eq!(broken(20_001, false, 2000), [Promise::P3]);
    assert_eq!(broken(20_001, true, 8001), [Promise::P3]);
}

#[test]
fn p4_catches_a_balancer_that_swallows_a_live_session() {
    let ask = |run: &mut Run, answered: bool| {
        for _ in 0..3 {
            run.wait(700).send(PING);
            if answered {
                run.reply(HOME, ACK);
            }
        }
        run.broken()
    };
    assert_eq!(ask(&mut Run::new(), true), []);
    assert_eq!(ask(&mut Run::new(), false), [Promise::P4]);
    assert_eq!(
        ask(
            Run::new().begin(Node::Balancer(0), Fault::CutFromConfig),
            false
        ),
        [Promise::P4]
    );
    assert_eq!(ask(Run::new().begin(OWNER, Fault::Paused), false), []);
    // Replies meet another balancer's losses only if this one answers no heartbeats.
    let mut runs = [Run::new(), Run::new()];
    runs[1].begin(Node::Balancer(0), Fault::CutFromConfig);
    let broken = runs.map(|mut run| ask(run.begin(Node::Balancer(1), Fault::Degraded), false));
    assert_eq!(broken, [vec![Promise::P4], vec![]]);
}

#[test]
fn p4_excuses_a_reply_through_another_balancer_only_just_after_that_fails() {
    let broken = |has_heartbeats: bool, other: Fault, packets_after: u32| {
        let mut run = Run::new();
        if !has_heartbeats {
            run.begin(Node::Balancer(0), Fault::CutFromConfig);
        }
        run.send(PING).wait(700).begin(Node::Balancer(1), other);
        for _ in 0..packets_after {
            run.wait(300).send(PING).wait(400);
        }
        run.broken()
    };
    assert_eq!(broken(false, Fault::Paused, 3), []);
    assert_eq!(broken(false, Fault::Paused, 4), [Promise::P4]);
    assert_eq!(broken(true, Fault::Paused, 2), [Promise::P4]);
    assert_eq!(broken(false, Fault::CutFromConfig, 2), [Promise::P4]);
}

#[test]
fn p4_takes_a_notice_for_an_answer_only_if_it_is_authentic_and_a_node_can_be_short_of_cpu() {
    let broken = |notice: [u8; 21], has_endless_cpu| {
        let mut run = Run::new();
        if has_endless_cpu {
            run.judge.expect_endless_cpu();
        }
        for _ in 0..3 {
            run.wait(700).send(PING).deliver(HOME, &notice);
        }
        run.broken()
    };
    assert_eq!(broken(run::NOTICE, false), []);
    assert_eq!(broken([1; 21], false), [Promise::P4]);
    assert_eq!(broken(run::NOTICE, true), [Promise::P4]);
}

#[test]
fn p5_catches_an_id_that_is_issued_twice_or_resembles_the_last() {
    assert_eq!(
        Run::new()
            .issue(1, [1; 17])
            .issue(2, [2; 17])
            .issue(1, [1; 17])
            .broken(),
        []
    );
    assert_eq!(
        Run::new()
            .issue(1, [1; 17])
            .issue(2, [2; 17])
            .issue(3, [1; 17])
            .broken(),
        [Promise::P5]
    );
    let mut same_server = [1; 17];
    same_server[9..].fill(2);
    assert_eq!(
        Run::new().issue(1, [1; 17]).issue(2, same_server).broken(),
        [Promise::P5]
    );
}

#[test]
fn p5_catches_an_id_that_two_machines_saw() {
    let machine = |id| {
        let mut results = Results::default();
        let mut run = Run {
            judge: Judge::new(),
            now: Duration::ZERO,
            path: 0,
            id,
            address: HOME,
            balancer: 0,
        };
        run.judge.add_phone(0, 0);
        results.merge(run.send(PING).results());
        results.keep_only_used_ids();
        postcard::from_bytes::<Results>(&postcard::to_stdvec(&results).unwrap()).unwrap()
    };
    let both = |first, second| {
        let mut results = machine(first);
        results.merge(machine(second));
        broken(results)
    };
    assert_eq!(both(1, 2), []);
    assert_eq!(both(1, 1), [Promise::P5]);
}

#[test]
fn p6_catches_one_byte_too_many_at_any_instant() {
    assert_eq!(Run::new().race().deliver(FORGED, &[0x41; 57]).broken(), []);
    assert_eq!(
        Run::new()
            .race()
            .deliver(FORGED, &[0x41; 58])
            .race()
            .broken(),
        [Promise::P6]
    );
    assert_eq!(Run::new().deliver(AWAY, &[0x41]).broken(), [Promise::P6]);
    assert_eq!(Run::new().deliver(HOME, &[0x41; 9000]).broken(), []);
    let attack = Run::new()
        .race()
        .race()
        .deliver(FORGED, &[0x41; 19])
        .results()
        .attack;
    assert_eq!(
        (
            attack.sent,
            attack.bytes_in,
            attack.bytes_out,
            attack.worst_ratio
        ),
        (2, 38, 19, 0.5)
    );
}

#[test]
fn p7_catches_data_sent_before_the_right_response() {
    assert_eq!(
        Run::new()
            .race()
            .reply(FORGED, CHALLENGE)
            .reply(FORGED, ACK)
            .broken(),
        []
    );
    assert_eq!(
        Run::new().race().reply(FORGED, PROBE).broken(),
        [Promise::P7]
    );
    let answer = |response| {
        Run::new()
            .move_away()
            .send(PROBE)
            .reply(AWAY, CHALLENGE)
            .send(response)
            .reply(AWAY, PROBE)
            .broken()
    };
    assert_eq!(answer(RESPONSE), []);
    assert_eq!(answer(WRONG_RESPONSE), [Promise::P7]);
    let mut run = Run::new();
    run.race().judge.application_saw(Duration::ZERO, FORGED);
    assert_eq!(run.broken(), [Promise::P7]);
}

#[test]
fn p8_catches_either_half_of_a_handover_being_late() {
    assert_eq!(Run::new().move_away().hand_over(220, 200).broken(), []);
    assert_eq!(
        Run::new().move_away().hand_over(221, 0).broken(),
        [Promise::P8]
    );
    assert_eq!(
        Run::new().move_away().hand_over(0, 201).broken(),
        [Promise::P8]
    );
    assert_eq!(Run::new().move_away().wait(1000).broken(), [Promise::P8]);
    assert_eq!(
        Run::new()
            .move_away()
            .lose(Loss::PathGone)
            .hand_over(500, 0)
            .broken(),
        [Promise::P8]
    );
    assert_eq!(
        Run::new()
            .move_away()
            .lose(Loss::Random)
            .hand_over(500, 0)
            .broken(),
        []
    );
}

#[test]
fn p8_excuses_a_loss_inside_the_fleet_only_if_it_was_declared_and_shows() {
    // The phone's probe is packet 1. The backend numbers its challenge and acknowledges the probe,
    // or else only the next packet, and is late with the echo.
    let broken = |declared: bool, challenge: u8, acknowledged: [u8; 2], echoed: bool| {
        let mut run = Run::new();
        if declared {
            run.judge.expect_loss_in_fleet();
        }
        run.move_away();
        for number in [1, 2] {
            let mut packet = run.packet(PROBE);
            packet[0] |= number;
            run.send_datagram(&packet);
        }
        let [least, largest] = acknowledged;
        let ack = [0x02, largest, 0, 0, largest - least];
        run.deliver(AWAY, &[&[0x40 | challenge], &ack[..], CHALLENGE].concat());
        run.send(RESPONSE).wait(500);
        if echoed {
            run.deliver(AWAY, &[&[0x41 + challenge], PROBE].concat());
            run.judge.probe_echoed(run.now, PHONE, 0);
        }
        run.broken()
    };
    assert_eq!(broken(true, 0, [1, 2], true), [Promise::P8]);
    for (challenge, acknowledged) in [(1, [1, 2]), (0, [2, 2])] {
        assert_eq!(broken(true, challenge, acknowledged, true), []);
        assert_eq!(broken(true, challenge, acknowledged, false), [Promise::P8]);
        assert_eq!(broken(false, challenge, acknowledged, true), [Promise::P8]);
    }
}

#[test]
fn p8_binds_a_phone_that_sends_nothing_unless_no_balancer_runs_when_it_moves() {
    let broken = |balancers, is_back: bool| {
        let (mut run, dead) = (Run::new(), Node::Balancer(0));
        run.judge.expect_fleet(balancers, 5);
        run.begin(dead, Fault::Dead);
        let ping = run.packet(PING);
        let note = run.judge.phone_sent(run.now, PHONE, &Clear, 0, &ping);
        (run.judge).reached_fleet(run.now, HOME, None, ping.len(), Origin::Phone(note));
        if is_back {
            run.judge.fault_ended(run.now, dead, Fault::Dead);
        }
        run.wait(100).move_away().wait(1000).broken()
    };
    assert_eq!(broken(1, false), []);
    assert_eq!(broken(1, true), [Promise::P8]);
    assert_eq!(broken(2, false), [Promise::P8]);
}

#[test]
fn p8_judges_every_balancer_that_a_handover_went_through_alike() {
    // Balancer 0 has only just come back, so replies may avoid it for balancer 2.
    let broken = |first, other_dies| {
        let mut run = Run::new();
        run.begin(Node::Balancer(0), Fault::CutFromConfig).wait(100);
        (run.judge).fault_ended(run.now, Node::Balancer(0), Fault::CutFromConfig);
        run.wait(100).move_away();
        if other_dies {
            run.begin(Node::Balancer(2), Fault::Dead);
        }
        run.balancer = first;
        run.send(PROBE).balancer = 1;
        run.hand_over(0, 500).broken()
    };
    assert_eq!(broken(0, true), []);
    assert_eq!(broken(0, false), [Promise::P8]);
    assert_eq!(broken(1, true), [Promise::P8]);
}

#[test]
fn p8_excuses_a_wait_for_an_id_only_after_17_silent_paths() {
    let broken = |silent_paths| {
        let mut run = Run::new();
        (0..silent_paths).for_each(|_| run.judge.moved(run.now, 0, MoveKind::Hard));
        run.move_away().hand_over(500, 0).broken()
    };
    assert_eq!([broken(16), broken(17)], [vec![Promise::P8], vec![]]);
}

#[test]
fn a_packet_by_an_old_path_in_a_gap_does_not_restart_the_count_of_silent_paths() {
    let broken = |silent_paths, in_gap| {
        let mut run = Run::new();
        (1..silent_paths).for_each(|_| run.judge.moved(run.now, 0, MoveKind::Hard));
        if in_gap {
            run.reply(HOME, PING);
        } else {
            run.move_away().hand_over(0, 0);
        }
        run.judge.moved(run.now, 0, MoveKind::Hard);
        run.move_away().hand_over(500, 0).broken()
    };
    assert_eq!(broken(17, true), []);
    assert_eq!(broken(16, true), [Promise::P8]);
    assert_eq!(broken(17, false), [Promise::P8]);
}

#[test]
fn handovers_are_timed_and_classed_as_the_scenario_format_says() {
    let class = |run: &mut Run| run.results().handovers.into_values().next().unwrap();
    let timed = class(Run::new().move_away().hand_over(0, 10));
    let figures = [
        timed.stall,
        timed.excess,
        timed.forced_excess,
        timed.beyond_network,
    ];
    assert_eq!(
        figures.map(|all| all.quantile_ms(1.0).round()),
        [90.0, 50.0, 40.0, 10.0]
    );

    let overtaken = class(Run::new().move_away().wait(280).move_away());
    assert_eq!((overtaken.overtaken, overtaken.stall.count()), (1, 0));
    let late = class(Run::new().move_away().wait(300).move_away());
    assert_eq!(
        (late.overtaken, late.stall.quantile_ms(1.0).round()),
        (0, 300.0)
    );
    let interrupted = class(
        Run::new()
            .move_away()
            .begin(OWNER, Fault::Paused)
            .hand_over(0, 900),
    );
    assert_eq!((interrupted.interrupted, interrupted.stall.count()), (1, 0));
    let unfinished = class(Run::new().move_away().wait(900));
    assert_eq!(
        (unfinished.unfinished, unfinished.excess.quantile_ms(0.5)),
        (1, 1e9)
    );
}

#[test]
fn p9_catches_an_id_on_two_paths_and_running_out_early() {
    let mut run = Run::new();
    run.send(PING).move_away().id = 0;
    assert_eq!(run.send(PING).broken(), [Promise::P9]);
    let mut rebound = Run::new();
    rebound.send(PING).address = AWAY;
    assert_eq!(rebound.send(PING).broken(), []);
    let run_out = |silent_paths| {
        let mut run = Run::new();
        (0..=silent_paths).for_each(|_| run.judge.moved(run.now, 0, MoveKind::Hard));
        run.end(Ending::OutOfIds).broken()
    };
    assert_eq!(run_out(17), []);
    assert_eq!(run_out(16), [Promise::P9]);
}

#[test]
fn p9_catches_running_out_beside_a_path_that_answers() {
    let mut run = Run::new();
    (0..30).for_each(|_| run.judge.moved(run.now, 0, MoveKind::Hard));
    assert_eq!(run.end(Ending::OutOfIdsWithAPath).broken(), [Promise::P9]);
}

#[test]
fn p9_takes_a_path_to_have_answered_only_if_a_balancer_got_the_moves_packet() {
    let run_out = |balancer| {
        let mut run = Run::new();
        (0..10).for_each(|_| run.judge.moved(run.now, 0, MoveKind::Hard));
        let packet = run.move_away().packet(PING);
        let (at, judge) = (run.now, &mut run.judge);
        let note = judge.phone_sent(at, PHONE, &Clear, 1, &packet);
        judge.reached_fleet(at, AWAY, balancer, packet.len(), Origin::Phone(note));
        run.reply(AWAY, CHALLENGE);
        (0..14).for_each(|_| run.judge.moved(run.now, 0, MoveKind::Hard));
        run.end(Ending::OutOfIds).broken()
    };
    assert_eq!(run_out(Some(0)), [Promise::P9]);
    assert_eq!(run_out(None), []);
}

#[test]
fn load_that_comes_over_a_second_late_was_not_offered() {
    let mut run = Run::new();
    for late_ms in [0, 1000, 1001] {
        run.judge
            .offered(Duration::from_millis(late_ms), Load::Pings, Duration::ZERO);
    }
    assert_eq!(run.results().offered[&Load::Pings], (2, 1));
}

#[test]
fn p3_excuses_only_the_side_of_a_partition_that_faces_a_quorum() {
    let broken = |apart: &[Node]| {
        let mut run = Run::new();
        run.judge.expect_fleet(3, 5);
        for &node in apart {
            run.begin(node, Fault::Apart);
        }
        run.wait(13_000);
        run.judge.session_ended(run.now, PHONE, Ending::Reset);
        run.broken()
    };
    let [balancer, other] = [0, 1].map(Node::Balancer);
    let [a, b, c, d] = [0, 1, 2, 4].map(Node::Backend);
    assert_eq!(broken(&[balancer, a, b, c, d]), [Promise::P3]);
    assert_eq!(broken(&[balancer, other]), [Promise::P3]);
    assert_eq!(broken(&[balancer, other, a]), []);
    assert_eq!(broken(&[balancer, OWNER]), []);
}

#[test]
fn p3_excuses_a_balancers_cut_only_if_it_is_long_and_that_is_the_whole_quorum() {
    let broken = |balancers, fault, millis| {
        let mut run = Run::new();
        run.judge.expect_fleet(balancers, 5);
        run.begin(Node::Balancer(0), fault).wait(millis);
        run.judge.session_ended(run.now, PHONE, Ending::Reset);
        run.broken()
    };
    assert_eq!(broken(1, Fault::Cut, 13_000), []);
    assert_eq!(broken(1, Fault::Cut, 8000), [Promise::P3]);
    assert_eq!(broken(1, Fault::Paused, 13_000), [Promise::P3]);
    assert_eq!(broken(2, Fault::Cut, 13_000), [Promise::P3]);
}

#[test]
fn p3_excuses_no_brief_fault_beside_a_balancer_that_is_apart() {
    let others = [0, 1, 2].map(Node::Backend);
    let cases: [(&[Node], _); 4] = [
        (&[OWNER], Fault::Paused),
        (&[OWNER], Fault::Degraded),
        (&[Node::Balancer(1)], Fault::Dead),
        (&others, Fault::Paused),
    ];
    for (nodes, fault) in cases {
        let mut run = Run::new();
        run.judge.expect_fleet(2, 5);
        run.begin(Node::Balancer(0), Fault::Apart);
        run.wait(1000);
        for &node in nodes {
            run.begin(node, fault);
        }
        run.wait(50);
        for &node in nodes {
            run.judge.fault_ended(run.now, node, fault);
        }
        run.wait(12_000);
        run.judge.session_ended(run.now, PHONE, Ending::Reset);
        assert_eq!(run.broken(), [Promise::P3], "{nodes:?}");
    }
}

#[test]
fn p3_counts_no_silent_node_on_the_side_of_a_balancer_that_is_apart() {
    let mut run = Run::new();
    run.judge.expect_fleet(2, 5);
    run.begin(Node::Balancer(0), Fault::Apart);
    for number in 0..3 {
        run.begin(Node::Backend(number), Fault::Paused);
    }
    assert_eq!(run.wait(13_000).end(Ending::Reset).broken(), [Promise::P3]);
}

#[test]
fn p2_is_not_excused_by_any_loss_of_balancers_while_a_backend_answers() {
    let unclosed = |faults: &[Fault], millis: Option<u64>| {
        let mut run = Run::new();
        run.judge.expect_fleet(4, 4);
        let others = [1, 2, 3].map(Node::Balancer);
        for node in others {
            faults.iter().for_each(|&fault| _ = run.begin(node, fault));
        }
        run.wait(2000 * u64::from(millis.is_none()));
        run.begin(OWNER, Fault::Cut).send(PING);
        if let Some(millis) = millis {
            run.wait(millis);
            for node in others {
                run.judge.fault_ended(run.now, node, faults[0]);
            }
        }
        run.wait(16_000).broken()
    };
    assert_eq!(unclosed(&[Fault::Dead], None), [Promise::P2]);
    assert_eq!(unclosed(&[Fault::Paused], Some(5000)), [Promise::P2]);
    assert_eq!(
        unclosed(&[Fault::Stopping, Fault::Dead], None),
        [Promise::P2]
    );
    assert_eq!(unclosed(&[Fault::Degraded], None), [Promise::P2]);
    assert_eq!(unclosed(&[Fault::Paused], Some(500)), [Promise::P2]);
}

#[test]
fn p2_is_not_excused_after_a_scale_down_by_a_balancer_that_restarts() {
    let (mut run, last) = (Run::new(), Node::Balancer(0));
    run.judge.expect_fleet(4, 4);
    for node in [1, 2, 3].map(Node::Balancer) {
        run.begin(node, Fault::Stopping).begin(node, Fault::Dead);
    }
    run.wait(20_000).begin(last, Fault::Dead).wait(100);
    run.judge.fault_ended(run.now, last, Fault::Dead);
    run.wait(20_000).begin(OWNER, Fault::Cut).send(PING);
    assert_eq!(run.wait(16_000).broken(), [Promise::P2]);
}

#[test]
fn p2_binds_with_no_other_backend_unless_the_balancers_may_be_cut_off() {
    let unclosed = |balancers: u32, lost: u32| {
        let mut run = Run::new();
        run.judge.expect_fleet(balancers, 4);
        let nodes = (1..=lost)
            .map(Node::Balancer)
            .chain((0..3).map(Node::Backend));
        nodes.for_each(|node| _ = run.begin(node, Fault::Cut));
        run.wait(20_000).begin(OWNER, Fault::Cut).send(PING);
        run.wait(16_000).broken()
    };
    assert_eq!(unclosed(4, 0), [Promise::P2]);
    assert_eq!(unclosed(7, 1), [Promise::P2]);
    assert_eq!(unclosed(6, 1), []);
}

#[test]
fn p4_gives_a_cut_balancer_only_the_time_to_find_a_relay_or_stand_aside() {
    let ignored = |faults: &[(Node, Fault)], packets| {
        let mut run = Run::new();
        run.judge.expect_fleet(2, 5);
        for &(node, fault) in faults {
            run.begin(node, fault);
        }
        for _ in 0..packets {
            run.wait(700).send(PING);
        }
        run.broken().contains(&Promise::P4)
    };
    let cut = |number| (OWNER, Fault::CutFromBalancer(number));
    assert!(!ignored(&[cut(0)], 4) && ignored(&[cut(0)], 7));
    assert!(!ignored(&[cut(0), cut(1)], 8));
    let apart = (Node::Balancer(0), Fault::Apart);
    assert!(!ignored(&[apart], 8) && ignored(&[apart], 11));
    assert!(!ignored(&[apart, (Node::Backend(0), Fault::Apart)], 12));
}
