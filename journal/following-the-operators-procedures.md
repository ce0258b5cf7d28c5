# Following the operator's procedures

Someone who wrote none of the product followed the manual's procedures and the changelog's steps on debug builds of 83efc869. Each ran once, unless a count is given. The scripts are not in this repository, but each bug has a case.
[The fourth independent record](the-fourth-record.md) was made at the same commit.

## What was followed

| Procedure | Result |
|---|---|
| The upgrade from a895c637, steps 1, 5 and 6, with NATS rolled from 2.9 to 2.15.1 under a replicated stream. It had three balancers, three backends, a bridge, six roaming apps of both releases, and rebinding aioquic clients. It ran on a folder's own ledger, a folder with PostgreSQL, and MinIO with two parts, each in another order of nodes, and then went back to a895c637 in part, and forward again. | It held for 8,759 photos with their pings, events and updates, and for every revocation. Three longer runs also rotated keys and replaced the secret in the mixed fleet. Their streams were whole, but a fault of the script skipped their check of updates and digests. |
| Step 1's least rights, on 2.15.1 and on 2.9 with `nats-2.9.conf` | It held. |
| Step 4 | [It saved a ledger without its log](bugs/upgrade-step-saves-a-ledger-without-its-log.md). |
| Step 5's remedy for a lost newest photo | It held with this release's `homing`, which step 2 now asks for. |
| Step 9, with one phone's folder through old, new, old and new | It held. |
| Three mixed fleets, through a paused ledger, killed backends and a failover | They held. |
| A backup of a folder's own ledger | [That of a busy one never ended](bugs/manuals-backup-of-a-busy-ledger-never-ends.md). A small one restored whole, after eight takeovers too. |
| Restores of the ledger, the store or both, on folders, in seeded histories with erasures | They held, in 115 restores on 5 seeds, and on 12 new seeds of the kit's `History`. |
| `check` and `verify` before `recover` | [They passed a restored ledger, and announced keys were then deleted](bugs/verify-before-recover-deletes-announced-keys.md). |
| `pg_dump` of a standby, a lossy failover with and without a stop, and the repeat of a revocation and a kept update | Only small items and headers were lost, as the manual says. |
| Both remedies for `undecided` | They held. |
| A full folder | [Its ballast could be spent for good](bugs/spent-ballast-leaves-a-folder-full-for-good.md), [a restart admitted nobody](bugs/restart-on-a-full-folder-admits-nobody.md), and [`recover` and `delete` waited for each other](bugs/recover-and-delete-wait-for-each-other-on-a-full-folder.md). |
| Splits from 1 to 2 to 4 parts under load, with TLS, least rights and two failovers, and from 1 to 2 with no dispatch | They held. |
| Moves under load: into PostgreSQL, by two copies, and into a bucket with two parts | They held. |
| PgBouncer under load, through a failover, and into transaction mode and back, with two ways of pooling | That mode was refused, the fleet recovered, and 2,329 receipts were right. |
| The ledger's TLS, with 11 kinds of certificate or protocol | It held, but [a self-signed certificate got a useless remedy](bugs/self-signed-ledger-gets-a-remedy-that-is-already-followed.md). |
| `max_connections` as the manual gives it, with 160 backends, a reload and a failover | It held, and all were back in 2.5 s. |
| Replacing the token key and the fleet secret under load, with restarts and a late bridge | It held. |
| The README's `homing up` and `connect`, across both releases, a kill and a copied folder | They held. |
| `homing demo`, `deploy/rehearse.py`, `deploy/package/install.py` and `deploy/check` | Each exited with 0. The rehearsal ran as root, with that script's stand-ins. |
| The chart's settings, with three networks of pods and two sizes | They passed `homing check`. |

The seven bugs have since been fixed, though a restart on a full disk only in part.

## Seen, with no case

The first three are among [the known issues](../docs/known-issues.md).

- `homing check` exited with 0 on a folder with no free block, and on one that had lost its newest photo, while the backend was `impaired` for that cause.
- A repeat that filled in a recovered item's headers gave it a second event with the same key.
- After PgBouncer was switched to session mode, as the error says, the next `homing check` failed with that error once more. The refused tries had left their tag and settings in the pool's sessions.
- `import --final` and the move into PostgreSQL failed on a full folder. Both now free its ballast.
- The package and the image had the version 0.3.0, as a895c637's do.

## What was not followed

- The upgrade's steps 3, 7 and 8, step 2's limits and `password_file`, and step 5's gateways with certificates
- JWTs, HTTP/3 and named services in an upgrade, and phones on a bridge
- Garage, giving up a move, `ANY 1`, and a full bucket or database
- `helm upgrade`, systemd, the router, alerts under real faults, and the renewal of a certificate
