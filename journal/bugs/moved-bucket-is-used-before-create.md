# In a move between buckets, a backend gave receipts before the last copy was done

Status: fixed

The independent test of the operator's tools found it. One backend named the new bucket early. The last copy brought `v1/checks/` first, the backend gave a
delivery a second receipt, and the copy then overwrote that photo. Release 0.2.0 did not show it.

**Cause.** The manual's first step ran `create` on the empty bucket. That accepted the bucket for good, so every step that was copied in later counted as proof.

**Fix.** An acceptance covers only what the store held when it was given. `create` records, for each other origin, the greatest step that it finds, and a copied step
with a greater number is lacking. The bound comes from the steps and not from a clock, so an operator's wrong clock changes nothing.
If `create` rewrites the label, the store's own former origin gets no bound, since running backends take steps in it until they notice.

An early `create` still excuses the steps before it, as it must. So the manual's move between buckets now runs it only at the end, and stops every backend first.

**Cost.** `create` lists `v1/checks/` once more. Looking for a step from before a move takes a listing in place of one read.

**Test.** `steps_that_are_copied_in_after_an_acceptance_wait_for_the_next`.
