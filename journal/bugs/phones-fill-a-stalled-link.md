# Phones with cold standbys fill a link that has stalled

Status: partly fixed

A study of the limits found it on the virtual clock. Links stall for 2.5 s. Every phone misses a word, searches, and dials, and those packets keep the links full for 8 s more.

**Cause.** A stall is as silent as a hung balancer or a new firewall. In four seconds each phone sent 41 challenges and 19 handshakes, and each drew an answer by the same link. The first word to come back showed that the port worked, but a silent session ignored it.

**Fix.** A word that comes 0.9 s or more late to a silent session ends its search, and the phone waits for twice as long as the word took. With the study's 2,000 phones, on one seed, updates went from 7.7 s to 4.3 at p99.9, and failed handshakes halved, to 18,918.

These are 500 phones, on two seeds. The goals are 4 s, and two handshakes for each phone.

| | Updates at p99.9, s | Failed handshakes |
|---|--:|--:|
| Before | 10.0; 10.9 | 9,774; 9,637 |
| The fix | 7.6; 7.9 | 4,815; 5,215 |
| That, and fewer challenges by a bridge that is on trial | 7.5; 7.4 | 4,838; 5,206 |
| Both, and [a second before each handshake](../handshakes-wait-after-a-search.patch), once seven ports have failed | 6.3; 6.7 | 400; 442 |
| An earlier form of that, and a worker that is full at its first probe of 0.9 s | 6.1; 5.4 | 379; 345 |

**What is left.** The patch meets the goal for handshakes, but nine of the transport's tests failed with it. They need those handshakes to find a port quickly where a standby's ports have failed too. It also has the fewer challenges, which broke P12 in `server-stays-on-the-standby`. The last row was left out, since one pause of a lone balancer would then make a fleet full.
Nothing met 4 s. A phone sends 17 packets before it is even silent, and with their answers those take 2 s of the link. The slowest updates were of phones that had rebound or lost a packet meanwhile, and so crossed the queue several times.

**Tests.** `faults/run phones-search-on-after-a-late-word` passes, and `phones-fill-a-stalled-link` shows what is left.
