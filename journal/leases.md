# Leases, and what `offline` and `revoked` rest on

**The problem.** Both answers speak for every backend, so they need a list of them. The list was the balancers' count, which each balancer inferred from
what it had heard and remembered. Every wrong inference gave a wrong answer or a lasting `unknown`, and each fix brought the next bug. Seven fault cases in `counts.py` record that.
The last straw needed no cut at all: a balancer and a backend were lost and replaced, and answers stayed `unknown` until an operator ran a command, with no alert.

So the list is now a table in the ledger. What was left to decide is how fresh a roll must be, who ends a lease, and what a backend does without one.

## How fresh a roll must be

| Option | Outcome |
|---|---|
| A roll under 2 s old will do. A backend that gains a lease announces its drivers again 2 s later | The first plan. Its truth rests on two clocks' rates. Every driver who connects in a backend's first 2 s arrives twice, or else a new backend must idle for 2 s |
| **A roll that the ledger read after the request came** | Chosen. No answer depends on any timing, so the model needs no clock. A backend announces again at once, and a new one has nobody to announce |

The price is a renewal for each batch of misses, at least 50 ms apart, and only at the 64 keepers. An update for a connected driver never touches the ledger.
The second of an `offline`'s two roll calls reuses the first one's roll. A renewal is a write, so a deposed primary cannot answer it.

The roll call also waits for backends that are heard over NATS and hold no lease, for its one second. So one that has lost only the ledger still gets its drivers' updates, and confirms revocations.

An independent test found that such a backend still kept its shards, and could read no roll, so the same drivers got `unknown` on every retry. It now hands each miss to a backend whose heartbeat says that it has a roll.
Giving up its shards would also have worked, but as an outage began they would all have crowded onto the last backend to notice.

## Who ends a lease

The ledger's clock only points out leases that have been quiet for 2 s. A backend then watches the same count of renewals for 8 s by its own clock, and starts again whenever one of its own renewals
fails or is late. So an outage or a failover lapses nobody. A term of 10 s on top of the 2 s would have left one second of the 15 that are promised.

If all 400 backends watched alike, a lost zone would bring 53,000 requests to lapse at once. Two go first, and the others wait 2 s more. Those two also announce the lapse.

At first a lapse lived only in the memory of those that saw it, so it was lost if they all stopped while NATS was away. That mattered, because `gone` is what stands for the arrivals and departures that a dead backend held.
A lapse now follows the rule of every event: it stays with its source, the lease's row, until a leader reports that NATS has it. A goodbye that leaves events unpublished is announced in the same way.
A late `gone` could pass the arrivals of a backend that had regained its lease, so arrivals name their lease too.

Spooling arrivals to the backend's disk was not built. The disk may come back empty, and an arrival that is published after its session has died tells nobody anything.

## Copies of the roll

Any change used to send every backend the whole roll, and so did each revocation. At 2,000 backends that is four million rows for each second in which something changes.
Each row now has the version of its last change, and a renewal reads those after its own. Rows that are forgotten, or a restore, can lead a copy astray, so the answer has a sum over the rows, and a copy that does not match starts again.
Reading the whole roll after each failed renewal would have been simpler, but an overloaded ledger would then have been given more work.

## A backend without a lease

The first paragraph here was the rule until [a later design](knowing-who-is-revoked.md) replaced it.

Fencing itself would make `revoked` absolute, and would let a database outage stop every route update. So it serves on, and `revoked` names it. One thing is cheap to keep:
a backend serves for 8 s from the start of its last *finished* renewal, whether that worked or not. In an outage, renewals keep finishing. After a pause none has, so the backend asks before it serves.

A backend that NATS does not reach used to make `revoked` unknown for as long as it ran. Each renewal now says which revision the backend has enforced, so it confirms within 3 s.
The same row carries one byte for whether NATS works there, which used to travel in the balancers' heartbeats. A backend that has lost the ledger too learns nothing that way, but its store then fails, which sends its phones away by another rule.

## The order of revocations

[The earlier design](order-of-revocations.md) stamped a request without a sequence from a clock that the fleet agreed on, and refused it after a hang. That could not cover a request that was held up before NATS had it.
Now a request without a sequence can only refuse more, so a late one fails safe, and a lift needs the header. That breaks programs that lifted without one, but loudly, with `invalid`.

My first version let the backend stamp such a request with its own clock, if its own list showed that the request refused more. The simulation broke that in about one seed of 2,000:
a backend that had missed a confirmed revocation overrode it with a narrower one. The ledger now decides. Until it has, the request ties with the sequence that stands, and wins only by its later limit.

A request that refuses more spreads before it is committed, so that a stolen phone can be shut out during an outage. Any backend commits what the ledger still lacks a second later, which also mends a restored ledger.

## The checks

`crates/homing-dispatch/model/` has two Spin models, which were written before the code. With two backends and a third that answers:

| Model | States | Planted faults, all caught |
|---|--:|--:|
| `answers.pml`: any lease may lapse at any step, and any step may wait for ever | 3,951,728 | 10 |
| `leases.pml`: pauses, cuts, lost answers and outages, tick by tick | 172,520 | 4 |

Two of the faults are traps for an implementer. A backend that joins must take the lock that a revocation takes, or each can miss the other. And an answer must carry the lease's number, since a flag for "you have just joined" can be lost.

The first version of `answers.pml` held in 35 million states and was worthless. An `else` in a nested `if` could never run, so hardly any backend admitted a driver. Only a planted fault that went uncaught showed it, and that was after the code had been written.
The mended model found nothing wrong with the rules. Three serving backends have been explored only in part. With hash compaction, `answers.pml` had no error in 375 million states, when it reached 20 GB, and its half for `offline` none in 301 million, when it reached 30 minutes. `leases.pml` had none in 7.6 million, breadth first, when it reached 16 GB. A whole search needs models that use the backends' symmetry.

The simulation in `src/tests/` runs the real agent and lease, the ledger's real SQL and the phone's real memory, against a modelled NATS. It does not run the asynchronous shell, so the choice between a driver's sessions on one backend is tested only with real processes.

Twelve faults are planted around the agents, and each must break its own rule. Seven more were made by hand in the agent's source. Two of those survived the 40 seeds that CI runs:
taking any roll for a fresh one, and serving for a term from a renewal's answer. Each now has a story that catches it.

The checker was wrong twice. It took an outage of 570 ms, which no watcher saw, for time that a lease should be spared. And it counted 15 s from the end of the faults while a dead backend's last renewal was still held up, which happened in one seed of 30,000.

## Figures

On real processes with PostgreSQL, from `faults/run --verbose`:

| | Before | Now |
|---|--:|--:|
| Exact answers after a balancer and a backend vanish | Never, without a command | 10.0 s |
| The ledger hangs for 600 s, and every backend is replaced | Not comparable | No session ended, each update and ping went through, and the newcomer refused both revoked drivers |

An update's own way is unchanged, and so is its cost. These are from `bench/dispatch/run --phones 250000 --seconds 10`, on 32 cores without LTO, in turns with the earlier release:

| What NATS adds at p99, in ms | Before | Now |
|---|--:|--:|
| Steady | 6.8, 9.7, 6.5 | 6.3, 7.0, 6.9 |
| With one server killed | 7.4, 8.1, 6.2 | 6.6, 10.5, 19.9 |

The two slow runs after the kill are not explained. The host kept the machine's cores waiting for 14 and 34 s in those runs, but for 28 s in the earlier release's second, which added 8.1 ms.
A second series, with kept updates, gave 6.5, 6.5 and 6.7 steady, and 7.2, 6.8 and 20.9 after the kill, on a calm host. So three runs of six were slow, against none of the earlier release's six, and the host is not the cause.
The slow run also had twice the retries. Pings that are now published again after the kill are a suspect, which has not been tested.
