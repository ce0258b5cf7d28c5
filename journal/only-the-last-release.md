# Run beside the last release only, and open the data of all

**The problem.** The store had three mechanisms whose only purpose was to run beside programs that were two or more releases old. Each left an open bug.

| Mechanism | What it was for | What it cost |
|---|---|---|
| The *fence*, an object with a tab in its key | Release 0.2's `create` could not read a listing that had it, and so left the label alone. | Other programs built on `object_store` could not list `v1/`, in every bucket. A service with plain keys had no fence at all. |
| Shutting out 0.2's backends | They could go on running during the migration. | A file in place of `v1/incoming`, and waits of 3 s for `v1/checks/` to stay empty. A paused backend could still finish a write. |
| A search for 0.3.0's newest photo at each mark | Its backends write no marks, so only their photos showed that a new backend was on a clone. | A query of the ledger at each mark. The clone still served until their next photo. |

The fault cases also built c18dcb62 and a895c637 from the history, which took two cold builds of the workspace in each run of CI.

**The options.** One was to keep all three and list their gaps as limits. But the fence harms fleets that never ran 0.2, and none of the three can be made exact, since the old program does not take part.
The other was to support one step: a release runs beside the one before it, and opens the data of every one. That was chosen, and all three mechanisms are deleted.

**What it costs.** A fleet of 0.2 or c18dcb62 must be stopped, and lose its access to the store, before `create` migrates that. Nothing enforces it, and an old `create` that still has a key can take a bucket back.
A fleet of a895c637 must be stopped too, or go through cf46680e.

**What stays.** Every reader stays, and so does the deletion of half-written photos in a folder's `v1/incoming`, which `delete` would never reach.
A backend that nobody vouches for still looks for the newest photo that no mark covers. In a ledger of a895c637, which has no marks, that is its newest photo.

No code deletes an existing fence. `object_store` cannot name that key, so the deletion would have kept the two extra clients that wrote it. The commands of cf46680e also write it again whenever they label a store.
No backend reads it, so an operator may delete it at any time.

## Fixtures in place of programs

`faults/stores/make.py` saves what a release's own programs wrote, in archives of 3 to 9 kB. A ledger records the inode and the time of birth of its folder's label, so an unpacked store would pass for a copy, and `create` would label it anew.
That would hide the very state that is to be tested. So the cases put the new inode into the ledger, and change nothing else in it.

| Release | Fixtures |
|---|---|
| 393e0ae | A fleet's folder, in homing-cli's tests |
| 5b1a92a | A folder and a bucket, as JSON, and a phone's folder in the courier's tests |
| c18dcb62 | A folder and a bucket as JSON, and a fleet's and a phone's folders |
| a895c637 | A fleet's and a phone's folders, and PostgreSQL ledgers after a move and after an import |
| cf46680e | A fleet's and a phone's folders. The cases also run its programs. |

The JSON files came from `crates/homing-store/e2e/upgrade.py`, which cf46680e still has. No fixture has the state files of 5b1a92a, a bucket of a895c637, or that release's kept updates, which expire.
