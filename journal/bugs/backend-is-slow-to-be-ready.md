# A backend was slow to be ready

Status: fixed

The audit's `depot` story found it. One start took 9 s of 8 while its Garage node was refusing its peers, which did not repeat. Later the first start of the fleet passed its limit of 3 s by 5 ms.

**Cause.** Of those 3 s, 0.6 went to the balancers' start, 1.2 to the founder's wait, and about 0.3 to the store. Most of the rest was spent between rounds of 200 ms, of which a start needs four or five in a row.
A backend that joined also made 21 requests in a row, where release 0.2 made 13.

**Fix.** For its first 3 s, a small fleet's rounds are 40 ms, and a founder witnesses the others at once. Joining takes [13 requests](slow-store-delays-the-proof.md).
The least margin in `depot` was then about 750 ms.

**What is left.** A backend waits for its store, so it is late when Garage is. On a machine with a load of 90, one start in six runs took the whole 3 s, and its store was ready after 3.7 s.

**Tests.** `faults/run backend-is-slow-to-be-ready`, and the audit's `nodes_stay_up`.

**Since [the ledger](../receipts-by-ledger.md).** There is no proof to wait for. A start reads the label and the ledger's head, and makes one trial write.
