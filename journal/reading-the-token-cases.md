# Reading the token cases

[Keys and time from the ledger](keys-and-time-from-the-ledger.md) and [the app's claim](the-app-names-its-claim.md) rewrote or deleted tests and promises. This compares each with cf46680e, by a reader who wrote neither change.

## Tests

| Test | Verdict |
|---|---|
| `lone-backend-admits-a-withdrawn-token`, `old-token-key-logs-drivers-out`, `saved-jwt-keys-outlive-a-withdrawal` | **Looser.** Their waits for a wrong admission had shrunk from 15 s to 5, and from 30 s to 15 and 8. They are restored. |
| `two-stale-backends-let-each-other-in`, `long-pause-lets-two-stale-backends-in` (deleted) | **Looser.** `undone-replacement-lets-two-stale-backends-in` stood in for them with a pause of 12 s. It now has their 21 s, and fails if either stale backend is ready. |
| `crash-at-a-fetch-loses-the-jwt-keys` | **Looser.** Its backend dies before the answer, so it never has a set to save. `restart-forgets-a-fetched-withdrawal` now kills one just after it has taken a set, and that failed. |
| `released-backend-lets-a-colleagues-jwt-pass`, `colleagues-jwt-passes-after-released-backends` (deleted) | They ran 0.3.0, which is refused. Nothing then ran a JWT of another claim beside cf46680e, so `colleagues-jwt-passes-a-released-backend` and `colleagues-jwt-passes-in-a-released-app` do. |
| `gateways-answer-ends-the-asking-for-token-keys` (deleted) | Right. Nobody is asked any more. |
| Both `stale-token-key-is-mended-…` (deleted) | As strict. A backend that holds a withdrawn key beside the valid one now serves the valid one. The two successors check that the other is not admitted, and both orders of mending. |
| The cases of `reverted_token_key_keeps_a_sound_backend_out.py`, `backend-that-joins-late-admits-a-withdrawn-token`, `every-lost-proof-ends-service` | As strict, with the command. The wrong key must now stay out, where it was let in. The last still checks a withdrawal by the file alone. |
| The cases with a wrong clock | The same expectations, on a ledger with a true clock. `fast-clock-serves-and-warns` asks for more than its forerunner. |
| `app-with-no-source-is-refused-after-a-key-outage`, `withdrawal-counts-from-its-first-fetch` | They test the proven limit on both sides: no verdict in the outage, and a refusal after it. |
| The cases that name their claim, `doubted-token-hangs-enqueue`, `refused-jwt-stops-a-folders-queue` | As strict. A stranger's token is refused earlier, and an expired or revoked one still may not stop `enqueue`. |
| `a-bridge-reloads-its-certificate`, two tests of `reloading.rs` | As strict, with the root after the certificate, as the new rule demands. |

## Promises

The clock of a folder's own ledger, and a withdrawal that nobody has fetched, are limits by design. Two things are narrower than "from the first fetch that shows it to any backend":

- A fetched set outlives its backend only once it is in the ledger. If that backend is cut off from the ledger and then restarts in an outage of the login service, it takes the older set. cf46680e kept it on the backend's disk.
- A set in a file is each backend's own, so an old disk's file admits a withdrawn key, as it did in cf46680e. Closing that needs a command that lists the file's keys.

## What a test of the change found

Each has a case in `faults/cases/rules/tokens/replacements_by_the_manual.py`, which failed before its fix.

| Find | Fix |
|---|---|
| With a folder's own ledger, a key could be swapped by the file alone with no sign, and a backend with the old file then admitted it. | `photos create` and `recover` record a list in every ledger, so such a swap impairs the backend until the command is run. |
| A backend that crashed within a second of fetching a withdrawal came back with the older set. | It records a set as soon as it has it, and not at its next renewal. |
| A restore brought back an old list, and `recover` and `check` said that all was well. | Both compare the file with the list. `recover` does not replace the list, since it may run beside an old file. |
| A login service that lists its keys in a varying order made all backends fetch, and write to the ledger, every 5 s. | Sets are compared with their keys sorted. |

`homing keys record-token-keys` also failed while the photos' store was away, since only the store's label said which ledger on PostgreSQL is the fleet's. Without that check, a wrong URL would withdraw another fleet's keys.
A try at using `ledger.id` failed, as that names a folder's own ledger alone. The ledger now holds the fingerprints of the fleet's secrets, which stand in for the label while that cannot be read.
They go stale when the secret is replaced, until a command next runs beside the store. The command then fails as it did, and the file and SIGHUP still withdraw a key.
