//! The waits under failure are timed as the scenario format says.

use super::run::*;
use crate::check::*;

/// One byte of the pings' stream.
const REPORT: &[u8] = &[0x0a, 0, 1, 0xff];
const NEXT: SessionId = SessionId { serial: 1, ..PHONE };

fn longest(all: &Distribution) -> (u64, f64) {
    (all.count(), all.quantile_ms(1.0).round())
}

#[test]
fn a_ping_met_a_fault_only_if_its_first_packet_did() {
    let ping = |before: Option<(Node, Fault)>, after: Option<Node>| {
        let mut run = Run::new();
        if let Some((node, fault)) = before {
            run.begin(node, fault);
        }
        run.judge.ping_written(run.now, 0, 0);
        run.send(REPORT);
        if let Some(node) = after {
            run.wait(1).begin(node, Fault::Cut).send(REPORT);
        }
        run.judge.ping_acknowledged(run.now, 0, 0);
        assert!(!run.judge.awaits_pings());
        let results = run.results();
        (
            longest(&results.everyone().ping),
            results.ping_met_fault.count(),
        )
    };
    assert_eq!(ping(None, None), ((1, 20.0), 0));
    assert_eq!(ping(Some((OWNER, Fault::Paused)), None).1, 1);
    assert_eq!(ping(Some((Node::Balancer(0), Fault::Degraded)), None).1, 1);
    assert_eq!(ping(Some((Node::Balancer(1), Fault::Dead)), None).1, 0);
    assert_eq!(ping(Some((OWNER, Fault::Stopping)), None).1, 0);
    assert_eq!(ping(None, Some(OWNER)), ((1, 41.0), 0));
}

#[test]
fn a_ping_that_is_never_acknowledged_waits_for_ever() {
    let mut run = Run::new();
    (0..3).for_each(|number| run.judge.ping_written(run.now, 0, number));
    run.judge.ping_acknowledged(run.now, 0, 1);
    assert!(run.judge.awaits_pings());
    let pings = run.results().everyone().ping;
    assert_eq!((longest(&pings), pings.quantile_ms(0.6)), ((3, 1e9), 0.0));
}

#[test]
fn an_interrupted_stall_runs_until_an_echo_on_the_next_session() {
    let stall = |echoed: bool| {
        let mut run = Run::new();
        run.move_away().begin(OWNER, Fault::Dead).send(PROBE);
        run.end(Ending::Reset).wait(480);
        run.judge.session_started(run.now, NEXT, 4);
        run.judge.probe_resent(NEXT, 1 << 32);
        run.wait(40);
        if echoed {
            run.judge.probe_echoed(run.now, NEXT, 1 << 32);
        }
        let results = run.wait(1000).results();
        [&results.interrupted_stall, &results.every_excess].map(longest)
    };
    assert_eq!(stall(true), [(1, 540.0), (1, 500.0)]);
    assert_eq!(stall(false), [(1, 1e9); 2]);
}

#[test]
fn every_handover_counts_but_one_on_a_network_that_loses_everything() {
    let counted = |why| {
        let mut run = Run::new();
        run.move_away().lose(why).hand_over(500, 0);
        run.results().every_excess.count()
    };
    assert_eq!([Loss::Random, Loss::Blackout].map(counted), [1, 0]);
}

const SOUND: PathRecord = PathRecord {
    sound_since: Some(Duration::ZERO),
    rtt: Duration::from_millis(40),
    wake: Duration::ZERO,
};

#[test]
fn a_late_update_beside_a_sound_path_breaks_p12() {
    let wake = Duration::from_secs(1);
    let asleep = PathRecord { wake, ..SOUND };
    for (path, is_cold, limit) in [
        (SOUND, false, 320),
        (asleep, false, 1320),
        (SOUND, true, 2400),
    ] {
        let broken = |wait| {
            Run::new()
                .wait(5000)
                .update(1000, wait, path, is_cold)
                .broken()
        };
        assert_eq!(
            (broken(limit), broken(limit + 1)),
            (vec![], vec![Promise::P12])
        );
    }
}

#[test]
fn p12_is_for_small_updates_settled_paths_and_healthy_nodes() {
    let is_broken =
        |run: &mut Run, bytes, path| run.update(bytes, 900, path, false).broken() == [Promise::P12];
    let sound_since = None;
    assert!(!is_broken(
        Run::new().wait(5000),
        1000,
        PathRecord {
            sound_since,
            ..SOUND
        }
    ));
    assert!(!is_broken(Run::new().wait(5000), 4001, SOUND));
    assert!(!is_broken(Run::new().wait(2000), 1000, SOUND));
    for (since, is_excused) in [(24_000, true), (26_000, false)] {
        let mut run = Run::new();
        run.begin(Node::Bridge(1), Fault::Paused);
        run.judge
            .fault_ended(run.now, Node::Bridge(1), Fault::Paused);
        assert_ne!(is_broken(run.wait(since), 1000, SOUND), is_excused);
    }
}

#[test]
fn where_udp_is_blocked_p8_counts_from_the_opening_of_tcp() {
    let broken = |is_blocked: bool, wait| {
        let mut run = Run::new();
        run.move_away();
        if is_blocked {
            run.lose(Loss::Firewall);
        }
        run.wait(500);
        run.judge.tcp_opened(run.now, 0, 1);
        run.hand_over(wait, 0).broken()
    };
    assert_eq!(broken(true, 200), []);
    assert_eq!(broken(true, 230), [Promise::P8]);
    assert_eq!(broken(false, 0), [Promise::P8]);
}

#[test]
fn a_dead_node_excuses_a_bridged_packet_only_until_it_can_be_bypassed() {
    let excuses = |dead: &[Node], after_ms| {
        let mut run = Run::new();
        run.judge.expect_fleet(2, 1);
        run.judge
            .expect_bridges(2, std::time::Duration::from_secs(3));
        for &node in dead {
            run.begin(node, Fault::Dead);
        }
        let now = run.wait(after_ms).now;
        run.judge.faults.hit(Node::Balancer(BRIDGED), now, now)
    };
    for (node, ms) in [(Node::Balancer(0), 1000), (Node::Bridge(0), 4000)] {
        assert!(excuses(&[node], ms) && !excuses(&[node], ms + 1));
    }
    assert!(excuses(&[Node::Bridge(0), Node::Bridge(1)], 60_000));
}
