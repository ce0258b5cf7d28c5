# One reader can never confirm a refusal

The independent test of the phone's fixes found it. An app that had once used both kinds of peek could not get past a refusal.

**Cause.** A reader that had confirmed all that it was given still counted as holding something.

**Fix.** A lone reader's confirmation ends its turn. Two that hold the same outcome may confirm it.

**Cost.** None.

**Test.** `faults/run one-reader-can-never-confirm-a-refusal`.
