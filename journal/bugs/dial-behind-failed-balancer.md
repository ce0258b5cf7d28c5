# A phone that dials while one balancer has failed waits for seconds

Status: fixed

The independent record of a whole cluster found it. With one of four balancers hung, 10 to 13% of 400 apps waited over 1 s, and the longest 25 s. With
16 balancers it was 0.6%.

**Cause.** The first race of handshakes uses two ports and each later race one (`homing-quic/src/dialer/race.rs`). An unanswered race is given up only
after 1.5, 3 and then 6 s.

**Fix.** A client's very first race starts eight handshakes from eight ports, 110 ms apart. All but the first ask for a Retry, so they cost the
backend no state and no signature. A dial after a session begins on the port that last carried it, whose balancer was alive.

In case that balancer hangs just as the session ends, the dial tries four more ports, 0.5 s apart, and the last three ask for a Retry. A crowd can afford that pace.
In two seeds of `zone-loss.toml`, reconnection at p99 fell from 3.2 and 3.4 s to 2.3 and 2.8 s, and at p99.9 from 40 s to 4 and 6 s. Handovers that missed P8 rose from 17 and 46 to 19 and 98, of 32,000.

**What failed.** Quick ports for those dials too made a crowd worse. In `scenarios/failures/zone-loss.toml`, reconnection took 12 to 14 s at p99 in
place of 3 s, even with three quick ports, and handovers missed their goal. A new port for each repeat in later races made it 40 s. That also let
about 530 of 1,000 phones in through a flood (`homing-sim/tests/floods.rs`), where one repeated handshake lets in about 690. With only five quick
ports in the very first race, 3 of 400 apps still waited over 1 s on a busy machine.

**Cost.** A very first race that gets no answer sends nine datagrams where it sent four. On a path slower than 110 ms, it sends up to seven that are
needless. A first race after a session that gets no answer lasts 2.5 s, where it lasted 1.5 s.

**Tests.** `faults/run dial-behind-failed-balancer`, and `a_dial_tries_five_ports_within_half_a_second_and_eight_within_one` and
`the_next_dial_begins_on_the_port_that_got_round_a_dead_balancer` in `homing-quic`.
`faults/run redial-behind-a-hung-balancer` has a dial after a session, with four ports in a row that lead to the hung balancer.
