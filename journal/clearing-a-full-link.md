# Clearing a link whose queue has filled

## The problem

`saturated-link.toml` met its goal on five seeds because its link never filled. On twenty seeds it filled in four, and then took 20 to 25 s to clear, against a goal of 6 s.
To study that, the replays were raised from 450 to 1,200 a second, which fills it on every seed.

A count of packets by kind showed two phases. For the first ten seconds, each phone that has not heard of the load takes the queue for a dead node, and sends 13 packets for a ping.
After that all have heard, and the link still carried 2,200 to 2,900 packets a second of its 2,400. About 450 were the padding that follows a packet up (P2), and 500 were
updates that had waited their 5 s, with their acknowledgements.

## What was tried

Figures are the seconds from the attack's end until the queue was last over half full, on four seeds of the virtual clock.

| Change | Queue of 1 s | Queue of 100 ms |
|---|---|---|
| None | 22.4 to 25.0 | 6.1 to 10.4 |
| A: no follow-ups while the fleet is full | 10.7 to 19.7 | 6.1 to 8.9 |
| B: behind a queue of 100 ms, updates wait up to 20 s | 13.5 to 14.6 | 6.1 to 10.4 |
| A and B | 9.5 to 11.2 | 6.1 to 8.9 |
| Those, and a probe waits twice the latest round trip | 9.3 to 10.3 | 6.4 to 8.6 |
| A and B, and the worker tells every phone that it is full, within 1 s | 7.5 to 8.7 | 3.7 to 8.7 |
| The same within 2 s; within 4 s | 8.5 to 9.6; 9.1 to 10.1 | 3.7 to 10.2; 6.7 to 8.0 |
| A and B, and LOAD gives the queue's length. Phones wait 2 times that | 9.2 to 10.5 | 5.9 to 9.0 |
| The same, 3 times | 7.5 to 8.8 | 4.9 to 8.1 |
| The same, 8 times | 6.9 to 8.5 | 6.3 to 9.1 |
| **B, and phones wait 3 times the queue,** on a later commit | 10.3 to 12.9 | 7.1 to 8.6 |

A was kept at first, for phones that had been told of a queue. Dense seed 220027406 then broke P2 by 130 ms: the queue was one slow balancer's, the phone went by
another, and no packet followed its question up. A promise comes before 3 s of recovery, so A went. Telling every phone gained as much as the queue's length did, but a stall that fooled 400 workers would
send two million packets into links that are near their limit, so it was taken out.

Keeping the link from filling was tried too, on 40 seeds of the scenario as it stands. It filled in 7. With quick heartbeats for 10 s after being full it filled in 5, with "full" lasting 4 s in 5, and with that
only after a relapse in 4. Those differences are within chance, and none was kept.

## What is left

A full link still misses both goals. With a queue of 1 s, uninformed phones keep it full until 2 s after the attack, and then the moves and pings that were lost take most of the room.
Their first burst is what gets a phone round a failed balancer in 500 ms. With a queue of 100 ms, the one run that was read cleared in 4 s, and the held updates then filled half of it again.
