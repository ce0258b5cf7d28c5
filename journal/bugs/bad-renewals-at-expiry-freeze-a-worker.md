# Bad renewals that are read at a token's expiry are not rationed

**Found by** the independent test of the fix for budgets.

**How it showed.** A driver's 16 sessions each released 15,000 wrongly signed JWTs a few milliseconds before its token expired. They took 8 to 10 s of the worker's time.

**Cause.** A token is verified [out of turn](bad-renewals-freeze-a-worker.md) if its session would end without it. After the expiry that held for each one, and a closed session's backlog is still read.

**Fix.** Only one token goes out of turn in an instant, and so in each 64 KiB that is read.

**Cost.** None is known.

**Tests.** The case of this name, and `a_flood_has_a_few_tokens_verified_and_then_its_newest`.
