# A half-made copy of a bucket gave receipts until the next look

Status: fixed

The model of the proof found it, once it turned a running fleet to a copy with no outage in between. The copy had the label and every step, but no photos. A real backend then gave a delivery its second receipt.

**Cause.** Only the time of its label tells a bucket from a copy, and a backend read that every 2 s. In between, it went on with its trail in the copy. A folder's identity was already checked at each step.

**Fix.** The round that takes a step for a batch of answers first reads the label, beside its other reads.

**Cost.** Each batch makes one more request, but none more in a row. A busy backend whose bucket is labelled anew says `failed` for 2 s before it proves the store again.

**What was left.** In those 2 s a photo could still be written to the copy, though it got no receipt. [A later fix](rival-slips-into-restored-bucket.md) closed that.

**Test.** `faults/run half-copy-takes-over-between-looks`, and the model.
