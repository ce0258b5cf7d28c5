# How many workers a backend uses

## The problem

A worker costs about 0.03 of a core for waking up, whatever it serves, and under 0.01 for each thousand phones. The default was one worker for each core, so a backend
with 5,000 phones on eight cores spent most of its CPU on waking. Fuller workers were suspect, because photos' p99 had risen by a third at 25,000 phones, and threefold at 50,000.

## The tail was the governor on a busy machine

| 50,000 phones, photos' p99 in ms | 5,000 a worker | One worker |
|---|---|---|
| On the virtual clock | 1,220 | 1,238 |
| Real processes on a quiet guest, one run | 1,273, in a run of 250,000 | 1,280, on 0.35 of a core |

So nothing in the protocol or in a worker's work makes a tail. On a saturated machine, c18dcb62 with 25,000 phones held back 4,586 turns of uploads in 25 s on one worker, and 1,877 on five.
The median photo took 14 s against 0.8. A thread that waits for a core finds a queue, and the governor holds uploads back, as it should. One thread gets less of a contended machine than five.
We did not repeat the earlier runs, which were on eight busy cores, but take that to be their cause too.

## The options

| Design | Against it |
|---|---|
| A smaller fixed default | The load is not known at the start, and `backend.max_sessions` is rarely set |
| Starting threads as sessions come | Ports, memory limits and the heartbeat all count the workers, and an idle worker costs little |
| Balancers choose among a backend's workers | They do not know how busy one is |
| The workers in use take the backend's whole weight | **Chosen.** Placement and [evening out](evening-out.md) need no change. |

It is on only for the courier, whose sessions are light and can move when idle. A gateway's session may take a core by itself, and cannot move while it does.

## The gain

Two real backends of eight workers side by side, each with 10,000 of the slice's phones, on a busy machine. One run each.

| | All eight in use | One in use |
|---|---|---|
| Cores, 13 to 28 s after the start | 0.227 | 0.187 |
| Cores after 195 s, when the first thousand sessions have moved | 0.217 | 0.131 |
| Photos' p99 in that run, ms | 1,289 | 1,316 |
| Handover excess at p50; p99.9, ms | 48.5; 149.5 | 48.6; 151.2 |

The slice states one worker for each backend, so none of this is in its figures.
