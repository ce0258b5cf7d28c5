# Comparing two backends' lists of revocations

**The problem.** Every backend holds every revocation, and heartbeats carry a digest of the list. Any difference made a backend fetch the sender's whole list, once a second.
[With 400,000, one restart stalled dispatch for minutes](bugs/many-revocations-stall-dispatch-after-a-restart.md). The exchange cannot simply go, since it brings a lost revocation to a backend that has no ledger.

These options were weighed on paper, and only the last was built.

| Option | Outcome |
|---|---|
| Leave the list to the ledger while it answers, and change nothing else | It cures the restart, but in an outage one lost message still moves 100 MB for each backend |
| Ask for what came after a revision of the ledger | It needs a second index of the list, and sends all that is uncommitted again at each difference |
| A digest for each of a fixed number of buckets | 1,024 buckets send 2,000 entries for each difference, and more buckets make every question large |
| **Keep the list in the order of its drivers' hashes, and send digests of groups of 128** | Chosen. It stores nothing more, and a short list takes one small question |

## The rules

- A question sums up 128 groups at most, and an answer has 2,000 revocations at most. The next question follows the answer, so no outbox fills.
- A backend that is reading the ledger's list asks nobody. One whose list is still filling gives the digest 0, or all the others would fetch that part of it.
- If both read the ledger, a difference is left to it, until three heartbeats have passed with no such backend agreeing. Otherwise every revocation that is in flight would start a comparison.
- A backend answers 200 questions a second at most, and rests between comparisons in proportion to its list.
- The summary follows the old question, where a backend of cf46680e ignores it.

## Reading the list from the ledger

A renewal brought 500 revocations, 20 times a second at most, so two million took 200 s. A larger page in the renewal itself could never arrive over a slow link, and the lease would fail with it.
So a renewal that leaves some unread is followed by one more read. Its page doubles, up to 32,000, while it comes within 400 ms, and otherwise halves.

## Figures

`bench/ledger/revocations.py` ran four backends, PostgreSQL and NATS on three cores of a busy machine, built without LTO. Answers cannot be exact before the dead run's lease lapses, which takes about 11 s.

| | Revocations | Ready after | Exact after | NATS carried |
|---|--:|--:|--:|--:|
| b17a84e4 | 400,000 | Over 30 s | Over 30 s | 776 MB |
| These rules, at a load average of 150 | 2,000,000 | 14.7 s | 13.5 s | 0.6 MB |
| The same, at a load average of 230 | 2,000,000 | 17.0 s | 9.6 s | 1.3 MB |

So answers were exact within 15 s both times, but the second run failed the benchmark, which also asks for readiness by then. No quiet machine has been tried. The backend's memory peaked at 525 MB.

Two things are left, and neither was profiled. A page is read, parsed and merged before the next is asked for, so nothing overlaps. The courier keeps a second copy of the list in a hash map, which stands still while it doubles. That is the likely cause of the one late answer in the first run.
