# Telling a stall from a queue

## The problem

The [governor](governor.md) took any heartbeat that came back late for a queue. A worker that waited for a processor, or whose balancer did, then said that it was
full under a light load. A full fleet sends no copies, so each lost packet cost a move 500 ms or more. Nothing that it held back could shorten that wait, so it never let go.

Single pauses of 50 to 500 ms did not reproduce it, since the first heartbeat after one is quick. What does is a wait at nearly every wake-up.

## What was built

- **The worker's own wait counts only if it is short of CPU.** A worker with room to spare gains on its queue whenever it runs, and then rests. One that has neither
  rested nor gained for four periods of 40 ms is strained, and only then does [the kernel shed](worker-overload.md). All that a heartbeat may have waited in the socket is taken off.
  CPU time was no use as a measure: a worker does not know what share of a core it could have.
  A burst of more than 160 ms of work does strain it, since the wait of the oldest datagram grows until the burst has been served.
- **Doubt.** A link's queue moves by small steps, and a stalled balancer's delay falls to nothing at once. The mean fall between samples sets how long a delay must
  last, up to 400 ms, and shortens how long restraints linger. On a calm network it is zero, and the governor is as quick as it was.
  Falls count for less the more large packets arrive. Without that, uploads raised doubt, and two of five seeds of `zone-loss.toml` missed at 329 and 341 ms.
- **A queue that shrinks by a quarter of the time that passes starts no limit.**
- **A limit is needed only while work has found no room for 100 ms.** Every upload waits for one step of 5 ms, which had counted as a need. So a worker that had once been
  busy stayed so for as long as it got an upload every 2 s.

Real processes, 3,000 phones at 2% loss, one run each on a busy machine. The runs before were four at a time, and those after two at a time. "Hogs" are six busy loops on the node's core. "Stops" are `SIGSTOP` for 8 ms in every 10, at random.

| Who waits | Time busy or full; time full; excess p99.9. Before | After |
|---|---|---|
| The worker, hogs | 99%; 11%; 1,082 ms | 0%; 0%; 162 ms |
| The worker, stops | 100%; 58%; 1,114 ms | 0%; 0%; 211 ms |
| Balancers too, hogs | 100%; 15%; 1,012 ms | 0%; 0%; 157 ms |
| Balancers too, stops | 99%; 96%; 1,598 ms | 7%; 1%; 255 ms |

With a third of the present patience, balancers among hogs left a worker full 5% of the time, against none in a run beside it.

## What failed

- **Restraints that must be earned,** lasting three times as long as the need for them had. That is right for stalls, but `saturated-link.toml` is only survived if the
  worker is full before its storm. It filled in 6 of 30 seeds, against 4 before and 4 with doubt. A balancer that kept stopping still left the worker full 8% of the time.
- **Clipping each sample to double the last.** It hid single stalls, which the row of three samples already does, and nothing else.
