# The ledger gives the valid keys and the time

**The problem.** Backends voted on [which token keys were withdrawn](withdrawn-token-keys.md) and on [what time it was](tokens-that-cannot-be-judged.md). Each vote could be lost by a lone backend, an empty disk or a majority of wrong clocks,
and nine cases stayed expected failures: withdrawn and expired tokens got receipts, and sound backends kept each other out. No vote can be exact, since a missed replacement looks like a deliberate return.

**The rule.** A backend admits nobody before its first renewal, and each renewal reads the table `signers` and the ledger's clock in the same round trip.

## Token keys

| Option | Outcome |
|---|---|
| The first upgraded backend fills the list | An old disk could be first, and would then withdraw the fleet's key. |
| A reload records what has changed in the file | It needs no command, but the chart has no SIGHUP, and any one machine's slip would reach the fleet. |
| **A command records the list** | Chosen. `photos migrate` and `photos create` record the first. |

A key must be both in the file and on the list. Calling every other token invalid would log drivers out whenever one side is behind: on a backend with an old disk, on one that is cut off from the ledger, and after a restore.
So a token is invalid only if both sides say so. Otherwise its phone is asked for a fresh one and told to come again. The file still counts, so that a leaked key can be removed in an outage of the ledger.

At first a folder's own ledger got no list from `create`, so as not to trap someone who swaps the file of a new fleet. [That let a withdrawn key in](reading-the-token-cases.md#what-a-test-of-the-change-found).
Only `homing up` now leaves the list out, since its backends all read one file.

## Sets of JWT keys

The plan was for every backend to take the newest set at each renewal. One stale answer from a cache in front of the login service would then close a new key's sessions on the whole fleet.
So a newer set in the ledger only starts a fetch, and is taken if that fails. It replaces the copy in the state directory. Sets from files are not shared, since an old disk's file would be the newest read.

Two ways to bring a withdrawn key back remained.

| Way | Options | Outcome |
|---|---|---|
| A backend fetches a withdrawal while cut from the ledger, and restarts in an outage of the login service. | Put the saved set in force at the start, as cf46680e did. | No. An old disk would bring its keys back. |
| | **Save each set with the ledger's time, and offer it to the ledger at the next start.** | Chosen. The ledger keeps only the later fetch, so it stays the one judge. `withdrawal-fetched-in-an-outage-outlives-a-restart` failed before. |
| | Give the file a digest. | Added. One changed letter in it replaced the ledger's sound set, and every token of that key then went unanswered until the login service returned. |
| The set is a file, and a disk is old. | Order files by their time of change. | Not built. A restore by copying makes the oldest file the newest. |
| | Record each change that a backend witnesses. | Not built. One machine's slip would log out the fleet, which is why the votes went. |
| | List the valid keys, as for token keys. | Not built. A job that refreshes the file would lock drivers out at each rotation. |
| | **A command lists the withdrawn keys.** | Chosen. It changes nothing for those who never run it, and so protects only those who do. |

## Time

A reading was taken between its request and its answer. The estimate moves only as far as that interval demands, so a paused renewal spoils nothing, and the error stays under the shortest round trip since the ledger's clock last stepped, plus drift.
TLS gets the same time. A session's token now follows that time backwards too, since there is only one time to follow.

## What it costs

- Two small reads in each renewal, and no more round trips. Their cost at 400 backends is not measured.
- A wrong clock on the ledger misjudges every token. With a folder's own ledger that is the machine's clock, which the other nodes' clocks could once outvote.
- Replacing a token key takes a command, twice.
- Whoever can write to the ledger can plant JWT keys, which count while the login service cannot be reached.

Heartbeats keep the two fields of the votes, empty. A backend of cf46680e that hears no vote goes by its own clock, and one that asks a new backend about keys takes the error for no opinion.
