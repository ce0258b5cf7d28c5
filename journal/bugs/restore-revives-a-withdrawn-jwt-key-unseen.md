# A restore revived a withdrawn JWT key, and nothing said so

Status: fixed

**Found by** a model's test of backups. No release had it.

**How it showed.** The ledger was restored from before a withdrawal, and every step of the manual was followed. The key's JWTs got receipts again.

**Cause.** A withdrawal is a row of the ledger, so a restore loses it, as it loses a revocation. `recover` promises to say what was lost, but neither its list of what to repeat nor the manual's had withdrawals.

**Fix.** Both name them. The withdrawal itself is still lost until the operator repeats it.

**Test.** `restore-revives-a-withdrawn-jwt-key-unseen`.
