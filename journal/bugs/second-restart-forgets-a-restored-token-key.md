# A second restart kept every backend out with the right token key

**Found by** the independent test of the fix for withdrawn token keys. It was never released.

**How it showed.** One of two backends ran with a wrong file, so the other stayed out after a restart. The first then got the right file, and was restarted twice within 10 s. Both stayed out for good, though both had the fleet's key.

**Cause.** One that stays out [keeps out any other](two-stale-backends-let-each-other-in.md) that has not had the key restored. That a key had been restored was kept only in memory.

**Fix.** It is kept in the state directory, with the other fingerprints.

**Test.** The case of this name.

**Cost.** That backend ignores those that stay out for this key for as long as it holds the key. One that has withdrawn the key still keeps it out.

**What is left.** If the first comes back with an empty disk, both still stay out until the operator stops both and starts them, as their logs say. Release a895c637 serves.
That backend sees what the second one does in `long-pause-lets-two-stale-backends-in`, where serving would admit a withdrawn key. The expected failure `empty-disk-forgets-a-restored-token-key` shows it.

**An independent reading.** The cost is wider than stated, since one that has withdrawn the key keeps it out only [if it answers in time](undone-replacement-lets-two-stale-backends-in.md).
