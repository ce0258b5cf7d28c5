# The audit's photos outrun Garage on a busy machine

Status: open

The audit's `depot` story found it. The phone library queues 2.5 photos a second, and still had some when the story stopped it. In a full run at a load of 100 to 150 on 32 cores, 372 of its 713 photos
had no receipt. All 372 were whole in the phone's folder, and every receipt was true, so this costs time and no photo.

**Cause.** The requests were timed on the wire. Garage answered about 80 a second, most in 100 to 400 ms, where it takes under 30 ms at the story's start on a calmer machine. The fleet made 21,900 requests to write 1,074 photos,
which is 20 for each. Of those, 12 were under `v1/checks`, for the [proof of the store](../proving-a-shared-store.md), and they took 47% of Garage's time. Batches share a step, but at a few photos a second a batch has about one photo.
Once writes take over 4 s, a backend also gives the store at most eight at a time. The library's backend then stored about one of its photos a second.

**A second cause** showed in a run at a load of 30 to 90, which left 171 photos in the folder. The Garage node that had been wiped answered in 300 to 780 ms, and the other two in 35 ms.
Its backend's drivers waited up to 40 s for each receipt, and the others 1 s. They stayed there, because a backend sends its phones away [only when nothing works](../whose-trouble.md).
Two earlier short runs failed with the same split among the drivers.

**What would help.** Fewer requests for each receipt, such as longer batches at a slow store, and sending phones away from a backend whose store is ten times slower than the others'. Neither was tried.

**Test.** `STORIES=depot audit/run full` showed it in both of two runs on a busy machine. No promise sets a rate.
`faults/run slow-store-node-keeps-phones` shows the second cause, as an expected failure. Taking a slow store for a failed one would end sessions whenever a busy backend is slow beside idle ones,
which [the rule](../whose-trouble.md) was made to prevent.
