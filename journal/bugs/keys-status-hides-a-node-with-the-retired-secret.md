# `homing keys status` shows a replacement as finished while a node still accepts the retired secret

**Found by** the independent test of upgrades and keys.

**Kind:** a wrong answer. **It takes** one missed SIGHUP.

The promise, from `--help`: `keys status` shows "how far a change of secret has got".

Steps: replace the secret, and leave out the last SIGHUP at one backend.

Expected: the command names that backend. Got: the text, the JSON and `homing status` name no such node, while its `homing_secrets_held` is 2. The alert `HomingSecretChangeUnfinished` waits six hours, and the secret was replaced because it may have leaked.

Cause: `Replacement::new` (crates/homing-fleet/src/replacement.rs) lists the nodes that lack, use or need a secret, and not those that hold one which the operator's file lacks. The reports have it.

**Fix.** The command names every node that holds a secret which the operator's file lacks, as `hold_another_secret` in its JSON.

**Cost.** None.

**Test.** The case of this name.
