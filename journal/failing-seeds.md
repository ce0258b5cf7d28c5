# Why one random scenario in 2,500 broke a promise

## The problem

After fades, TCP and the early hello had landed, these seeds failed at c3d53a2b. Each is given as its distance from 2600000000, or from 2610000000 if it is dense (d).

| Promise | Plain | Dense |
|---|---|---|
| P2 | 50416 | 28838, 58164 |
| P3 | 36004 | |
| P4 | 49560 | |
| P8 | 908, 7648, 8138, 9108, 24908, 29448, 33182, 35135, 53955, 54045, 55586 | 1132, 4384, 9383, 14410, 14935, 16807, 33284, 45878 |
| P9 | 6023, 29120, 33238, 43906, 44261, 46314 | 6715, 32725 |
| P12 | 2708, 10044, 10118, 38204, 44792, 46846, 53016 | 18694 |

A seed that passes after a change proves little, since any change shifts its luck. So each was traced first, and the rate on fresh seeds is the evidence.
`scenarios/deterministic/drawn/` keeps most causes, each cut down for as long as the code of the time still failed it. Those of P12 were copies by the standby, and are not described here.

## Faults of the product

| Seeds | Cause | Rule |
|---|---|---|
| All of P9; d14935 | The packet with HANDSHAKE_DONE and the IDs was lost. The answer to the early hello confirmed the handshake too, so the session began with no spare ID. | Only that packet confirms. A client that misses it pings, and the server sends it again at once. |
| 908, 8138, 29448, and by their figures 9108 and 24908 | A phone left a rebound path for its standby just before that path was validated, so no data went there. | An address that is validated too late to win gets a copy of the data in flight. |
| The case `fallback-dies-during-rebinds` | Data that a quicker path had overtaken drew no challenge. | It does, unless its ID is retired. |
| 55586 | A racer's copies were acknowledged by the dead path, and the originals were duplicates. | A switch repeats the last acknowledgement. |
| 54045 | The test of a new path's width was lost, and the phone waited for another on a dead path. | Only a working path is worth that wait. |
| d4384, dense 2710009371 | An old challenge's answer let new bytes fill the window before the move's losses were known. | The first two repairs wait for neither window nor pacer. |
| 2850007518 | A NAT lost the first answer, and the upload kept to 2,400 bytes although the backend had been heard. | That limit ends when the phone has answered a challenge, which is what it protects. |
| d33284, 2700009836 | The pacer charged a burst that had already arrived to a rate that jitter had cut. | A burst that has arrived holds nothing back. |
| 2700000705 (P4) | A balancer restarted without the new secret. The only other one sealed its heartbeats with that, so the first never heard of it. | Messages to such a balancer are sealed with the old secret. |
| 2740027493 | A bridge restarted without the new secret. It heard a balancer that still used the old, and dropped the replies of backends that did not. | It waits for a secret that a balancer holds, as a balancer does. |
| 2740002228 | A narrow rate was recalled from an earlier session. | Mended in congestion control. |
| 2880015994, 2880026178 | IDs were renewed in mid-move. A racer brought the response first, so the proof was tied to the old ID. | The address's own copy of the response renews the proof. |
| 2880034274, dense 3840004119 | The answer that validated a path also renewed its ID, and the phone began again. | The response that it owes proves the new ID. |
| Seen in 2880015994 | While an old ID waited to be sent, every packet repeated all the new ones. | Only an unsent new ID takes the others along. |
| 2880063316 (P3) | A quorum of balancers was cut off while the third drained. They took it for gone and condemned every backend, but it had started again beyond the cut. | Only a goodbye or a closed port shows that a balancer has left. |
| Dense 3840028480 (P4) | The only balancer that had heard a paused backend died. The other heard as many workers, but not that one, and seven rotations dropped its key. | It keeps the lost balancer's keys while it knows a worker that it has never heard. |
| 2880045284, dense 3840001195 and 3840002119 | A patient phone did not ask for IDs, so its one answer brought none. | A move always asks. |
| 2720015633, dense 3800025091 and 3800031395 | A photo waited behind old pings. | A backlog of messages takes turns with the first upload, packet by packet ([the bug](bugs/photo-pauses-after-a-move.md)). |
| Dense 2780010488 (P4) | The only balancer that had heard a backend drained. The other kept its keys but not its secrets, as it would for a drained worker, and the old secret was retired. | Only a worker makes its own hold as it drains. |
| 2790005609 (P3) | In a cut with no quorum, a doubted session spent every ID on its last search. A hard move came before the answers, and ended it. Each earlier move had put off its handshakes, which find ports at no cost in IDs, by 8 s. | A move does not put off a dial that a doubt began. The two last rounds share the IDs that are left. |
| Dense 3920054595 (P4) | A balancer stays ready for 2 s after losing its quorum. In that time it let a secret be retired, though it had never heard one backend. | A replacement waits for a balancer that hears a quorum now, as a rotation does. |
| Dense 3920013384 (P12) | A loss ended the first window before any rate was noted as tried, so the next transfer was paced at 600 bytes a second. | That window's rate counts as tried. |
| 2912014139, and by its result dense 3920108173 | A move's challenge was small because the fleet was full. That news expired before the answer, which then did not count. | A challenge is judged by the load when it left. |

My first guess for P9 was that the early hello left room for fewer IDs. It left none.

### Running out of IDs

Two special cases went. The last ID was kept only after 2 s of silence, and is now always kept. A move with no ID ended its session after 10 s unless a standby had one,
and now only 10 s after a newer session has connected. A full fleet may answer handshakes and drop sessions' packets, so that each port which a handshake finds costs an ID.
Those ports now stop at half of the reserve, until a newer session works. No test shows that this is what ended the session at ten times capacity.

No finite pool can do better in every case: each path needs an ID that no other has seen, and only the owner can give more.

To measure the rules for 2790005609, two of four balancers and one of four backends were cut off for 50 s. In each of six runs, 1,000 phones on paths of 400 to 700 ms each made a hard move a second.
Before, 54 living sessions ended, and afterwards one, which had spent its IDs on over 16 paths. Moves that broke P8 rose from two to five. The one that was traced had waited for a handshake, to spend one of its last IDs.

### Padding on slow links

A soft move sent three padded challenges, and drew four padded answers. An earlier try made the copy small, and missed the bound for a dead balancer.
The order was wrong. With the small one first, its answer comes before the search begins, and tells a slow link from a dead balancer.
A standby is still validated in the old way, since no message waits there.
That also made the PING in a second padded challenge needless: 400,000 lossless handovers with rebindings were in time with it and without.
The server's repeat of a test's answer after a rebinding changed nothing there either, but a unit test's bound needs it, so it stays.

## Faults of the checkers and the simulated world

| Seeds | What was wrong |
|---|---|
| 36004 (P3) | The backend had been killed. A slow balancer let its first packet out afterwards, and the session was dated from that. |
| 50416, d58164 (P2) | The last balancer had restarted and heard no backend. The checker held it to goodbyes that it could not remember. |
| d28838 (P2) | The packet waited in TCP behind an earlier loss, and no loss was recorded in its own second. |
| 49560 (P4) | Packets on a connection that the bridge had closed counted as reaching the fleet. This is from reading the model. |
| 2850011749 (P4) | The packets had been overtaken by seconds, and a backend forgets such numbers. |
| 33182 | A bridge's death counted only if a balancer had failed too. |
| 7648 | The backend's clock began when the phone's TCP opened, and not when the backend heard from it. |
| 35135, d9383, d16807 | The owner was still in doubt, within the heartbeat that P4 allows. |
| Dense 2730004017 | The session was on its standby, whose firewall dropped the probe, and that did not count as a loss. |
| Dense 3840000723, 3840007235 and 3840065218 (P2) | The last balancer was paused while the others said goodbye, so it misses them. |
| 53955 | The move sought a port with handshakes while every balancer was down, and only the session's own packets were watched. |
| d1132, d14410, d45878 | An idle UDP port's timeout counted as a move, though the session was on TCP. |
| Dense 3840018816 and 3840012411 | Over 16 paths had been silent, so P9 allowed a lack of IDs. Another session's handshake had reset that count, and a move to TCP never counted as lacking an ID. |

## After a sweep of 504,000

Pieces 980000 to 980071 ran at 1b84a629, and 20 seeds failed. Three are above. The rest were traced at 22b6021f. Those from 3000000000 and 4000000000 come from the fresh ranges that followed.

### Living sessions that ended

| Seed | Cause | Rule |
|---|---|---|
| Dense 3920156112 | A backend woke for 1.8 s between two silences. The phone's path lost half of its packets, the one answer among them, so the phone closed the session after 12 s of doubts. | From the second round of checks that draws no doubt, each starts the wait again. |
| Dense 4000046119 | A balancer said goodbye, the other three were cut off, and it started again. They missed nobody, so they condemned every backend. | For a reset, a stopped balancer counts as missed unless its machine has reported its port closed in the last 5 s. |

I took the first for a balancer's reset, since the report calls the phone's own close that. Its rule lowers a chance and proves nothing: a path that loses just the backend's answers would still hide a waking.
One missed round is forgiven, because a balancer stops doubting while its other backend pauses.

The second rule first applied to doubts too, and then a fleet that had switched a balancer off no longer doubted its last backend. So a goodbye still suffices for a doubt.
The cost falls on stock clients. If every backend vanishes while a drained balancer's machine is off, and that one is still listed or left in the last ten minutes, they may wait until a backend answers.

### Late moves and updates

| Seeds | Cause | Rule |
|---|---|---|
| 2912002700, dense 3920126104 | A probe's acknowledgement had room for few ranges, so the phone sent again what had arrived. | It takes all that leaves the address's budget three such probes. |
| 2940044148 | After a move to TCP, a repair waited behind 28 kB of new bytes. | TCP gets only a first window until the move's losses are known. |
| 2940040778 | Two seconds after a fade, a photo was still paced at 3 kB a second. | With no full packet in flight, the pacer waits 180 ms at most, unless the fleet is busy. |
| Dense 4000030111 | A rebinding held back the acknowledgements of a small window. | One packet goes when the phone learns of the rebinding. |
| 3000012769 | A message that a full window had refused waited for a probe timeout. | It has a timer. |
| 3000022816 | A backend that was down for a new secret's first stage took sessions, and lost their packets in the second. | It stays `starting`, as balancers and bridges do. My first try heeded only fit balancers, and none is fit without a backend. |
| Dense 3920170118 (P12) | A stall of 3 s became the new path's round trip, and the path that was left waited that long to be validated as the standby. | It is challenged as soon as the backend has followed the move. |
| 2940134830 (P12) | The backend had never left the standby, so it did not challenge it, and the phone ignored its calls there. | An answer suffices. |

Dense 3920073025 misses P8 by 1 ms. A probe timeout had queued bytes again, and their acknowledgement did not take them back. A record of such bytes mended it,
but photos in `cut-flows.toml` went from 2,345 to 2,619 ms at p99 on its own seed (the mean of four seeds from 2,463 to 2,500), so it was dropped.
In 2940142367 a former path died 60 ms before the new one rebound. It has passed since other changes shifted it, and is not mended.

### The checkers and the world

| Seeds | What was wrong |
|---|---|
| 2940014619, 2940213222, dense 3920203810 (P4) | The load balancer closed a silent bridge's connections only if it had been ready. The first was earlier blamed on the phone's losses. |
| 2940003543 (P4) | An attacker's copies had overtaken the packets, and had been answered. |
| 2940005036, dense 3920107523 | A photo's round trip missed a queue on the downlink, and a path that grew longer. |
| 2940178288, dense 3920082900 | A later session carried the probe. In one it was in time, and in the other its backend had died. |
| Dense 3920001133 | Both paths had rebound, and the backend's time was counted from a challenge on the one that was not in use. |
| 3000045575 | A move with no ID sought a port with handshakes, whose losses did not count. |

## Every range that was run

| Code | Plain | Dense | Failures |
|---|---|---|---|
| Just before bc280bdd | 10,000 from 2700000000 | 10,000 from 2710000000 | P4 2700000705; P8 2700009836, 2710009371; P12 2700001743 |
| bc280bdd | 36,000 from 2850000000 | 48,000 from 3800000000 | P4 2850011749; P8 2850007518, 3800025091, 3800031395; P12 2850033302, 3800044260 |
| bc280bdd | 20,000 from 2720000000 | | P8 2720015633 |
| Most of the rules above | | 20,000 from 2730000000 | P8 2730004017; P12 2730016799 |
| The same, with dc1fd8dc | 30,000 from 2740000000 | | P8 2740002228, 2740027493 |
| db1dce44 | 1,000 from 2760000000 | 30,000 from 2750000000 | None |
| 5b3b21ba | 1,000 from 2760001000 | | None |
| 6655a380, with patient phones | 72,000 from 2880000000 | 96,000 from 3840000000 | P2 3840000723, 3840007235, 3840065218; P3 2880063316; P4 3840028480; P8 2880015994, 2880026178, 2880034274, 2880045284, 3840001195, 3840002119, 3840004119, 3840012411, 3840018816; P12 3840084820 |
| The same | 25,000 from 2770000000 | | None |
| The same, with the rules for renewals and drains | | 20,000 from 2780000000 | P4 2780010488 |
| With the rules down to 2880045284 | 10,000 from 2790000000 | 10,000 from 2791000000 | P3 2790005609 |
| 416e26cc | 1,000 from 2910000000, 18,000 from 2912000000 | 1,000 from 2911000000, 18,000 from 2913000000 | P8 2912002700, 2912014139 |
| With the rules for 3920054595, 3920013384 and 2912014139 | 2,000 from 2914000000 | 2,000 from 2915000000 | None |
| 669e0bb6 | 30,000 from 3000000000 | 40,000 from 4000000000 | P8 3000012769, 3000022816, 4000030111 |
| With the rules for the sweep's seeds | 30,000 from 3000030000 | | P8 3000045575. A wrong first change of the checker for 3920001133 also flagged 3000032123, 3000058488 and 3000058898. |
| With most of the others | 3,000 from 3000060000 | 16,000 from 4000040000 | P3 4000046119 |
| With the rule for goodbyes | 3,000 from 3000063000 | 20,000 from 4000056000 | None |
| 4a537b9e | 24,000 from 3000066000, 63,000 from 3000300000 | 24,000 from 4000076000, 84,000 from 4000400000 | None |
| c9477d78 | | 8,000 from 4000100000 | None |
