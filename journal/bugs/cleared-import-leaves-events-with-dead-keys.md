# A move's events lead nowhere if a killed import was cleared up

**Found by** the independent test of the store's procedures.

**How it showed.** A move's first `import` was killed, and `verify --clear-unclaimed` deleted what it had left in the bucket. The move then ended with no error. Those photos had new keys, and their only events had the old ones.

**It breaks** E2's true key, and "items keep any key under `v2/`".

**Cause.** `Taking::prepare` takes a fresh key in place of a barred one. `AdoptEvents` looks up the new key only for a plain name.

**Fix.** An adopted event takes its receipt's key if its own is barred here as spare. That new key also hid the photo from the source's later `delete --forget`, which `cleared-import-keeps-a-forgotten-photo` shows. So it is now made from the old one, by changing one bit.

**Test.** The case `cleared-import-leaves-events-with-dead-keys`. In its control, `verify` clears nothing.
