# A burst of unknown IDs passes for an overload

Status: partly fixed

`faults/run repeated-junk-delays-the-epoch-search` failed now and then on a loaded machine. It sends four bursts of 801 datagrams, and an old phone's is the last of each.

**Cause.** Each burst holds 400 new IDs, and each costs a search for the lost epoch. The queue therefore grew for two periods in a row, which is the proof of an overload. The thread put on its sieve,
and then dropped what had waited for 150 ms, which was the end of the burst. So rationed work of the balancer's own choice had it shed up to 99% of small packets, at 1,600 datagrams a second.
The first packet only finds the epoch and draws no reset, so the case fails when the other three are lost.

The balancer's metrics showed it: each of nine tries that drew no reset counted over 800 `stale` drops, and eight had found the epoch. The ration and slow verdicts were wrong guesses.
It is not known whether cf46680e fails as often.

**Fix.** A queue is no evidence of an overload while more than an eighth of it has been unknown IDs, until the thread has taken 2,000 datagrams without emptying its socket (`homing-balancer/src/backlog.rs`).
A thread that sheds already goes on as before. Asking that many datagrams of every overload was considered, but it would delay shedding where no search is to blame.

**Measurement.** 64 copies of one try ran at once on 19 cores of a busy machine, each beside loops that spin during the bursts. Each row is one run of the debug build. Three resets is the most.

| Build | Loops a copy | No reset | One | Two | Three |
|---|---|---|---|---|---|
| Before | 3 | 9 | 17 | 11 | 27 |
| After | 3 | 0 | 0 | 0 | 64 |
| After | 6 | 1 | 23 | 15 | 25 |

**What is left.** With six loops, over 20 threads wait for each core, and one burst is not served before the next comes. The try that failed had shed nothing, and was still working through its queue.
The tunnel's socket, where bridges' packets come, has no such excuse.

**Cost.** A real flood of made-up IDs is shed up to 2,000 datagrams later.

**Since then.** [The balancers' governor](../a-governor-for-balancers.md) has replaced that rule, which was deleted with its unit test.

**Test.** The fault case.
