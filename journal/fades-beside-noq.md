# Fades, with real processes and beside noq

## Real processes

`rig/run bench/roaming/run.py` plays the simulator's cases with the Rust courier, the bindings' calls and `homing connect`, a third each. The build was a debug one, and the machine was busy with other work.

| Case | Samples | p99, s | Most, s |
|---|---|---|---|
| `depot-fade`: update; ping; photo | 347; 176; 75 | 0.21; 0.16; 1.9 | 0.22; 0.18; 1.9 |
| `silent-wifi`: update, in two runs | 171; 296 | 0.34; 0.21 | 0.36; 0.22 |
| `edge`: 2.5 MB photo | 102 | 6.7 | 7.4 |
| `rebinding`: update | 102 | 0.21 | 0.21 |
| `sleeping-radio`: update | 102 | 2.1 | 2.2 |
| `worse-standby`: 2.5 MB photo, where Wi-Fi alone needs 14 s | 30 | | 15.0 |
| `cut-flows`; `policed`: 250 kB photo | 30; 30 | | 1.9; 1.6 |

On battery no phone sent a byte by cellular before its Wi-Fi died, and keep-alives took 229 kB an hour. A cold start took 2.2 and 2.3 round trips of 350 ms with the start of the process, and 3.3 through `homing connect`.

## noq

`bench/run uploads fades --seeds 200` runs Homing and noq 1.7's multipath on the same links, on a virtual clock. noq gets 48 settings: cellular as a backup or in use, BBRv3 or Cubic, six pairs of
keep-alive and idle timeout for Wi-Fi, and two pauses before an abandoned Wi-Fi is tried again. Its app reopens paths. Each row takes the setting that is best for that row alone. Homing has its defaults and a warm standby.

| p99, ms | Homing | noq's best | Its keep-alive, ms | noq as a backup, with keep-alives of 1 s or more |
|---|--:|--:|--:|--:|
| Fade: update | 197 | 476 | 50 | 10,301 |
| Fade: ping | 195 | 236 | 50 | 5,493 |
| Fade: 250 kB photo | 1,509 | 6,345 | 50 | 16,416 |
| Edge: update | 197 | 396 | 50 | 2,902 |
| Edge: ping | 184 | 189 | 50 | 1,665 |
| Edge: 2.5 MB photo | 5,667 | 14,459 | 50 | Unfinished after 130 s |
| Sudden death: update | 205 | 59 | 100 | 2,589 |
| Sudden death: ping | 203 | 57 | 100 | 2,548 |
| Rebinding: update | 205 | 22 | 250 | 336 |

**The goal was half of noq's wait.** Against its best it is met in four rows of nine, and against settings that a phone could afford in eight.

We had guessed from iroh's timers that noq was far behind everywhere. But with 4 to 20 keep-alives a second it leaves a dead path before any message meets it, and its wait is then the link's own delay, which nobody can halve.
That costs 3 to 8 MB an hour on a calm Wi-Fi, against Homing's 0.8 for the same messages, and the radio never rests. Homing's 200 ms is its wait of 150 ms before a copy. To copy every message at once would match noq there,
and would put all of them on cellular. We kept the wait.

## With an earlier first copy

[The copy now goes](one-clock-for-late-data.md) after about 70 ms. noq's figures in a fade or at the edge differ from run to run, so these are its least and most in three runs, with the one above.

| p99, ms | Homing | noq's best |
|---|---|---|
| Fade: update; ping; photo | 138; 155; 1,334 | 346 to 476; 227 to 240; 5,480 to 6,345 |
| Edge: update; ping; photo | 131; 121; 5,919 | 201 to 396; 168 to 299; 11,829 to 14,459 |
| Sudden death: update; ping | 134; 133 | 59; 57 |
| Rebinding: update | 134 | 22 |

That is half of its best in two rows of nine against its least figures, and five against its most. It is half in all nine against settings that a phone could afford.
Half of the last three is less than the cellular link's own delay.
