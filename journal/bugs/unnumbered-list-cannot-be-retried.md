# A list without a sequence cannot be retried

The independent test of dispatch found it. The answer had no number, so the retry was a new update, and was shown again.

**Cause.** Each driver's backend picked its own number, and the list kept only the results.

**Fix.** The backend that takes the list picks one number, and gives it in the answer. Any backend can now pick for any driver, so numbers come from a range that belongs to the backend's lease, and not from its clock.

**Not chosen.** Refusing such a list would break programs that follow the manual.

**Cost.** None.

**Test.** `faults/run unnumbered-list-cannot-be-retried`, and `backends_whose_clocks_agree_pick_different_sequences`.
