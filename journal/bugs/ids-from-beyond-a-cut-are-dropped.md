# A balancer takes the IDs of a backend beyond a cut for junk

Status: fixed

The independent reading of the checks found it, in plain seeds 750013911, 750025164 and 750038337. A backend was cut off with a balancer while the fleet secret was replaced, and restarted there.
When its phones crossed to the larger side, a ready balancer dropped their packets as invalid, which breaks P4. Dense 720035073 did the same with many rotations in place of a new secret.

**Cause.** The fleet dropped a key on a node's last word, though a node that restarts goes back on its word. Sweeps of fresh seeds showed five ways.

| What happened | Seeds | Fix |
|---|---|---|
| Nodes that restarted beyond a cut went back to the old secret. | Dense 900094721 | The state file names the secret in use. |
| They did so with lost disks, and the larger side retired it. | 750013911 | A silent worker counts as needing both secrets, and the old one is held for 200 s after its verdict. |
| Workers moved while a balancer was restarting. It came back with the old file, and could not hear that they had. | 721007352, dense 900003363, 900004195, 900066171 | They wait 12 s for a balancer that has stopped or drained. |
| A rotation dropped the key of a worker whose heartbeats were lost. | Dense 714048484 | No key is dropped while a worker is heard that has not reported. |
| Nodes that lost their disks beyond a cut minted under epoch 0. | 912048193, dense 902061016 | While a balancer may be beyond a cut, [the search for lost epochs](junk-uses-up-the-epoch-search.md) goes back as well. |

**Tests.** `faults/run ids-from-beyond-a-cut-are-dropped`, these seeds, and a test for each row in homing-fleet's `secrets.rs`, `epochs.rs` and `lost_epoch.rs`.

**Cost.** A replacement takes up to 12 s longer while a balancer is down, and 200 s longer if any backend falls silent for good during it. While a balancer is missing, for up to ten minutes, IDs under dropped keys route again.
