# A phone with two networks could not connect for as long as a flood of handshakes lasted

Status: fixed

A trace of `scenarios/failures/zone-loss.toml` showed it. On four seeds, the slowest reconnection took 42 to 45 s, which is the length of the attack. Release 0.2.0 took under 6 s. The fix for paths (e1afccb) had caused it.

**Cause.** A busy worker under a flood answers only a first packet that it has seen before. A phone with several paths sent each handshake of its later races once, and then began another on the next path.
A phone whose first flight has two datagrams is spared, since the second counts as a repeat.

**Fix.** Only quick races, and the first two beside a silent session, send a handshake once. Later races give each at least 500 ms, and repeat it. The slowest reconnection on those seeds is now 6.1 to 7.2 s.

**Cost.** A phone with two dead networks sends about twice as many first packets, and a later race reaches its second path 125 ms later.

**Test.** `a_phone_with_two_networks_gets_into_a_flooded_fleet_that_answers_only_repeats` in `homing-quic`.
