# Standbys' packets filled a fleet again as soon as it was only busy

**Found by** the independent test of [updates beside a busy worker](busy-worker-delays-an-update-by-a-standby.md), on the virtual clock.

**How it showed.** A third of a fleet was lost under a flood of handshakes, and each of 2,000 phones had a standby. These are the ranges over four seeds.

| Standbys, and packets a second for each balancer | Measure | Before that fix | With it | Now |
|---|---|---|---|---|
| Cold, 1,700 | Updates at p99 | 14–19 s | 37–54 s | 15–20 s |
| Cold, 1,700 | Unanswered sessions (P4) | 501–1,548 | 3,841–5,179 | 923–4,289 |
| Cold, 2,400 | The median photo | 9–10 s | 28–37 s | 12–14 s |
| Warm, 1,700 | Updates at p99 | 25–36 s | 44–50 s | 23–38 s |
| Warm, 2,400 | The median photo | 5–16 s | 14–25 s | 10–16 s |

**Cause.** A fleet near its capacity passes between full and busy. Keep-alives and copies began again the moment that it was only busy.

**Fix.** A busy fleet is spared them for 20 s after it was last full. P12 excuses 25 s.

**Tests.** The case of this name, and `a_fleet_that_was_full_is_spared_for_less_long_than_p12_excuses`.

**What is left.** A fleet that has not been full for 20 s carries these packets, since P12 needs them. So it fills sooner than it did before that fix.

**An independent reading** found that P12 now breaks [after a return to a busy worker](return-to-a-busy-worker-stops-a-standbys-copies.md).
