# The 8,913 photos that a listing lacked

**The problem.** After [the run at scale](depot-at-scale.md), the judge counted 1,388,083 events, and a listing that was 8,913 photos shorter. If the listing were right, the ledger had lost receipts. That run's data is gone, so the gap was made again on one machine.

**The check was wrong, and no fault of the product was found.** The judge began the listing and the fetch of events together. Each goes on page by page until it has caught up, so each ends at its own moment.
Backends were still committing the photos that they held, after the phones had gone. At the last measured rate of 4,010 receipts a second, the gap is 2.2 s of work.

## What was tried

**A listing that skips rows.** The gap is 6.4 photos for each page of 1,000, which is what a cursor might lose among photos of the same time. That guess was wrong.
A ledger was filled by SQL with 1,388,083 photos that had only 7,701 different times, in runs of up to 2,500. cf46680e's `homing photos list`, whose paging is that of the run, gave each of them once.
The run itself says the same: its 1,014,669 recorded receipts were read back by way of that listing, and none was missing.

**Readings that end at different times.** `depot_rehearsal.py --backlog --phones 2400 --ramp 15 --seconds 35` slows the backends' way to the bucket for the last period, and widens it again just before the phones give up.
It also slows their way to NATS, over which events are fetched. After the judge has ended, it kills the backends, and compares a listing's keys with the ledger's tables of events. Each row is one run, of a debug build on two busy cores.

| Judge | Listed, as backends ran | Events fetched, as backends ran | Listed, with backends stopped | Events, with backends stopped | Its verdict on these |
|---|--:|--:|--:|--:|---|
| The run's | 1,393 | 1,425 | 1,462 | 1,462 | A fault |
| The mended one | 1,205, and then 1,360 | 1,242, and then 1,360 | 1,360 | 1,360 | No fault |

The old judge also called 37 events "published and not in the ledger", because it heard them after its fetch had ended.
The script's first form left the bucket so slow that commits had nearly ceased. The two judges then saw gaps of 0 and 1.

## The fix

The judge repeats both readings, 5 s apart, until neither has grown, and then demands that they are equal as before. It fetches once more after it has noted what a subscriber heard.
Stopping the backends first would be simpler, but they serve the fetch, which is part of what is checked. Waiting costs at least one more listing, which took 37 s at that size.

The run's own 8,913 cannot be matched one by one any more. What is shown is that the check gives such a gap with a sound ledger, and that the listing is exact at that size.

## Two other faults of the scripts

- No fleet could start on several MinIO servers. A backend now [joins](proof-after-the-write.md) by a listing of the marks, and the proxy spread those over the servers, so it was rightly refused as being on a copy. The proxy now spreads only photos.
- The phones counted the outcome `Saved` as a fault, though pings now have a stream by default.

Three of the four runs also counted 2 to 109 pings as repeated or out of order. That was not traced. The dispatchers are plain subscribers, which may hear a ping again.
The judge counted both under one name, and never read the stream, so those runs say nothing about it. It now counts repeats apart, and calls it a fault only if a ping is first heard after a later one. [Later runs](packs-of-pings.md#the-pings-that-a-rehearsal-counted-as-repeated-or-late) traced them.
