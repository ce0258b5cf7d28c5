# The rule for silent sessions

[Balancers now time the silence](timing-a-silence.md), so the counting, forgiving and witnessing below are gone. The rule for dialling stands.

## The problem

Independent tests found a dead session that [hung for three minutes](bugs/first-session-hangs-once-its-successor-dies.md), a living one that
[never took a bridge](bugs/session-never-takes-a-bridge-after-a-pause.md), and two living ones that the phone closed, after
[a suspension](bugs/frozen-app-ends-a-living-session.md) and [a gap in coverage](bugs/gap-in-coverage-joins-two-short-cuts.md).
The simulator's seeds had missed all four, because its app is the courier. That dials again at once, leaves a silent session, and is never suspended.

## The rule

A silent session is always sending or being dialled for, and is given up only on evidence that the fleet was heard meanwhile. `dialer/liveness.rs` owns both halves.

| Question | Options | Chosen |
|---|---|---|
| Who dials when a second session ends? | The app, the library or the dialer | The dialer, with the usual pause, since the fleet may be turning the app away |
| What bounds a hang? | A timer of 15 s, or a new witness | The witness. A timer would break P3's two minutes without coverage. |
| What ends a wait for an ID? | Its own timer, or the vigil | The vigil, since the timer counted a suspension too |
| What does a round with no evidence do? | Nothing, or start the count again | A count forgives one, and starts again at the second. It also starts again if over a quarter of the doubts that it expected did not come. To forgive none would let a single lost packet cost 12 s. |
| Does a witness's answer to a repeat count? | Always, never, or only where no doubts come | The last. Where doubts have stopped and the witness needs repeats, the path may be losing the backend's answers too. |

It costs a ping on the second session every 0.9 s for the whole wait, where only the last three rounds had one, and a handshake if that session ends.

These are the seconds until a dead session closed, on the virtual clock, with no resets. Each cell is the median and the slowest of 60 phones, at round trips of 40 to 300 ms.

| Loss each way | With doubts | With none | With none, and a move every 1.5 to 3 s |
|---|---|---|---|
| None | 11.8, 12.0 | 12.8, 13.2 | 12.8, 14.1 |
| 5% | 11.8, 12.1 | 12.8, 14.9 | 12.8, 34.0 |
| 15% | 11.8, 12.2 | 13.1, 34.8 | 13.2, 30.2 |

A phone that moves faster than a handshake can finish never has a witness. With no doubts either, its session was still sending after 90 s, so only a reset can end it.

`tests/liveness.rs` in homing-quic plays random stories with an app that only waits. Before the change, one of its two sweeps failed at seed 2, and the other at seed 3.
The simulator now also breaks P2 if a phone with a path and a silent session sends nothing for 10 s.

## What no rule can do

- **A path that hides a waking.** In one run the backend is dead. In another it wakes for a second between two silences of 8 s, and the path loses just its answers.
  The phone receives the same datagrams in both, and P2 makes it close the first within 15 s. The rule covers some of the losses that the phone can see, and so only lowers the chance.
- **A quiet phone behind a rebound NAT, in a short drain.** No packet can reach it until it next sends, which may take 20 s, and by then the backend has stopped.
  It learns of the end by a reset. A drain that outlasts the keep-alive reaches it.

## What is still open

A last search spends the IDs that are kept for moves, so a hard move in its last two seconds ends the session, though the new network might have reached the backend.
[Keeping some back](doubts.md) only moves that to a later move, and leaves fewer ports to get round a faulty balancer.

## An independent reading

The argument about the rebound NAT holds. The one about a hidden waking holds only where no doubts come, or where the waking falls between two of the phone's packets, since a
balancer that hears the backend stops doubting, and the phone can see that. It is also a limit of today's doubt, which does not say how long the backend has been silent, and not of every protocol.
