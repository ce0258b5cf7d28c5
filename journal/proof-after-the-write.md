# Proof after the write

## The problem

A receipt rested on the last look at the label, which was up to 2 s old, or 30 s while a read hung. And a label shows a copy only by its inode or time, which a clone keeps.
The design [before the ledger](proving-a-shared-store.md) guarded against both, and those guards went with it.

## The rule

A claim waits for three things that begin after its write has ended: a read of the label, a read of the mark that the ledger names by then, and last a `HEAD` of the photo. Writes that end together share the first two.

| Option | Verdict |
|---|---|
| Only the label, after the write | The address can be turned back between the two. That is likely when the read hangs, since it is then sent again. So the photo is looked for after the label. |
| The last photo as the mark | It costs no write, but deleting that photo would stop the fleet. |
| A new mark between each write and its receipt | It alone leaves no moment in which a snapshot has the mark and lacks a photo. But every receipt of the fleet would wait in one chain of writes and commits. Not built. A mark follows a photo at once instead, or after a second if another backend wrote the last. |
| A joiner waits to read a new mark | An overlay shows each new file of its lower folder, and so does a mirror. Only the other direction shows where a joiner's writes go. So it writes an *ask*, and the next mark lists the asks that its writer found. |
| A table of marks | Backends have no right to make one. The mark's name is kept in the JSON of `head.label_written`, whose other fields the last release ignores. Labelling overwrites it, which is what `create` and `recover` need. |
| Deleting a mark when the next comes | A slow reader would never find the one that it had heard of. The last 256 stay. |

No backend serves if every lease is held by a joiner or by a dead run of one, or if no mark follows an ask for 8 s. So a cold start does not wait. Backends of the last release write no marks, so the first new one beside them waits 8 s, and must then [find the ledger's newest photos](bugs/upgrade-gives-the-fleet-to-a-stale-clone.md).

A folder's own ledger is cloned with it, so it has no marks. Its backends share a machine, and compare their folders' devices through the names of abstract sockets. Any backend whose folder changes its device joins anew.

Marks are numbered, so they also show a ledger that has gone back: to a running backend by the last number that it read, and to one with a new disk by the store's listing.

## What no backend can tell

- **A clone that has the latest mark, while nobody answers.** In one run the fleet's machine is dead, and a backend starts on its disk. In another it is paused, and the backend starts on a clone. Both read the same bytes, and the first must go on.
  Its first mark then makes the original the copy. The clone can lack the photos that came between the last mark and the pause, which `verify` names and `import` brings over.
- **A bucket's address that is turned to such a clone.** A bucket has no device, so the backend reads what it would have read without the turn. Whichever side gets the next mark stays the store.
- **An address that alternates between two buckets.** The write and the last read can reach one, and the label's read the other. Each answer is then the one that a single sound bucket gives.
- **A ledger and a store that go back together,** once every backend that knew has lost its disk. What is left is exactly a fleet that stopped at the time of the backup.

## The ledger's side

| Problem | Set aside | Chosen |
|---|---|---|
| Commits wait for a newly named standby only once the checkpointer has reloaded | `flush_lsn` needs `pg_monitor`. Counting checkpoints can take five minutes. | A second connection watches the first until it shows the wait `SyncRep`, which any role may see of its own. It does so again when `pg_conf_load_time()` changes. |
| A standby's `fsync` | Reading it at each connection misses a later change | Each listed host is asked every second. One that is not listed, or never reached, cannot be. |
| A pooler that shares sessions | Names made from the statements' hashes would leave the settings, and the check that follows a commit, in another session | Each session is tagged, and each message begins with a statement that fails under any other tag. |

## Cost

A receipt takes one more read of the ledger and three more of the store, of which all but one are shared. They are three round trips in a row.
On a local MinIO, one phone's median receipt went from 13 to 19 ms. That is one run of 60 photos on a busy machine, and the later build was the less optimized.
The whole fleet writes about four marks a second while photos come, and one in 15 s otherwise. A look reads the ledger and the store once more each.
