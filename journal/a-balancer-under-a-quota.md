# A balancer under a CPU quota

## The problem

A balancer with a quota of 0.1 cores carried 129 photos a second at its peak. Offered 250, it fell to none within 16 s. We had guessed that its pauses were taken for a queue. Traces showed two faults.

- **Workers saw no queue at all.** A worker probes when packets come, which is just when the balancer is running. Its credit grew without end, to 1,276 uploads at once on one worker.
- **The sieve judged by periods of 8 ms.** It took the burst after a pause for its capacity, 74,000 a second against a real 25,000. It took the pause for a backlog, and so shut uploads out for seconds.

## The rules

Two pauses that end 100 ms apart show a quota (`homing-udp/src/quota.rs`). For the next second the sieve measures by whole cycles, and allows one cycle of waiting. A balancer whose datagrams have waited 60 ms
after a pause says so in its answers to probes, and workers count that as they do shed uploads. It still judges backends as one that sheds nothing.

Its test found a third fault, which needs no quota. The room kept for uploads was taken off twice, so under steady uploads a sieve that shed nothing was never lifted. The figures below are from before that was mended.

## What each gains

Real processes under a real quota, played by `bench/overload/play.py` for 12 s, three at a time on a busy machine, with no LTO. Each figure is one run's work in a second. A star marks a load that was offered late.

| Load; cores | Before | Cycles alone | Telling alone | Both |
|---|---|---|---|---|
| 400 photos; 0.1 | 35, 42, 43*, 47*, 102* | 69, and 39* to 56* in six | 99, told at 50 ms | 114*; 94, told at 50 ms |
| 250 photos for 30 s; 0.1 | 29 | | | 105 |
| Its bystanders' p99, ms | 1,013 | | | 211 |
| 1,200 moves; 0.04 | 394 | | 336 | 494 |
| 2,000 moves; 0.04 | 286*, 359* | | 339, 318* | 556, 521* |
| 900 handshakes; 0.04 | 207* | | 189* | 269* |

With all three mended, 110, 250 and 400 photos a second gave 105, 99 and 91, and bystanders 196 to 256 ms.

On the virtual clock, six seeds of `deterministic/balancer-under-quota.toml` confirm 515 to 561 photos, against 263 to 290 before. Up to 7 moves are late, against 25 to 36.

## Choices, and what failed

- **The wait that tells workers.** At 45, 60, 75 and 85 ms, 400 photos gave 111, 114, 85 and 79 a second, and bystanders 205, 279, 364 and 561 ms.
- **Having workers ignore the pauses,** as our guess implied, gave 13 and 15.
- **Forgetting the gauge's allowance for jitter** whenever a balancer tells of its load gave 116 against 105, and 104 against 99. That is within the noise, so it was not kept. The runs for the wait, and the 114 and 94 above, had it.

## What is left

- It costs some of the peak. Offered 110 photos a second, which it had carried, it does 105, and did 87 to 98 when told at 50 ms.
- Under too many moves, some bystanders' moves never finish, as before.
- Only Linux's default cycle of 100 ms is recognised, and only pauses of 30 ms or more.
