# After a dead zone and a move, a few connections still waited long for a paused balancer

Status: fixed

The independent test of the clients' fixes found it. It is what remains of [an earlier bug](dead-zone-then-move-strands-session.md).
One of two balancers was paused, Wi-Fi was dead for 6 s, and `homing connect` then moved 16 connections to cellular.
In 2 of 11 runs one connection had no echo after 25 s, and the slowest took over 2 s in 7 of the others. Without the dead zone, the slowest in 6 runs took 1.0 s. The machine was heavily loaded.

**Cause.** There were two. The dead Wi-Fi stayed in `Choice::for_dials`, and the second session's race changed path every 350 ms. So only four of its eight quick handshakes used cellular.
Later races were not quick. They tried few ports, took turns with the dead path, and backed off.
The second showed only in a capture of the real run. The paused balancer had brought a key rotation, so the first answer by the working port retired every ID, that port's too.
The session dropped the port before it read the response in the same answer, and gave up its second session since it had been heard.

**Fix.** A race that stands in for the silent session's search gives all eight quick handshakes to the chosen path, and other paths follow. The second race does so too.
With one of two balancers hung, all 16 ports lead there once in 65,000 moves. A port that awaits an answer listens on when its ID is retired, and takes a new one if it is answered.
With the first fix alone, 5 of 13 runs still left a connection waiting for over 3 s. With both, the slowest of 128 connections took 2.1 s.

**Cost.** A move within a long silence sends up to 19 first packets in its first two races. If the new network is dead and the old one works, a dead backend is replaced about 0.8 s later.

**Test.** `a_dead_network_that_stays_up_does_not_slow_the_search_for_a_port` and `a_port_is_taken_though_its_answer_replaces_every_id` in `homing-quic`. `a_search_for_a_port_of_a_dead_network_gives_the_old_one_its_turn` holds the opposite case.
