# Proving that a store is the fleet's

**Problem.** A backend on an empty disk lost 131 of 990 photos with receipts, and one on a disk 3 s old lost 85 of 1,014.

| Option | Why not, or why |
|---|---|
| An ID in the store, compared in heartbeats | A copy has the same ID |
| Every backend writes a fresh mark each second | 400 writes a second, where three Garage nodes take 80 |
| A newcomer's random mark, witnessed in the store by a proven backend | Chosen. No copy holds the witness, and a settled fleet writes once in five minutes for each backend |

A heartbeat's answer carries four notes drawn at random. So about four backends see a newcomer in each beat, whatever the fleet's size,
and nobody has to be elected to witness. Three backends on one machine were all proven within 0.4 s of the first.

A fleet that starts from nothing has no witness. Requiring two backends would shut out a fleet of one, so a backend that is alone
passes, unless its folder's inode shows a copy or proven backends have passed it over for 15 s. Backends with a disk each all stop,
since none can show more than another.

**A lone backend** once passed on any store that had the right inode, such as a snapshot of the whole disk. Now each backend leaves a step
in the store every minute and notes it in its own state, which costs 400 backends 20 requests a second. Steps are separate objects, since
a write that timed out could land late and turn one counter back. Any later step serves, so a backend's old disk shuts nobody out.
Balancers could remember too, but they start with no state, and a fleet of one machine loses theirs with the backend's.

**A wrong guess.** We checked a folder's identity only before a receipt. The audit swapped a running backend's folder, and got a final
`Conflict` from a photo that was only in the wrong one. Every answer now needs the check, and so does every write.

## A witness for the wrong folder

The audit mounted a clone of the folder over the store of two running backends. 17 deliveries then got receipts for two photos each. One backend noticed the clone, doubted it, and wrote a new mark there.
The other looks only every 2 s and had not noticed. Its photos were refused, because each is checked against the folder's identity, but its witnesses were not. So it vouched for the first in the clone, and the first then vouched for it.
Earlier runs of that story had passed, since the two must look a few hundred milliseconds apart.

A witness's file is now made, then the identity is checked, and then the file is renamed into place. A folder that is mounted after the check lacks that file, so the rename fails.
Putting the inode in the witness's name would have been simpler, but would shut out file systems whose inode numbers differ between machines.
