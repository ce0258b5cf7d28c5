# A photo repeats what a paused balancer has held

**Found by** a sweep of the simulator, at plain seed 3730046850. That seed fails on cf46680e too.

**How it showed.** After a hard move to a path of 612 ms, a photo made no progress for 1,233 ms, where P8 allows 1,068. The move itself met no failed node.

**Cause.** A balancer had paused for 8 s with 43 of the phone's packets in its socket. The phone took them for lost, but moved about twice a second, so it never stayed long enough to repair much.
The balancer then woke and delivered them, and the backend acknowledged them. But a phone forgets a lost packet once an acknowledgement lacks it 2 s after it was given up (`LIFETIME` in `recovery/strays.rs`).
So the late acknowledgement told it nothing. After its next move it sent 23 kB that the backend already had, and new bytes waited behind those.

**What was tried.** With a lifetime of 20 s, that seed and the case's scenario pass, which confirms the cause. It was not kept. Both ends would hold up to 1,024 records for ten times as long on any lossy path,
and each acknowledgement walks that list. Neither cost was measured. A better fix would drop a record as soon as its bytes are acknowledged in any packet, and keep the rest for longer.

Random moves show the bug at about one seed in twenty with 30 phones. With 200 phones they showed it at none of 12, presumably because the paused socket was soon full.
A fast link hides it too. The case therefore moves ten phones at fixed times, 100 ms after each answer, at 500 kbit/s.

**Open.** `photo-repeats-what-a-paused-balancer-held` is an expected failure, and fails at each of 20 seeds.
