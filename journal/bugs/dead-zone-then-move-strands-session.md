# A few seconds of dead Wi-Fi before a move lost the session, if the new network's first port was dead

Status: fixed

The independent test of the clients found it, with a name whose IPv6 address led nowhere, and with one of two balancers paused. Up to 16 of 16 connections hung until the idle timeout.

**Cause.** The search on the silent network spent every ID but the 18 that are kept for moves. The move took one more, so the new path got a single port.
The second session found a port that worked, but the first would not spend a kept ID on it.

**Fix.** A port on which another session is answered may take any spare ID, since its answer refills the pool. A silent session that cannot search a new path has
its second session dialled 350 ms after the move, where the pause had grown to 30 s. That race tries eight ports in a second, as a very first one does. A handshake that times out no longer makes the next network begin with another of the name's addresses.

**Cost.** Each move within a long silence starts the back-off of handshakes again, and sends up to nine first packets. While a backend is paused, each port that the second session takes costs the first an ID.

**What failed.** With races at their usual pace, 1 of 48 connections still had no port after 25 s, when half of the balancers were paused.

Soft moves needed [a further fix](dead-zone-move-still-waits.md).

**Test.** `a_session_that_a_dead_zone_left_without_further_ports_gets_round_dead_ones` in `homing-quic`.
