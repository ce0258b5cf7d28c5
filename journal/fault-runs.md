# The fleet's fault scenarios: earlier runs

[Release 0.1's figures](figures-of-0.1/fleet-faults.md) have a later run of each. These came before it, on the same machine while it was busier, or (marked *) three times on an idle one.

| Scenario | Fault | Sessions broken | Handover excess, p99.9 | Also |
|---|---|---|---|---|
| `balancer-restarts` * | One or both balancers killed; disk kept, old or empty | 0 | 142–144 ms | Ready 0.4–0.6 s after starting, in a separate run |
| `stale-balancer` | No heartbeats through three rotations and two new backends | 0 | 150 ms | |
| `balancer-silence` | Paused 30 s; cut off 30 s; cut off from one backend 60 s | 0 | 146 ms | No verdict of death |
| `backend-killed` * | Killed during a replay attack; one returns, one never | 0 | 143–144 ms | Close: p99 458–497 ms, max 1,125 ms. New session: p99 932 ms more, max 1,727 ms |
| `third-vanishes` | A balancer and two of six backends vanish | 0 | 144 ms | Close: max 12.1 s. New session: max 1.2 s more |
| `backend-silence` | Paused 8 s; cut off 8 s | 0 | 140 ms | |
| `rolling-restart` | Every node stopped in turn, with 28 s of grace for backends | 0 | 167 ms | No photo restarted; no phone without a session |
| `rotations` | 20 rotations, and a new secret installed meanwhile | 0 | 600 ms | Each rotation took under 0.5 s, and the secret 21 s. 43 handovers were late, the first of them in the ramp, with the machine saturated. |
| `../handover/one-session-replay` | 500,000 replays a second at one session | 0 | 141 ms | Its backend used 0.27 cores |

No run in the table but `rotations` broke a promise. The handover figures leave out those that met a failed node. `third-vanishes` and `backend-silence` also each had a run
with late handovers (99 and 21) while three more scenarios shared the machine.

Two scenarios were eased after a run that they failed: `rolling-restart` from 5 s of grace to 28 s, and `rotations` from 2 s apart to 5 s. That was wrong,
and both are back as first written. [Planned stops](planned-stops.md) tells what it took.

At 206c92d, one of two real backends was killed 1,000 times in 250 s and restarted from its old disk, while 10,000 phones arrived. None of 469,392 IDs
repeated, and all 9,283 of its sessions were closed in time. The machine's clock ran on meanwhile.

## Runs beside the current ones

| Commit | Run | Outcome |
|---|---|---|
| 03ee914 | `mute-witness` | 5,041 sessions broke: the fault that probes cure |
| Before the last fixes to late resets | All but the memory scenarios | All passed. `rolling-restart`: 223 gaps, no photo restarted |
| The same | `few-sessions`, on one simulator thread | Overloaded, 68% offered. The script now asks for six. |
| The same | `many-sessions` | The balancers grew by 12.6 MB, against 0.5 MB in the next `few-sessions`. Not traced; later runs gave 3.1 to 5.0 MB against 2.6 to 2.9. |
| 194e7c3 | Every scenario and trial | All passed. `rolling-restart`: 244 gaps, and one photo restarted on a phone that could not be told in time |
| a47a5ad | `many-sessions`, beside seeds and the trials | Overloaded, 84% offered, with the machine 97% busy. It was run once more, alone. |

Late resets first followed goodbyes too, and a stock client then reported the reset in place of the close. Looping that test on two crowded cores found two more ways to the same end:
the client's own close came after the worker's 20 ms of lingering, and a goodbye was dropped when it was read after the closed port's report. After those, 1,500 runs passed.

## The photo that restarted with 5 s of grace

The last real run of `rolling-restart.toml`, at a47a5ad, restarted one photo on a phone that counted as in reach. That run kept no trace, but 4 of 16 seeds do the
same on the virtual clock. In all four the phone was quiet behind a rebound NAT, and the photo's first packet, 0.7 to 1.6 s before the end, was what let the backend
reach it. The script's check takes any phone with time for a handshake to have time for a photo, so it can fail where the photo could not finish. It is unchanged.
5 of the 16 seeds also had a gap that the checker calls avoidable. With 28 s of grace, one real run at 92ab851 had no gap and no restart.

## Every row again, at 92ab851

The scenarios ran three at a time, beside the trials and a build. All passed but two.

- `backend-silence` ended no session, but broke P8 twice in 9,402 handovers. Both began within 22 ms of the end of the 8 s pause, lost two packets inside the
  fleet, and took 2.1 to 2.2 s. Backends' full sockets dropped 18,736 datagrams in that run, so the paused worker's was probably still full. It was not run again.
- `many-sessions` offered 78% of its load, and 92% in a second run without the build, so neither counts. Its balancers grew by 2.6 MB in the second, against 6.3 MB
  in `few-sessions`. `quiet-sessions`, also with 250,000 phones, passed with 0.8 MB.

`rolling-restart` passed its check this time, with 223 gaps and one restarted photo, all on phones that were out of reach or in reach too late.

## The memory scenarios

Six simulator threads could not play the 12,500 handshakes a second of `many-sessions`. It and `few-sessions` now get 20, with the same load and the same 3 threads a balancer.

| Commit | Run | Load offered | The balancers grew by |
|---|---|---|---|
| 0d3846c, on an idle machine | `many-sessions`, three times | 100% | 2.4, 2.9 and 3.4 MB |
| f9ffcc3, on a busy host | `few-sessions`; `many-sessions` | 100% | 2.9 MB; 7.3 MB |
| The same | `quiet-sessions` | 100% | 2,097,152 bytes, which **fails** the script's bound of 2,000,000 |
| The same, with twice as much work as cores | `quiet-sessions`, twice, to see what a stall does | 98 and 99% | 27.8 and 13.4 MB |

None broke a promise. The growth follows how busy the machine is, which fits batch buffers that fill after a stall.

`smaps` confirmed it. One balancer with three threads grew by 2.3 MB in 48 s, as receive slots, the guard's tables and send batches were first touched. A stop of 400 ms
added 13 MB, nearly all of it send batches, which grew to fit the longest burst. None of it follows the sessions.

| Option | Outcome |
|---|---|
| Shorter bursts | They set the socket path's peak rate. Rejected on paper. |
| Free the memory after a burst | The peak is the same, and the page faults come just when the thread is behind. Rejected on paper. |
| **Bound each batch, and take all the memory at the start** | Built. The same run, stop included, grew by 0 bytes on the simulator's meter and about 50 kB in `smaps`. A thread now starts with 12 MB, not 2.4. |

## The trials under load

The trials first ran with one session. The simulator's phones and checkers now run in the test beside them. In the first such run, on a busy machine, six of seven passed. The seventh
was the test's fault: its own quinn session idled out during the 100 s in which the load moved to a new secret.

## Every row at f9ffcc3

The scenarios ran one at a time, at first beside a cold build and the audit. Ten of twelve passed. The other two ran while the machine was over 90% busy, and its host
withheld 34 and 39 s of CPU time. The simulator itself marked both as void, so each was run once more on a quiet machine.

| Scenario | Starved | Quiet |
|---|---|---|
| `balancer-restarts` | 93% of its load offered, and the simulator up to 1.3 s late. One P8 violation, 3.8 s in and before any fault; p99.9 222 ms | No violation; 144 ms |
| `third-vanishes` | The simulator 42 ms late at p99.9. No violation; p99.9 208 ms | No violation; 143 ms |

`quiet-sessions` passed in this series, with 0.5 MB.

## Every row at 157798c

One run of all 14 scenarios, the trials and the stock clients, on an idle machine. All passed the first time, and no simulator ran late.
