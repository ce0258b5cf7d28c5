# The ledger's `password_file` is accepted though every user can read it

**Found by** the independent test of the operator's tools.

**Kind:** security. **It takes** plain use.

The promise, in docs/configuration.md: "A secret is refused if every user can read it."

Steps: give `courier.ledger` a `password_file` of mode 644, and run `homing check`.

Expected: a refusal, as for a password in the URL, whose message recommends this file. Got: status 0. In another run it logged in with such a file, by SCRAM over TLS.

It showed in 3 of 3 runs. The control, which the case describes, was quiet in each of at least 2.

Cause: crates/homing-ledger/src/database/postgres/mod.rs:142 reads it with no look at its mode.

**Fix.** Every start, reload and command that opens the ledger reads the file with `files::read_secret`.

**Cost.** A backend whose file is open to all, or absent, no longer starts. The upgrade has a step for that.

**Test.** The case of this name.
